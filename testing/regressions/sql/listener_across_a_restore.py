# test: a_listener_that_keeps_its_step_across_a_restore_misses_nothing
#   bug: sql-5
"""A listener keeps its last step outside the database, and goes on from it after a restore.

The control has it go back to the backup's last step.
"""

from common import CONTROL, Bank, Server, ended, need, one, pay, sql, until, verdict

STEP = "select step from tidewater_private.last_step"

with Bank() as net:
    london, frankfurt = net.db
    pay(london, "old", "frankfurt")
    need(ended(london), "the first payment")
    backed_up = one(london.owner, STEP)
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    pay(london, "lost", "frankfurt")
    need(ended(london), "the lost payment")
    # This stands for a lost history that went on for some hours.
    last = backed_up if CONTROL else one(london.owner, STEP) + 1_000_000

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    net.run("recovery", "propose", "plan.toml")
    net.govern(0, "order", "plan.toml")
    net.govern(0, "reconcile", "plan.toml")
    net.govern(1, "adopt", "plan.toml", "--from", "london")
    lost = "select from tidewater_private.lost_payments"
    need(until(lambda: sql(london.owner, lost), 60), "the lost payment is not listed")
    sql(london.owner, "select ledger.debit_lost_payments()")
    pay(london, "new", "frankfurt")
    pay(frankfurt, "back", "london")
    need(ended(london) and ended(frankfurt), "the sends did not end")

    seen = [
        one(london.app, f"select count(*) from tidewater.{view} where step > {last}")
        for view in ("outcomes", "received")
    ]
    verdict(seen == [1, 1], f"of one outcome and one payment, the listener saw {seen}")
