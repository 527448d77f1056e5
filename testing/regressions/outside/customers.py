"""Customers who pay through HTTP and SQL as the manual says, and write down all that they are told.

Each has a payer and a payee of its own, and repeats a payment until it has a definite answer.
"""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from decimal import Decimal
from http.client import HTTPException

from fixture import http
from tidewater.encoding import encode
from tidewater.transaction import Order, Send, Transfer

NAMES = ["london", "frankfurt", "new-york"]
NOBODY = "999999"
PAUSE_S = 0.05


@dataclass
class Payment:
    key: str
    payee: str
    cents: int
    signed: str = ""
    # Every value that was ever told of each fact. A second value is a contradiction.
    told: dict[str, set] = field(default_factory=dict)

    def tell(self, **facts):
        for fact, value in facts.items():
            self.told[fact] = self.told.get(fact, set()) | {value}

    def fact(self, name):
        return next(iter(self.told.get(name, [None])))

    @property
    def amount(self):
        return Decimal(self.cents) / 100


class Customer:
    """Pays again and again. Every fifth payment is to nobody, if `strays`."""

    def __init__(self, net, source, payer, destination, payee, strays=True):
        self.net, self.source, self.destination = net, source, destination
        self.payer, self.payee, self.strays = str(payer), str(payee), strays
        self.lane = f"{NAMES[source]}/{NAMES[destination]}"
        self.payments, self.is_paying, self.lock = [], True, threading.Lock()

    def start(self):
        for work in self.pay_next, self.follow:
            threading.Thread(target=self.repeat, args=[work], daemon=True).start()

    def repeat(self, work):
        idle = threading.Event()
        while not idle.wait(PAUSE_S):
            # The gateway or the database may be down.
            with contextlib.suppress(OSError, HTTPException):
                work()

    def pay_next(self):
        with self.lock:
            if self.is_paying and all(it.fact("accepted") for it in self.payments[-1:]):
                count = len(self.payments)
                payee = NOBODY if self.strays and count % 5 == 4 else self.payee
                self.payments.append(Payment(f"{self.payer}-{count}", payee, 1 + count % 97))
        for it in self.payments[-1:]:
            if not it.fact("accepted"):
                self.submit(it)

    def set_paying(self, is_paying):
        with self.lock:
            self.is_paying = is_paying

    def open_payments(self):
        return [it for it in self.payments if not it.fact("outcome")]

    def ended(self):
        return len(self.payments) - len(self.open_payments())


class HttpCustomer(Customer):
    def __init__(self, net, source, payer, *rest, **options):
        super().__init__(net, source, payer, *rest, **options)
        self.account, self.nonces = net.account(source, payer), itertools.count()
        self.network = net.client().genesis.network

    def submit(self, it):
        if not it.signed:
            transfer = Transfer(0, it.cents, it.key.encode())
            action = Send((Order(self.destination, it.payee.encode(), None, transfer),))
            it.signed = encode(self.account.sign(self.network, next(self.nonces), action)).hex()
        code, answer = http(f"{self.net.url}/v1/transactions", {"transaction": it.signed})
        if code == 200:
            it.tell(height=answer["height"], era=answer["era"])
            if answer["spans"]:
                it.tell(sequence=answer["spans"][0]["start"], accepted=True)
            else:
                it.tell(outcome="returned", accepted=True)
        elif code != 503:
            it.tell(denial=answer["detail"], outcome="returned", accepted=True)

    def look_up(self, it, wait_ms=0):
        sequence = it.fact("sequence")
        code, answer = self.net.get(
            f"/v1/messages/{self.lane}/{sequence}/receipt?wait_ms={wait_ms}"
        )
        if code == 200:
            is_refused = any(refusal["sequence"] == sequence for refusal in answer["refusals"])
            it.tell(applied_at=answer["height"], outcome="refused" if is_refused else "delivered")
        elif code not in (404, 503):
            it.tell(denial=answer["detail"])
        return code

    def follow(self):
        for it in self.open_payments():
            if not it.fact("accepted") or self.look_up(it, 1000) != 200:
                return

    def ask_again(self):
        """Repeats every payment, and returns those of whose receipt there is no answer now."""
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(self.submit, self.payments))
            codes = list(pool.map(self.look_up, self.payments))
        return [it for it, code in zip(self.payments, codes, strict=True) if code != 200]


class SqlCustomer(Customer):
    """It pays through `net.books`, the database to which the applications are connected."""

    def statement(self, it):
        ends = f"'{self.payer}', '{NAMES[self.destination]}', '{it.payee}'"
        return f"select ledger.pay('{it.key}', {ends}, 'EUR', {it.amount}, '{it.key}');"

    def submit(self, it):
        if self.net.books.psql(self.statement(it), "ledger_app").code == 0:
            it.tell(accepted=True)

    def read(self):
        """Returns the keys that have a row, or None if the database does not answer."""
        columns = "key, id, status, sequence, era"
        query = f"select {columns} from tidewater.sends where sender = '{self.payer}'"
        by_key = {it.key: it for it in self.payments}
        done, keys = self.net.books.psql(query, "ledger_app"), set()
        for key, id, status, sequence, era in (it.split("|") for it in done.stdout.split()):
            keys.add(key)
            # A send that waits can be lost with its server, and then gets another id.
            if key in by_key and status != "waiting":
                by_key[key].tell(id=id)
                if sequence:
                    by_key[key].tell(sequence=int(sequence), era=int(era))
                if status != "sent":
                    by_key[key].tell(outcome=status)
        return keys if done.code == 0 else None

    def follow(self):
        due = [it for it in self.open_payments() if it.fact("accepted")]
        if due and (keys := self.read()) is not None:
            for it in due:
                if it.key not in keys:
                    self.submit(it)

    def ask_again(self):
        """Repeats every payment, and returns those that had no row before their repeat."""
        keys = self.read() or set()
        for first in range(0, len(self.payments), 200):
            some = self.payments[first:][:200]
            ids = self.net.books.sql("".join(map(self.statement, some)), "ledger_app").split()
            for it, id in zip(some, ids, strict=True):
                it.tell(id=id)
        return [it for it in self.payments if it.key not in keys]
