"""Payments that flow both ways while a script breaks a ledger, and the check of their balances."""

import contextlib
import threading
from collections.abc import Iterator
from decimal import Decimal

from fixture import NAMES, Network, expect, need, until, within

PAYERS = [(ledger, number) for ledger in (0, 1) for number in (1, 2, 3)]


class Traffic:
    """Each payer pays one euro at a time to an account of its own on the other ledger."""

    def __init__(self, net: Network) -> None:
        self.net, self.opening = net, net.balance("london/1")
        self.confirmed = dict.fromkeys(PAYERS, 0)

    @contextlib.contextmanager
    def flowing(self) -> Iterator[None]:
        """Pays until the block ends. A payment that is in doubt is not counted as confirmed."""
        is_over, before = threading.Event(), dict(self.confirmed)
        threads = [threading.Thread(target=self._pay, args=(it, is_over)) for it in PAYERS]
        for thread in threads:
            thread.start()
        try:
            until("payments", lambda: all(self.confirmed[it] >= before[it] + 5 for it in PAYERS))
            yield
        finally:
            is_over.set()
            for thread in threads:
                thread.join()

    def _pay(self, payer: tuple[int, int], is_over: threading.Event) -> None:
        ledger, number = payer
        account, payee = self.net.account(ledger, number), f"{NAMES[1 - ledger]}/{10 + number}"
        with self.net.client(patience_s=3) as client:
            while not is_over.is_set():
                with contextlib.suppress(Exception):
                    client.pay(account, payee, "1.00", "EUR")
                    self.confirmed[payer] += 1

    def expect_exact_balances(self) -> None:
        """Every confirmed payment is debited, and each payee has what its payer has paid."""
        for payer in PAYERS:
            self._expect_exact(*payer)

    def _expect_exact(self, ledger: int, number: int) -> None:
        def paid() -> Decimal:
            return self.opening - self.net.balance(f"{NAMES[ledger]}/{number}")

        def received() -> Decimal:
            return self.net.balance(f"{NAMES[1 - ledger]}/{10 + number}") - self.opening

        confirmed = need(self.confirmed[ledger, number], "no payment was confirmed")
        is_exact = within(60, lambda: paid() == received() >= confirmed)
        expect(is_exact, f"{confirmed} were confirmed, {paid()} debited and {received()} credited")


def health(net: Network) -> str:
    return net.run("health", check=False).text


def await_advice(net: Network, words: str) -> None:
    expect(within(120, lambda: words in health(net)), f"`health` lacks {words!r}:\n{health(net)}")
