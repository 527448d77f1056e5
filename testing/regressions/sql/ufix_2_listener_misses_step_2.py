# test: a_listener_gets_an_outcome_from_between_a_restore_and_its_era
#   bug: ufix-2
"""A listener that keeps its `last`, as postgres.md says, must not miss an outcome of the
runbook's step 2.

The backup has a send in doubt. Step 2 has the owner `resolve(ID, true)` it before the order, so its
outcome is made before the new era's offset is known.

The control lowers `last` to the backup's, as the guide of 5a7d5a61 says.
"""

from common import CONTROL, Bank, Server, ended, need, one, pay, sql, status, until, verdict


def back_up(name):
    backup = Server(net, name, london.port)
    backup.copy_of(london.root)
    return backup


def is_certified():
    return net.json("status", "london/frankfurt/1", check=False).get("stage") == "certified"


def recover(plan):
    net.run("recovery", "propose", plan)
    net.govern(0, "order", plan)
    net.govern(0, "reconcile", plan)
    net.govern(1, "adopt", plan, "--from", "london")


with Bank() as net:
    london, frankfurt = net.db
    pay(london, "old", "frankfurt")
    need(ended(london), "the first payment")
    net.run("nodes", "stop", "ledger/0/0", "relayer/0")
    rent = pay(london, "rent", "frankfurt")
    first = back_up("first")
    net.run("nodes", "start", "ledger/0/0")
    need(until(lambda: status(london, "rent") == "sent", 60), "the rent was not sent")
    # A step is committed before it is signed, and only the loss of a signed one is noticed.
    need(until(is_certified, 60), "the rent was not certified")
    net.run("nodes", "stop", "database/0")
    first.start()
    net.await_loss()
    net.run("nodes", "start", "relayer/0")
    recover("first.toml")
    need(until(lambda: status(london, "rent") == "in_doubt", 60), "the rent is not in doubt")

    second = back_up("second")
    pay(london, "lost", "frankfurt", sender="1")
    need(ended(london), "the lost payment")
    last = one(london.app, "select max(step) from tidewater.outcomes")
    first.crash()
    second.start()
    net.await_loss()
    if CONTROL:
        last = one(london.owner, "select max(step) from tidewater_private.watermark")
    sql(london.owner, "select tidewater_private.resolve(%s, true)", rent)
    recover("second.toml")
    pay(london, "new", "frankfurt")
    need(ended(london) and status(london, "rent") == "delivered", "the sends did not end")

    rows = dict(sql(london.app, "select send, step from tidewater.outcomes"))
    verdict(
        rows[rent] > last, f"a new outcome has step {rows[rent]}, and the listener is at {last}"
    )
