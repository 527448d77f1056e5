"""Section 8: two attestations that cannot both be honest, and whom they name.

Only a key's own two signatures name it. `OfflineEvidence` needs only genesis. `Evidence` is for a
light client, which knows whether it has followed the committee.
"""

from dataclasses import dataclass
from typing import Annotated, ClassVar, Literal

from .certificate import Certificate, Vote
from .checkpoint import Checkpoint
from .committee import Committee1, HeadAndMembers, Signers
from .committee_change import Admission, AnyChange, root_of, verify_admission
from .conflict import Attestation, Conflict, verify_conflict
from .encoding import NEWEST_RULES, AnyForm, Forms, Reader, decode
from .framing import FileContent, content_of
from .genesis import Genesis
from .halt import Halt
from .handover import Chain, EpochState
from .header import SignedHeader
from .members import faulty
from .revision import Revisions, last_terms
from .verify_error import VerifyError, require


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
    first: Attestation
    second: Attestation
    conflict: Conflict

    @property
    def rules(self) -> int:
        return max(self.first.signed.rules, self.second.signed.rules)

    @property
    def by_validators(self) -> list[Vote | Certificate]:
        """With that of the earlier epoch first. A fork has none."""
        both = self.first.signed, self.second.signed
        signed = (it for it in both if not isinstance(it, SignedHeader | Halt))
        return sorted(signed, key=lambda it: it.checkpoint.epoch)

    @property
    def subject(self) -> Checkpoint | None:
        """The checkpoint whose committee the evidence must bring."""
        return next((it.checkpoint for it in self.by_validators), None)

    def _verify_conflict(self, genesis: Genesis) -> None:
        a, b = self.first.claim, self.second.checkpoint
        genesis.verify_network(a.network)
        genesis.ledger(a.source)
        for it in (a, b):
            if not isinstance(it, Halt):
                genesis.verify_plausible_lane_count(a.source, it.lane_counts)
        verify_conflict(self.conflict, self.first, self.second)
        match self.by_validators:
            case [Vote()]:
                raise VerifyError("NoClash", "a vote against a finality proof")
            case [] if isinstance(a, Halt):
                raise VerifyError("NoClash", "a halt against a finality proof")
            case [earlier, later]:
                a, b = earlier.checkpoint, later.checkpoint
                may_be_paired = (a.rules, b.rules, a.epoch + 1) == (1, 2, b.epoch)
                is_one_term = (a.epoch, a.committee) == (b.epoch, b.committee)
                require(is_one_term or may_be_paired, "NoClash", "two committees")

    def _verify_signers(self, genesis: Genesis, committee: Signers) -> set[int]:
        """The members that signed all that validators have signed."""
        signers = set(range(len(committee.members)))
        for it in self.by_validators:
            is_later = it.checkpoint.epoch > self.by_validators[0].checkpoint.epoch
            if is_later and isinstance(committee, Committee1):
                # Rule 10.4: only a switch pairs two epochs.
                committee = genesis.switched(committee)
                require(it.checkpoint.committee == committee.digest(), "NoClash", "no switch")
            signers &= it.verify(committee)
            genesis.verify_lane_count(committee, it.checkpoint.lane_counts)
        return signers

    def _find_offenders(self, genesis: Genesis, committee: Signers | None) -> VerifiedEvidence:
        a, both = self.first.claim, (self.first.signed, self.second.signed)
        headers = [it for it in both if isinstance(it, SignedHeader)]
        if len(headers) == 2:
            require(committee is None, "Malformed", "replicas have no committee")
            replicas = headers[0].verify(genesis) & headers[1].verify(genesis)
            return VerifiedEvidence(a.source, "fork", replicas=tuple(sorted(replicas)), era=a.era)
        if committee is None:
            raise VerifyError("Malformed", "no committee")

        signers = tuple(sorted(self._verify_signers(genesis, committee)))
        for it in both:
            if isinstance(it, SignedHeader | Halt):
                it.verify(genesis)
                return VerifiedEvidence(a.source, "dispute", era=a.era)

        require(len(signers) > 0, "NoCulprit", "nobody signed both")
        members = committee.members
        return VerifiedEvidence(
            a.source,
            "guilty-committee" if len(signers) > faulty(len(members)) else "equivocation",
            signers=signers,
            names=tuple(genesis.name_of(members[signer]) for signer in signers),
            era=a.era,
        )


