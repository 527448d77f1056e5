"""The ways in which a call can end without a success. Each has its own remedy."""

from .delivery import MessageId
from .gateway import TooOld
from .pickling import PicklableError
from .receipt import Verdict
from .transaction import Transaction


class Undecided(PicklableError):
    """Nothing proves what became of `transaction`. Submit it again: a new one may pay twice."""

    def __init__(self, transaction: Transaction, cause: Exception) -> None:
        Exception.__init__(self, f"transaction {transaction.id()}: {cause}")
        self.transaction = transaction


class TooOldToSettle(Undecided, TooOld):
    """The gateway says that the nonce is used, and that the record of what used it is pruned.

    That has no proof, and a gateway that lies can still send `transaction`. So a retry names it in
    `replaces`, until a gateway that you trust says the same: then only your books can tell.
    """

    kind = "pruned"


class RestsOnRetiredKey(TooOld):
    """The gateway has only an answer that was signed with keys which its ledger has since replaced.

    An archive keeps such signatures, but a thief of those keys could make them too.
    """

    def __init__(self, ledger: int) -> None:
        detail = (
            f"only an answer under retired keys of ledger {ledger} is left: "
            "`proof` gives it, for you to judge"
        )
        super().__init__({"type": "/problems/pruned", "detail": detail})


class Invalid(PicklableError):
    """The gateway says that no block will take `transaction`, so submitting it again is useless.

    That has no proof. Name it in the retry's `replaces`, which takes its nonce: then at most one
    of the two takes effect. If there will be no retry, call `Client.abandon`.
    """

    def __init__(self, transaction: Transaction, cause: Exception) -> None:
        super().__init__(f"transaction {transaction.id()}: {cause}")
        self.transaction = transaction


class Unreplaced(PicklableError):
    """Nothing was signed, because this might be a retry that does not name what it replaces."""

    def __init__(self, invalid: str) -> None:
        super().__init__(f"transaction {invalid} was called invalid: replace or abandon it first")


class NonceTaken(PicklableError):
    """The transaction with id `by` has provably used the nonce.

    It is safe to sign again, unless `by` is a transaction that this one was to replace.
    """

    def __init__(self, nonce: int, by: str) -> None:
        super().__init__(f"transaction {by} has used nonce {nonce}")
        self.by = by


class NotSent(PicklableError):
    """The ledger rejected the transaction, provably and for good."""

    def __init__(self, verdict: Verdict) -> None:
        super().__init__(verdict)
        self.verdict = verdict


class Displaced(PicklableError):
    """The destination has provably applied other bytes under the message's number."""

    def __init__(self, message: MessageId) -> None:
        super().__init__(f"another message took the number of {message}")
        self.message = message
