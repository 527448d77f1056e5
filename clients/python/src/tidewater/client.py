"""Sends messages and learns their fate, through a gateway that is not trusted.

Every outcome is read from a proof that was checked against the caller's genesis, never from the
JSON beside it. A gateway can still withhold, and names that begin `reported_` return its bare word.
A transaction is never signed anew, so no lie and no retry can make it pay twice.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from typing import Any, Self

from .body import Body
from .delivery import MessageId, MessageProof
from .encoding import decode, encode
from .evidence import Conviction, Evidence
from .gateway import Gateway, Problem, hexadecimal
from .genesis import Genesis
from .keys import Key
from .receipt import REASONS, Accepted, Applied, Executed, Receipt, Verdict
from .refusal import Refusal, require
from .status import Status
from .transaction import Account, Action, Call, Notice, Order, Send, Transaction, Transfer


class Undecided(Exception):
    """Nothing proves what became of `transaction`. Submit it again: a new one may pay twice."""

    def __init__(self, transaction: Transaction, cause: Exception) -> None:
        super().__init__(f"transaction {transaction.id().hex()}: {cause}")
        self.transaction = transaction


class NotSent(Exception):
    """The ledger rejected the transaction, provably and for good."""

    def __init__(self, verdict: Verdict) -> None:
        super().__init__(verdict)
        self.verdict = verdict


@dataclass(frozen=True)
class Outcome:
    """What its destination did with a message. `refused` is `None` if it took effect."""

    message: MessageId
    height: int
    time_ms: int
    refused: str | None
    refund: MessageId | None
    reply: MessageId | None


def reported_genesis(url: str) -> Genesis:
    """Ask only a gateway that you run yourself: every later check rests on this answer."""
    with closing(Gateway(url, patience_s=10)) as gateway:
        return decode(Genesis, hexadecimal(gateway.ask("/v1/network"), "genesis"))


class Client:
    def __init__(self, url: str, genesis: Genesis, patience_s: float = 120) -> None:
        """A request is repeated for `patience_s` before it ends in `TimeoutError`."""
        self.genesis = genesis
        self._gateway = Gateway(url, patience_s)
        self._nonce, self._nonce_lock = 0, threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._gateway.close()

    def sign(self, account: Account, action: Action) -> Transaction:
        """The nonce is the time in microseconds, so that nobody has to be asked for it."""
        with self._nonce_lock:
            nonce = self._nonce = max(self._nonce + 1, time.time_ns() // 1000)
        return account.sign(self.genesis.network, nonce, action)

    def submit(self, transaction: Transaction) -> Verdict:
        """The final verdict, or `Undecided`. Safe to repeat."""
        post = {"transaction": encode(transaction).hex()}
        try:
            answer = self._gateway.ask("/v1/transactions", post)
            entry = decode(Receipt, hexadecimal(answer, "receipt")).verify(
                self.genesis, transaction.ledger
            )
            if not isinstance(entry, Executed) or entry.id != transaction.id():
                raise Refusal("WrongEntry", "a receipt for something else")
        except (Problem, Refusal, TimeoutError) as error:
            raise Undecided(transaction, error) from error
        return entry.verdict

    def send(
        self,
        account: Account,
        destination: int,
        to: int,
        payload: Transfer | Notice | Call,
        expires_ms: int | None = None,
    ) -> MessageId:
        """Returns once the message is final on its source. Raises `NotSent` or `Undecided`."""
        order = Order(destination, to, expires_ms, payload)
        verdict = self.submit(self.sign(account, Send((order,))))
        if not isinstance(verdict, Accepted):
            raise NotSent(verdict)
        return MessageId(account.ledger, destination, verdict.spans[0].sequences.start)

    def wait(self, message: MessageId) -> Outcome:
        answer = self._gateway.ask(f"/v1/messages/{message}/receipt", wait_ms=10_000)
        return next(self._outcomes(answer, message))

    def follow(self, source: int, destination: int, start: int = 0) -> Iterator[Outcome]:
        """A lane's outcomes from `start` on, for ever: in order, each once, none left out."""
        path = f"/v1/lanes/{source}/{destination}/receipts"
        while True:
            for answer in self._gateway.events(path, **{"from": start}):
                for outcome in self._outcomes(answer, MessageId(source, destination, start)):
                    start += 1
                    yield outcome

    def proof(self, message: MessageId) -> MessageProof:
        """Verified. Its `encode` is the file that `tidewater verify` reads."""
        answer = self._gateway.ask(f"/v1/messages/{message}/proof")
        proof = decode(MessageProof, hexadecimal(answer, "proof"))
        proved = proof.verify(self.genesis).id
        require(proved == message, "WrongMessage", proved)
        return proof

    def read(self, message: MessageId) -> Body:
        """What the message says, from its proof. Only `wait` tells whether it took effect."""
        return decode(Body, self.proof(message).delivery.run.messages[0].body)

    def convictions(self) -> Iterator[Conviction]:
        for item in self._gateway.pages("/v1/evidence"):
            yield decode(Evidence, hexadecimal(item, "evidence")).verify(self.genesis)

    def faucet(self, ledger: int, key: Key) -> Account:
        """A funded account on a local network. Its number is the gateway's word."""
        post = {"ledger": ledger, "key": key.public.hex()}
        return Account(ledger, int(self._gateway.ask("/v1/faucet/accounts", post)["account"]), key)

    def reported_balances(self, ledger: int, account: int) -> list[int]:
        return list(self._gateway.ask(f"/v1/ledgers/{ledger}/accounts/{account}")["balances"])

    def reported_status(self, subject: MessageId | Transaction) -> Status:
        """How far it has come, when it reached each stage, and what it waits for."""
        if isinstance(subject, Transaction):
            return Status.of(self._gateway.ask(f"/v1/transactions/{subject.id().hex()}/status"))
        return Status.of(self._gateway.ask(f"/v1/messages/{subject}"))

    def _outcomes(self, answer: dict[str, Any], first: MessageId) -> Iterator[Outcome]:
        """Of `first`, which the receipt must cover, and of those after it in the receipt."""
        receipt = decode(Receipt, hexadecimal(answer, "receipt"))
        entry, header = receipt.verify(self.genesis, first.destination), receipt.finality.header
        if not isinstance(entry, Applied):
            raise Refusal("WrongEntry", "a receipt for no message")
        covers = entry.source == first.source and first.sequence in entry.sequences
        require(covers, "WrongEntry", f"a receipt without {first}")

        refusals = {refusal.sequence: refusal for refusal in entry.refusals}
        replies = {reply.call: reply.sent for reply in entry.replies}
        for sequence in range(first.sequence, entry.sequences.end):
            refused = refund = None
            if refusal := refusals.get(sequence):
                refused = REASONS[refusal.reason]
                if refusal.refund is not None:
                    refund = MessageId(first.destination, first.source, refusal.refund)
            message = MessageId(first.source, first.destination, sequence)
            reply = replies.get(sequence)
            yield Outcome(message, header.height, header.time_ms, refused, refund, reply)
