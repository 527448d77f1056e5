# test: heavy::a_successor_gets_its_payments_with_a_peer_that_has_left_since_the_backup
"""After frankfurt's backup, new-york pays it, is paid by it, leaves and is gone. Frankfurt ends.
New-york's records give the same balances while it runs, and from its data once it is stopped."""

import json

from fixture import Network, expect, main, until
from steps import change_committee, euros, write_file


def check():
    net = Network.local("reference,reference,reference", replicas=1)
    opening = int(100 * net.balance("frankfurt/1"))
    net.pay("frankfurt/3", "new-york/3", 1, "--wait")
    net.run("backup", "backup", "--ledger", "frankfurt")
    net.pay("frankfurt/1", "new-york/1", 5, "--wait")
    net.pay("frankfurt/1", "new-york/999999", 2, "--wait")
    net.pay("new-york/2", "frankfurt/2", 7, "--wait")
    net.pay("new-york/2", "frankfurt/999999", 4, "--wait")
    net.run("keys", "propose", "leaving.toml", "--ledger", "new-york", "--leaving")
    net.govern(2, "keys", "sign", "leaving.toml")
    change_committee(net, "change.toml", "--revision", "leaving.toml")
    until("the closing", lambda: sum(bool(it["closed"]) for it in net.json("lanes")["lanes"]) == 4)
    change_committee(net, "gone.toml", "--gone", "new-york")
    net.stop("ledger/1/0")

    running = write_file(net, "frankfurt", "madrid", {"london": 0}, "--copy", "backup")
    net.stop("ledger/2/0")
    flags = (
        "--copy",
        "backup",
        "--peer-copy",
        f"new-york={net.data('ledger/2/0')}",
        "--out",
        "second",
    )
    net.run("ledger", "succeed", "frankfurt", "--as", "madrid", *flags)
    for file in running, json.loads((net.root / "second/opening.json").read_text()):
        gains = [euros(file)[it] - opening for it in "123"]
        expect(gains == [-500, 700, -100], f"the accounts have gained {gains}")
        has_gap = any(it["may_lack_sent"] or it["may_lack_received"] for it in file["lanes"])
        expect(
            not file["suspense"] and not has_gap, f"not every cent is explained: {file['lanes']}"
        )


main(check)
