"""Outcome proofs (docs/reference/ledger.md): a message, and what became of those very bytes.

A receipt names messages by number only. Its entry holds the lane head under which they were
applied, and an inclusion proof under that head binds it to the bytes.
"""

from dataclasses import dataclass, replace
from typing import Annotated, ClassVar, Literal

from .body import (
    UNSTAMPED,
    Announcement,
    Body,
    Disclaimer,
    Refund,
    Refusal,
    RepeatedRefusal,
    Transfer,
)
from .certificate import Acknowledgement
from .checkpoint import RowProof
from .committee import Committee1
from .committee_change import Admission, verify_admission
from .delivery import Message, MessageBatch, MessageId, MessageProof
from .encoding import U8, AnyForm, Forms, Reader, decode
from .framing import FileContent, content_of
from .genesis import Genesis
from .handover import Chain, EpochState
from .header import SignedHeader
from .receipt import REASONS, Applied, Learnt, Receipt, Refused
from .tree import RangeProof, TreeHead
from .verify_error import VerifyError, require

Proven = Literal[
    "delivered",
    "failed and refunded",
    "failed, refund in suspense",
    "failed, refund not shown",
    "failed, nothing to refund",
    "held as a claim by its destination",
    "applied, and delivered on its source's word",
    "applied, and refused on its source's word",
    "sent, outcome not shown",
]


@dataclass(frozen=True)
class BatchWithProof:
    batch: MessageBatch
    proof: RangeProof

    def message(self) -> Message:
        """Its one message, unverified."""
        require(len(self.batch.messages) == 1, "Malformed", f"{len(self.batch.messages)} messages")
        return self.batch.messages[0]

    def verify(self, head: TreeHead) -> None:
        self.proof.verify(head, self.batch.first, [self.message().leaf()])


@dataclass(frozen=True)
class BoundReceipt:
    batch_with_proof: BatchWithProof
    receipt: Annotated[Receipt, AnyForm()]

    def verify(self, genesis: Genesis) -> Refused | None:
        """The destination's refusal of the proved message, or `None` if that took effect."""
        name, ledger = self.batch_with_proof.message().id, self.receipt.signed_header.header.ledger
        require(ledger == name.destination, "WrongEntry", "another ledger's receipt")
        entry = self.receipt.verify(genesis, name.destination)
        if not isinstance(entry, Applied):
            raise VerifyError("WrongEntry", "a receipt for no message")
        covers = entry.source == name.source and name.sequence in entry.sequences
        require(covers, "WrongEntry", f"a receipt without {name}")
        self.batch_with_proof.verify(entry.head)
        return next((it for it in entry.refusals if it.sequence == name.sequence), None)


@dataclass(frozen=True)
class Verified:
    """What an outcome proof shows. `reason` is why the message failed, if it did."""

    message: Message
    outcome: Proven
    reason: str | None = None
    rests_on_retired_key: bool = False
    """Whether your genesis knows that a key which signed it was replaced. A thief of that key could
    have made the proof."""


@dataclass(frozen=True)
class HeaderWithRow:
    signed_header: SignedHeader
    opening: RowProof

    @property
    def rules(self) -> int:
        return self.signed_header.rules


@dataclass(frozen=True)
class Sent:
    final: Annotated[HeaderWithRow, AnyForm()]
    batch_with_proof: BatchWithProof

    @property
    def rules(self) -> int:
        return self.final.rules

    def message(self) -> Message:
        """Unverified."""
        return self.batch_with_proof.message()

    def verify(self, genesis: Genesis) -> Verified:
        checkpoint, batch = self.final.signed_header.checkpoint, self.batch_with_proof.batch
        require(
            batch.source == checkpoint.source, "WrongLane", f"{batch.source}/{batch.destination}"
        )
        self.batch_with_proof.verify(checkpoint.row(batch.destination, self.final.opening).outbound)
        self.final.signed_header.verify(genesis)
        return Verified(self.batch_with_proof.message(), "sent, outcome not shown")


