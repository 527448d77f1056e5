"""Section 6: a source's governors' order to begin a new era, and the proof that it has begun."""

from dataclasses import dataclass
from typing import Annotated

from .addresses import Addresses
from .checkpoint import Checkpoint
from .committee import Committee1, Committee2, CommitteeHead
from .ed25519 import Approvals
from .encoding import U16, U32, U64, Digest, Forms, encode, tagged
from .genesis import Genesis
from .header import SignedHeader
from .verify_error import require


@dataclass(frozen=True)
class _Term:
    source: U16
    era: U64
    epoch: U64

    def verify_term(self, first: Checkpoint, committee: Committee1 | CommitteeHead) -> None:
        ordered = self.source, self.era, self.epoch, committee.digest(), committee.rules
        found = first.source, first.era, first.epoch, first.committee, first.rules
        require(found == ordered, "NotARecovery", f"the header at height {first.height}")
        require(self.epoch < 2**32, "Malformed", f"a recovery in epoch {self.epoch}")


@dataclass(frozen=True)
class Recovery1(_Term):
    committee: Committee1
    addresses: Addresses
    approvals: Approvals

    def verify_order(self, genesis: Genesis, first: Checkpoint) -> None:
        """That the governors ordered the era which `first` is of."""
        self.verify_term(first, self.committee)
        genesis.verify_lane_count(self.committee, first.lane_counts)
        order = encode(self, _Term) + self.committee.digest() + encode(self.addresses)
        digest = tagged("tidewater/recovery/2", genesis.network, order)
        genesis.terms(self.source).verify_recovery(self.approvals, digest)
        self.addresses.verify(len(self.committee.members), self.committee.added.ledgers)
        genesis.verify_size(len(self.committee.members))

    def verify_register(self, genesis: Genesis) -> None:
        genesis.entries_of(self.committee).verify_sound()


@dataclass(frozen=True)
class RecoveryOrder(_Term):
    head: CommitteeHead
    addresses_digest: Digest
    jumped: Digest


@dataclass(frozen=True)
class SignedOrder(RecoveryOrder):
    revision: U32
    approvals: Approvals

    def digest(self, genesis: Genesis) -> bytes:
        return tagged("tidewater/recovery/3", genesis.network, encode(self, RecoveryOrder))

    def verify_approved(self, genesis: Genesis) -> None:
        """Rule 6.1."""
        require(self.era < 2**23 and self.epoch < 2**32, "Malformed", (self.era, self.epoch))
        ledger = genesis.terms(self.source)
        ledger.verify_recovery(self.approvals, self.digest(genesis), self.revision)


@dataclass(frozen=True)
class Recovery2(SignedOrder):
    committee: Committee2
    addresses: Addresses

    def verify_order(self, genesis: Genesis, first: Checkpoint) -> None:
        self.verify_term(first, self.head)
        require(first.lane_counts == (self.head.ledgers,), "LaneCount", first.lane_counts)
        self.verify_approved(genesis)
        self.verify_named(genesis)

    def verify_named(self, genesis: Genesis) -> None:
        found = self.committee.head, self.addresses.digest()
        require(found == (self.head, self.addresses_digest), "Malformed", "another detail")
        self.addresses.verify(self.head.size, genesis.joined(self.committee))
        genesis.verify_size(self.head.size)

    def verify_register(self, genesis: Genesis) -> None:
        """Rule 6.2."""
        self.committee.register.verify_sound()
        founders = genesis.entries_of(genesis.committee).converted()
        self.committee.register.entries.verify_extends(founders)


@dataclass(frozen=True)
class RecoveryProof:
    recovery: Annotated[Recovery1 | Recovery2, Forms(Recovery1, Recovery2)]
    signed_header: SignedHeader

    @property
    def rules(self) -> int:
        return self.signed_header.rules

    def verify_began(self, genesis: Genesis) -> None:
        """All but the register and the proofs of possession. Earlier eras are then over."""
        self.recovery.verify_order(genesis, self.signed_header.checkpoint)
        self.signed_header.verify(genesis)

    def verify(self, genesis: Genesis) -> None:
        self.verify_began(genesis)
        verify_committee(self.recovery, genesis)


def verify_committee(recovery: Recovery1 | Recovery2, genesis: Genesis) -> None:
    """That its register is sound and agrees with ours, and that its members have their keys."""
    recovered = genesis.at(recovery.committee)
    recovered.entries.converted().verify_agrees(genesis.entries.converted())
    recovery.verify_register(genesis)
    recovered.ledger(recovery.source)
    recovery.committee.members.verify_possession()
