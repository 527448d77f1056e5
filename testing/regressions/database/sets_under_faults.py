# soak: repeated_sets_of_payments_are_made_once_under_faults
"""P128 to P130, among others: clients repeat parts of each other's sets while agents, databases
and the relayer are killed, and each owner prunes all that its listener has read.

Usage: sets_under_faults.py [SECONDS [SEED]]"""

import contextlib
import itertools
import os
import random
import signal
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
from bank import NAMES, Bank, ended, one, sql, until, verdict

SECONDS, SEED = map(int, sys.argv[1:] + ["60", "1"][len(sys.argv) - 1 :])
PAY = "select ledger.pay(%s, %s, %s, %s, %s, %s::numeric, %s), null"
PAY_MANY = """select id, error_code from ledger.pay_many(array(select tidewater.request(
    unnest(%s::text[]), unnest(%s::text[]), unnest(%s::text[]), unnest(%s::text[]),
    unnest(%s::text[]), unnest(%s::numeric[]), unnest(%s::text[]))))"""
OUTCOMES = "select step, at, send, status from tidewater.outcomes where step > %s"
RECEIVED = """select step, at, kind, source, reference, send, refusal
              from tidewater.received where step > %s"""
# The errors that each kind of row may get. The poor account can pay only its first rows.
ERRORS = {"inexact": {"22023"}, "poor": {"23514"}}
KINDS = ["plain"] * 20 + ["notice", "unknown", "over the cap", "inexact", "poor"]
STATUSES = {"unknown": "refused", "over the cap": "returned"}
paying, listening = threading.Event(), threading.Event()


def row(db, number):
    """The kind and the arguments of the send that has this number as its key."""
    draw = random.Random(f"{SEED}/{db.name}/{number}")
    kind, to = draw.choice(KINDS), draw.choice([it for it in NAMES if it != db.name])
    sender = {"poor": "poor", "over the cap": "9"}.get(kind, str(draw.randrange(4)))
    amounts = {"notice": None, "over the cap": Decimal(10**22), "inexact": Decimal("0.001")}
    amount = amounts.get(kind, Decimal(draw.randrange(1, 300)) / 100)
    recipient = "nobody" if kind == "unknown" else str(draw.randrange(8))
    return kind, (str(number), sender, to, recipient, amount and "EUR", amount, str(number))


class Record:
    """What one ledger's clients and its listener were told."""

    def __init__(self, db):
        self.db, self.numbers = db, itertools.count()
        self.ids, self.calls, self.wrong = defaultdict(set), Counter(), []
        self.outcomes, self.received = [], []

    def repeat(self, work, is_running):
        while is_running():
            try:
                work()
            except psycopg.Error as error:
                self.calls[error.sqlstate or "disconnected"] += 1
                time.sleep(0.05)

    def pay(self, client):
        draw = random.Random(f"{SEED}/{self.db.name}/client {client}")

        def work():
            with psycopg.connect(self.db.app) as link:
                while paying.is_set():
                    self.call(link, draw)

        self.repeat(work, paying.is_set)

    def call(self, link, draw):
        numbers = [next(self.numbers) for _ in range(draw.choice([1, 10, 100]))]
        numbers += [max(0, numbers[0] + draw.randint(-1500, 50)) for _ in range(30)]
        numbers += [draw.randint(0, numbers[0]) for _ in range(10)]
        draw.shuffle(numbers)
        rows = [row(self.db, it) for it in numbers[: draw.choice([1, 999, 999])]]
        if draw.random() < 0.25:
            link.execute("set transaction isolation level repeatable read")
        columns = [list(it) for it in zip(*(arguments for _, arguments in rows), strict=True)]
        query = (PAY, rows[0][1]) if len(rows) == 1 else (PAY_MANY, columns)
        try:
            results = link.execute(*query).fetchall()
        except (psycopg.DataError, psycopg.IntegrityError) as error:
            results = [(None, error.sqlstate)] * len(rows)
        if draw.random() < 0.1:
            self.calls["rolled back"] += 1
            link.rollback()
            return
        link.commit()
        self.calls["committed"] += 1
        for (kind, (key, *_)), (send, error) in zip(rows, results, strict=True):
            if send is not None and kind != "inexact":
                self.calls["repeated rows"] += key in self.ids
                self.ids[key].add(send)
            elif error not in ERRORS.get(kind, ()):
                self.wrong.append(f"the {kind} row {key} got {send or error}")

    def listen_and_prune(self):
        def work():
            with psycopg.connect(self.db.owner) as link:
                cutoff = self.listen(link)
                link.execute("select tidewater_private.prune(%s, 1500)", [cutoff])
                link.commit()
                link.execute("select tidewater_private.pack_keys(1000)")
            time.sleep(0.2)

        self.repeat(work, listening.is_set)

    def listen(self, link):
        """Reads the new rows of both views, and returns the time of the newest step so far."""

        def newest():
            return max((it[:2] for it in self.outcomes + self.received), default=(0, "epoch"))

        link.execute("set transaction isolation level repeatable read")
        new = [link.execute(it, newest()[:1]).fetchall() for it in (OUTCOMES, RECEIVED)]
        self.outcomes += new[0]
        self.received += new[1]
        link.commit()
        return newest()[1]

    def resolve(self):
        """Repeats every key, which tells the fate of the calls that got no answer."""
        rows = [row(self.db, it)[1] for it in range(next(self.numbers) + 51)]
        results = sql(self.db.app, PAY_MANY, *map(list, zip(*rows, strict=True)))
        for (key, *_), (send, _) in zip(rows, results, strict=True):
            if send is not None or key in self.ids:
                self.ids[key].add(send)


