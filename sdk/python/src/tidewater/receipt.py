"""What a ledger did, and the proof that it is final.

Assumes that at most f of that ledger's replicas are faulty, and nothing of the committee.
A receipt does not show that no other exists.
"""

from dataclasses import dataclass, fields
from itertools import pairwise
from typing import Annotated, ClassVar

from .delivery import MessageId
from .encoding import (
    U8,
    U16,
    U32,
    U64,
    U128,
    Address,
    AnyForm,
    AtMost,
    Digest,
    Forms,
    Reader,
    Width,
    decode,
    encode,
)
from .framing import FileContent, content_of, mark, read_marked
from .genesis import Genesis
from .handover import Chain
from .header import SignedHeader
from .row import LogOpening, Opening
from .tree import Consistency, RangeProof, Span, TreeHead, leaf
from .verify_error import require


@dataclass(frozen=True)
class Overdraft:
    asset: U32
    balance: U128


@dataclass(frozen=True)
class LaneFull:
    destination: U16


@dataclass(frozen=True)
class InvalidContract:
    pass


@dataclass(frozen=True)
class OverCap:
    destination: U16
    asset: U32
    room: U128


@dataclass(frozen=True)
class OverQuota:
    needed: U64
    free: U64


@dataclass(frozen=True)
class NotOwner:
    pass


@dataclass(frozen=True)
class DeadlinePassed:
    pass


@dataclass(frozen=True)
class Leaving:
    """The lane is closing or closed."""

    destination: U16


@dataclass(frozen=True)
class LaneSpan:
    destination: U16
    sequences: Span


@dataclass(frozen=True)
class Accepted:
    spans: Annotated[tuple[LaneSpan, ...], AtMost()]


@dataclass(frozen=True)
class Deployed:
    contract: U64


@dataclass(frozen=True)
class Opened:
    account: U64


@dataclass(frozen=True)
class Rejected:
    why: (
        Overdraft
        | LaneFull
        | InvalidContract
        | OverCap
        | OverQuota
        | NotOwner
        | DeadlinePassed
        | Leaving
    )


@dataclass(frozen=True)
class Removed:
    contract: U64


Verdict = Accepted | Deployed | Opened | Rejected | Removed


@dataclass(frozen=True)
class Executed:
    """The entry that docs/reference/ledger.md calls `Transaction`."""

    account: U64
    nonce: U64
    hash: Digest
    verdict: Verdict


REASONS = (
    "Malformed",
    "Expired",
    "UnknownRecipient",
    "WrongRecipient",
    "UnknownAsset",
    "Overflow",
    "Trapped",
    "OutOfFuel",
    "OverCap",
    "Suspended",
    "OverLocked",
    "Declined",
    "AppliedEarlier",
    "SendOverLimit",
)


@dataclass(frozen=True)
class Refused:
    sequence: U64
    reason: U8
    refusal: U64 | None
    is_refunded: bool

    def __post_init__(self) -> None:
        require(self.reason < len(REASONS), "Malformed", f"the reason {self.reason}")
        require(self.refusal is not None or not self.is_refunded, "Malformed", "a refund's number")

    @property
    def refund(self) -> int | None:
        """For a transfer, the number of its refund on the reverse lane."""
        return self.refusal if self.is_refunded else None


@dataclass(frozen=True)
class Replied:
    call: U64
    sent: MessageId


@dataclass(frozen=True)
class Burned:
    call: U64
    fuel: U32


@dataclass(frozen=True)
class Applied:
    source: U16
    sequences: Span
    certified: U64
    head: TreeHead
    refusals: Annotated[tuple[Refused, ...], AtMost()]
    replies: Annotated[tuple[Replied, ...], AtMost()]
    burned: Annotated[tuple[Burned, ...], AtMost()]

    def __post_init__(self) -> None:
        ascend = all(a.sequence < b.sequence for a, b in pairwise(self.refusals))
        require(ascend, "Malformed", "refusals that are repeated or out of order")


