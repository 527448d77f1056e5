"""The ways in which a call can end without a success. Each has its own remedy."""

from .delivery import MessageId
from .receipt import Verdict
from .transaction import Transaction


class Undecided(Exception):
    """Nothing proves what became of `transaction`. Submit it again: a new one may pay twice."""

    def __init__(self, transaction: Transaction, cause: Exception) -> None:
        super().__init__(f"transaction {transaction.id().hex()}: {cause}")
        self.transaction = transaction


class Invalid(Exception):
    """The gateway says that no block will take `transaction`, so submitting it again is useless.

    That has no proof. Give the corrected transaction the same nonce, as `Client.sign` does: then
    at most one of the two takes effect.
    """

    def __init__(self, transaction: Transaction, cause: Exception) -> None:
        super().__init__(f"transaction {transaction.id().hex()}: {cause}")
        self.transaction = transaction


class NonceTaken(Exception):
    """The transaction with id `by` has provably used the nonce. It is safe to sign again."""

    def __init__(self, nonce: int, by: bytes) -> None:
        super().__init__(f"transaction {by.hex()} has used nonce {nonce}")
        self.by = by


class NotSent(Exception):
    """The ledger rejected the transaction, provably and for good."""

    def __init__(self, verdict: Verdict) -> None:
        super().__init__(verdict)
        self.verdict = verdict


class Displaced(Exception):
    """The destination has provably applied other bytes under the message's number."""

    def __init__(self, message: MessageId) -> None:
        super().__init__(f"another message took the number of {message}")
        self.message = message
