"""Section 8: two attestations that cannot both be honest, and whom they name.

Only a key's own two signatures name it. `OfflineEvidence` needs only genesis. `Evidence` is for a
light client, which knows whether it has followed the committee.
"""

from dataclasses import dataclass
from typing import Literal

from .checkpoint import Certificate, Checkpoint, Vote
from .committee_change import Admission, CommitteeChange, root_of, verify_admission
from .encoding import U16, U64, Digest, decode
from .genesis import Committee, Genesis, faulty
from .handover import Chain, EpochState
from .header import SignedHeader
from .tree import Consistency, TreeHead, verify_consistency
from .verify_error import VerifyError, require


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
        except VerifyError:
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
        if not _comparable(a, b, lane):
            return False
        old, new = ((it.adopted[lane], it.applied[lane].size) for it in (a, b))
        return old > new or (old == new and a.applied[lane] != b.applied[lane])


@dataclass(frozen=True)
class VerifiedEvidence:
    """What valid evidence proves. A dispute names nobody, and a fork only the source's replicas."""

    source: int | None
    """Two committee changes have no source, and freeze nothing."""
    offence: Literal["equivocation", "dispute", "fork", "guilty-committee"]
    signers: tuple[int, ...] = ()
    names: tuple[str, ...] = ()
    replicas: tuple[int, ...] = ()
    era: int = 0

    @property
    def freezes(self) -> bool:
        return self.offence != "equivocation" and self.source is not None


@dataclass(frozen=True)
class _Accusation:
    first: Vote | Certificate | SignedHeader
    second: Vote | Certificate | SignedHeader
    conflict: (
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
        return next((it.checkpoint for it in both if not isinstance(it, SignedHeader)), None)

    def _verify_conflict(self, genesis: Genesis) -> None:
        a, b = self.first.checkpoint, self.second.checkpoint
        genesis.verify_network(a.network)
        genesis.ledger(a.source)
        for it in (a, b):
            genesis.verify_plausible_lane_count(a.source, it.outbound, it.applied, it.adopted)
        require((a.network, a.source) == (b.network, b.source), "NoClash", "two sources")
        require(a.era == b.era, "NoClash", "two eras")
        require(self.conflict.holds(a, b), "NoClash", type(self.conflict).__name__)
        signed = [it for it in (self.first, self.second) if not isinstance(it, SignedHeader)]
        terms = {(it.checkpoint.epoch, it.checkpoint.committee) for it in signed}
        require(len(terms) <= 1, "NoClash", "two committees")
        lone_vote = len(signed) == 1 and isinstance(signed[0], Vote)
        require(not lone_vote, "NoClash", "a vote against a finality proof")

    def _find_offenders(self, genesis: Genesis, committee: Committee | None) -> VerifiedEvidence:
        a, both = self.first.checkpoint, (self.first, self.second)
        if isinstance(self.first, SignedHeader) and isinstance(self.second, SignedHeader):
            require(committee is None, "Malformed", "replicas have no committee")
            replicas = self.first.verify(genesis) & self.second.verify(genesis)
            return VerifiedEvidence(a.source, "fork", replicas=tuple(sorted(replicas)), era=a.era)
        if committee is None:
            raise VerifyError("Malformed", "no committee")

        signed = [it for it in both if not isinstance(it, SignedHeader)]
        signers = tuple(sorted(set.intersection(*(it.verify(committee) for it in signed))))
        genesis.verify_lane_count(committee, *(it.checkpoint.outbound for it in signed))
        for signed_header in both:
            if isinstance(signed_header, SignedHeader):
                signed_header.verify(genesis)
                return VerifiedEvidence(a.source, "dispute", era=a.era)

        require(len(signers) > 0, "NoCulprit", "nobody signed both")
        return VerifiedEvidence(
            a.source,
            "guilty-committee" if len(signers) > faulty(len(committee)) else "equivocation",
            signers=signers,
            names=tuple(genesis.name_of(committee.members[signer]) for signer in signers),
            era=a.era,
        )


@dataclass(frozen=True)
class Evidence(_Accusation):
    """What a ledger takes and keeps. Anybody can invent a committee: see `LightClient.hear`."""

    committee: Committee | None

    def verify_signatures(self, genesis: Genesis) -> VerifiedEvidence:
        """Does not show that the committee ever answered for the source."""
        self._verify_conflict(genesis)
        return self._find_offenders(genesis, self.committee)


@dataclass(frozen=True)
class OfflineEvidence(_Accusation):
    """What `tidewater evidence export` writes, and the gateway lists."""

    chain: Chain

    def verify(self, genesis: Genesis) -> VerifiedEvidence:
        admission, source = self.chain.admission, self.first.checkpoint.source
        genesis = genesis.at(verify_admission(admission, genesis, source))
        self._verify_conflict(genesis)
        if (subject := self.subject) is None:
            require(self.chain == Chain(admission), "Malformed", "replicas have no handovers")
            return self._find_offenders(genesis, None)
        epoch_state = EpochState.from_chain(genesis, subject.source, self.chain)
        require(epoch_state.era == subject.era, "Malformed", f"a chain of era {epoch_state.era}")
        require(epoch_state.epoch == subject.epoch, "Malformed", f"a chain to {epoch_state.epoch}")
        return self._find_offenders(genesis, epoch_state.committee)


@dataclass(frozen=True)
class RivalChanges:
    """Two changes of one epoch and committee, and the changes that lead to that committee."""

    path: Admission
    first: CommitteeChange
    second: CommitteeChange

    def verify(self, genesis: Genesis) -> VerifiedEvidence:
        a, b = self.first.proposal, self.second.proposal
        require(a != b and a.epoch == b.epoch, "NoClash", "one proposal, or two epochs")
        attempts = self.first.attempt, self.second.attempt
        require(attempts == (0, 0), "Malformed", "commit votes of a later attempt")
        start, committee = root_of((*self.path, self.first), genesis)
        for epoch, change in enumerate((*self.path, self.first), start):
            require(change.proposal.epoch == epoch, "EpochAhead", change.proposal.epoch)
            change.verify(genesis, committee)
            accused, committee = committee, change.proposal.next
        self.second.verify(genesis, accused)
        both = accused.quorum_in(self.first.signers) & accused.quorum_in(self.second.signers)
        signers = tuple(sorted(both))
        names = tuple(genesis.name_of(accused.members[signer]) for signer in signers)
        return VerifiedEvidence(None, "guilty-committee", signers, names)


def read_evidence_file(data: bytes) -> OfflineEvidence | RivalChanges:
    """The unverified evidence in a file. Rival changes follow the byte 3."""
    if data[:1] == b"\x03":
        return decode(RivalChanges, data[1:])
    return decode(OfflineEvidence, data)
