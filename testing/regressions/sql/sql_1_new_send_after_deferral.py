# test: a_new_send_on_a_deferred_lane_is_not_taken_for_a_lost_one
#   bug: sql-4
"""Q91, Q96: a new payment, made after a restore's lane was deferred, is called `delivered` and
never leaves.

London is restored, new-york does not answer, and london's governors go on with `reconcile
--without new-york`, which opens the database for sends. An application then makes two NEW
payments to new-york, with new keys. One equals a lost payment, as a standing order does. When
new-york is back, that lane is reconciled.

The control makes the same two payments after that reconciliation.
"""

from common import (
    CONTROL,
    Bank,
    Server,
    balance,
    ended,
    need,
    one,
    pay,
    sql,
    status,
    until,
    verdict,
)

with Bank("postgres,postgres,postgres") as net:
    london, frankfurt, new_york = net.db
    opening = balance(new_york, "7")
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    pay(london, "rent-january", "new-york", amount=100, reference="rent")
    need(ended(london) and status(london, "rent-january") == "delivered", "the first payment")

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    net.run("recovery", "propose", "plan.toml")
    net.govern(0, "order", "plan.toml")
    net.run("nodes", "stop", "ledger/2/0")
    net.govern(0, "reconcile", "plan.toml", "--with", "frankfurt")
    net.govern(0, "reconcile", "plan.toml", "--without", "new-york")
    net.govern(1, "adopt", "plan.toml", "--from", "london")
    pay(london, "probe", "frankfurt")
    need(ended(london), "london did not go on")

    def pay_anew():
        sql(
            london.app,
            "select ledger.pay('rent-february', '0', 'new-york', '7', 'EUR', 100, 'rent')",
        )
        sql(
            london.app,
            "select ledger.pay('invoice-9', '1', 'new-york', '8', 'EUR', 5, 'invoice 9')",
        )

    CONTROL or pay_anew()
    # This send's steps have had the chance to take the two before it.
    pay(london, "second probe", "frankfurt")
    need(until(lambda: status(london, "second probe") == "delivered", 60), "the second probe")
    net.run("nodes", "start", "ledger/2/0")
    net.govern(0, "reconcile", "plan.toml")
    net.govern(2, "adopt", "plan.toml", "--from", "london")
    pay(london, "later", "new-york", recipient="9", sender="2")
    need(ended(london, 60), "the sends did not end")
    listed = one(london.owner, "select ledger.debit_lost_payments()")
    CONTROL and pay_anew()
    need(ended(london, 60), "the sends did not end")

    rows = sql(
        london.app,
        "select key, status, sequence, detail from tidewater.sends where key in "
        "('rent-february', 'invoice-9') order by id",
    )
    received = balance(new_york, "7") - opening
    print(
        *rows,
        f"lost payments listed for debit: {listed}; the landlord has received {received} of 200.00",
        sep="\n",
    )
    verdict(
        received == 200 and [it[1] for it in rows] == ["delivered"] * 2,
        "a payment made after the recovery never left, and is called delivered or in doubt",
    )
