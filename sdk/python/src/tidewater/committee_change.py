"""Section 6: the validators' decisions on the next committee, and on who joins.

Checks who signed them. Cannot tell whether a ledger has carried them out.
"""

from dataclasses import dataclass
from hashlib import sha256
from typing import Annotated

from .bls import BlsCompact
from .encoding import U8, U32, U64, AtMost, Digest, Reader, encode, tagged
from .genesis import Addresses, Committee, Genesis
from .verify_error import require


def verify_eligible(committee: Committee, genesis: Genesis) -> None:
    require(len(committee) >= genesis.min_committee, "CommitteeTooSmall", len(committee))
    committee.verify_possession()


@dataclass(frozen=True)
class Proposal:
    epoch: U64
    current: Digest
    next: Committee
    addresses: Addresses

    def digest(self, genesis: Genesis) -> bytes:
        names = encode(self.epoch, U64), self.current, self.next.digest()
        addresses = encode(self.addresses, Addresses)
        return tagged("tidewater/proposal/2", genesis.network, *names, addresses)

    def verify_sound(self, genesis: Genesis, current: Committee) -> None:
        self.next.added.verify_extends(current.added)
        genesis.at(self.next).entries.verify_sound()
        self.next.verify_addresses(self.addresses)
        verify_eligible(self.next, genesis)


@dataclass(frozen=True)
class ApprovedProposal:
    proposal: Proposal
    expires_ms: U64
    signers: Annotated[tuple[U8, ...], AtMost(128)]
    signature: BlsCompact

    def verify(self, genesis: Genesis, current: Committee) -> None:
        """That a quorum of `current` approved it until `expires_ms`, which may have passed."""
        proposal = self.proposal
        expiry = encode(self.expires_ms, U64)
        digest = tagged("tidewater/approval/1", proposal.digest(genesis), expiry)
        current.verify_signed(current.quorum_in(self.signers), digest, self.signature)
        require(proposal.current == current.digest(), "WrongCommittee", proposal.current.hex())
        proposal.verify_sound(genesis, current)


@dataclass(frozen=True)
class CommitteeChange:
    proposal: Proposal
    attempt: U32
    signers: Annotated[tuple[U8, ...], AtMost(128)]
    signature: BlsCompact

    def verify(self, genesis: Genesis, current: Committee) -> None:
        """That a quorum of `current`, the committee of the proposal's epoch, committed to it."""
        proposal = self.proposal
        require(proposal.current == current.digest(), "WrongCommittee", proposal.current.hex())
        digest = tagged("tidewater/commit/1", proposal.digest(genesis), encode(self.attempt, U32))
        current.verify_signed(current.quorum_in(self.signers), digest, self.signature)
        is_listed = proposal.digest(genesis) in genesis.earlier_changes
        require(self.attempt == 0 or is_listed, "Malformed", "commit votes of a later attempt")
        proposal.verify_sound(genesis, current)


Admission = Annotated[tuple[CommitteeChange, ...], AtMost()]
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
        anchors.append((reader.read(U64), reader.read(Committee)))
        reader.read(Addresses)
    return anchors


def verify_admission(
    admission: Admission, genesis: Genesis, ledger: int, named: tuple[int, ...] = ()
) -> Committee:
    """The committee of the ledger's first epoch, for a proof that names it, or else `named`."""
    first, committee = root_of(admission, genesis)
    for epoch, change in enumerate(admission, first):
        is_next = change.proposal.epoch == epoch and ledger >= len(genesis.at(committee).ledgers)
        require(is_next, "NotAnAdmission", f"the change of epoch {change.proposal.epoch}")
        change.verify(genesis, committee)
        committee = change.proposal.next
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


def follow_changes(changes: Admission, genesis: Genesis) -> Genesis:
    """Verifies `changes` from epoch 0 on, and returns genesis with the register that they reach."""
    committee = genesis.committee
    for epoch, change in enumerate(changes):
        require(change.proposal.epoch == epoch, "NotAnAdmission", f"epoch {change.proposal.epoch}")
        change.verify(genesis, committee)
        committee = change.proposal.next
    return genesis.at(committee)
