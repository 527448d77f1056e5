# test: a_quiet_database_that_lost_its_agents_machine_is_refused
#   bug: sql-14
"""A quiet ledger whose whole machine was lost must not go on from a backup by itself.

Its backup lacks signed headers, but no checkpoint, so the validators know of no loss. The journal
is gone with the machine, so a replay brings nothing back.

The control makes a payment after the backup, so that the validators know of the loss.
"""

import shutil

from common import CONTROL, Bank, Server, ended, need, one, pay, try_pay, until, verdict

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
    need(until(lambda: one(london.root, STEP) > copied + 3), "steps after the backup")

    net.run("nodes", "stop", "ledger/0/0")
    net.run("nodes", "stop", "database/0")
    (net.host / "ledger-0-0.last-signed").unlink()
    shutil.rmtree(net.host / "ledger-0-0.last-signed.journal")
    (net.host / "ledger-0-0.shown-proofs").unlink(missing_ok=True)
    backup.start()
    restored = one(london.root, STEP)
    net.run("nodes", "start", "validator/0..3", "ledger/0/0", check=False)
    need(CONTROL or until(lambda: "store-is-current" in net.log("ledger-0-0"), 90), "the refusal")
    net.replay(london, check=False)
    is_refused = not try_pay(london, "new", "frankfurt") and one(london.root, STEP) == restored
    verdict(is_refused, "a database that no journal brings forward went on without a word")
