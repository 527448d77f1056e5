# test: a_listener_that_keeps_its_step_across_a_restore_misses_nothing
#   bug: sql-5
"""A listener keeps its last step outside the database, and goes on from it after a restore.

It must see each later outcome and payment, and none a second time.
"""

from common import Bank, Server, ended, need, one, pay, verdict

with Bank() as net:
    london, frankfurt = net.db
    pay(london, "old", "frankfurt")
    need(ended(london), "the first payment")
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    pay(london, "lost", "frankfurt")
    need(ended(london), "the lost payment")
    last = one(london.app, "select max(step) from tidewater.outcomes")

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    net.replay(london)
    pay(london, "new", "frankfurt")
    pay(frankfurt, "back", "london")
    need(ended(london) and ended(frankfurt), "the sends did not end")

    seen = [
        one(london.app, f"select count(*) from tidewater.{view} where step > {last}")
        for view in ("outcomes", "received")
    ]
    verdict(seen == [1, 1], f"of one outcome and one payment, the listener saw {seen}")
