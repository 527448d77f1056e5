"""The governors' signed orders on a lane's limits.

Checks who signed them. Cannot tell whether a ledger has carried them out.
"""

from dataclasses import dataclass, fields
from itertools import pairwise
from typing import Annotated

from .ed25519 import Approvals
from .encoding import U16, U32, U64, AtMost, Marked, encode, tagged
from .genesis import Genesis
from .receipt import Close, LimitChange, Pause, Resume, SetBudget, SetCap
from .verify_error import require

Deadline = Annotated[U64 | None, Marked(254)]
"""When an order becomes void, in Unix milliseconds. No ledger admits an order without one."""


@dataclass(frozen=True)
class LimitOrder:
    source: U16
    destination: U16
    number: U64
    deadline_ms: Deadline
    change: LimitChange
    proof: Annotated[bytes | None, Marked(253)]
    approvals: Approvals

    def __post_init__(self) -> None:
        require(not isinstance(self.change, Close), "Malformed", "a closing under rules 1")
        require(self.proof != b"", "Malformed", "an empty proof")

    def digest(self, genesis: Genesis) -> bytes:
        lane = encode(self.source, U16) + encode(self.destination, U16)
        terms = encode(self.number, U64) + encode(self.deadline_ms, Deadline)
        change = encode(self.change, LimitChange)
        return tagged("tidewater/limit-order/3", genesis.network, lane, terms, change)

    def verify(self, genesis: Genesis) -> None:
        """That a quorum of the destination's governors approved."""
        genesis.terms(self.destination).verify_governed(self.approvals, self.digest(genesis))


@dataclass(frozen=True)
class NumberedLane:
    source: U16
    number: U64


@dataclass(frozen=True)
class LaneOrder:
    """Rule 7.4: the same changes to several lanes into one ledger."""

    destination: U16
    lanes: Annotated[tuple[NumberedLane, ...], AtMost(1024)]
    deadline_ms: Deadline
    changes: Annotated[tuple[LimitChange, ...], AtMost(1024)]
    revision: U32
    approvals: Approvals

    def __post_init__(self) -> None:
        count = len(self.lanes) * len(self.changes)
        ascend = all(a.source < b.source for a, b in pairwise(self.lanes))
        require(ascend and 0 < count <= 16_384, "Malformed", "the lanes of an order")
        is_plain = all(isinstance(it, SetCap | Pause | Resume | SetBudget) for it in self.changes)
        is_closing = count == 1 and isinstance(self.changes[0], Close)
        require(is_plain or is_closing, "Malformed", "a change that needs an order of its own")

    def digest(self, genesis: Genesis) -> bytes:
        signed = (encode(getattr(self, it.name), it.type) for it in fields(self)[:4])
        return tagged("tidewater/lane-order/1", genesis.network, *signed)

    def verify(self, genesis: Genesis) -> None:
        """That a quorum of the destination's governors approved."""
        ledger = genesis.terms(self.destination)
        ledger.verify_governed(self.approvals, self.digest(genesis), self.revision)
