"""Load for a succession. Each stream has two accounts of its own, whose balances show
whether anybody was paid twice or not at all."""

import contextlib
import threading
import time
from decimal import Decimal

from fixture import until
from tidewater import Account

NAMES = ["london", "frankfurt", "new-york"]
NOBODY = 999_999


class Stream(threading.Thread):
    """Pays 1 EUR again and again, from account `number` of `source`."""

    def __init__(self, net, number, source, destination, *, is_refused=False, database=None):
        super().__init__(daemon=True)
        self.net, self.number, self.source, self.destination = net, number, source, destination
        self.is_refused, self.database, self.is_stopped = is_refused, database, threading.Event()
        self.tried, self.accepted, self.goal = 0, 0, 0

    def run(self):
        client, account = self.net.client(), self.net.account(self.source, self.number)
        while not self.is_stopped.wait(0.05):
            # Each refused payment may need an order of its own, so only `advance` causes those.
            if self.is_refused and self.accepted >= self.goal:
                continue
            self.tried += 1
            with contextlib.suppress(Exception):  # The ledger may have ended.
                self.pay(client, account)
                self.accepted += 1

    def pay(self, client, account: Account):
        ledger, payee = NAMES[self.destination], NOBODY if self.is_refused else self.number
        if self.database:
            key = f"{self.number}-{time.time_ns()}"
            # A reference need not be text.
            reference = f"\\x00ff{key.encode().hex()}"
            payment = f"'{key}', '{self.number}', '{ledger}', '{payee}', 'EUR', 1, '{reference}'"
            self.database.sql(f"select ledger.pay({payment})")
        else:
            client.pay(account, f"{ledger}/{payee}", Decimal(1), "EUR")


def advance(streams):
    """Waits until each of these streams has made another payment, from start to end."""
    for it in streams:
        it.goal = it.accepted + 2
    until("more payments", lambda: all(it.accepted >= it.goal for it in streams))