@dataclass(frozen=True)
class Settled:
    certified: MessageProof
    receipt: Annotated[Receipt, AnyForm()]
    refund: BoundReceipt | None

    @property
    def rules(self) -> int:
        return max(self.certified.rules, self.receipt.rules, (self.refund or self).receipt.rules)

    def message(self) -> Message:
        """Unverified."""
        return self.certified.delivery.batch.messages[0]

    def verify(self, genesis: Genesis) -> Verified:
        batch_with_proof = BatchWithProof(
            self.certified.delivery.batch, self.certified.delivery.proof
        )
        outcome = BoundReceipt(batch_with_proof, self.receipt).verify(genesis)
        message = self.certified.verify(genesis)
        if outcome is None:
            require(self.refund is None, "WrongRefund", "a refund of what did not fail")
            return Verified(message, "delivered")
        reason = REASONS[outcome.reason]
        if self.refund is not None:
            refused = self.refund.verify(genesis)
            has_arrived = refused is None or REASONS[refused.reason] == "Suspended"
            is_due = _is_refund_of(self.refund.batch_with_proof.message(), message, outcome)
            require(
                has_arrived and is_due, "WrongRefund", self.refund.batch_with_proof.message().id
            )
            if refused is not None:
                return Verified(message, "failed, refund in suspense", reason)
            return Verified(message, "failed and refunded", reason)
        if outcome.refund is None and reason == "Suspended":
            return Verified(message, "held as a claim by its destination")
        # A restored destination repeats a transfer's refusal without the refund, which it has sent.
        is_repeated = outcome.refusal is not None and reason != "AppliedEarlier"
        if outcome.refund is None and not (is_repeated and isinstance(_content(message), Transfer)):
            return Verified(message, "failed, nothing to refund", reason)
        return Verified(message, "failed, refund not shown", reason)


@dataclass(frozen=True)
class Certified:
    certified: MessageProof

    @property
    def rules(self) -> int:
        return self.certified.rules

    def message(self) -> Message:
        """Unverified."""
        return self.certified.delivery.batch.messages[0]

    def verify(self, genesis: Genesis) -> Verified:
        return Verified(self.certified.verify(genesis), "sent, outcome not shown")


@dataclass(frozen=True)
class _UntaggedReceipt(Receipt):
    """Rules 1 leave out the event's tag in a source's receipt."""

    entry: Learnt


@dataclass(frozen=True)
class FromSource(FileContent):
    """The source's receipt: see docs/reference/protocol.md, section 7, "Outcomes"."""

    chain: Chain
    certified: Annotated[Acknowledgement, AnyForm()]
    batch_with_proof: BatchWithProof
    receipt: Annotated[Receipt, Forms(_UntaggedReceipt, Annotated[Receipt, AnyForm()])]
    inclusion: RangeProof

    CONTENT: ClassVar[int] = 1

    @property
    def rules(self) -> int:
        return max(self.chain.rules, self.certified.rules, self.receipt.rules)

    def message(self) -> Message:
        """Unverified."""
        return self.batch_with_proof.message()

    def verify(self, genesis: Genesis) -> Verified:
        message, learnt = self.message(), self.receipt.entry
        if not isinstance(learnt, Learnt):
            raise VerifyError("WrongEntry", "a receipt for no outcome")
        name, content, reason = message.id, _content(message), None
        if learnt.refusal is not None and name.sequence + 1 == learnt.sequences.end:
            reason = REASONS[learnt.refusal]
        lane = self.receipt.signed_header.header.ledger, learnt.destination
        covers = lane == (name.source, name.destination) and name.sequence in learnt.sequences
        is_answer = isinstance(content, Refusal | RepeatedRefusal | Disclaimer | Announcement)
        is_known = reason != "AppliedEarlier" and not is_answer
        require(covers and is_known, "WrongEntry", f"an entry without the outcome of {name}")

        self.batch_with_proof.verify(self.certified.row(name.source).applied)
        epoch_state = EpochState.from_chain(genesis, name.destination, self.chain, peer=name.source)
        epoch_state.verify(self.certified.certificate)

        self.inclusion.verify(learnt.head, name.sequence, [message.leaf()])
        self.receipt.verify(genesis, name.source)
        # The source is the payer's ledger, and only it attests whether a refusal came back.
        if reason is None:
            return Verified(message, "applied, and delivered on its source's word")
        return Verified(message, "applied, and refused on its source's word", reason)


def _content(message: Message) -> object:
    """What a message says, or `None` if its body is malformed."""
    try:
        return decode(Body, message.body).content
    except VerifyError:
        return None


