"""Section 6: which committee speaks for a source, one handover after another.

Assumes that retired committees erased their keys. Cannot tell that a chain is the latest.
"""

from dataclasses import dataclass, replace
from typing import Annotated

from .checkpoint import Certificate, Checkpoint
from .ed25519 import Approvals
from .encoding import U16, U64, U64_MAX, AtMost, encode, tagged
from .finality import Finality
from .genesis import Addresses, Committee, Genesis
from .refusal import Refusal, require


@dataclass(frozen=True)
class Decree:
    finality: Finality
    addresses: Addresses
    approvals: Approvals

    @property
    def checkpoint(self) -> Checkpoint:
        return self.finality.checkpoint


@dataclass(frozen=True)
class Handover:
    how: Certificate | Decree
    next: Committee


Chain = Annotated[tuple[Handover, ...], AtMost(4096)]

NEVER = -1
"""In place of a height, and below them all."""


@dataclass(frozen=True)
class Term:
    """What a verifier knows of one source."""

    genesis: Genesis
    source: int
    epoch: int
    committee: Committee
    began: int = NEVER
    recovered: int = NEVER

    @staticmethod
    def reached(genesis: Genesis, source: int, chain: Chain = ()) -> "Term":
        genesis.ledger(source)
        term = Term(genesis, source, 0, genesis.committee)
        for place, handover in enumerate(chain):
            decreed = place == 0 and isinstance(handover.how, Decree)
            term = term.recover(handover) if decreed else term.follow(handover)
        return term

    def verify(self, certificate: Certificate) -> None:
        """That its checkpoint belongs to this term, whose committee signed it."""
        checkpoint = certificate.checkpoint
        self._verify_source(checkpoint)
        require(checkpoint.epoch >= self.epoch, "EpochOver", checkpoint.epoch)
        require(checkpoint.epoch <= self.epoch, "EpochAhead", checkpoint.epoch)
        checkpoint.verify_committee(self.committee)
        require(checkpoint.height > self.began, "BeforeHandover", checkpoint.height)
        certificate.verify(self.committee)

    def follow(self, handover: Handover) -> "Term":
        if not isinstance(handover.how, Certificate):
            raise Refusal("NotAdopted", "a decree")
        self.verify(handover.how)
        return self._after(handover)

    def recover(self, handover: Handover) -> "Term":
        if not isinstance(handover.how, Decree):
            raise Refusal("NotARecovery", "a certified handover")
        checkpoint = handover.how.checkpoint
        self._verify_source(checkpoint)
        require(checkpoint.height > self.recovered, "BeforeHandover", checkpoint.height)
        handover.how.finality.verify(self.genesis)
        digest = tagged(
            "tidewater/recovery/1",
            self.genesis.network,
            encode(self.source, U16),
            encode(checkpoint.epoch, U64),
            encode(handover.next),
            encode(handover.how.addresses, Addresses),
        )
        self.genesis.ledger(self.source).verify_governed(handover.how.approvals, digest)
        handover.next.verify_addresses(handover.how.addresses)
        return replace(self._after(handover), recovered=checkpoint.height)

    def _verify_source(self, checkpoint: Checkpoint) -> None:
        self.genesis.verify_network(checkpoint.network)
        self.genesis.verify_lane_count(checkpoint.outbound, checkpoint.applied, checkpoint.adopted)
        require(checkpoint.source == self.source, "WrongLedger", checkpoint.source)

    def _after(self, handover: Handover) -> "Term":
        last = handover.how.checkpoint
        names_it = last.next == handover.next.digest()
        require(names_it and last.epoch < U64_MAX, "NotAHandover", f"at height {last.height}")
        size = len(handover.next)
        require(size >= self.genesis.min_committee, "CommitteeTooSmall", size)
        handover.next.verify_possession()
        return replace(self, epoch=last.epoch + 1, committee=handover.next, began=last.height)
