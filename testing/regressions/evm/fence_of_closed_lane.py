# test: heavy::a_closed_lanes_claim_is_paid_after_its_peer_returns_from_a_backup
#   bug: evm-era-end
"""A chain closes its lanes to a dead ledger, which returns from a backup and orders its recovery.

The peer's `reconcile` must end, and the chain's governors must be able to pay the lane's claim.
"""

from combined import approve_everything, main, need, until

LANE = "frankfurt/london"


def play(net):
    def insist(*words):
        return until(lambda: net.run(*words, check=False).returncode == 0, 60) or net.run(*words)

    net.start("--kinds", "evm,reference", ledgers=3)
    approve_everything(net)
    need(net.pays("frankfurt", "london", 60), "the first payment")
    net.backup(1, "backup")
    need(net.pays("frankfurt", "london", 60), "the lost payment")
    net.run("nodes", "stop", "ledger/1/0..3")
    # Frankfurt applies this when it returns, and only a transfer that it refuses may be paid back.
    net.show(
        "send", "transfer", "--from", "london/1", "--to", "frankfurt/nobody", "--amount", "100"
    )
    net.show("limits", "close", LANE, *net.governors(0))
    need(
        until(lambda: "100.00" in net.run("limits", "claims", LANE, check=False).stdout, 90),
        "the claim",
    )
    net.restore(1, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "the restore")
    insist("recovery", "propose", "plan.toml")
    net.order("plan.toml", 1, run=insist)
    if net.reconcile("plan.toml", 1, run=net.show).returncode:
        yield "reconcile does not end"
    insist("limits", "close", "london/frankfurt", *net.governors(1))
    if net.show("limits", "pay-out", LANE, "--claim", 0, *net.governors(0)).returncode:
        yield "the claim cannot be paid out"


main(lambda net: list(play(net)))
