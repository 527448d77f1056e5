# test: a_quiet_database_that_lost_its_machine_is_recovered
#   bug: sql-14
"""A quiet ledger whose whole machine was lost cannot be recovered by the runbook.

Its backup lacks signed headers, but no checkpoint, so the validators know of no loss. `last_signed`
is gone with the machine. The operator cannot truthfully give the word that the store is current,
and agent.md says that a recovery needs no such word.

The control makes a payment after the backup, so that the validators know of the loss.
"""

import shutil

from common import CONTROL, Bank, Server, ended, need, one, pay, status, until, verdict

STEP = "select step from tidewater_private.last_step"

with Bank() as net:
    london, frankfurt = net.db
    pay(london, "old", "frankfurt")
    need(ended(london), "the first payment")
    CONTROL or net.run("nodes", "stop", "validator/0..3")
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    if CONTROL:
        pay(london, "lost", "frankfurt", sender="1")
        need(ended(london), "the lost payment")
    copied = one(london.root, STEP)
    need(until(lambda: one(london.root, STEP) > copied + 3, 60), "steps after the backup")

    net.run("nodes", "stop", "ledger/0/0")
    net.run("nodes", "stop", "database/0")
    (net.host / "ledger-0-0.last-signed").unlink()
    shutil.rmtree(net.host / "ledger-0-0.last-signed.journal")
    (net.host / "ledger-0-0.shown-proofs").unlink(missing_ok=True)
    backup.start()
    restored = one(london.root, STEP)
    net.run("nodes", "start", "validator/0..3", "ledger/0/0", check=False)
    need(CONTROL or until(lambda: "store-is-current" in net.log("ledger-0-0"), 90), "the refusal")
    if not until(lambda: "its data ends at" in net.run("health", check=False).stdout, 60):
        verdict(False, "the governors cannot order the recovery of a restored ledger")
    if one(london.root, STEP) != restored:
        verdict(False, "the restored ledger went on in its old era")

    net.run("recovery", "propose", "plan.toml")
    net.govern(0, "order", "plan.toml")
    net.govern(0, "reconcile", "plan.toml")
    net.govern(1, "adopt", "plan.toml", "--from", "london")
    pay(london, "new", "frankfurt")
    is_delivered = until(lambda: status(london, "new") == "delivered", 90)
    verdict(is_delivered, "the recovered ledger does not go on")
