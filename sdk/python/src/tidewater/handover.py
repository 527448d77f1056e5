"""Section 6: which committee certifies a source, one handover after another.

Assumes that retired committees erased their keys. Cannot tell that a chain is the latest.
"""

from dataclasses import dataclass, replace
from typing import Annotated

from .checkpoint import Aggregate, Certificate, Checkpoint
from .committee_change import Admission, verify_admission, verify_eligible
from .ed25519 import Approvals
from .encoding import U16, U64, U64_MAX, AtMost, encode, tagged
from .genesis import Addresses, Committee, Genesis
from .header import SignedHeader
from .verify_error import require


@dataclass(frozen=True)
class Recovery:
    """A source's governors' order to begin a new era."""

    source: U16
    era: U64
    epoch: U64
    committee: Committee
    addresses: Addresses
    approvals: Approvals

    def verify(self, genesis: Genesis) -> None:
        self.verify_order(genesis)
        self.verify_committee(genesis)

    def verify_committee(self, genesis: Genesis) -> None:
        recovered = genesis.at(self.committee)
        recovered.entries.verify_agrees(genesis.entries)
        recovered.entries.verify_sound()
        recovered.ledger(self.source)
        self.committee.verify_possession()

    def verify_order(self, genesis: Genesis) -> None:
        digest = tagged(
            "tidewater/recovery/2",
            genesis.network,
            encode(self.source, U16),
            encode(self.era, U64),
            encode(self.epoch, U64),
            self.committee.digest(),
            encode(self.addresses, Addresses),
        )
        genesis.ledger(self.source).verify_governed(self.approvals, digest)
        require(self.epoch < 2**32, "Malformed", f"a recovery in epoch {self.epoch}")
        self.committee.verify_addresses(self.addresses)
        size = len(self.committee)
        require(size >= genesis.min_committee, "CommitteeTooSmall", size)


@dataclass(frozen=True)
class RecoveryProof:
    recovery: Recovery
    signed_header: SignedHeader

    def verify(self, genesis: Genesis) -> None:
        self.verify_began(genesis)
        self.recovery.verify_committee(genesis)

    def verify_began(self, genesis: Genesis) -> None:
        """All but the register and the proofs of possession. Earlier eras are then over."""
        order, header = self.recovery, self.signed_header.header
        ordered = order.source, order.era, order.epoch, order.committee.digest()
        found = header.ledger, header.era, header.epoch, header.committee
        require(found == ordered, "NotARecovery", f"the header at height {header.height}")
        genesis.verify_lane_count(order.committee, header.outbound)
        self.signed_header.verify(genesis)
        order.verify_order(genesis)


@dataclass(frozen=True)
class Handover:
    certificate: Certificate
    next: Committee


@dataclass(frozen=True)
class Chain:
    """With a recovery, whatever the chain leads to rests on the word of the source's governors."""

    admission: Admission = ()
    recovery: RecoveryProof | None = None
    handovers: Annotated[tuple[Handover, ...], AtMost()] = ()


EMPTY = Chain()

NEVER = -1
"""In place of a height, and below them all."""


@dataclass(frozen=True)
class EpochState:
    """What a verifier knows of one source."""

    genesis: Genesis
    source: int
    epoch: int
    committee: Committee
    began: int = NEVER
    era: int = 0

    @staticmethod
    def from_chain(
        genesis: Genesis, source: int, chain: Chain = EMPTY, peer: int = 0
    ) -> "EpochState":
        """The chain begins with the admission of `source`, or of `peer` if that joined later."""
        first = verify_admission(chain.admission, genesis, max(source, peer), (source, peer))
        epoch = chain.admission[-1].proposal.epoch + 1 if chain.admission else 0
        epoch_state = EpochState(genesis.at(first), source, epoch, first)
        if chain.recovery:
            epoch_state = epoch_state.recover(chain.recovery)
        for handover in chain.handovers:
            epoch_state = epoch_state.apply_handover(handover)
        return epoch_state

    def verify(self, certificate: Certificate) -> None:
        """That its checkpoint belongs to this epoch, whose committee signed it."""
        checkpoint = certificate.checkpoint
        self._verify_source(checkpoint)
        require(checkpoint.era == self.era, "OtherEra", checkpoint.era)
        require(checkpoint.epoch >= self.epoch, "EpochOver", checkpoint.epoch)
        require(checkpoint.epoch <= self.epoch, "EpochAhead", checkpoint.epoch)
        checkpoint.verify_committee(self.committee)
        lists = checkpoint.outbound, checkpoint.applied, checkpoint.adopted
        self.genesis.verify_lane_count(self.committee, *lists)
        require(checkpoint.height > self.began, "BeforeHandover", checkpoint.height)
        certificate.verify(self.committee)

    def apply_handover(self, handover: Handover) -> "EpochState":
        self.verify(handover.certificate)
        last = handover.certificate.checkpoint
        names_it = last.next == handover.next.digest()
        is_aggregate = isinstance(handover.certificate.signature, Aggregate)
        require(is_aggregate, "NotAHandover", "its certificate is not an aggregate")
        require(names_it and last.epoch < U64_MAX, "NotAHandover", f"at height {last.height}")
        handover.next.added.verify_extends(self.committee.added)
        verify_eligible(handover.next, self.genesis)
        return replace(self, epoch=last.epoch + 1, committee=handover.next, began=last.height)

    def recover(self, proof: RecoveryProof) -> "EpochState":
        order = proof.recovery
        self._verify_source(proof.signed_header.checkpoint)
        require(order.era > self.era, "EraReached", order.era)
        proof.verify(self.genesis)
        return EpochState(self.genesis, self.source, order.epoch, order.committee, era=order.era)

    def _verify_source(self, checkpoint: Checkpoint) -> None:
        self.genesis.verify_network(checkpoint.network)
        require(checkpoint.source == self.source, "WrongLedger", checkpoint.source)
