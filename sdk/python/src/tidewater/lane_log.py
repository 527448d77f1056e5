"""Rules 2, section 7: a ledger's events about one peer, with the proof that none is left out.

A complete log may still end too soon: it says nothing of what followed its last header.
"""

from dataclasses import dataclass
from typing import Annotated, ClassVar

from .encoding import U16, U64, AtMost, Under, encode, tagged
from .framing import FileContent
from .genesis import Genesis
from .handover import Chain
from .header import Header2, SignedHeader
from .receipt import Adopted, Applied, Entry, Passed, Salt, entry_leaf
from .row import LogOpening, LogRow, Opening, Row
from .verify_error import require


@dataclass(frozen=True)
class Logged:
    height: U64
    time_ms: U64
    salt: Salt
    entry: Entry

    def link_after(self, link: bytes) -> bytes:
        """Rule 9.1."""
        block = encode(self.height, U64) + encode(self.time_ms, U64)
        return tagged("tidewater/lane-log/1", link, block, entry_leaf(self.salt, self.entry))


@dataclass(frozen=True)
class Mark:
    signed_header: Annotated[SignedHeader, Under(2)]
    opening: Opening
    log: LogOpening

    def verify(self, genesis: Genesis, peer: int) -> tuple[Row, LogRow]:
        header = self.signed_header.header
        assert isinstance(header, Header2)
        self.signed_header.verify(genesis)
        row = header.checkpoint.row(peer, self.opening)
        self.log.verify(peer, header.ledger, header.start.ledgers, header.logs)
        return row, self.log.row


@dataclass(frozen=True)
class LaneLog:
    first: Mark | None
    events: Annotated[tuple[Logged, ...], AtMost()]
    last: Mark

    @property
    def ledger(self) -> int:
        return self.last.signed_header.header.ledger

    def verify(self, genesis: Genesis, peer: int) -> tuple[Logged, ...]:
        """All of `ledger`'s events about `peer`, after the first header and up to the last."""
        # Rule 9.3.
        count, link, cursor = 0, bytes(32), None
        if self.first:
            a, b = self.first.signed_header.checkpoint, self.last.signed_header.checkpoint
            require(a.source == b.source, "WrongLedger", a.source)
            require(a.height <= b.height, "Incomplete", "a log that runs backwards")
            row, log = self.first.verify(genesis, peer)
            count, link, cursor = log.count, log.link, row.applied.size
        row, log = self.last.verify(genesis, peer)

        # Rule 9.4.
        for event in self.events:
            link = event.link_after(link)
        is_whole = (count + len(self.events), link) == (log.count, log.link)
        require(is_whole, "Incomplete", "other events than the last header's")

        # Rule 9.5.
        for entry in (event.entry for event in self.events):
            if isinstance(entry, Applied | Passed):
                require(cursor in (None, entry.sequences.start), "Incomplete", f"at {cursor}")
                cursor = entry.sequences.end
            elif isinstance(entry, Adopted):
                cursor = entry.start.size
        require(cursor in (None, row.applied.size), "Incomplete", f"an end at {cursor}")
        return self.events


@dataclass(frozen=True)
class LaneLogFile(FileContent):
    chain: Chain
    peer: U16
    log: LaneLog

    CONTENT: ClassVar[int] = 5

    @property
    def rules(self) -> int:
        return 2

    def verify(self, genesis: Genesis) -> tuple[Logged, ...]:
        return self.log.verify(self.chain.admit(genesis, self.log.ledger), self.peer)