@dataclass(frozen=True)
class HandedOver:
    epoch: U64
    committee: Digest


@dataclass(frozen=True)
class Followed:
    source: U16
    epoch: U64


@dataclass(frozen=True)
class Convicted:
    source: U16
    evidence: Digest


@dataclass(frozen=True)
class Frozen:
    source: U16


@dataclass(frozen=True)
class Acknowledged:
    source: U16
    certified: U64
    count: U64


@dataclass(frozen=True)
class SetCap:
    asset: U32
    cap: U128


@dataclass(frozen=True)
class Pause:
    pass


@dataclass(frozen=True)
class Resume:
    pass


@dataclass(frozen=True)
class PayOutWithoutClaim:
    """A pay-out of an earlier release."""

    asset: U32
    to: Address
    amount: U128


@dataclass(frozen=True)
class SetBudget:
    bytes_per_s: U64
    fuel_per_s: U64


@dataclass(frozen=True)
class Share:
    sponsor: U64
    weight: U16
    quota: U64


@dataclass(frozen=True)
class SetShares:
    shares: Annotated[tuple[Share, ...], AtMost()]


@dataclass(frozen=True)
class PayOut:
    claim: U64
    asset: U32
    to: Address
    amount: U128


@dataclass(frozen=True)
class Dismiss:
    claims: Span


@dataclass(frozen=True)
class HoldFrom:
    sequence: U64 | None


@dataclass(frozen=True)
class SetHoldLimit:
    size: U64


@dataclass(frozen=True)
class Confirmation1:
    source: U16
    destination: U16
    signed_header: SignedHeader
    head: TreeHead
    proof: Consistency


@dataclass(frozen=True)
class Part:
    head: TreeHead
    proof: Consistency


@dataclass(frozen=True)
class Confirmation2:
    signed_header: SignedHeader
    opening: Opening
    log: LogOpening | None
    sent: Part | None
    received: Part | None


@dataclass(frozen=True)
class Skip:
    """The messages from `start` to the end of the head that `to` proves are lost."""

    start: int
    to: Confirmation1 | Confirmation2

    @staticmethod
    def read_from(reader: Reader) -> "Skip":
        start = reader.read(U64)
        return Skip(
            start, read_marked(reader, Annotated[object, Forms(Confirmation1, Confirmation2)])
        )

    def __bytes__(self) -> bytes:
        rules = self.to.signed_header.rules
        return encode(self.start, U64) + mark(rules) + encode(self.to, rules=rules)


@dataclass(frozen=True)
class LostTransfer:
    era: U64
    sequence: U64
    sender: Address
    recipient: Address
    asset: U32
    amount: U128


@dataclass(frozen=True)
class DebitLost:
    transfers: Annotated[tuple[LostTransfer, ...], AtMost()]


@dataclass(frozen=True)
class ClaimLost:
    transfers: Annotated[tuple[LostTransfer, ...], AtMost()]


@dataclass(frozen=True)
class SetQueue:
    size: U64


@dataclass(frozen=True)
class SetWindow:
    always_binds: bool


@dataclass(frozen=True)
class Close:
    """Both lanes end. The transfers of the reverse lane from `start` on become claims."""

    TAG: ClassVar[int] = 16
    start: U64


LimitChange = (
    SetCap
    | Pause
    | Resume
    | PayOutWithoutClaim
    | SetBudget
    | SetShares
    | PayOut
    | Dismiss
    | HoldFrom
    | SetHoldLimit
    | Skip
    | DebitLost
    | ClaimLost
    | SetQueue
    | SetWindow
    | Close
)


@dataclass(frozen=True)
class LimitsChanged:
    source: U16
    number: U64
    change: LimitChange


