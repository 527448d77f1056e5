# test: send_ids_are_not_reused_after_a_restore_that_lost_no_step
#   bug: ufix-1
"""A restore that loses confirmed sends, but no step, must give their ids to no other payments.

The agent is down from before the backup until the database is lost, and the database takes sends
meanwhile. The copy is noticed, and refuses sends until the agent has checked it. But no era begins.

The control lets the agent make steps after the backup, and follows the runbook.
"""

from common import (
    CONTROL,
    Bank,
    Server,
    ended,
    need,
    one,
    pay,
    sql,
    status,
    try_pay,
    until,
    verdict,
)

with Bank() as net:
    london, frankfurt = net.db
    pay(london, "old", "frankfurt")
    need(ended(london), "the first payment")
    net.run("nodes", "stop", "relayer/0" if CONTROL else "ledger/0/0")
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    ids = [pay(london, f"salary-{n}", "frankfurt", "8", 2000) for n in range(50)]
    if CONTROL:
        need(until(lambda: status(london, "salary-49") == "sent"), "the salaries")

    net.run("nodes", "stop", "database/0")
    backup.start()
    need(not try_pay(london, "early", "frankfurt"), "the copy was not noticed")
    net.run("nodes", "start", "relayer/0" if CONTROL else "ledger/0/0")
    if CONTROL:
        net.await_loss()
        net.replay(london)
    for n in range(50):
        pay(london, f"coffee-{n}", "frankfurt", "9", 3)
    need(ended(london), "the sends did not end")

    told = sql(london.app, "select status from tidewater.outcomes where send = any (%s)", ids)
    arrived = one(frankfurt.app, "select count(*) from tidewater.received where recipient = '8'")
    verdict(
        len(told) == arrived,
        f"{arrived} of 50 confirmed salaries arrived, and {len(told)} of their ids are `delivered`",
    )
