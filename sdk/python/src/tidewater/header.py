"""Section 4: a header is final once a quorum of its ledger's replicas has signed it.

Assumes that at most f of them are faulty. Says nothing of how recent the header is.
"""

from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Annotated

from .checkpoint import NUMBERS_IN_AN_ERA, Checkpoint, Checkpoint1, Checkpoint2, Counts, Heads
from .ed25519 import Approvals
from .encoding import U8, U16, U32, U64, AtMost, Digest, Forms, Reader, Under, encode, tagged
from .framing import mark, read_rules
from .genesis import Genesis
from .row import LogRow, Opening, Row
from .tree import EMPTY_TREE, TreeHead, root_of
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class Header1:
    network: Digest
    ledger: U16
    height: U64
    parent: Digest
    time_ms: U64
    block: Digest
    entries: TreeHead
    era: U64
    epoch: U64
    committee: Digest
    next: Digest | None
    outbound: Heads
    applied: Heads
    adopted: Counts
    settled: Counts
    is_checkpoint: bool

    def digest(self) -> bytes:
        return tagged("tidewater/header/2", encode(self))

    @property
    def lane_counts(self) -> tuple[int, ...]:
        return len(self.outbound), len(self.applied), len(self.adopted), len(self.settled)

    @cached_property
    def checkpoint(self) -> Checkpoint1:
        return Checkpoint1(
            network=self.network,
            source=self.ledger,
            height=self.height,
            time_ms=self.time_ms,
            block=self.digest(),
            era=self.era,
            epoch=self.epoch,
            committee=self.committee,
            outbound=self.outbound,
            applied=self.applied,
            adopted=self.adopted,
            next=self.next,
        )

    def row(self, peer: int) -> Row:
        return self.checkpoint.row(peer, None)


@dataclass(frozen=True)
class _LogHead:
    state: U8 = 0
    count: U64 = 0
    link: Digest = bytes(32)


@dataclass(frozen=True)
class _WholeHeader(Header1):
    """A header of rules 2 as nodes serve it: with all its rows in place of their two roots."""

    history: Digest
    logs: Annotated[tuple[_LogHead, ...], AtMost(1024)]

    def hashed(self) -> "Header2":
        count = len(self.outbound)
        fits = set(self.lane_counts) == {count} and self.ledger < count and len(self.logs) <= count
        require(fits, "Malformed", f"lists of {self.lane_counts} entries")
        is_padded = self.logs[-1:] == (_LogHead(),)
        require(not is_padded, "Malformed", "a header's logs end with an empty one")
        rows = [Row(p, self.outbound[p], self.applied[p], self.adopted[p]) for p in range(count)]
        rows[self.ledger] = replace(rows[self.ledger], outbound=EMPTY_TREE)
        heads = enumerate(self.logs + (_LogHead(),) * (count - len(self.logs)))
        logs = [LogRow(p, it.state, self.settled[p], it.count, it.link) for p, it in heads]
        is_next_zero = self.next is not None and not any(self.next)
        require(self.height < NUMBERS_IN_AN_ERA and not is_next_zero, "Malformed", "no such header")
        start = Checkpoint2(
            rules=2,
            network=self.network,
            source=self.ledger,
            height=self.era * NUMBERS_IN_AN_ERA + self.height,
            time_ms=self.time_ms,
            epoch=self.epoch,
            committee=self.committee,
            next_or_zero=self.next or bytes(32),
            block=self.block,
            trail=self.outbound[self.ledger],
            ledgers=count,
            rows=root_of([it.leaf() for it in rows]),
        )
        root = root_of([it.leaf() for it in logs])
        return Header2(
            start, self.parent, self.entries, root, self.history, self.is_checkpoint, tuple(rows)
        )


@dataclass(frozen=True)
class Header2:
    start: Checkpoint2
    """The first 230 bytes. Its `block` is the digest of the block's contents."""
    parent: Digest
    entries: TreeHead
    logs: Digest
    history: Digest
    is_checkpoint: bool
    opened: Annotated[tuple[Row, ...] | None, Forms(None, None)] = field(compare=False)
    """The rows that came with it, all of which are under its root. They are not encoded."""

    @staticmethod
    def read_served(reader: Reader) -> "Header2":
        """What follows a node's marker: the signed bytes and at most one row, or else all rows."""
        if reader.read(bool):
            whole: _WholeHeader = reader.read(_WholeHeader)
            return whole.hashed()
        header: Header2 = reader.read(Header2)
        if opening := reader.read(Opening | None):
            return replace(header, opened=(header.start.row(opening.row.peer, opening),))
        return header

    def row(self, peer: int) -> Row:
        for row in self.opened or ():
            if row.peer == peer:
                return row
        raise VerifyError("WrongLane", f"a header without the row of {peer}")

    def digest(self) -> bytes:
        return tagged("tidewater/header/3", encode(self))

    @property
    def ledger(self) -> int:
        return self.start.source

    @property
    def height(self) -> int:
        """The block's number, as under rules 1. The checkpoint's `height` includes the era."""
        return self.start.number

    @property
    def time_ms(self) -> int:
        return self.start.time_ms

    @property
    def era(self) -> int:
        return self.start.era

    @property
    def lane_counts(self) -> tuple[int, ...]:
        return self.start.lane_counts

    @cached_property
    def checkpoint(self) -> Checkpoint2:
        return replace(self.start, block=self.digest())


Header = Annotated[Header1 | Header2, Forms(Header1, Header2)]


@dataclass(frozen=True)
class SignedHeader:
    header: Header
    revision: Annotated[int | None, Forms(None, U32)]
    signatures: Approvals

    @staticmethod
    def read_served(reader: Reader) -> "SignedHeader":
        """As a node serves it, in either form."""
        if read_rules(reader) == 1:
            return SignedHeader(reader.read(Header1), None, reader.read(Approvals))
        return SignedHeader(Header2.read_served(reader), reader.read(U32), reader.read(Approvals))

    @staticmethod
    def from_standalone(data: bytes) -> "SignedHeader":
        signed = SignedHeader.read_served(reader := Reader(data))
        reader.finish()
        return signed

    def to_standalone(self) -> bytes:
        if self.rules == 1:
            return encode(self, rules=1)
        header = mark(self.rules) + b"\0" + encode(self.header) + b"\0"
        return header + encode(self.revision, U32) + encode(self.signatures, Approvals)

    @property
    def checkpoint(self) -> Checkpoint:
        return self.header.checkpoint

    @property
    def rules(self) -> int:
        return self.checkpoint.rules

    def verify(self, genesis: Genesis) -> set[int]:
        """The replicas that signed, which are a quorum."""
        genesis.verify_network(self.checkpoint.network)
        header = self.header
        terms = genesis.terms(header.ledger)
        genesis.verify_plausible_lane_count(header.ledger, header.lane_counts)
        return terms.verify_final(self.signatures, header.digest(), self.revision or 0)


@dataclass(frozen=True)
class HistoryProof:
    """Rule 2.7: the checkpoints that came before a header."""

    start: Digest
    digests: Annotated[tuple[Digest, ...], AtMost(16_384)]
    signed_header: Annotated[SignedHeader, Under(2)]

    def verify(self, genesis: Genesis) -> tuple[bytes, ...]:
        """The digests of the checkpoints that it shows to be the ledger's own."""
        header, history = self.signed_header.header, self.start
        for digest in self.digests:
            history = tagged("tidewater/history/1", history, digest)
        require(isinstance(header, Header2) and history == header.history, "WrongRoot", "history")
        self.signed_header.verify(genesis)
        return *self.digests, header.checkpoint.digest()
