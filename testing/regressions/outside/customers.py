"""Customers who pay through HTTP and SQL as the manual says, and write down all that they are told.

Each has a payer and a payee of its own, and repeats a request until it has a definite answer.
"""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from decimal import Decimal
from http.client import HTTPException

import psycopg
from fixture import http, within
from tidewater.encoding import encode
from tidewater.transaction import Order, Send, Transfer

NAMES = ["london", "frankfurt", "new-york", "madrid"]
NOBODY = "999999"
PAUSE_S = 0.1
BATCH = 20
MOST_OPEN = 200
GATE_IS_SHUT = "55000"


@dataclass
class Payment:
    key: str
    payee: str
    cents: int
    signed: str = field(default="", repr=False)
    # Every value that was ever told of each fact. A second value is a contradiction.
    told: dict[str, set] = field(default_factory=dict)
    # The ids that confirmed commits gave. A send that is lost while it waits gets another.
    ids: list[int] = field(default_factory=list)

    def tell(self, **facts):
        for fact, value in facts.items():
            self.told[fact] = self.told.get(fact, set()) | {value}

    def fact(self, name):
        return next(iter(self.told.get(name, [None])))

    @property
    def amount(self):
        return Decimal(self.cents) / 100


def keep_doing(work, has_ended):
    def repeat():
        while not has_ended.wait(PAUSE_S):
            # The gateway or the database may be down.
            with contextlib.suppress(OSError, HTTPException, psycopg.OperationalError):
                work()

    threading.Thread(target=repeat, daemon=True).start()


def connect(database):
    return psycopg.connect(database.url("ledger_app"), autocommit=True, connect_timeout=10)


class Customer:
    """Pays one batch after another. Every fifth payment is to nobody, and so is refunded."""

    def __init__(self, stage, source, payer, destination, payee):
        self.stage, self.net, self.source, self.destination = stage, stage.net, source, destination
        self.payer, self.payee = str(payer), str(payee)
        self.lane = f"{NAMES[source]}/{NAMES[destination]}"
        self.payments, self.is_paying, self.lock = [], True, threading.Lock()
        self.prefix, self.has_left, self.settled = self.payer, threading.Event(), 0
        # The destination's heights at which its restored books lacked the payee.
        self.payee_is_lost = range(0)

    def start(self):
        for work in self.pay_next, self.follow:
            keep_doing(work, self.has_left)

    def pay_next(self):
        with self.lock:
            has_room = self.is_paying and len(self.open_payments()) < MOST_OPEN
            if has_room and all(it.fact("accepted") for it in self.payments[-BATCH:]):
                self.payments += [self.payment(len(self.payments) + it) for it in range(BATCH)]
        if not all(it.fact("accepted") for it in self.payments[-BATCH:]):
            self.submit(self.payments[-BATCH:])

    def payment(self, count):
        payee = NOBODY if count % 5 == 4 else self.payee
        return Payment(f"{self.prefix}-{count}", payee, 1 + count % 97)

    def set_paying(self, is_paying):
        with self.lock:
            self.is_paying = is_paying

    def batches(self):
        return [self.payments[it : it + BATCH] for it in range(0, len(self.payments), BATCH)]

    def open_payments(self):
        first = self.settled
        while first < len(self.payments) and self.payments[first].fact("outcome"):
            first += 1
        self.settled = first
        return [it for it in self.payments[first:] if not it.fact("outcome")]

    def ended(self):
        return len(self.payments) - len(self.open_payments())


class HttpCustomer(Customer):
    """Each batch is one signed transaction."""

    def __init__(self, stage, source, payer, *rest):
        super().__init__(stage, source, payer, *rest)
        self.account, self.network = self.net.account(source, int(payer)), stage.network_id
        self.nonces = itertools.count(stage.account(source, payer)["next_nonce"])

    def submit(self, batch):
        if not batch[0].signed:
            orders = tuple(
                Order(
                    self.destination,
                    it.payee.encode(),
                    None,
                    Transfer(0, it.cents, it.key.encode()),
                )
                for it in batch
            )
            signed = self.account.sign(self.network, next(self.nonces), Send(orders))
            batch[0].signed = encode(signed).hex()
        code, answer = http(f"{self.net.url}/v1/transactions", {"transaction": batch[0].signed})
        for index, it in enumerate(batch):
            if code == 200 and answer["spans"]:
                sequence = answer["spans"][0]["start"] + index
                it.tell(height=answer["height"], era=answer["era"], sequence=sequence)
                it.tell(accepted=True)
            elif code != 503:
                denial = answer.get("detail") or answer["reason"]
                it.tell(denial=denial, outcome="returned", accepted=True)

    def look_up(self, payments, wait_ms=0):
        """Asks for receipts in turn, and returns the payments that have none now."""
        answer = {"start": 0, "end": 0}
        for index, it in enumerate(payments):
            sequence, era = it.fact("sequence"), it.fact("era")
            if sequence is None:
                return payments[index:]
            if not answer["start"] <= sequence < answer["end"]:
                number = f"{sequence}@{era}" if era else sequence
                path = f"/v1/messages/{self.lane}/{number}/receipt?wait_ms={wait_ms}"
                code, answer = self.net.get(path)
                if code != 200:
                    if code not in (404, 503):
                        it.tell(denial=answer["detail"])
                    return payments[index:]
            is_refused = any(refusal["sequence"] == sequence for refusal in answer["refusals"])
            it.tell(applied_at=answer["height"], outcome="refused" if is_refused else "delivered")
        return []

    def follow(self):
        self.look_up(self.open_payments(), 1000)

    def ask_again(self):
        """Repeats every payment, and returns those of whose receipt there is no answer now."""
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.submit, self.batches()))
        unanswered = self.payments

        def is_answered():
            nonlocal unanswered
            unanswered = self.look_up(unanswered)
            return not unanswered

        within(60, is_answered)
        return unanswered


