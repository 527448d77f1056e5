# test: a_lost_sends_id_gets_no_other_payments_outcome
#   bug: sql-5
"""After a restore, the id of a lost send gets another payment's outcome.

An application's payment is confirmed with an id, and the database is lost before frankfurt has
applied it. After the replay, the application looks it up by that id,
as the guide says.

The control has the owner move the ids' sequence on after the restore.
"""

from common import CONTROL, Bank, Server, ended, need, one, pay, sql, status, until, verdict

with Bank() as net:
    london, frankfurt = net.db
    pay(london, "old", "frankfurt")
    need(ended(london), "the first payment")
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    net.run("nodes", "stop", "relayer/0")
    ids = {pay(london, f"salary-{n}", "frankfurt", "8", 2000): f"salary-{n}" for n in range(50)}
    need(until(lambda: status(london, "salary-49") == "sent"), "the salaries were not sent")

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    net.run("nodes", "start", "relayer/0")
    CONTROL and sql(
        london.owner, "alter table tidewater_private.sends alter id restart with 1000000"
    )
    net.replay(london)
    for n in range(50):
        pay(london, f"coffee-{n}", "frankfurt", "9", 3)
    need(ended(london), "the sends did not end")

    told = sql(
        london.app,
        "select send, status from tidewater.outcomes where send = any (%s) order by 1",
        list(ids),
    )
    arrived = one(frankfurt.app, "select count(*) from tidewater.received where recipient = '8'")
    print(
        f"{arrived} of 50 salaries arrived, and {len(told)} of their ids have an outcome:",
        [(ids[n], n, it) for n, it in told[:2]],
    )
    verdict(
        len(told) == arrived == 50,
        "a confirmed send that never arrived is `delivered` under the id that `pay` returned",
    )
