# test: a_successor_does_not_start_without_its_own_opening_balances
#   bug: a-successor-opened-without-its-balances
"""A successor's `accounts-N.opening` is missing at its admission, then damaged, and then right."""

import shutil

from fixture import Network, expect, main, until
from steps import change_committee, insist, write_file

NODES = "ledger/2/0..3"


def check():
    net = Network.local("reference,reference", replicas=1)
    net.run("backup", "monday")
    net.pay("frankfurt/3", "london/3", 11, "--wait")
    due = net.balance("frankfurt/3")
    net.stop("ledger/1/0")
    shutil.rmtree(net.data("ledger/1/0"))
    write_file(net, "frankfurt", "madrid", {"london": 0}, "--copy", "monday")
    net.run("ledger", "candidate", "madrid", "--succeeds", "madrid.succession")
    insist(net, "nodes", "stop", NODES)
    change_committee(net, "next.toml", "--add-ledger", "madrid.ledger")

    opening = net.host / "accounts-2.opening"
    right = opening.read_bytes()
    for harm in lambda: opening.write_bytes(bytes([right[0] ^ 1]) + right[1:]), opening.unlink:
        harm()
        replica = net.spawn("replica", "--config", net.config("ledger/2/0"), name="replica")
        until(
            "a verdict", lambda it=replica: it.poll() or (net.data("ledger/2/0") / "store").exists()
        )
        last = (net.root / "replica.err").read_text().strip().rpartition("\n")[2]
        expect(replica.poll() and opening.name in last, "it starts without its opening balances")

    opening.write_bytes(right)
    net.start(NODES)
    insist(net, "balance", "madrid/3")
    expect(net.balance("madrid/3") == due, "the successor has other balances")


main(check)
