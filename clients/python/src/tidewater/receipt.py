"""What a ledger did, and the proof that it is final.

Assumes that at most f of that ledger's replicas are faulty, and nothing of the committee.
A receipt does not show that no other exists.
"""

from dataclasses import dataclass
from typing import Annotated

from .delivery import MessageId
from .encoding import U8, U16, U64, AtMost, Digest, encode
from .finality import Finality
from .genesis import Genesis
from .refusal import require
from .tree import RangeProof, Span, TreeHead, leaf


@dataclass(frozen=True)
class Overdraft:
    asset: U16
    balance: U64


@dataclass(frozen=True)
class LaneFull:
    destination: U16


@dataclass(frozen=True)
class InvalidContract:
    pass


@dataclass(frozen=True)
class NoRoom:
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
    why: Overdraft | LaneFull | InvalidContract | NoRoom


Verdict = Accepted | Deployed | Opened | Rejected


@dataclass(frozen=True)
class Executed:
    """The entry that docs/ledger.md calls `Transaction`."""

    account: U64
    nonce: U64
    id: Digest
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
)


@dataclass(frozen=True)
class Refused:
    sequence: U64
    reason: U8
    refund: U64 | None

    def __post_init__(self) -> None:
        require(self.reason < len(REASONS), "Malformed", f"the reason {self.reason}")


@dataclass(frozen=True)
class Replied:
    call: U64
    sent: MessageId


@dataclass(frozen=True)
class Applied:
    source: U16
    sequences: Span
    certified: U64
    head: TreeHead
    refusals: Annotated[tuple[Refused, ...], AtMost()]
    replies: Annotated[tuple[Replied, ...], AtMost()]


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


Entry = Executed | Applied | HandedOver | Followed | Convicted | Frozen | Acknowledged


@dataclass(frozen=True)
class Receipt:
    finality: Finality
    index: U64
    entry: Entry
    path: RangeProof

    def verify(self, genesis: Genesis, ledger: int) -> Entry:
        """The entry, which is final on `ledger`. What it is about is for the caller to see."""
        header = self.finality.header
        require(header.ledger == ledger, "WrongLedger", header.ledger)
        self.path.verify(header.entries, self.index, [leaf(encode(self.entry, Entry))])
        self.finality.verify(genesis)
        return self.entry
