"""Section 6: the validators' decisions on the next committee, and on who joins.

Checks who signed them. Cannot tell whether a ledger has carried them out.
"""

from dataclasses import dataclass
from hashlib import sha256
from typing import Annotated

from .addresses import Addresses
from .bls import BlsCompact
from .committee import Committee, Committee1, Committee2, verify_supported
from .encoding import U32, U64, AnyForm, AtMost, Digest, Forms, Reader, encode, tagged
from .framing import read_marked
from .genesis import Genesis
from .members import Bitmap
from .revision import RevisionLists
from .step import Step, Successor, next_committee
from .verify_error import require


@dataclass(frozen=True)
class Proposal:
    epoch: U64
    current: Digest
    next: Successor
    addresses: Addresses
    revisions: RevisionLists = ()
    """These follow only a step that changes a standing."""

    @staticmethod
    def read_from(reader: Reader) -> "Proposal":
        epoch, current, step, addresses = map(reader.read, (U64, Digest, Successor, Addresses))
        revisions = reader.read(RevisionLists) if isinstance(step, Step) and step.standings else ()
        return Proposal(epoch, current, step, addresses, revisions)

    def __bytes__(self) -> bytes:
        successor = encode(self.next, Successor, self.rules)
        return encode(self.epoch, U64) + self.current + successor + self._annex()

    def _annex(self) -> bytes:
        if isinstance(self.next, Step) and self.next.standings:
            return encode(self.addresses) + encode(self.revisions, RevisionLists)
        return encode(self.addresses)

    @property
    def rules(self) -> int:
        return 2 if isinstance(self.next, Step) else 1

    def digest(self, genesis: Genesis) -> bytes:
        start = genesis.network + encode(self.epoch, U64) + self.current
        if isinstance(self.next, Step):
            end = encode(self.next.head) + tagged("tidewater/addresses/1", self._annex())
            return tagged("tidewater/proposal/3", start, end)
        return tagged("tidewater/proposal/2", start, self.next.digest(), encode(self.addresses))

    def verify_sound(self, genesis: Genesis, current: Committee) -> Committee:
        """The committee that it installs."""
        installed = next_committee(genesis, current, self.next)
        if isinstance(self.next, Committee1):
            genesis.entries_of(installed).verify_sound()
            self.addresses.verify(len(installed.members), self.next.added.ledgers)
            return installed
        # Rule 4.7: new seats and new ledgers need addresses, and the others may get new ones.
        joined = genesis.joined(installed)
        count = max(len(self.addresses.replicas), len(self.next.ledgers))
        has_members = self.next.seats or self.addresses.validators
        self.addresses.verify(
            len(installed.members) if has_members else 0, joined[-count:] if count else ()
        )
        size = len(encode(self))
        require(size <= 524_288 + 512 * self.next.head.size, "Malformed", f"{size} bytes")
        if isinstance(current, Committee2) and isinstance(installed, Committee2):
            self._verify_revisions(genesis, current, installed)
        verify_supported(installed.rules)
        return installed

    def _verify_revisions(self, genesis: Genesis, old: Committee2, new: Committee2) -> None:
        """Rule 5.9: there is one list for each revision that is newly endorsed."""
        lists = list(self.revisions)
        for ledger, before in enumerate(old.register.ledgers):
            named = new.register.ledgers[ledger].standing.revision
            if named not in (before.standing.revision, bytes(32)):
                is_listed = bool(lists) and genesis.verify_endorsed(new, lists.pop(0)) == ledger
                require(is_listed, "NotEndorsed", ledger)
        require(not lists, "Malformed", "revisions that the step does not endorse")


@dataclass(frozen=True)
class ApprovedProposal:
    proposal: Proposal
    expires_ms: U64
    signers: Bitmap
    signature: BlsCompact

    def verify(self, genesis: Genesis, current: Committee) -> None:
        """That a quorum of `current` approved it until `expires_ms`, which may have passed."""
        proposal = self.proposal
        expiry = encode(self.expires_ms, U64)
        digest = tagged("tidewater/approval/1", proposal.digest(genesis), expiry)
        current.members.verify_signed(
            current.members.quorum_in(self.signers), digest, self.signature
        )
        require(proposal.current == current.digest(), "WrongCommittee", proposal.current.hex())
        proposal.verify_sound(genesis, current)