def balances(db):
    return dict(sql(db.owner, "select account, balance from ledger.balances where asset = 'EUR'"))


def is_up(db):
    with contextlib.suppress(psycopg.OperationalError):
        return one(db.app, "select true")


def judge(records, expected):
    """Compares the record with the promises, and returns what is wrong."""
    arrivals, problems = {it: Counter() for it in NAMES}, []
    for record in records:
        name, outcomes = record.db.name, Counter()
        problems += record.wrong[:5]
        for key, ids in record.ids.items():
            problems += [f"{name}'s key {key} has the ids {ids}"] * (len(ids) > 1)
            send, (kind, (_, sender, to, recipient, _, amount, _)) = [*ids][0], row(record.db, key)
            outcomes[send, STATUSES.get(kind, "delivered")] += 1
            if kind == "over the cap":
                arrivals[name]["return", send] += 1
            elif kind == "unknown":
                arrivals[name]["refund", send] += 1
            else:
                arrivals[to][name, key] += 1
                expected[name][sender] -= amount or 0
                expected[to][recipient] += amount or 0
        if outcomes != Counter(it[2:] for it in record.outcomes):
            problems.append(f"{name}'s listener did not see each send's outcome once")
        # These are the classes of a crash, and a serialization failure.
        odd = [it for it in record.calls if len(it) == 5 and it[:3] not in ("57P", "080", "400")]
        problems += [f"a call at {name} failed with {it}" for it in odd]
    for record in records:
        name = record.db.name
        seen = Counter(
            (kind, send) if kind in ("refund", "return") else (source, reference)
            for _, _, kind, source, reference, send, refusal in record.received
            if refusal is None
        )
        problems += [f"{name} did not receive each effect once"] * (seen != arrivals[name])
        problems += [f"{name}'s balances are wrong"] * (balances(record.db) != expected[name])
        problems += [f"{name} has an overdraft"] * (min(expected[name].values()) < 0)
    return problems


with Bank("postgres,postgres,postgres") as net, ThreadPoolExecutor(12) as pool:
    for db in net.db:
        sql(db.owner, "select ledger.deposit('{9}', 'EUR', 1e27)")
        sql(db.owner, "select ledger.deposit('{poor}', 'EUR', 100)")
        sql(db.owner, "select ledger.assign('{poor}', 'ledger_app', null)")
    opening = {db.name: balances(db) for db in net.db}
    records = [Record(db) for db in net.db]
    paying.set()
    listening.set()
    payers = [pool.submit(it.pay, client) for it in records for client in range(3)]
    listeners = [pool.submit(it.listen_and_prune) for it in records]
    try:
        draw, end, kills = random.Random(SEED), time.monotonic() + SECONDS, Counter()
        while time.monotonic() < end:
            time.sleep(draw.uniform(1, 4))
            role = draw.choice(["ledger/{}/0", "database/{}"] * 2 + ["relayer/0"])
            if pid := net.pid(role.format(draw.randrange(3))):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                    kills[role.split("/")[0]] += 1
        paying.clear()
        for payer in payers:
            payer.result()
        for record in records:
            until(lambda db=record.db: is_up(db), 120)
            record.resolve()
        have_ended = all(ended(db, 180) for db in net.db)
    finally:
        paying.clear()
        listening.clear()
    for record, listener in zip(records, listeners, strict=True):
        listener.result()
        with psycopg.connect(record.db.owner) as link:
            record.listen(link)
        packed = "select sum(length(entries)) / 24 from tidewater_private.key_pages"
        print(f"{len(record.ids)} sends, {one(record.db.owner, packed)} packed: {record.calls}")
    print(f"Kills: {kills}")
    problems = judge(records, opening) + ["the lanes stopped"] * (not have_ended)
    verdict(not problems, f"the record breaks a promise: {problems[:20]}")