class SqlCustomer(Customer):
    """Each payment is a transaction of its own, which waits for its commit."""

    PAY = "select ledger.pay(%s, %s, %s, %s, 'EUR', %s, %s)"

    def connect(self):
        """Connects to the server that the stage now calls this ledger's."""
        if self.source in self.stage.stopped_applications:
            raise psycopg.OperationalError("the application is stopped")
        return connect(self.stage.books[self.source])

    def arguments(self, it):
        return it.key, self.payer, NAMES[self.destination], it.payee, it.amount, it.key

    def send(self, link, batch):
        return [link.execute(self.PAY, self.arguments(it)).fetchone()[0] for it in batch]

    def submit(self, batch):
        warnings = []
        try:
            with self.connect() as link:
                link.add_notice_handler(warnings.append)
                ids = self.send(link, batch)
        except psycopg.OperationalError:
            raise
        except psycopg.Error as error:
            for it in batch:
                it.tell(denial=str(error), outcome="returned", accepted=True)
            return
        for it, id in zip(batch, ids, strict=True):
            if id is not None and not warnings:
                it.ids.append(id)
                it.tell(accepted=True)

    def read(self, payments):
        """Returns those that have no row."""
        query = "select key, id, status, sequence, era from tidewater.sends"
        by_key = {it.key: it for it in payments}
        with self.connect() as link:
            rows = link.execute(
                f"{query} where sender = %s and key = any(%s)", (self.payer, [*by_key])
            )
            for key, id, status, sequence, era in rows:
                it = by_key.pop(key)
                if status != "waiting":
                    it.tell(id=id)
                if sequence is not None:
                    it.tell(sequence=sequence, era=era)
                if status not in ("waiting", "sent"):
                    it.tell(outcome=status)
        return list(by_key.values())

    def follow(self):
        due = [it for it in self.open_payments() if it.fact("accepted")]
        if due and (lost := self.read(due)):
            for it in lost:
                it.tell(was_lost=True)
            self.submit(lost)

    def ask_again(self):
        """Repeats every payment, and returns those that had no row before their repeat."""
        lost = self.read(self.payments)
        with self.connect() as link:
            for batch in self.batches():
                for it, id in zip(batch, self.send(link, batch), strict=True):
                    it.tell(id=id)
        return lost


class PipeliningCustomer(SqlCustomer):
    """A batch's transactions go out together, and count once the flush has committed."""

    def send(self, link, batch):
        link.execute("set synchronous_commit = off")
        results = []
        with link.pipeline() as pipeline:
            for it in batch:
                results.append(link.execute(self.PAY, self.arguments(it)))
                pipeline.sync()
        link.execute("select tidewater.flush()")
        return [it.fetchone()[0] for it in results]


class SetCustomer(SqlCustomer):
    """Each batch is one call of `pay_many`."""

    def send(self, link, batch):
        requests = ", ".join(["tidewater.request(%s, %s, %s, %s, 'EUR', %s, %s)"] * len(batch))
        query = (
            f"select id, error_code, error from ledger.pay_many(array[{requests}]) order by index"
        )
        rows = link.execute(query, [each for it in batch for each in self.arguments(it)]).fetchall()
        for _, code, error in rows:
            if code not in (None, GATE_IS_SHUT):
                raise psycopg.DataError(error)
        return [it[0] for it in rows]


class Listener:
    """Follows what a database receives, and keeps its place through restores and failovers."""

    COLUMNS = "step, source, era, sequence, kind, recipient, amount, reference, refusal"

    def __init__(self, stage, ledger):
        self.stage, self.ledger, self.last, self.seen = stage, ledger, 0, {}
        self.has_left = threading.Event()
        keep_doing(self.follow, self.has_left)

    def rows_after(self, step):
        with connect(self.stage.books[self.ledger]) as link:
            query = f"select {self.COLUMNS} from tidewater.received_after(%s)"
            return link.execute(query, (step,)).fetchall()

    def follow(self):
        for step, *row in self.rows_after(self.last):
            self.seen.setdefault(tuple(row[:3]), set()).add(tuple(row[3:]))
            self.last = max(self.last, step)
