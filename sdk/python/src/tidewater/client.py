"""Sends messages and learns their fate, through a gateway that is not trusted.

Every outcome is read from a proof that was checked against the caller's genesis, never from the
JSON beside it. A gateway can still withhold, and names that begin `reported_` return its bare word.
A payment is signed anew only on proof that another transaction has used its nonce in the ledger's
current era, and a retry takes the nonce of the transaction that it names. Whatever else follows a
signature is an error that holds the signed bytes. So no lie can make it pay twice.
"""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from datetime import date
from decimal import Decimal
from functools import partial
from typing import Any, ClassVar, Self, TypeVar
from urllib.parse import quote
from weakref import WeakSet

from .adoptions import ProvedAdoption, first_reopened
from .body import Body, is_stamped
from .committee_change import follow_changes, read_changes
from .delivery import Message, MessageId
from .descent import Descent
from .encoding import U64_MAX, decode, encode
from .errors import (
    Displaced,
    Invalid,
    NonceTaken,
    NotSent,
    RestsOnRetiredKey,
    TooOldToSettle,
    Undecided,
    Unreplaced,
)
from .evidence import VerifiedEvidence, read_evidence_file
from .fate import AtSource, fate
from .gateway import PAUSE_S, Gateway, Problem, TooOld, hexadecimal
from .genesis import Genesis
from .header import Header, Header2, SignedHeader
from .keys import Key
from .outcome import BatchWithProof, BoundReceipt, Certified, OutcomeProof, Settled, read_proof_file
from .receipt import REASONS, Accepted, Applied, Executed, Receipt, ReceiptFile, Verdict
from .statement import Statement, read_statement
from .status import Status
from .transaction import Account, Action, Call, Notice, Order, Send, Transaction, Transfer
from .tree import Consistency, verify_consistency
from .units import Units
from .validity import check_unsigned
from .verify_error import VerifyError, require

T = TypeVar("T")

NONCE_TTL_S = 2.0
"""After so long without signing, an account's next nonce is read again. Another signer may have
used it, and once that record is pruned nothing can prove so."""

RACES_BEFORE_SKIPPING = 3
"""After losing so many nonces in a row, a signer skips ahead. Its rival soon fills the gap."""
LONGEST_SKIP = 1 << 16

ERA_TTL_MS = 5000
"""How long a header counts as showing its ledger's current era. A restore takes longer."""


@dataclass(frozen=True)
class Outcome:
    """What its destination did with a message. It took effect unless `refused`."""

    message: MessageId
    height: int
    time_ms: int
    refused: str | None
    refund: MessageId | None
    reply: MessageId | None
    fuel_burned: int | None
    """By a call that succeeded. A budget is charged what a call grants, so grant little more."""

    @property
    def held(self) -> bool:
        """Whether the value became a claim of the recipient. Do not send it again."""
        return self.refused == "Suspended"


def _now_ms() -> int:
    return int(time.time() * 1000)


def _reopened(name: MessageId) -> Problem:
    """An honest gateway, too, has no newer receipt if the lane then passed over the same bytes."""
    detail = f"a recovery has reopened {name}, so only its bytes can tell its outcome"
    return Problem({"type": "/problems/recovered", "detail": detail})


def _says_the_same(sent: Message, meant: Message) -> bool:
    """Whether they differ only in that one has no stamp. The caller checks the era of `sent`.

    `Order.body` has none, nor has a message that was sent just before an upgrade.
    """
    try:
        ours, theirs = decode(Body, meant.body), decode(Body, sent.body)
        is_equal = ours == theirs.unstamped() or ours.unstamped() == theirs
    except VerifyError:
        return False
    return is_equal and sent.id == meant.id


def reported_genesis(url: str) -> Genesis:
    """Ask only a gateway that you run yourself: every later check rests on this answer."""
    with closing(Gateway(url, patience_s=10)) as gateway:
        return decode(Genesis, hexadecimal(gateway.ask("/v1/network"), "genesis"))


