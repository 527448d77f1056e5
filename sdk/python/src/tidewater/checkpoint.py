"""Checkpoints in both forms: appendix A for rules 1, and section 4 for rules 2.

Other modules use only what the two have in common, and read a peer's lanes through `row`.
"""

from dataclasses import dataclass
from typing import Annotated, ClassVar

from .encoding import U16, U64, AtMost, Digest, Forms, encode, tagged
from .row import Opening, Row
from .tree import TreeHead
from .verify_error import VerifyError, require

Heads = Annotated[tuple[TreeHead, ...], AtMost(1024)]
Counts = Annotated[tuple[U64, ...], AtMost(1024)]

NUMBERS_IN_AN_ERA = 2**40


@dataclass(frozen=True)
class Checkpoint1:
    network: Digest
    source: U16
    height: U64
    time_ms: U64
    block: Digest
    era: U64
    epoch: U64
    committee: Digest
    outbound: Heads
    applied: Heads
    adopted: Counts
    next: Digest | None

    rules: ClassVar[int] = 1

    @property
    def number(self) -> int:
        """Rule 2.4: an old height is never split, however great it is."""
        return self.height

    @property
    def lane_counts(self) -> tuple[int, ...]:
        return len(self.outbound), len(self.applied), len(self.adopted)

    @property
    def trail(self) -> TreeHead:
        return self.row(self.source, None).outbound

    def digest(self) -> bytes:
        return tagged("tidewater/checkpoint/2", encode(self))

    def row(self, peer: int, _opening: Opening | None) -> Row:
        require(peer < len(self.outbound), "WrongLane", f"{self.source}/{peer}")
        require(peer < min(self.lane_counts), "LaneCount", self.lane_counts)
        return Row(peer, self.outbound[peer], self.applied[peer], self.adopted[peer])


@dataclass(frozen=True)
class Checkpoint2:
    rules: U16
    network: Digest
    source: U16
    height: U64
    time_ms: U64
    epoch: U64
    committee: Digest
    next_or_zero: Digest
    block: Digest
    trail: TreeHead
    ledgers: U16
    rows: Digest

    def __post_init__(self) -> None:
        require(self.rules == 2, "Malformed", f"a checkpoint of rules {self.rules}")
        require(self.height < 2**63, "Malformed", f"the height {self.height}")
        require(self.source < self.ledgers <= 1024, "Malformed", f"{self.ledgers} rows")

    @property
    def era(self) -> int:
        return self.height // NUMBERS_IN_AN_ERA

    @property
    def number(self) -> int:
        return self.height % NUMBERS_IN_AN_ERA

    @property
    def next(self) -> bytes | None:
        return self.next_or_zero if any(self.next_or_zero) else None

    @property
    def lane_counts(self) -> tuple[int, ...]:
        return (self.ledgers,)

    def digest(self) -> bytes:
        return tagged("tidewater/checkpoint/3", encode(self))

    def row(self, peer: int, opening: Opening | None) -> Row:
        if opening is None:
            raise VerifyError("WrongLane", f"no row of {peer}")
        opening.verify(peer, self.source, self.ledgers, self.rows)
        return opening.row


Checkpoint = Annotated[Checkpoint1 | Checkpoint2, Forms(Checkpoint1, Checkpoint2)]

RowProof = Annotated[Opening | None, Forms(None, Opening)]
"""What `row` needs beside a checkpoint of the same form."""
