# test: heavy::every_ledger_can_be_restored_after_the_founding_validators_have_left
#   bug: yops-4
"""`health` and `vouch` work if every ledger is restored after the founding validators have left.

The backups have every change of committee, and all the sitting validators run. The commands
know only the validators of genesis.

--control: one founding validator keeps its seat.
"""

import re

from fixture import Disks
from lib import CONTROL, main, need, until
from runbooks import Runbooks


def play(net):
    books = Runbooks(net, "rr")
    for _ in range(3 if CONTROL else 4):
        books.replace_a_validator()
    for ledger in 0, 1:
        net.backup(ledger, f"backup-{ledger}")
    books.deliver_and_confirm(0, 1)
    ledgers = [Disks(net.root, it) for it in (0, 1)]
    net.run("nodes", "stop", "ledger/0..1/0..3")
    net.run("backup", "newest")
    for it in ledgers:
        it.restore(f"backup-{it.ledger}")

    def are_restored():
        return len(re.findall("was restored", net.run("health", check=False).stdout)) == 2

    need(until(are_restored, 120, 1), "`health` does not show the restores")

    def polls_the_sitting_committee():
        health = net.json("health", check=False)
        names = {it["name"] for it in health.get("validators", [])}
        return names == {f"validator/{it}" for it in books.members} and not health["outgoing"]

    is_current = until(polls_the_sitting_committee, 60, 1)
    net.show("health")
    if not is_current:
        return ["`health` lists the founding validators, who have left"]
    for it in ledgers:
        it.expect_refusal()
    for it in ledgers:
        it.restore("newest")
    for it in ledgers:
        it.vouch()
    before = books.balance(1, 2)
    books.send(0, 1)
    need(until(lambda: books.balance(1, 2) > before), "a payment after the restore")
    return []


main(play)
