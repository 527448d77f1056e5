"""Applications that pay over SQL and HTTP, and retry until they have an answer. They record, and judge nothing."""

import asyncio
import datetime
import itertools
import json
import random
from collections import defaultdict
from decimal import Decimal
from struct import pack

import psycopg
from psycopg.rows import dict_row

from ..actors.clients import http_request
from ..formats import NOTICE, TRANSFER, Order, listed, order_bytes, signed_transaction
from . import ACCOUNTS, ASSETS, DATABASES, DECIMALS, EUR, JPY, LEDGERS, MILES, NEWCOMER, USD, Payment

LONG_AGO = datetime.datetime(2001, 1, 1, tzinfo=datetime.UTC)
FOLLOWED = {
    "received": "select * from tidewater.received where step > %s order by step, index",
    "outcomes": "select o.*, s.destination, s.sequence from tidewater.outcomes o"
    " join tidewater.sends s on s.id = o.send where step > %s order by step, send",
}


async def rows(connection, query, *arguments):
    """The result as dictionaries that the record can hold."""
    plain = lambda value: str(value) if isinstance(value, Decimal | datetime.datetime) else value
    result = await (await connection.execute(query, arguments or None)).fetchall()
    return [{column: plain(value) for column, value in row.items()} for row in result]


def sql_call(p):
    start = p.reference, str(p.sender), LEDGERS[p.destination], str(p.recipient)
    if p.asset is None:
        return "select ledger.notify(%s, %s, %s, %s, %s) as id", *start, p.reference
    value = ASSETS[p.asset], Decimal(p.amount).scaleb(-DECIMALS[p.asset])
    query = "select ledger.pay(%s, %s, %s, %s, %s, %s, %s, %s) as id"
    return query, *start, *value, p.reference, LONG_AGO if p.is_expired else None


