# test: a_waiting_send_whose_lane_is_closed_before_its_reconciliation_is_debited_once
#   bug: lead-1
"""A send waits in a backup, and is then delivered. After the restore its lane is closed first.

The control closes the lane after the reconciliation.
"""

from contextlib import suppress

import psycopg
from common import CONTROL, Bank, Server, balance, ended, need, pay, sql, status, until, verdict

RESOLVE = "select tidewater_private.resolve({}) from tidewater.sends where status = 'in_doubt'"
DEBIT = "select ledger.debit_lost_payments()"

with Bank() as net:
    london, frankfurt = net.db
    opening = balance(london, "0")
    net.run("nodes", "stop", "ledger/0/0")
    pay(london, "rent", "frankfurt", amount=500)
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    net.run("nodes", "start", "ledger/0/0")
    pay(london, "lost", "frankfurt", sender="1")
    need(ended(london) and status(london, "rent") == "delivered", "the payments")
    [(sequence,)] = sql(london.app, "select sequence from tidewater.sends where key = 'rent'")

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    net.run("recovery", "propose", "plan.toml")
    net.govern(0, "order", "plan.toml")
    CONTROL and net.govern(0, "reconcile", "plan.toml")
    keys = [f"--key={net.dir}/faucet/governor-0-{n}.key" for n in (0, 1)]
    net.run("limits", "close", "frankfurt/london", *keys)
    need(ended(london), "the send still waits")
    CONTROL or net.govern(0, "reconcile", "plan.toml")
    need(until(lambda: sql(london.owner, "table tidewater_private.lost_payments"), 60), "the list")

    # These two may refuse, and ask for the number under which the send was credited.
    for statement in DEBIT, RESOLVE.format("id, true"):
        with suppress(psycopg.Error):
            sql(london.owner, statement)
    sql(london.owner, RESOLVE.format(f"id, true, {sequence}"))
    sql(london.owner, DEBIT)
    verdict(opening - balance(london, "0") == 500, "one payment was debited twice")
