# test: two_successions_in_turn_move_each_payment_once
#   bug: a-second-succession-paid-twice
"""frankfurt ends and is succeeded. london then ends too, with a backup from before that.

One payment is in flight in london's backup, and two come after both backups. The host is backed
up in between, which the ended ledger must not prevent.
"""

import shutil

from fixture import Network, expect, main, until
from steps import euros, write_file


def lose(net, ledger):
    net.stop(f"ledger/{ledger}/0")
    shutil.rmtree(net.data(f"ledger/{ledger}/0"))


def check_backups(net):
    """frankfurt has no data, and then an empty store."""
    for folder in "without-data", "with-an-empty-store":
        done = net.run("backup", folder, check=False)
        expect(done.code == 0, f"a gone ledger keeps the others from their backup: {done.text}")
        expect("frankfurt is not in this backup" in done.text, f"nothing is verified: {done.text}")
        expect((net.root / folder / "ledger-0").exists(), "london has no backup")
        net.start("ledger/1/0")
        until("an empty store", (net.data("ledger/1/0") / "store").exists)
    net.stop("ledger/1/0")


def check():
    net = Network.local("reference,reference,reference", replicas=1)
    opening = int(net.balance("london/1") * 100)
    net.run("backup", "frankfurt", "--ledger", "frankfurt")
    net.stop("relayer/0")
    net.pay("london/1", "frankfurt/2", 100)
    net.run("backup", "london", "--ledger", "london")
    net.start("relayer/0")
    net.pay("london/5", "frankfurt/6", 7, "--wait")
    net.pay("frankfurt/3", "london/4", 40, "--wait")

    lose(net, 1)
    net.start("ledger/1/0")
    until("the refusal", lambda: "ledger_blocks_lost 1" in (net.monitor("ledger/1/0") or ""))
    empty = net.run("backup", "empty", "--ledger", "frankfurt", check=False)
    expect(empty.code == 1 and "verified" not in empty.text, f"it is no backup: {empty.text}")
    lose(net, 1)
    peers = {"london": 0, "new-york": 2}
    madrid = write_file(net, "frankfurt", "madrid", peers, "--copy", "frankfurt")
    check_backups(net)

    lose(net, 0)
    flags = ["--copy", "london", "--peer-copy", "frankfurt=frankfurt"]

    def is_refused():
        done = net.run("ledger", "succeed", "london", "--as", "paris", *flags, check=False)
        return done.code == 1 and "--peer-file" in done.text

    expect(is_refused(), "the two copies alone are taken for all that has happened")
    extract = "--peer-file", "madrid.succession/for-london.json"
    paris = write_file(net, "london", "paris", {"new-york": 2}, *flags, *extract)
    expect(is_refused(), "the order of the two marks is forgotten")

    ends = (paris, "1"), (madrid, "2"), (paris, "5"), (madrid, "6"), (madrid, "3"), (paris, "4")
    changes = [(euros(file)[account] - opening) // 100 for file, account in ends]
    expect(changes == [-100, 100, -7, 7, -40, 40], f"the accounts have changed by {changes}")
    lane = paris["lanes"][0]
    doubts = paris["suspense"], paris["in_doubt"], lane["may_lack_sent"], lane["may_lack_received"]
    expect(not any(doubts), f"the file has doubts: {doubts}")
    made = [it["amount"] for it in paris["made"]]
    expect(made == [10_000, 700], f"the applications may repeat payments: only {made} are listed")


main(check)