@dataclass(frozen=True)
class CommitteeChange:
    proposal: Proposal
    attempt: Annotated[int | None, Forms(U32, None)]
    signers: Bitmap
    signature: BlsCompact

    @property
    def rules(self) -> int:
        return self.proposal.rules

    def verify(self, genesis: Genesis, current: Committee) -> Committee:
        """The committee to which a quorum of `current`, that of the proposal's epoch, committed."""
        proposal = self.proposal
        require(proposal.current == current.digest(), "WrongCommittee", proposal.current.hex())
        attempt = encode(self.attempt or 0, U32)
        digest = tagged("tidewater/commit/1", proposal.digest(genesis), attempt)
        current.members.verify_signed(
            current.members.quorum_in(self.signers), digest, self.signature
        )
        is_listed = proposal.digest(genesis) in genesis.earlier_changes
        require(not self.attempt or is_listed, "Malformed", "commit votes of a later attempt")
        return proposal.verify_sound(genesis, current)


AnyChange = Annotated[CommitteeChange, AnyForm()]

Admission = Annotated[tuple[AnyChange, ...], AtMost()]
"""The changes from genesis or a trust anchor to the one that added a ledger, if any."""


def root_of(changes: Admission, genesis: Genesis) -> tuple[int, Committee]:
    """Where `changes` must begin: at the trust anchor that the first names, or else at genesis."""
    named = [(it.proposal.epoch, it.proposal.current) for it in changes[:1]]
    anchors = (it for it in genesis.anchors if (it[0], it[1].digest()) in named)
    return next(anchors, (0, genesis.committee))


def read_anchors(data: bytes, genesis: Genesis) -> list[tuple[int, Committee]]:
    """The trust anchors in a `network-ID.anchor` file, which must be authentic."""
    require(sha256(data[32:]).digest() == data[:32], "Malformed", "a damaged file of anchors")
    reader, anchors = Reader(data[32:]), []
    require(reader.read(U32) == 2, "Malformed", "a file of anchors of another version")
    genesis.verify_network(reader.read(Digest))
    require(reader.read(U32) == reader.remaining, "Malformed", "the length of the anchors")
    while reader.remaining:
        epoch, committee = reader.read(U64), read_marked(reader, Committee)
        anchors.append((epoch, committee))
        reader.read(Addresses)
        if isinstance(committee, Committee2) and committee.register.has_standings:
            reader.read(RevisionLists)
    return anchors


def verify_admission(
    admission: Admission, genesis: Genesis, ledger: int, named: tuple[int, ...] = ()
) -> Committee:
    """The committee of the ledger's first epoch, for a proof that names it, or else `named`."""
    first, committee = root_of(admission, genesis)
    for epoch, change in enumerate(admission, first):
        is_next = change.proposal.epoch == epoch and ledger >= len(genesis.at(committee).ledgers)
        require(is_next, "NotAnAdmission", f"the change of epoch {change.proposal.epoch}")
        committee = change.verify(genesis, committee)
    genesis.at(committee).ledger(ledger)
    ended = [(it.proposal.epoch, it.proposal.current) for it in admission]
    is_from_genesis = ended[:1] == [(0, genesis.committee.digest())]
    admitted = genesis.at(committee).ledgers
    for epoch, anchor in genesis.anchors:
        if (epoch > first or is_from_genesis) and (epoch, anchor.digest()) not in ended:
            trusted = genesis.at(anchor).ledgers
            entries = (it for it in named or (ledger,) if it < len(admitted))
            agrees = all(it < len(trusted) and trusted[it] == admitted[it] for it in entries)
            require(agrees, "NotAnAdmission", f"the trust anchor of epoch {epoch} overrules it")
    return committee


def read_changes(data: bytes) -> Admission:
    """The unverified changes that a gateway lists."""
    reader = Reader(data)
    changes = tuple(read_marked(reader, CommitteeChange) for _ in range(reader.read(U32)))
    reader.finish()
    return changes


def follow_changes(changes: Admission, genesis: Genesis) -> Genesis:
    """Verifies `changes` from epoch 0 on, and returns genesis with their register and keys."""
    committee = genesis.committee
    for epoch, change in enumerate(changes):
        require(change.proposal.epoch == epoch, "NotAnAdmission", f"epoch {change.proposal.epoch}")
        committee = change.verify(genesis, committee)
    return genesis.at(committee).taking(it for each in changes for it in each.proposal.revisions)
