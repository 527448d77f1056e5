# test: heavy::a_closed_lanes_claim_is_paid_after_its_peer_returns_from_a_backup
#   bug: evm-era-end
"""A chain closes its lanes to a dead ledger, which returns from a backup.

Its old backup is refused, and its newest goes on. The chain's governors must then be able to pay
the lane's claim.
"""

from combined import approve_everything, main, need, until
from fixture import Disks

LANE = "frankfurt/london"


def play(net):
    def insist(*words):
        return until(lambda: net.run(*words, check=False).returncode == 0, 60) or net.run(*words)

    net.start("--kinds", "evm,reference", ledgers=3)
    approve_everything(net)
    need(net.pays("frankfurt", "london", 60), "the first payment")
    net.run("backup", "backup", "--ledger", 1)
    need(net.pays("frankfurt", "london", 60), "the payment that the backup lacks")
    net.run("nodes", "stop", "ledger/1/0..3")
    # Frankfurt applies this when it returns, and only a transfer that it refuses may be paid back.
    net.show(
        "send", "transfer", "--from", "london/1", "--to", "frankfurt/nobody", "--amount", "100"
    )
    net.show("limits", "close", LANE, *net.governors(0))
    need(
        until(lambda: "100.00" in net.run("limits", "claims", LANE, check=False).stdout),
        "the claim",
    )
    with Disks(net.root, 1).refusing("backup"):
        pass
    insist("limits", "close", "london/frankfurt", *net.governors(1))
    if net.show("limits", "pay-out", LANE, "--claim", 0, *net.governors(0)).returncode:
        yield "the claim cannot be paid out"


main(lambda net: list(play(net)))