@dataclass(frozen=True)
class Learnt:
    """The entry `Settled`. Its last message was refused if there is a `refusal`, and no other."""

    destination: U16
    sequences: Span
    head: TreeHead
    refusal: U8 | None

    def __post_init__(self) -> None:
        require((self.refusal or 0) < len(REASONS), "Malformed", f"the reason {self.refusal}")


@dataclass(frozen=True)
class Passed:
    """The cursor passed these messages, and applied none of them."""

    TAG: ClassVar[int] = 16
    source: U16
    sequences: Span


@dataclass(frozen=True)
class Adopted:
    TAG: ClassVar[int] = 17
    source: U16
    era: U64
    start: TreeHead


@dataclass(frozen=True)
class Revised:
    TAG: ClassVar[int] = 19
    source: U16
    number: U32


@dataclass(frozen=True)
class LaneState:
    """The lanes with `peer` became open (0), closing (1) or closed (2)."""

    TAG: ClassVar[int] = 18
    peer: U16
    state: U8

    def __post_init__(self) -> None:
        require(self.state <= 2, "Malformed", f"the state {self.state}")


@dataclass(frozen=True)
class Listed:
    """The transfers among these messages to `peer` became claims, unless they had been refused."""

    TAG: ClassVar[int] = 20
    peer: U16
    sequences: Span


@dataclass(frozen=True)
class EraKnown:
    TAG: ClassVar[int] = 21
    source: U16
    era: U64
    answers_end: U64


@dataclass(frozen=True)
class Vouched:
    """The ledger went on by its operator's word that it had signed no block after this height."""

    TAG: ClassVar[int] = 22
    after: U64


Entry = (
    Executed
    | Applied
    | HandedOver
    | Followed
    | Convicted
    | Frozen
    | Acknowledged
    | LimitsChanged
    | Learnt
    | Passed
    | Adopted
    | Revised
    | LaneState
    | Listed
    | EraKnown
    | Vouched
)

Salt = Annotated[bytes, Width(16)]


def entry_leaf(salt: bytes | None, entry: Entry) -> bytes:
    """Only the entries under a header of rules 2 have a salt."""
    return leaf((salt or b"") + encode(entry, Entry))


@dataclass(frozen=True)
class Receipt:
    signed_header: SignedHeader
    index: U64
    salt: Annotated[bytes | None, Forms(None, Salt)]
    entry: Entry
    path: RangeProof

    @staticmethod
    def from_standalone(data: bytes) -> "Receipt":
        """From a node's answer, or from a file about a ledger of genesis."""
        if content_of(data) is not None:
            file = decode(ReceiptFile, data)
            require(file.chain == Chain(), "Malformed", "an admission: decode a ReceiptFile")
            return file.receipt
        signed = SignedHeader.read_served(reader := Reader(data))
        rest = [reader.read_under(signed.rules, it.type) for it in fields(Receipt)[1:]]
        reader.finish()
        return Receipt(signed, *rest)

    def to_standalone(self) -> bytes:
        return encode(self, rules=1) if self.rules == 1 else encode(ReceiptFile(Chain(), self))

    @property
    def rules(self) -> int:
        return self.signed_header.rules

    def verify(self, genesis: Genesis, ledger: int) -> Entry:
        """The entry, which is final on `ledger`. What it is about is for the caller to see."""
        header = self.signed_header.header
        require(header.ledger == ledger, "WrongLedger", header.ledger)
        self.path.verify(header.entries, self.index, [entry_leaf(self.salt, self.entry)])
        self.signed_header.verify(genesis)
        return self.entry


@dataclass(frozen=True)
class ReceiptFile(FileContent):
    chain: Chain
    receipt: Annotated[Receipt, AnyForm()]

    CONTENT: ClassVar[int] = 2

    @property
    def rules(self) -> int:
        return max(self.chain.rules, self.receipt.rules)

    def verify(self, genesis: Genesis, ledger: int) -> Entry:
        return self.receipt.verify(self.chain.admit(genesis, ledger), ledger)