class Clients:
    def __init__(self, network, seed, databases, gateway):
        self.network, self.record, self.random = network, network.record, random.Random(seed)
        self.databases, self.gateway, self.numbers = databases, gateway, itertools.count()
        self.workers, self.most, self.is_stopping = [], 20 if network.size.timed else 3, False
        self.joined = set()  # the ledgers that know of the newcomer
        self.nonces = defaultdict(itertools.count)
        self.answered = [0] * len(LEDGERS)
        self.ended = {}  # a message for each lane and outcome
        self.credited = set()  # each source, destination and asset that a database has credited
        self.recent, self.last_step = [], {(ledger, view): -1 for ledger in DATABASES for view in FOLLOWED}

    def start(self, ledger, keys=None):
        work = (lambda: self.pay_over_http(ledger, keys)) if keys else (lambda: self.pay_over_sql(ledger))
        self.workers += [asyncio.create_task(work()) for _ in range(8 if self.network.size.timed else 2)]

    async def stop(self):
        self.is_stopping = True
        await asyncio.gather(*self.workers)

    async def batches(self, source, senders):
        """The payments of one transaction after another. Some are to nobody, and some have expired."""
        draw = self.random
        while not self.is_stopping:
            has_joined, sender = source in self.joined, draw.choice(senders)
            destinations = [ledger for ledger in range(NEWCOMER + has_joined) if ledger != source]
            asset = draw.choice([EUR, EUR, USD, JPY] + [MILES] * 3 * has_joined)

            def payment():
                value = draw.randrange(1, 1000)
                ordinary = Payment(
                    source, sender, draw.choice(destinations), draw.randrange(ACCOUNTS), asset, value, "", False
                )._replace(reference=f"payment-{next(self.numbers):08}")
                odd = [dict(asset=None, amount=0), dict(recipient="nobody"), dict(is_expired=True)]
                return ordinary._replace(**draw.choice(odd + [{}] * 7))

            yield [payment() for _ in range(draw.randint(1, self.most))]
            self.answered[source] += 1
            await asyncio.sleep(draw.uniform(0, 0.2))

    async def connect(self, ledger):
        while True:
            try:
                url = self.databases[LEDGERS[ledger]]["application"]
                return await psycopg.AsyncConnection.connect(url, autocommit=True, row_factory=dict_row)
            except psycopg.OperationalError:
                await asyncio.sleep(0.1)

    async def pay_over_sql(self, ledger):
        connection = await self.connect(ledger)

        async def transact(purpose, batch):
            """Repeats a transaction until the database has committed it, rolled it back or rejected it."""
            nonlocal connection
            batch_record = [tuple(payment) for payment in batch]
            self.record("attempt", purpose, batch_record)
            while True:
                try:
                    async with connection.transaction(force_rollback=purpose == "rollback"):
                        ids = [(await rows(connection, *sql_call(payment)))[0]["id"] for payment in batch]
                    self.record("sql answer", purpose, batch_record, ids, None)
                    return True
                except psycopg.OperationalError as error:
                    self.record("retry", ledger, str(error))
                    await connection.close()
                    connection = await self.connect(ledger)
                except psycopg.DatabaseError as error:
                    self.record("sql answer", purpose, batch_record, None, (error.sqlstate, str(error)))
                    return False

        async for batch in self.batches(ledger, range(ACCOUNTS)):
            luck = self.random.random()
            if await transact("rollback" if luck < 0.1 else "pay", batch) and luck > 0.7:
                await transact("repeat", batch)
                await transact("conflict", [batch[0]._replace(recipient="another")])
        await connection.close()

    async def follow(self, ledger):
        """Reads new rows only after a notification or a reconnection, as docs/building/postgres.md says."""
        while True:
            try:
                async with await self.connect(ledger) as listener, await self.connect(ledger) as reader:
                    await listener.execute("listen tidewater")
                    await self.read_new_rows(ledger, reader)
                    while True:
                        heard = [notification.payload async for notification in listener.notifies(stop_after=1)]
                        self.record("notified", ledger, heard)
                        await self.read_new_rows(ledger, reader)
            except psycopg.OperationalError as error:
                self.record("retry", ledger, str(error))

    async def read_new_rows(self, ledger, reader):
        for view, query in FOLLOWED.items():
            for row in await rows(reader, query, self.last_step[ledger, view]):
                self.record("followed", ledger, view, row)
                self.last_step[ledger, view] = row["step"]
                if view == "outcomes" and row["sequence"] is not None:
                    lane, is_delivered = (ledger, LEDGERS.index(row["destination"])), row["status"] == "delivered"
                elif row.get("kind") == "transfer":
                    lane, is_delivered = (LEDGERS.index(row["source"]), ledger), row["refusal"] is None
                    if is_delivered:
                        self.credited.add((*lane, ASSETS.index(row["asset"])))
                else:
                    continue
                self.ended.setdefault((*lane, is_delivered), (*lane, row["sequence"]))
                self.recent.append((*lane, row["sequence"]))

    async def pay_over_http(self, ledger, keys):
        def order(p):
            recipient = p.recipient.encode() if isinstance(p.recipient, str) else p.recipient
            kind, expiry = NOTICE if p.asset is None else TRANSFER, 1 if p.is_expired else None
            return order_bytes(Order(p.destination, recipient, expiry, kind, p.asset, p.amount, p.reference.encode()))

        async def post(batch, transaction):
            while True:
                request = json.dumps(dict(transaction=transaction.hex()))
                code, body = await http_request(self.gateway, "transactions", request)
                self.record("http answer", [tuple(payment) for payment in batch], transaction, code, body)
                if code == 200:
                    return json.loads(body)
                await asyncio.sleep(0.2)

        async for batch in self.batches(ledger, list(keys)):
            sender, action = batch[0].sender, b"\0" + listed(map(order, batch))
            start = pack(">HQQ", ledger, sender, next(self.nonces[ledger, sender]))
            transaction = signed_transaction(self.network.genesis.network, start, keys[sender], action)
            self.record("attempt", "pay", [tuple(payment) for payment in batch])
            receipt = await post(batch, transaction)
            self.recent += [(ledger, span["destination"], span["start"]) for span in receipt["spans"] or ()]
            if self.random.random() < 0.2:
                await post(batch, transaction)

    async def ask_for_statuses(self):
        """Asks about messages that are known to be final, in the midst of the faults."""
        while True:
            if self.recent:
                name = self.random.choice(self.recent[-50:])
                self.record("status", name, *await http_request(self.gateway, "messages/{}/{}/{}".format(*name)))
            await asyncio.sleep(0.2)
