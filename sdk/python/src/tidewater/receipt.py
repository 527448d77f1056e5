"""What a ledger did, and the proof that it is final.

Assumes that at most f of that ledger's replicas are faulty, and nothing of the committee.
A receipt does not show that no other exists.
"""

from dataclasses import dataclass
from itertools import pairwise
from typing import Annotated

from .delivery import MessageId
from .encoding import U8, U16, U32, U64, U128, Address, AtMost, Digest, encode
from .genesis import Genesis
from .header import SignedHeader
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
    why: Overdraft | LaneFull | InvalidContract | OverCap | OverQuota | NotOwner | DeadlinePassed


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
class Skip:
    """The messages from `start` to the end of `head`, which the rest proves, are lost."""

    start: U64
    source: U16
    destination: U16
    signed_header: SignedHeader
    head: TreeHead
    proof: Consistency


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
)


@dataclass(frozen=True)
class Receipt:
    signed_header: SignedHeader
    index: U64
    entry: Entry
    path: RangeProof

    def verify(self, genesis: Genesis, ledger: int) -> Entry:
        """The entry, which is final on `ledger`. What it is about is for the caller to see."""
        header = self.signed_header.header
        require(header.ledger == ledger, "WrongLedger", header.ledger)
        self.path.verify(header.entries, self.index, [leaf(encode(self.entry, Entry))])
        self.signed_header.verify(genesis)
        return self.entry
