# test: a_send_that_was_prepared_in_the_backup_leaves_and_is_debited_once
#   bug: sql-4
"""Q105: after a restore by the runbook, a send that was a prepared transaction in the backup
leaves twice.

An application pays with two-phase commit, and the backup falls between PREPARE and COMMIT
PREPARED. The payment is delivered. After the restore the transaction is prepared again, and its
coordinator, which was stopped with the applications, commits it as it had decided, once
the replay asks for that.

The control has the coordinator commit it before the replay.
"""

import psycopg
from common import (
    CONTROL,
    Bank,
    Server,
    balance,
    ended,
    is_up,
    need,
    one,
    pay,
    sql,
    status,
    until,
    verdict,
)

with Bank() as net:
    london, frankfurt = net.db
    sql(london.root, "alter system set max_prepared_transactions = 10")
    net.run("nodes", "stop", "database/0"), net.run("nodes", "start", "database/0")
    need(until(lambda: is_up(london.port)), "the server did not return")
    # After a restart, a database takes sends only once its agent has made a step.
    pay(london, "restarted", "frankfurt", recipient="9", sender="1")
    opening = balance(london, "0"), balance(frankfurt, "7")

    with psycopg.connect(london.app, autocommit=True) as link:
        link.execute("begin")
        link.execute(
            "select ledger.pay('invoice-17', '0', 'frankfurt', '7', 'EUR', 100, 'Invoice 17')"
        )
        link.execute("prepare transaction 'order-17'")
        backup = Server(net, "backup", london.port)
        backup.copy_of(london.root)
        link.execute("commit prepared 'order-17'")
    need(ended(london) and status(london, "invoice-17") == "delivered", "the payment")

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    if not CONTROL:
        said = net.replay(london, check=False)
        need("'order-17'" in said, f"the replay does not name the transaction: {said}")
    sql(london.app, "commit prepared 'order-17'")
    net.replay(london)
    pay(london, "probe", "frankfurt", recipient="9", sender="1")
    need(ended(london), "the sends did not end")
    arrivals = one(
        frankfurt.app, "select count(*) from tidewater.received where reference = 'Invoice 17'"
    )
    sends = sql(
        london.app,
        "select id, status, sequence, era::int from tidewater.sends where key = 'invoice-17'",
    )
    print(
        f"one send of 100.00: {sends}; arrivals {arrivals};",
        f"debited {opening[0] - balance(london, '0')}; credited "
        f"{balance(frankfurt, '7') - opening[1]}",
    )
    verdict(
        arrivals == 1 and opening[0] - balance(london, "0") == 100,
        "one send, with one key, left twice or was debited twice",
    )
