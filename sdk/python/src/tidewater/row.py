"""Rules 2, section 4: what a header says about one peer, and the proof of that under its roots."""

from dataclasses import dataclass

from .encoding import U8, U16, U64, Digest, encode, sha256
from .tree import IndexedPath, TreeHead
from .verify_error import require


@dataclass(frozen=True)
class Row:
    peer: U16
    outbound: TreeHead
    applied: TreeHead
    adopted: U64

    def leaf(self) -> bytes:
        return sha256(b"\2" + encode(self))


@dataclass(frozen=True)
class LogRow:
    peer: U16
    state: U8
    settled: U64
    count: U64
    link: Digest

    def __post_init__(self) -> None:
        require(self.state < 3, "Malformed", f"a lane in the state {self.state}")

    def leaf(self) -> bytes:
        return sha256(b"\3" + encode(self))


@dataclass(frozen=True)
class _Opening:
    row: Row | LogRow
    path: IndexedPath

    def verify(self, peer: int, source: int, ledgers: int, root: bytes) -> None:
        """Rule 2.2. The caller chooses `peer`, and takes the rest from signed bytes."""
        require(self.row.peer == peer != source, "WrongLane", f"the row of {self.row.peer}")
        found = self.path.root(self.row.leaf(), peer, ledgers)
        require(found == root, "WrongRoot", f"the row of {peer}")


@dataclass(frozen=True)
class Opening(_Opening):
    row: Row


@dataclass(frozen=True)
class LogOpening(_Opening):
    row: LogRow