@dataclass(frozen=True)
class Evidence(_Accusation):
    """What a ledger takes and keeps. Anybody can invent a committee: see `LightClient.hear`."""

    committee: Annotated[Signers, Forms(Committee1, HeadAndMembers), AnyForm()] | None

    @staticmethod
    def from_standalone(data: bytes) -> "Evidence":
        """It has the layout of its later attestation."""
        return decode(Evidence, data, Reader(data, NEWEST_RULES).read(_Accusation).rules)

    def verify_signatures(self, genesis: Genesis) -> VerifiedEvidence:
        """Does not show that the committee ever answered for the source."""
        self._verify_conflict(genesis)
        return self._find_offenders(genesis, self.committee)


@dataclass(frozen=True)
class OfflineEvidence(_Accusation, FileContent):
    """What `tidewater evidence export` writes, and the gateway lists."""

    chain: Chain
    revisions: Annotated[Revisions | None, Forms(None, Revisions)]

    CONTENT: ClassVar[int] = 3

    @property
    def rules(self) -> int:
        return max(super().rules, self.chain.rules, 2 if self.revisions else 1)

    def verify(self, genesis: Genesis) -> VerifiedEvidence:
        admission, source = self.chain.admission, self.first.claim.source
        first = verify_admission(admission, genesis, source)
        genesis = self.chain.with_keys(genesis.at(first), first)
        self._verify_conflict(genesis)
        revised = self._with_revisions(genesis)
        if (subject := self.subject) is None:
            require(self.chain == Chain(admission), "Malformed", "replicas have no handovers")
            return self._find_offenders(genesis, None)
        epoch_state = EpochState.from_chain(genesis, subject.source, self.chain)
        require(epoch_state.era == subject.era, "Malformed", f"a chain of era {epoch_state.era}")
        require(epoch_state.epoch == subject.epoch, "Malformed", f"a chain to {epoch_state.epoch}")
        return self._find_offenders(revised, epoch_state.committee)

    def _with_revisions(self, genesis: Genesis) -> Genesis:
        """Rule 10.6: only a dispute may rest on its source's governors alone."""
        if not self.revisions:
            return genesis
        is_dispute = self.first.is_by_source != self.second.is_by_source
        require(is_dispute, "Malformed", "revisions beside other evidence than a dispute")
        ledger = last_terms(self.revisions).ledger
        require(ledger == self.first.claim.source, "WrongLedger", ledger)
        return genesis.revised(self.revisions)


@dataclass(frozen=True)
class RivalChanges(FileContent):
    """Two changes of one epoch and committee, and the changes that lead to that committee."""

    path: Admission
    first: AnyChange
    second: AnyChange

    CONTENT: ClassVar[int] = 4

    @property
    def rules(self) -> int:
        return max(it.rules for it in (*self.path, self.first, self.second))

    def verify(self, genesis: Genesis) -> VerifiedEvidence:
        a, b = self.first.proposal, self.second.proposal
        require(a != b and a.epoch == b.epoch, "NoClash", "one proposal, or two epochs")
        attempts = self.first.attempt, self.second.attempt
        require(not any(attempts), "Malformed", "commit votes of a later attempt")
        start, committee = root_of((*self.path, self.first), genesis)
        for epoch, change in enumerate((*self.path, self.first), start):
            require(change.proposal.epoch == epoch, "EpochAhead", change.proposal.epoch)
            accused, committee = committee, change.verify(genesis, committee)
        self.second.verify(genesis, accused)
        members = accused.members
        both = members.quorum_in(self.first.signers) & members.quorum_in(self.second.signers)
        signers = tuple(sorted(both))
        names = tuple(genesis.name_of(members[signer]) for signer in signers)
        return VerifiedEvidence(None, "guilty-committee", signers, names)


def read_evidence_file(data: bytes) -> OfflineEvidence | RivalChanges:
    """The unverified evidence in a file. Under rules 1, rival changes follow the byte 3."""
    if content_of(data) == RivalChanges.CONTENT:
        return decode(RivalChanges, data)
    if data[:1] == b"\x03":
        return decode(RivalChanges, data[1:])
    return decode(OfflineEvidence, data)
