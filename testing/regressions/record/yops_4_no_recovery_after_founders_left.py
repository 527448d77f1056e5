# test: heavy::every_ledger_can_be_restored_after_the_founding_validators_have_left
#   bug: yops-4
"""A recovery can be ordered if every ledger is restored after the founding validators have left.

The backups have every change of committee, and all the sitting validators run. The commands
know only the validators of genesis.

--control: one founding validator keeps its seat.
"""

import re

from lib import CONTROL, main, need, until
from runbooks import Runbooks


def play(net):
    books = Runbooks(net, "rr")
    for _ in range(3 if CONTROL else 4):
        books.replace_a_validator()
    for ledger in 0, 1:
        net.backup(ledger, f"backup-{ledger}")
    books.deliver(0, 1)
    for ledger in 0, 1:
        net.lose_and_restore(ledger, f"backup-{ledger}")

    def are_restored():
        return len(re.findall("was restored", net.run("health", check=False).stdout)) == 2

    need(until(are_restored, 60, 1), "`health` does not show the restores")

    def polls_the_sitting_committee():
        health = net.json("health", check=False)
        names = {it["name"] for it in health.get("validators", [])}
        return names == {f"validator/{it}" for it in books.members} and not health["outgoing"]

    is_current = until(polls_the_sitting_committee, 60, 1)
    net.show("health")
    if not is_current:
        return ["`health` lists the founding validators, who have left"]
    if net.show("recovery", "propose", "plan.toml").returncode != 0:
        return ["no recovery can be ordered: `recovery propose` cannot find the committee"]
    for step in "order", "reconcile":
        for ledger in 0, 1:
            net.both(ledger, step, "plan.toml")
    for ledger in 0, 1:
        net.both(ledger, "adopt", "plan.toml", "--from", 1 - ledger)
    before = books.balance(1, 2)
    books.send(0, 1)
    need(until(lambda: books.balance(1, 2) > before, 60), "a payment after the restore")
    return []


main(play)
