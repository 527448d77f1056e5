# test: a_restored_quiet_ledger_gives_no_lost_account_to_another_user
#   bug: ops-5
"""After a restore, a lost account's number is given to somebody else, who gets its owner's
payments.

Alice opens an account after the backup, with every validator running. The host is then restarted
without london's data, and london is restored. `health` reports nothing. Bob opens an account, and
frankfurt pays the address that Alice gave out.

--control: london makes one payment after the backup, so the loss is noticed.
"""

import re
import shutil
import time

from common import CONTROL, main, need, until
from fixture import Disks


def play(net):
    def open_account(owner):
        public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", f"{owner}.key").stdout)[0]
        return re.search(
            r"london/\d+", net.show("keys", "open", public, "--from", "london/0", check=True).stdout
        )[0]

    net.start()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    time.sleep(5)
    net.run("backup", "monday")
    alice = open_account("alice")
    CONTROL and net.pay("london/1", "frankfurt/1", 1, "--wait")
    time.sleep(15)

    net.down()
    net.run("backup", "newest", "--ledger", "london")
    for replica in range(4):
        shutil.rmtree(net.data(0, replica))
    net.run("restore", "monday", "--ledger", "london")
    net.up(seconds=0)

    def is_lost():
        return "was restored from an old backup" in net.run("health", check=False).text

    need(
        until(lambda: net.is_ready("ledger/0/0") or is_lost()),
        "london neither runs nor reports a loss",
    )
    if is_lost():
        london = Disks(net.root, 0)
        london.expect_refusal()
        london.restore("newest")
        london.vouch()
    need(net.all_ready(), "the start")
    net.show("health")
    bob = open_account("bob")
    net.pay("frankfurt/1", alice, 500, "--wait")
    spent = net.show(
        "send",
        "transfer",
        "--from",
        bob,
        "--key",
        "bob.key",
        "--to",
        "frankfurt/2",
        "--amount",
        500,
        "--wait",
    )
    return [
        f"Alice and Bob were both given {alice}, and Bob has spent the 500 EUR that were sent to "
        "her"
    ] * (spent.returncode == 0)


main(play)
