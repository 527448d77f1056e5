"""Section 8: the ways in which two statements about one source contradict each other.

Says nothing of who signed them.
"""

from dataclasses import dataclass

from .certificate import Certificate, Vote
from .checkpoint import Checkpoint
from .encoding import U8, U16, U64, Digest, Reader, encode
from .halt import Halt
from .header import SignedHeader
from .row import Opening, Row
from .tree import Consistency, TreeHead, verify_consistency
from .verify_error import VerifyError, require

_KINDS = Vote, Certificate, SignedHeader, Halt


@dataclass(frozen=True)
class Attestation:
    """Tags 0 to 2 are of rules 1. Tags 4 to 7 are of rules 2, and all but 7 may have a row."""

    signed: Vote | Certificate | SignedHeader | Halt
    opening: Opening | None = None

    @staticmethod
    def read_from(reader: Reader) -> "Attestation":
        tag = reader.read(U8)
        rules, kind = tag // 4 + 1, tag % 4
        require(rules <= reader.rules and tag != 3, "Malformed", f"the tag {tag}")
        signed = reader.read_under(rules, _KINDS[kind])
        has_row = rules > 1 and not isinstance(signed, Halt)
        return Attestation(signed, reader.read(Opening | None) if has_row else None)

    def __bytes__(self) -> bytes:
        rules = self.signed.rules
        tag = 4 * (rules - 1) + _KINDS.index(type(self.signed))
        has_row = rules > 1 and not isinstance(self.signed, Halt)
        opening = encode(self.opening, Opening | None) if has_row else b""
        return bytes([tag]) + encode(self.signed, rules=rules) + opening

    @property
    def claim(self) -> Checkpoint | Halt:
        """What names the network, the source and the era."""
        return self.signed if isinstance(self.signed, Halt) else self.signed.checkpoint

    @property
    def is_by_source(self) -> bool:
        return isinstance(self.signed, SignedHeader | Halt)

    @property
    def checkpoint(self) -> Checkpoint:
        if isinstance(self.signed, Halt):
            raise VerifyError("NoClash", "a halt where a checkpoint is needed")
        return self.signed.checkpoint

    def row(self, peer: int) -> Row:
        return self.checkpoint.row(peer, self.opening)

    def lane(self, destination: int) -> TreeHead:
        is_trail = destination == self.checkpoint.source
        return self.checkpoint.trail if is_trail else self.row(destination).outbound


@dataclass(frozen=True)
class SameHeight:
    pass


@dataclass(frozen=True)
class PastHandover:
    pass


@dataclass(frozen=True)
class LaneShrank:
    destination: U16


@dataclass(frozen=True)
class Prefix:
    root: Digest
    proof: Consistency


@dataclass(frozen=True)
class LanesDiverge:
    destination: U16
    size: U64
    first: Prefix
    second: Prefix


@dataclass(frozen=True)
class TimeFell:
    pass


@dataclass(frozen=True)
class EpochsDisagree:
    pass


@dataclass(frozen=True)
class AppliedFell:
    source: U16


Conflict = (
    SameHeight | PastHandover | LaneShrank | LanesDiverge | TimeFell | EpochsDisagree | AppliedFell
)


def verify_conflict(conflict: Conflict, first: Attestation, second: Attestation) -> None:
    a, b = first.claim, second.checkpoint
    require((a.network, a.source) == (b.network, b.source), "NoClash", "two sources")
    require(a.era == b.era, "NoClash", "two eras")
    require(isinstance(conflict, TimeFell) or not isinstance(a, Halt), "NoClash", "a halt")
    # Rule 10.2: only a conflict that reads a row has one.
    is_of_a_lane = (
        isinstance(conflict, LaneShrank | LanesDiverge) and conflict.destination != a.source
    )
    if not (is_of_a_lane or isinstance(conflict, AppliedFell)):
        require(first.opening is None and second.opening is None, "Malformed", "a needless row")
    try:
        holds = _holds(conflict, first, second)
    except VerifyError as error:
        raise VerifyError("NoClash", error) from error
    require(holds, "NoClash", type(conflict).__name__)


def _holds(conflict: Conflict, first: Attestation, second: Attestation) -> bool:
    a, b = first.claim, second.checkpoint
    if isinstance(a, Halt):
        return a.height < b.number and a.until_ms > b.time_ms
    if isinstance(conflict, SameHeight):
        return a.number == b.number and a != b
    if a.number >= b.number:
        return False
    match conflict:
        case PastHandover():
            return a.next is not None and a.epoch == b.epoch
        case LaneShrank(destination):
            return first.lane(destination).size > second.lane(destination).size
        case LanesDiverge(destination, size):
            for prefix, it in (conflict.first, first), (conflict.second, second):
                verify_consistency(TreeHead(size, prefix.root), it.lane(destination), prefix.proof)
            return conflict.first.root != conflict.second.root
        case TimeFell():
            return a.time_ms > b.time_ms
        case EpochsDisagree():
            return a.epoch > b.epoch or (a.epoch == b.epoch and a.committee != b.committee)
        case AppliedFell(source):
            old, new = first.row(source), second.row(source)
            before, after = ((it.adopted, it.applied.size) for it in (old, new))
            return before > after or (before == after and old.applied != new.applied)
