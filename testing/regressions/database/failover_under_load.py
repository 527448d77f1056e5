# test: a_failover_under_load_loses_no_payment_and_repeats_none
"""P72: a primary is killed while two ledgers pay each other, and its standby is promoted.

The payers make single payments and sets, and repeat each until it is confirmed. Every confirmed
payment must keep its id, be debited once, and be credited or refunded once.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from bank import Bank, ended, need, one, sql, until, verdict, with_standby

PAY = "select ledger.pay((%s::text[])[1], %s, %s, (%s::text[])[1], 'EUR', 1, (%s::text[])[1])"
PAY_MANY = """select id from ledger.pay_many(array(
    select tidewater.request(
        unnest(%s::text[]), %s, %s, unnest(%s::text[]), 'EUR', 1, unnest(%s::text[]))))"""
CREDITED = "select reference from tidewater.received where kind = 'transfer' and refusal is null"
stopping = threading.Event()


def balances(db):
    return dict(sql(db.app, "select account, balance from ledger.balances where asset = 'EUR'"))


def payer(db, to, sender, size, confirmed):
    """Pays until it is stopped, and records each key's id, sender and recipient."""
    link = None
    for call in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count()):
        keys = [f"{sender}/{call}/{it}" for it in range(size)]
        recipients = ["nobody" if (call + it) % 10 == 0 else str(10 + it % 7) for it in range(size)]
        ids, deadline = [None], time.monotonic() + 180
        while None in ids:
            need(time.monotonic() < deadline, "the database takes no send")
            time.sleep(0.001 * size)
            try:
                if link is None or link.closed:
                    link = psycopg.connect(db.app, autocommit=True)
                rows = link.execute(
                    PAY if size == 1 else PAY_MANY, [keys, sender, to.name, recipients, keys]
                )
                ids = [it for (it,) in rows]
            except psycopg.OperationalError:
                time.sleep(0.05)
        confirmed.update(
            {key: (it, sender, payee) for key, it, payee in zip(keys, ids, recipients, strict=True)}
        )


def await_traffic(ledgers, count):
    def outcomes(db):
        return one(db.app, "select count(*) from tidewater.outcomes")

    before = [(db, outcomes(db)) for db in ledgers]
    return until(lambda: all(outcomes(db) >= it + count for db, it in before), 120)


with Bank() as net, ThreadPoolExecutor(8) as pool:
    london, frankfurt = net.db
    primary, standby = with_standby(net, london)
    london.point_at(primary.port, standby.port)
    expected = {db: balances(db) for db in net.db}
    lanes = [(london, frankfurt, {}), (frankfurt, london, {})]
    payers = [
        pool.submit(payer, db, to, str(sender), size, confirmed)
        for db, to, confirmed in lanes
        for sender, size in enumerate([1, 1, 20, 50])
    ]
    try:
        need(await_traffic(net.db, 3000), "the load did not start")
        primary.crash()
        killed = time.monotonic()
        standby.tool("pg_ctl", "promote", "-D", standby.data)
        has_moved = await_traffic(net.db, 1)
        print(f"Both lanes moved {time.monotonic() - killed:.1f} s after the kill.")
        has_moved = has_moved and await_traffic(net.db, 3000)
    finally:
        stopping.set()
    for it in payers:
        it.result()

    problems = [] if has_moved and all(ended(db, 120) for db in net.db) else ["the lanes stopped"]
    for db, to, confirmed in lanes:
        paid = {key: it for key, it in confirmed.items() if it[2] != "nobody"}
        sends = [
            (key, it[0], "delivered" if key in paid else "refused") for key, it in confirmed.items()
        ]
        if sorted(sql(db.app, "select key, id, status from tidewater.sends")) != sorted(sends):
            problems.append(f"{db.name}'s sends are not those that it confirmed")
        if sorted(key for (key,) in sql(to.app, CREDITED)) != sorted(paid):
            problems.append(f"{to.name} did not credit each payment once")
        for _, sender, recipient in paid.values():
            expected[db][sender] -= 1
            expected[to][recipient] += 1
        print(f"{db.name} confirmed {len(confirmed)} payments.")
    problems += [f"{db.name}'s balances are wrong" for db in net.db if balances(db) != expected[db]]
    verdict(not problems, f"a failover lost or repeated a payment: {problems}")