def _is_refund_of(returned: Message, message: Message, refused: Refused) -> bool:
    name, sent, answer = message.id, _content(message), _content(returned)
    if refused.refund is None or not isinstance(sent, Transfer) or not isinstance(answer, Refusal):
        return False
    body = decode(Body, message.body)
    due = Refusal(name.sequence, answer.root, refused.reason, Refund(sent.asset, sent.amount))
    back = MessageId(name.destination, name.source, refused.refund)
    said = decode(Body, returned.body).unstamped()
    return (returned.id, said) == (back, Body(UNSTAMPED, body.to, body.sender, None, due))


@dataclass(frozen=True)
class OutcomeProof(FileContent):
    """The file that `tidewater proof` writes."""

    version: Annotated[int | None, Forms(U8, None)]
    chain: Annotated[Chain | None, Forms(None, Chain)]
    """The admission of the newer ledger. Under rules 1 that follows the proof."""
    shown: Sent | Settled | Certified | FromSource

    CONTENT: ClassVar[int] = 6

    def __post_init__(self) -> None:
        require(self.version in (None, 3), "Malformed", f"a proof file of version {self.version}")

    @property
    def rules(self) -> int:
        return max(self.shown.rules, self.chain.rules if self.chain else 1)

    @property
    def lane(self) -> tuple[int, int]:
        if isinstance(self.shown, Sent | FromSource):
            batch = self.shown.batch_with_proof.batch
        else:
            batch = self.shown.certified.delivery.batch
        return batch.source, batch.destination

    @property
    def receipts(self) -> tuple[Receipt, ...]:
        """Those on which its outcome rests. They still verify after a restore has lost them."""
        shown = self.shown
        if isinstance(shown, Settled) and shown.refund:
            return shown.receipt, shown.refund.receipt
        return (shown.receipt,) if isinstance(shown, Settled | FromSource) else ()

    def admitted(self, genesis: Genesis) -> Genesis:
        return self.chain.admit(genesis, *self.lane) if self.chain else genesis

    def verify(self, genesis: Genesis) -> Verified:
        """Rule 11.4: a proof stays valid when its keys are retired, and the result says so."""
        try:
            return self.shown.verify(self.admitted(genesis))
        except VerifyError:
            if not genesis.has_revisions:
                raise
        verified = self.shown.verify(self.admitted(genesis.with_first_keys()))
        return replace(verified, rests_on_retired_key=True)

    def source_era(self) -> int:
        """The era of the source in which the proof shows its message."""
        if isinstance(self.shown, Sent):
            return self.shown.final.signed_header.header.era
        if isinstance(self.shown, FromSource):
            return self.shown.receipt.signed_header.header.era
        return self.shown.certified.delivery.certificate.checkpoint.era

    def with_added(self, genesis: Genesis) -> Genesis:
        """`genesis` with the ledgers and assets of a verified proof's committee, to name them.

        A committee that one ledger's governors installed is not believed.
        """
        if isinstance(self.shown, Sent) or self.rests_on_governors:
            return genesis
        shown = self.shown
        chain = shown.chain if isinstance(shown, FromSource) else shown.certified.chain
        if not chain.handovers:
            return genesis
        name = shown.message().id
        if isinstance(shown, FromSource):
            reached = EpochState.from_chain(genesis, name.destination, chain, peer=name.source)
        else:
            reached = EpochState.from_chain(genesis, name.source, chain)
        certified = genesis.at(reached.committee)
        return max(genesis, certified, key=lambda it: len(it.ledgers) + len(it.assets))

    @property
    def rests_on_governors(self) -> bool:
        """Whether the committee that certified the message goes back to a recovery."""
        if isinstance(self.shown, FromSource):
            return self.shown.chain.recovery is not None
        return not isinstance(self.shown, Sent) and self.shown.certified.rests_on_governors


def read_proof_file(data: bytes, genesis: Genesis) -> tuple[OutcomeProof, Genesis]:
    """The unverified proof in a file, and the genesis to verify it against.

    If the proof names a ledger that joined, that ledger's admission comes with it and is verified.
    """
    if content_of(data) is not None:
        proof = decode(OutcomeProof, data)
        return proof, proof.admitted(genesis)
    reader = Reader(data)
    proof = reader.read(OutcomeProof)
    if reader.remaining == 0:
        return proof, genesis
    admission: Admission = reader.read(Admission)
    require(bool(admission) and reader.remaining == 0, "Malformed", "bytes after the proof")
    last = admission[-1].proposal.next
    assert isinstance(last, Committee1)
    newest = len(genesis.at(last).ledgers) - 1
    return proof, genesis.at(verify_admission(admission, genesis, newest, proof.lane))