class Client:
    _instances: ClassVar["WeakSet[Client]"] = WeakSet()

    def __init__(
        self, url: str, genesis: Genesis, patience_s: float = 120, deadline_s: float | None = 120
    ) -> None:
        """A request is repeated for `patience_s` before it ends in `TimeoutError`.

        What `send` and `execute` sign can take effect for `deadline_s`, by this machine's clock.
        """
        self.genesis = genesis
        self.units = Units(genesis)
        # A timer cannot be set to infinity.
        patience_s = min(patience_s, 1e6)
        self._patience_s, self._deadline_s = patience_s, deadline_s
        self._gateway = Gateway(url, patience_s)
        self._nonce_lock = threading.Lock()
        self._next_nonce: dict[tuple[int, int], int] = {}
        self._last_signed_s: dict[tuple[int, int], float] = {}
        self._called_invalid: dict[str, Transaction] = {}
        self._never_sent: WeakSet[Transaction] = WeakSet()
        self._newest_seen: dict[int, Header] = {}
        self._adoptions: dict[tuple[int, int, int, int], ProvedAdoption] = {}
        Client._instances.add(self)

    @staticmethod
    def _after_fork(*, is_child: bool) -> None:
        for client in Client._instances:
            # The other process can now send these.
            client._never_sent = WeakSet()
            if is_child:
                # A thread that held the lock does not exist in this process.
                client._nonce_lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._gateway.close()

    def discover(self) -> None:
        """Learns of the ledgers and assets that were added since genesis, and of revised keys.

        The gateway supplies the committee's decisions. It can withhold one, but cannot invent one.
        """
        changes = read_changes(hexadecimal(self._gateway.ask("/v1/network"), "changes"))
        later = follow_changes(changes, self.genesis)
        if len(later.ledgers) >= len(self.genesis.ledgers):
            self.genesis, self.units = later, Units(later)

    def _under_current_keys(self, verify: Callable[[Genesis], T]) -> T:
        """What `verify` returns, if need be after learning of a ledger's new keys."""
        try:
            return verify(self.genesis)
        except VerifyError as error:
            # New keys also sign headers of rules 1, which cannot name their revision.
            if error.reason not in ("RevisionAhead", "BadSignature"):
                raise
        self.discover()
        return verify(self.genesis)

    def _signed_by(self, ledger: int, verify: Callable[[Genesis], T]) -> T:
        """As `_under_current_keys`, but tells retired keys of `ledger` from false ones."""
        try:
            return self._under_current_keys(verify)
        except VerifyError as error:
            for earlier in self.genesis.before_each_revision(ledger):
                with suppress(VerifyError):
                    verify(earlier)
                    raise RestsOnRetiredKey(ledger) from error
            raise

    def sign(
        self,
        account: Account,
        action: Action,
        deadline_ms: int | None = None,
        replaces: Transaction | None = None,
    ) -> Transaction:
        """Takes the nonce of the transaction that it `replaces`, or else the account's next.

        The first is the gateway's word. The signature is randomised, so that an earlier or
        concurrent transaction with the same nonce and action cannot pass for this one.
        A block whose time is after `deadline_ms` can only reject it.
        Raises `ValueError`, and takes no nonce, if no block could ever take the action.
        """
        key = account.ledger, account.number
        blank = Transaction(*key, 0, account.key.public, deadline_ms, action, bytes(64))
        check_unsigned(blank, self.genesis)
        if replaces and (replaces.ledger, replaces.account) != key:
            raise ValueError(f"transaction {replaces.id()} is another account's")
        if replaces:
            nonce = replaces.nonce
            self.abandon(replaces)
        else:
            nonce = self._take_nonce(account)
        network = self.genesis.network
        signed = account.sign(network, nonce, action, unique=True, deadline_ms=deadline_ms)
        with self._nonce_lock:
            self._never_sent.add(signed)
        return signed

    def _take_nonce(self, account: Account) -> int:
        key = account.ledger, account.number
        with self._nonce_lock:
            for invalid in self._called_invalid.values():
                if (invalid.ledger, invalid.account, invalid.key) == (*key, account.key.public):
                    raise Unreplaced(invalid.id())
            last_s = self._last_signed_s.get(key)
        # The gateway is asked without the lock, which all accounts share.
        is_stale = last_s is None or time.monotonic() - last_s > NONCE_TTL_S
        reported = self._reported_nonce(*key) if is_stale else 0
        with self._nonce_lock:
            nonce = max(self._next_nonce.get(key, 0), reported)
            self._next_nonce[key], self._last_signed_s[key] = nonce + 1, time.monotonic()
        return nonce

    def abandon(self, invalid: Transaction) -> None:
        """Promises that no retry of `invalid` follows. If the gateway lied, it may take effect."""
        with self._nonce_lock:
            self._called_invalid.pop(invalid.id(), None)

    def submit(self, transaction: Transaction) -> Verdict:
        """The final verdict. Safe to repeat.

        Raises `Undecided`, `Invalid` or `NonceTaken`.
        """
        return self._settle(transaction)[1].verdict

    def receipt(self, transaction: Transaction) -> Receipt:
        """As `submit`, but gives the proof. Its `encode` is a file for `tidewater verify`.

        After the deadline it shows that `transaction` took effect in time, or that it never will.
        """
        return self._settle(transaction)[0]

    def receipt_file(self, transaction: Transaction) -> bytes:
        """The `receipt` as a file, with the proof of its keys if its ledger has revised them."""
        receipt = self.receipt(transaction)
        answer = self._gateway.ask(f"/v1/transactions/{transaction.id()}")
        if answer.get("file") is None:
            return encode(receipt)
        data = hexadecimal(answer, "file")
        entry = decode(ReceiptFile, data).verify(self.genesis.with_first_keys(), transaction.ledger)
        require(entry == receipt.entry, "WrongEntry", "a receipt for something else")
        return data

    def _settle(self, transaction: Transaction) -> tuple[Receipt, Executed]:
        asked_ms = _now_ms()
        with self._nonce_lock:
            is_first_try = transaction in self._never_sent
            self._never_sent.discard(transaction)
        try:
            receipt, entry = self._user_of_nonce(transaction)
            # No history that was lost before this call can hold bytes that nobody had seen.
            if not (is_first_try and entry.hash == transaction.hash()):
                self._require_kept(receipt, entry, asked_ms)
        except TooOld as error:
            raise TooOldToSettle(transaction, error) from error
        except Exception as error:
            if not (isinstance(error, Problem) and error.kind in ("invalid", "malformed")):
                # After a restore the account has other nonces, so the next payment asks again.
                with self._nonce_lock:
                    self._last_signed_s.pop((transaction.ledger, transaction.account), None)
                raise Undecided(transaction, error) from error
            with self._nonce_lock:
                self._called_invalid[transaction.id()] = transaction
            raise Invalid(transaction, error) from error
        self.abandon(transaction)
        if entry.hash != transaction.hash():
            raise NonceTaken(transaction.nonce, f"{transaction.ledger}/{entry.hash.hex()}")
        return receipt, entry

    def execute(
        self, account: Account, action: Action, replaces: Transaction | None = None
    ) -> Verdict:
        """Signs and submits, and again under a later nonce if another signer took that one.

        After `patience_s` of that it raises `NonceTaken`, and nothing has taken effect.
        A replacement never moves to another nonce: what took it may be what it replaces.
        """
        return self._execute(account, action, replaces)[2].verdict

    def _execute(
        self, account: Account, action: Action, replaces: Transaction | None
    ) -> tuple[Transaction, Receipt, Executed]:
        key = account.ledger, account.number
        deadline, losses = time.monotonic() + self._patience_s, 0
        while True:
            try:
                signed = self.sign(account, action, self._deadline_ms(), replaces)
                return signed, *self._settle(signed)
            except NonceTaken:
                if replaces or time.monotonic() > deadline:
                    raise
            reported, losses = self._reported_nonce(*key), losses + 1
            with self._nonce_lock:
                ours = self._next_nonce.get(key, 0)
                lead = max(0, reported - ours) * max(0, losses + 1 - RACES_BEFORE_SKIPPING)
                self._next_nonce[key] = max(ours, reported) + min(lead, LONGEST_SKIP)

    def pay(
        self,
        account: Account,
        to: str,
        amount: str | Decimal,
        asset: int | str,
        reference: str = "",
        replaces: Transaction | None = None,
    ) -> Message:
        """Sends a transfer to `LEDGER/ADDRESS`. Raises `ValueError` unsigned, or as `send`."""
        destination, _, recipient = to.partition("/")
        transfer = self.units.transfer(amount, asset, reference)
        return self.send(account, destination, recipient, transfer, replaces=replaces)

    def send(
        self,
        account: Account,
        destination: int | str,
        to: int | str | bytes,
        payload: Transfer | Notice | Call,
        expires_ms: int | None = None,
        replaces: Transaction | None = None,
    ) -> Message:
        """Returns once the message is final on its source. Raises `NotSent`, or as `submit`."""
        destination = self.units.ledger(destination)
        order = Order(destination, self.units.recipient(destination, to), expires_ms, payload)
        signed, receipt, entry = self._execute(account, Send((order,)), replaces)
        if not isinstance(entry.verdict, Accepted):
            raise NotSent(entry.verdict)
        sequence = entry.verdict.spans[0].sequences.start
        return signed.message(order, sequence, receipt.signed_header.header.era)

    def wait(self, message: Message | MessageId | str) -> Outcome:
        """The proved outcome of these very bytes. Raises `Displaced`, `NotYet` or `TooOld`.

        Given only a name, the gateway's word is taken for which bytes the source sent under it.
        A `Problem` of kind `recovered` then says that its receipt is from before a recovery that
        reopened the number. Ask again with the `Message`.
        `Displaced` needs the source's answer. Without one, other bytes end in `TimeoutError`.
        A message that a restore or a fork has lost ends in `TooOld`, or in a `Problem` of kind
        `number-reused`. It may well have taken effect. A name that both branches of a fork may
        have given out ends in one of kind `ambiguous`.
        """
        if not isinstance(message, Message):
            name = self._name(message)
            applied, outcome = self._applied(name, must_be_current=not name.digest)
            require(applied.id.era <= name.era, "WrongMessage", applied.id)
            return outcome
        applied, outcome = self._applied(message, any_bytes="true")
        if applied == message:
            return outcome
        # That receipt may be of a history that a recovery has replaced, or is about to.
        is_ours = False
        try:
            applied, outcome = self._applied(message)
            if applied != message:
                # Only the source can tell whether it has a recovery that reopens the number.
                applied, outcome = self._applied(message, must_be_current=True, confirmed="true")
            is_ours = applied == message or _says_the_same(applied, message)
        except Problem as problem:
            if problem.kind != "displaced":
                raise
        # The proved bytes show a later restore, whatever the gateway calls it.
        source: AtSource = "Reused" if applied.id.era > message.id.era else "Kept"
        match fate(source, "Same" if is_ours else "Other", may_reopen=False):
            case "Applied":
                return outcome
            case "Displaced":
                raise Displaced(message.id)
        detail = f"a restore has lost {message.id}, which does not mean that it had no effect"
        raise Problem({"type": "/problems/number-reused", "detail": detail})

    def _applied(
        self, subject: Message | MessageId, *, must_be_current: bool = False, **query: str
    ) -> tuple[Message, Outcome]:
        """A receipt that an adoption has replaced is still true of its own bytes."""
        try:
            return self._read_applied(subject, must_be_current, query)
        except RestsOnRetiredKey:
            # Once the replicas have their new keys, they sign anew whatever they have not pruned.
            self._newest(self._name(subject).destination)
            return self._read_applied(subject, must_be_current, query)

    def _read_applied(
        self, subject: Message | MessageId, must_be_current: bool, query: dict[str, str]
    ) -> tuple[Message, Outcome]:
        name, since_ms = self._name(subject), _now_ms() - ERA_TTL_MS
        # At least one poll must end within the patience, so that its "not yet" is heard.
        wait_ms = min(10_000, int(self._patience_s * 1000 / 3))
        answer = self._ask_about(subject, "/receipt", wait_ms=wait_ms, **query)
        outcome = next(self._outcomes(answer, name, since_ms))
        batch_with_proof = decode(BatchWithProof, hexadecimal(answer, "excerpt"))
        receipt = decode(Receipt, hexadecimal(answer, "receipt"))
        self._signed_by(name.destination, BoundReceipt(batch_with_proof, receipt).verify)
        applied = batch_with_proof.message()
        require(applied.has_name(name), "WrongMessage", applied.id)
        # A receipt from before the adoption of the id's era is of a message that a restore lost.
        adopted = receipt.signed_header.header.row(name.source).adopted
        require(adopted >= name.era, "OtherEra", f"a receipt from before era {name.era}")
        if must_be_current:
            self._require_current(receipt, name, since_ms)
        return applied, replace(outcome, message=replace(name, era=max(name.era, applied.id.era)))

    def follow(
        self, source: int | str, destination: int | str, start: int = 0
    ) -> Iterator[Outcome]:
        """A lane's outcomes from `start` on, for ever: in order, each once, none left out.

        They are by number, and show no bytes. A sender learns of its own message from `wait`.
        Either ledger's recovery may reuse numbers, so it ends in a `Problem` of kind `recovered`.
        """
        source, destination = self.units.ledger(source), self.units.ledger(destination)
        path = f"/v1/lanes/{source}/{destination}/receipts"
        since_ms = _now_ms() - ERA_TTL_MS
        header = self._newest(destination)[0]
        # With these a new connection, too, hears of a recovery since this call.
        adopted = header.row(source).adopted if source < header.lane_counts[0] else 0
        stuck_since = None
        while True:
            query = {"from": start, "era": header.era, "adopted": adopted}
            try:
                for answer in self._gateway.events(path, **query):
                    first = MessageId(source, destination, start)
                    for outcome in self._outcomes(answer, first, since_ms, (header.era, adopted)):
                        start, stuck_since = start + 1, None
                        yield outcome
                        # The rest of this receipt is of messages that a restore has lost.
                        if start == answer.get("end"):
                            break
            except RestsOnRetiredKey:
                # The event was written before a change of keys. A new stream has it signed anew.
                stuck_since = stuck_since or time.monotonic()
                if time.monotonic() - stuck_since > self._patience_s:
                    raise
                time.sleep(PAUSE_S)

    def proof(self, message: Message | MessageId | str) -> OutcomeProof:
        """Verified, with the outcome so far.

        An archive's proof has the keys of its time: `verify(client.genesis)` tells of old ones.
        Between ledgers of genesis, its `encode` is the file for `tidewater verify`.
        """
        since_ms = _now_ms() - ERA_TTL_MS
        proof = self._proof(message)
        for receipt in proof.receipts:
            self._require_block_kept(receipt.signed_header.header, since_ms)
        has_bytes = isinstance(message, Message) or self._name(message).digest
        if isinstance(proof.shown, Settled) and not has_bytes:
            self._require_current(
                proof.shown.receipt, self._name(message), since_ms, proof.source_era()
            )
        return proof

    def _proof(self, message: Message | MessageId | str) -> OutcomeProof:
        name = self._name(message)
        answer = self._ask_about(message, "/proof")
        proof, genesis = read_proof_file(hexadecimal(answer, "proof"), self.genesis)
        proved = proof.verify(genesis).message
        if isinstance(message, Message):
            is_meant = proved == message or _says_the_same(proved, message)
        else:
            is_meant = proved.has_name(name) and proved.id.era <= name.era
        require(is_meant and name.era <= proof.source_era(), "WrongMessage", proved.id)
        return proof

    def read(self, message: Message | MessageId | str) -> Body:
        """What the message says, from its proof."""
        proof = self._proof(message)
        # The validators have certified the bytes, whichever keys signed the receipt.
        if isinstance(proof.shown, Settled):
            proof = replace(proof, shown=Certified(proof.shown.certified))
        if self.genesis.has_revisions and proof.verify(self.genesis).rests_on_retired_key:
            raise RestsOnRetiredKey(proof.lane[0])
        return decode(Body, proof.shown.message().body)

    def convictions(self) -> Iterator[VerifiedEvidence]:
        """The recorded evidence. Ends in `TimeoutError` if a ledger's cannot be read in full.

        What names no validator and needs a retired key is left out: a thief could have made it.
        """
        for item in self._gateway.pages("/v1/evidence"):
            evidence = read_evidence_file(hexadecimal(item, "evidence"))
            verified = evidence.verify(self.genesis.with_first_keys())
            if not verified.signers:
                self.discover()
                try:
                    evidence.verify(self.genesis)
                except VerifyError:
                    continue
            yield verified

    def retired_evidence(self) -> Iterator[VerifiedEvidence]:
        """The valid evidence that `convictions` leaves out. It may be true, and convicts nobody."""
        for item in self._gateway.ask("/v1/evidence", limit=1).get("retired", []):
            evidence = read_evidence_file(hexadecimal(item, "evidence"))
            yield evidence.verify(self.genesis.with_first_keys())

    def faucet(self, ledger: int | str, key: Key) -> Account:
        """A funded account on a local network. Its number is the gateway's word."""
        ledger = self.units.ledger(ledger)
        post = {"ledger": ledger, "key": key.public.hex()}
        return Account(ledger, int(self._gateway.ask("/v1/faucet/accounts", post)["account"]), key)

    def reported_balances(self, ledger: int | str, account: int | str) -> dict[str, Decimal]:
        """An account's balances, by the asset's name."""
        path = f"/v1/ledgers/{ledger}/accounts/{quote(str(account), safe='')}"
        balances = self._gateway.ask(path)["balances"]
        return {asset: Decimal(amount) for asset, amount in balances.items()}

    def reported_statement(
        self,
        ledger: int | str,
        account: int | str | bytes | None = None,
        *,
        reference: str | bytes | None = None,
        first_day: date | str | None = None,
        last_day: date | str | None = None,
        after: str | None = None,
        limit: int | None = None,
    ) -> Statement:
        """What a ledger or an account has sent and received, oldest first. Days are in UTC."""
        filters: dict[str, str | int | date | None] = {
            "account": f"0x{account.hex()}" if isinstance(account, bytes) else account,
            "reference": reference.decode() if isinstance(reference, bytes) else reference,
            "from": first_day,
            "to": last_day,
            "after": after,
        }
        return read_statement(self._gateway, self.units.ledger(ledger), limit, filters)

    def reported_status(self, subject: Message | MessageId | str | Transaction) -> Status:
        """How far it has come, when it reached each stage, and what it waits for."""
        if isinstance(subject, Transaction):
            return Status.of(self._gateway.ask(f"/v1/transactions/{subject.id()}/status"))
        return Status.of(self._ask_about(subject, ""))

    def _ask_about(
        self, message: Message | MessageId | str, route: str, **query: str | int
    ) -> dict[str, Any]:
        """Asks a route of a message. If a fork has made its id ambiguous, its bytes decide."""
        try:
            return self._gateway.ask(f"/v1/messages/{self._name(message)}{route}", **query)
        except Problem as problem:
            if problem.kind != "ambiguous" or not isinstance(message, Message):
                raise
            # A body without a stamp, such as `Order.body`, need not be the bytes that were sent.
            if not is_stamped(message.body):
                raise
            return self._gateway.ask(f"/v1/messages/{message.exact_id()}{route}", **query)

    def _name(self, message: Message | MessageId | str) -> MessageId:
        """Text is an id as the commands print it, such as `london/frankfurt/17@1`."""
        if not isinstance(message, str):
            return message.id if isinstance(message, Message) else message
        return MessageId.parse(message, self.genesis)

    def _deadline_ms(self) -> int | None:
        return None if self._deadline_s is None else int((time.time() + self._deadline_s) * 1000)

    def _reported_nonce(self, ledger: int, account: int) -> int:
        nonce = int(self._gateway.ask(f"/v1/ledgers/{ledger}/accounts/{account}")["next_nonce"])
        require(0 <= nonce < 1 << 62, "Malformed", f"no ledger suggests the nonce {nonce}")
        return nonce

    def _user_of_nonce(self, transaction: Transaction) -> tuple[Receipt, Executed]:
        """Submits `transaction`, and gives the proved entry of whichever one used its nonce."""
        ledger, account, nonce = transaction.ledger, transaction.account, transaction.nonce
        try:
            post = {"transaction": encode(transaction).hex()}
            answer = self._gateway.ask("/v1/transactions", post)
        except Problem as problem:
            if problem.kind != "nonce-used":
                raise
            path = f"/v1/ledgers/{ledger}/accounts/{account}/transactions/{nonce}"
            answer = self._gateway.ask(path)
        receipt = decode(Receipt, hexadecimal(answer, "receipt"))
        entry = self._under_current_keys(lambda it: receipt.verify(it, ledger))
        if not isinstance(entry, Executed) or (entry.account, entry.nonce) != (account, nonce):
            raise VerifyError("WrongEntry", "a receipt for something else")
        return receipt, entry

    def _require_kept(self, receipt: Receipt, entry: Executed, since_ms: int) -> None:
        """Requires a header no older than `since_ms` that shows the receipt's block to be kept.

        A receipt from before a restore still verifies, though the ledger may have lost its block.
        So the header must be of its era, or else have the messages that its transaction sent.
        """
        header = receipt.signed_header.header
        newest = self._header_since(header, since_ms)
        if newest.era <= header.era:
            return
        if not isinstance(entry.verdict, Accepted):
            raise VerifyError("OtherEra", "a receipt from before a recovery")
        # A restored ledger's lanes go on with an announcement that no lost history can have.
        destination = entry.verdict.spans[0].destination
        old = header.row(destination).outbound
        later, answer = self._newest(
            header.ledger, extending=f"{destination:04x}{encode(old).hex()}"
        )
        is_shown = later.era >= newest.era and answer.get("consistency") is not None
        require(is_shown, "OtherEra", "a receipt from before a recovery, which may have lost it")
        proof = decode(Consistency, hexadecimal(answer, "consistency"))
        verify_consistency(old, later.row(destination).outbound, proof)

    def _require_block_kept(self, header: Header, since_ms: int) -> None:
        """Requires proof that no recovery before `since_ms` has abandoned the block of `header`."""
        if header.ledger >= len(self.genesis.ledgers):
            self.discover()
        # A chain is never restored, and its newest header is as old as its finality takes.
        if any(it.is_evm for it in self.genesis.ledgers[header.ledger :][:1]):
            return
        newest = self._header_since(header, since_ms)
        if newest.era <= header.era:
            return
        later, answer = self._newest(header.ledger, descending_from=str(header.height))
        require(later.era >= newest.era, "OtherEra", "a header from before a recovery")
        self._under_current_keys(partial(Descent.of(answer).verify, header, later))

    def _require_current(
        self, receipt: Receipt, name: MessageId, since_ms: int, certified_in: int | None = None
    ) -> None:
        """Requires proof that no adoption has replaced this receipt of `name`."""
        if name.sequence >= self._first_reopened(receipt, name.source, since_ms, certified_in):
            raise _reopened(name)

    def _first_reopened(
        self, receipt: Receipt, source: int, since_ms: int, certified_in: int | None = None
    ) -> int:
        """The lowest number from `source` that was reopened after `receipt`, if any.

        The caller has shown the receipt's block to be kept, and so has seen a fresh header.
        """
        header = receipt.signed_header.header
        destination, is_chain = header.ledger, self.genesis.ledgers[header.ledger].is_evm
        self._note(header)
        newest = self._newest_seen[destination]
        if isinstance(newest, Header2) and all(it.peer != source for it in newest.opened or ()):
            # The header in a proof file has no rows.
            newest = self._newest(destination)[0]
            require(is_chain or newest.time_ms >= since_ms, "OtherEra", "an old header")

        def adoption_of(era: int) -> ProvedAdoption:
            key = destination, newest.era, source, era
            if key not in self._adoptions:
                path = f"/v1/ledgers/{destination}/header"
                answer = self._gateway.ask(path, adoption=f"{source}@{era}")
                verify = partial(ProvedAdoption.verify, answer, source, destination, era)
                proved = self._under_current_keys(verify)
                self._require_block_kept(proved.header, since_ms)
                self._adoptions[key] = proved
            return self._adoptions[key]

        return first_reopened(receipt, newest.row(source).adopted, adoption_of, certified_in)

    def _header_since(self, known: Header, since_ms: int) -> Header:
        """A header of the ledger of `known` that is no older than `since_ms`."""
        deadline, pause_s = time.monotonic() + self._patience_s, 0.0
        self._note(known)
        while (newest := self._newest_seen[known.ledger]).time_ms < since_ms:
            if pause_s and time.monotonic() > deadline:
                raise TimeoutError("the ledger shows no block as new as this machine's clock")
            time.sleep(pause_s)
            self._newest(known.ledger)
            pause_s = PAUSE_S / 10
        return newest

    def _note(self, header: Header) -> None:
        seen = self._newest_seen.get(header.ledger, header)
        self._newest_seen[header.ledger] = max(seen, header, key=lambda it: (it.era, it.height))

    def _newest(self, ledger: int, **query: str) -> tuple[Header, dict[str, Any]]:
        """A verified header, which the gateway says is the newest, and its whole answer."""
        deadline = time.monotonic() + self._patience_s
        while True:
            answer = self._gateway.ask(f"/v1/ledgers/{ledger}/header", **query)
            try:
                return self._verified_header(ledger, answer, "header"), answer
            except RestsOnRetiredKey as error:
                # The committee endorses new keys a moment before their ledger signs with them.
                if time.monotonic() > deadline:
                    raise TimeoutError(
                        f"ledger {ledger} shows no block under its new keys"
                    ) from error
            time.sleep(PAUSE_S)

    def _verified_header(self, ledger: int, answer: dict[str, Any], field: str) -> Header:
        signed = decode(SignedHeader, hexadecimal(answer, field))
        self._signed_by(ledger, signed.verify)
        require(signed.header.ledger == ledger, "WrongLedger", signed.header.ledger)
        self._note(signed.header)
        return signed.header

    def _outcomes(
        self,
        answer: dict[str, Any],
        first: MessageId,
        since_ms: int,
        eras: tuple[int, int] | None = None,
    ) -> Iterator[Outcome]:
        """Of `first`, which the receipt must cover, and of those after it in the receipt.

        `eras` are the latest of the destination and of the source that the receipt may show.
        """
        receipt = decode(Receipt, hexadecimal(answer, "receipt"))
        entry, header = (
            self._signed_by(first.destination, lambda it: receipt.verify(it, first.destination)),
            receipt.signed_header.header,
        )
        if not isinstance(entry, Applied):
            raise VerifyError("WrongEntry", "a receipt for no message")
        covers = entry.source == first.source and first.sequence in entry.sequences
        require(covers, "WrongEntry", f"a receipt without {first}")

        refusals = {refusal.sequence: refusal for refusal in entry.refusals}
        replies = {it.call: replace(it.sent, era=header.era) for it in entry.replies}
        burned = {it.call: it.fuel for it in entry.burned}
        adopted = header.row(first.source).adopted
        if eras and (header.era > eras[0] or adopted > eras[1]):
            detail = "a recovery may have reused this lane's numbers"
            raise Problem({"type": "/problems/recovered", "detail": detail})
        self._require_block_kept(header, since_ms)
        reopened = U64_MAX
        if eras:
            reopened = self._first_reopened(receipt, first.source, since_ms)
        for sequence in range(first.sequence, entry.sequences.end):
            if sequence >= reopened:
                raise _reopened(replace(first, sequence=sequence))
            refused = refund = None
            if refusal := refusals.get(sequence):
                refused = REASONS[refusal.reason]
                if refusal.refund is not None:
                    refund = MessageId(first.destination, first.source, refusal.refund, header.era)
            message = replace(first, sequence=sequence, era=adopted)
            reply, fuel = replies.get(sequence), burned.get(sequence)
            yield Outcome(message, header.height, header.time_ms, refused, refund, reply, fuel)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        after_in_parent=lambda: Client._after_fork(is_child=False),
        after_in_child=lambda: Client._after_fork(is_child=True),
    )
