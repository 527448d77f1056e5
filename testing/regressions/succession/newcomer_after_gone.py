# test: a_newcomer_never_waits_for_a_ledger_that_was_gone_before_it_joined
"""A ledger joins after another has left, opens its lanes with `--from-all`, and restarts while
two validators get new disks. No command and no node waits for the ledger that is gone."""

import shutil

from fixture import Network, expect, main, within
from steps import change_committee, governors, insist


def check():
    net = Network.local("reference,reference", replicas=1)
    net.run("keys", "propose", "leaving.toml", "--ledger", "frankfurt", "--leaving")
    net.govern(1, "keys", "sign", "leaving.toml")
    change_committee(net, "change.toml", "--revision", "leaving.toml")
    change_committee(net, "gone.toml", "--gone", "frankfurt")
    net.stop("ledger/1/0")
    net.run("ledger", "candidate", "madrid", "--accounts", 3)
    change_committee(net, "add.toml", "--add-ledger", "madrid.ledger")
    for name, ledger in ("madrid", 2), ("london", 0):
        insist(
            net, "limits", "open", name, "--from-all", "--cap", "EUR=50", *governors(net, ledger)
        )

    named = net.run(
        "limits", "open", "madrid", "--from", "frankfurt", *governors(net, 2), check=False
    )
    expect("is gone" in named.stderr, f"a lane from a ledger that is gone was opened: {named.text}")
    for command in ["health"], ["positions", "madrid"]:
        succeeds = within(60, lambda it=command: net.run(*it, check=False).code == 0)
        expect(succeeds, net.run(*command, check=False).text)

    nodes = "ledger/0/0", "ledger/2/0..3", "validator/0..1"
    net.stop(*nodes)
    for validator in 0, 1:
        shutil.rmtree(net.data(f"validator/{validator}"))
    net.start(*nodes)
    expect(
        within(120, lambda: net.is_ready("ledger/2/0")), "madrid waits for a ledger that is gone"
    )
    net.await_ready("ledger/0/0")
    # The announcement of madrid's cap may still be on its way, and london sends nothing before it.
    words = "send", "transfer", "--from", "london/1", "--to", "madrid/1", "--amount", 5, "--wait"
    has_room = within(120, lambda: "room for only" not in net.run(*words, check=False).text)
    expect(has_room, "london never hears of madrid's cap")
    expect(within(120, lambda: net.balance("madrid/1") == 5), "madrid takes no payment")


main(check)
