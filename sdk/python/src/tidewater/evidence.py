"""Section 8: two attestations that cannot both be honest, and whom they name.

Only a key's own two signatures name it. `OfflineEvidence` needs only genesis. `Evidence` is for a
light client, which knows whether it has followed the committee.
"""

from dataclasses import dataclass
from typing import Literal

from .checkpoint import Certificate, Checkpoint, Vote
from .encoding import U16, U64, Digest
from .finality import Finality
from .genesis import Committee, Genesis, faulty
from .handover import EMPTY, Chain, Term
from .refusal import Refusal, require
from .tree import Consistency, TreeHead, verify_consistency


@dataclass(frozen=True)
class SameHeight:
    def holds(self, a: Checkpoint, b: Checkpoint) -> bool:
        return a.height == b.height and a != b


@dataclass(frozen=True)
class PastHandover:
    def holds(self, a: Checkpoint, b: Checkpoint) -> bool:
        return a.height < b.height and a.next is not None and a.epoch == b.epoch


def _comparable(a: Checkpoint, b: Checkpoint, lane: int) -> bool:
    return a.height < b.height and lane < min(len(a.outbound), len(b.outbound))


@dataclass(frozen=True)
class LaneShrank:
    destination: U16

    def holds(self, a: Checkpoint, b: Checkpoint) -> bool:
        lane = self.destination
        return _comparable(a, b, lane) and a.outbound[lane].size > b.outbound[lane].size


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

    def holds(self, a: Checkpoint, b: Checkpoint) -> bool:
        if not _comparable(a, b, self.destination) or self.first.root == self.second.root:
            return False
        try:
            for prefix, checkpoint in (self.first, a), (self.second, b):
                lane = checkpoint.outbound[self.destination]
                verify_consistency(TreeHead(self.size, prefix.root), lane, prefix.proof)
        except Refusal:
            return False
        return True


@dataclass(frozen=True)
class TimeFell:
    def holds(self, a: Checkpoint, b: Checkpoint) -> bool:
        return a.height < b.height and a.time_ms > b.time_ms


@dataclass(frozen=True)
class EpochsDisagree:
    def holds(self, a: Checkpoint, b: Checkpoint) -> bool:
        two_committees = a.epoch == b.epoch and a.committee != b.committee
        return a.height < b.height and (a.epoch > b.epoch or two_committees)


@dataclass(frozen=True)
class AppliedFell:
    source: U16

    def holds(self, a: Checkpoint, b: Checkpoint) -> bool:
        lane = self.source
        return _comparable(a, b, lane) and (
            (a.adopted[lane], a.applied[lane]) > (b.adopted[lane], b.applied[lane])
        )


@dataclass(frozen=True)
class Conviction:
    """What valid evidence proves. A dispute names nobody, and a fork only the source's replicas."""

    source: int
    offence: Literal["equivocation", "dispute", "fork", "guilty-committee"]
    seats: tuple[int, ...] = ()
    names: tuple[str, ...] = ()
    replicas: tuple[int, ...] = ()
    era: int = 0

    @property
    def freezes(self) -> bool:
        return self.offence != "equivocation"


@dataclass(frozen=True)
class _Accusation:
    first: Vote | Certificate | Finality
    second: Vote | Certificate | Finality
    clash: (
        SameHeight
        | PastHandover
        | LaneShrank
        | LanesDiverge
        | TimeFell
        | EpochsDisagree
        | AppliedFell
    )

    @property
    def subject(self) -> Checkpoint | None:
        """The first checkpoint that validators signed. A fork has none."""
        both = self.first, self.second
        return next((it.checkpoint for it in both if not isinstance(it, Finality)), None)

    def _verify_clash(self, genesis: Genesis) -> None:
        a, b = self.first.checkpoint, self.second.checkpoint
        genesis.verify_network(a.network)
        genesis.verify_lane_count(
            a.outbound, a.applied, a.adopted, b.outbound, b.applied, b.adopted
        )
        require((a.network, a.source) == (b.network, b.source), "NoClash", "two sources")
        require(a.era == b.era, "NoClash", "two eras")
        require(self.clash.holds(a, b), "NoClash", type(self.clash).__name__)
        signed = [it for it in (self.first, self.second) if not isinstance(it, Finality)]
        terms = {(it.checkpoint.epoch, it.checkpoint.committee) for it in signed}
        require(len(terms) <= 1, "NoClash", "two committees")
        lone_vote = len(signed) == 1 and isinstance(signed[0], Vote)
        require(not lone_vote, "NoClash", "a vote against a finality proof")

    def _convict(self, genesis: Genesis, committee: Committee | None) -> Conviction:
        a, both = self.first.checkpoint, (self.first, self.second)
        if isinstance(self.first, Finality) and isinstance(self.second, Finality):
            require(committee is None, "Malformed", "replicas have no committee")
            replicas = self.first.verify(genesis) & self.second.verify(genesis)
            return Conviction(a.source, "fork", replicas=tuple(sorted(replicas)), era=a.era)
        if committee is None:
            raise Refusal("Malformed", "no committee")

        signed = [it for it in both if not isinstance(it, Finality)]
        seats = tuple(sorted(set.intersection(*(it.verify(committee) for it in signed))))
        for finality in both:
            if isinstance(finality, Finality):
                finality.verify(genesis)
                return Conviction(a.source, "dispute", era=a.era)

        require(len(seats) > 0, "NoCulprit", "nobody signed both")
        return Conviction(
            a.source,
            "guilty-committee" if len(seats) > faulty(len(committee)) else "equivocation",
            seats=seats,
            names=tuple(genesis.name_of(committee.members[seat]) for seat in seats),
            era=a.era,
        )


@dataclass(frozen=True)
class Evidence(_Accusation):
    """What a ledger takes and keeps. Anybody can invent a committee: see `LightClient.hear`."""

    committee: Committee | None

    def verify_signatures(self, genesis: Genesis) -> Conviction:
        """Does not show that the committee ever answered for the source."""
        self._verify_clash(genesis)
        return self._convict(genesis, self.committee)


@dataclass(frozen=True)
class OfflineEvidence(_Accusation):
    """What `tidewater evidence export` writes, and the gateway lists."""

    chain: Chain

    def verify(self, genesis: Genesis) -> Conviction:
        self._verify_clash(genesis)
        if (subject := self.subject) is None:
            require(self.chain == EMPTY, "Malformed", "replicas have no handovers")
            return self._convict(genesis, None)
        term = Term.reached(genesis, subject.source, self.chain)
        require(term.era == subject.era, "Malformed", f"a chain of era {term.era}")
        require(term.epoch == subject.epoch, "Malformed", f"a chain to {term.epoch}")
        return self._convict(genesis, term.committee)
