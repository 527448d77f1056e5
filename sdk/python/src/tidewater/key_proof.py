"""Rules 5.6 and 5.7: the proof that a committee has endorsed a revision of a ledger's keys."""

from dataclasses import dataclass
from typing import Annotated, ClassVar

from .bls import BlsCompact
from .committee import Committee, Committee1, CommitteeHead, HeadAndMembers, Signers
from .committee_change import CommitteeChange
from .encoding import U32, U64, AtMost, Digest, Under, encode, sha256, tagged
from .genesis import Genesis
from .members import Bitmap
from .revision import Revisions, last_terms
from .step import Seats, seated
from .tree import IndexedPath
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class WholeLink:
    TAG: ClassVar[int] = 1
    change: Annotated[CommitteeChange, Under(1)]

    @property
    def ends(self) -> tuple[int, bytes]:
        return self.change.proposal.epoch, self.change.proposal.current

    def verify(self, genesis: Genesis, current: Signers) -> Signers:
        if not isinstance(current, Committee1):
            raise VerifyError("WrongRules", "a return to rules 1")
        return self.change.verify(genesis, current)


@dataclass(frozen=True)
class StepLink:
    TAG: ClassVar[int] = 2
    epoch: U64
    current: Digest
    head: CommitteeHead
    seats: Seats
    annex: Digest
    signers: Bitmap
    signature: BlsCompact

    @property
    def ends(self) -> tuple[int, bytes]:
        return self.epoch, self.current

    def verify(self, genesis: Genesis, current: Signers) -> Signers:
        require(self.current == current.digest(), "WrongCommittee", self.current.hex())
        start = genesis.network + encode(self.epoch, U64) + self.current
        proposal = tagged("tidewater/proposal/3", start, encode(self.head), self.annex)
        commit, outgoing = tagged("tidewater/commit/1", proposal, encode(0, U32)), current.members
        outgoing.verify_signed(outgoing.quorum_in(self.signers), commit, self.signature)
        installed = HeadAndMembers(self.head, seated(outgoing, self.seats))
        genesis.verify_size(len(installed.members))
        installed.digest()  # This fails unless they are the head's members.
        installed.members.verify_possession()
        return installed


@dataclass(frozen=True)
class KeyProof:
    revisions: Revisions
    links: Annotated[tuple[WholeLink | StepLink, ...], AtMost()]
    path: IndexedPath

    def verify(self, genesis: Genesis, *admitted: tuple[int, Committee]) -> Genesis:
        """`genesis` with the revisions. The links begin there, at an anchor or at `admitted`."""
        terms = last_terms(self.revisions)
        require(terms.number > genesis.terms(terms.ledger).number, "StaleRevision", terms.number)
        revised = genesis.revised(self.revisions)
        roots = (it for it in (*genesis.anchors, *admitted) if self._begins_at(genesis, *it))
        first, root = next(roots, (0, genesis.committee))
        last = self.links[-1] if self.links else root
        require(self._is_endorsed_by(genesis, last), "NotEndorsed", terms.ledger)
        current: Signers = root
        for epoch, link in enumerate(self.links, first):
            require(link.ends[0] == epoch, "EpochAhead", link.ends[0])
            current = link.verify(genesis, current)
        return revised

    def _begins_at(self, genesis: Genesis, epoch: int, committee: Committee) -> bool:
        if self.links:
            return self.links[0].ends == (epoch, committee.digest())
        return self._is_endorsed_by(genesis, committee)

    def _is_endorsed_by(self, genesis: Genesis, last: Committee | WholeLink | StepLink) -> bool:
        if isinstance(last, Committee1 | WholeLink):
            return False
        terms = last_terms(self.revisions)
        leaf = sha256(b"\4" + terms.digest(genesis.network))
        try:
            return self.path.root(leaf, terms.ledger, last.head.ledgers) == last.head.revisions
        except VerifyError:
            return False


KeyProofs = Annotated[tuple[KeyProof, ...], AtMost(2)]
