# test: a_hundred_lost_payments_to_a_ledger_of_one_replica_are_reconciled
#   bug: ops-7
"""After a restore, `recovery reconcile` and `recovery adopt` fail every time if the other ledger
has one replica.

London makes 100 payments after its backup, and is restored. Both commands read 32 blocks at once,
each by a stream of its own, and a replica allows 16 streams on a connection. London's governors are
20 ms away, and frankfurt's on the same machine.

--control: frankfurt has four replicas.
"""

from common import CONTROL, main, say


def play(net):
    def succeeds(words, attempts, ledger, *command):
        for attempt in range(attempts):
            done = net.run("recovery", *command, "--key", net.key(ledger, attempt % 2), check=False)
            lines = done.text.strip().splitlines()
            say(
                command[0],
                "exit",
                done.returncode,
                next((it for it in lines if "streams" in it), lines[-1]),
            )
            if words in done.text:
                return True

    net.start(replicas=(4, 4 if CONTROL else 1))
    net.run("backup", "monday")
    for _ in range(100):
        net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.lose_and_restore(0, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 0)
    bugs = []
    if not succeeds(
        "is reconciled with",
        2,
        0,
        "reconcile",
        "plan.toml",
        "--timeout",
        20,
        "--dir",
        net.far_folder("far", 0, 0.02),
    ):
        bugs.append(
            "`recovery reconcile` signs nothing, so no transfer leaves london for any ledger"
        )
    if not succeeds("has adopted", 20, 1, "adopt", "plan.toml", "--from", "london"):
        bugs.append("`recovery adopt` has not succeeded in 20 runs, so the lane from london stands")
    return bugs


main(play)
