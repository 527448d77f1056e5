"""Section 6: which committee certifies a source, one handover after another.

Assumes that retired committees erased their keys. Cannot tell that a chain is the latest.
"""

from dataclasses import dataclass, field, replace
from typing import Annotated

from .certificate import Certificate, verify_committee
from .checkpoint import Checkpoint
from .committee import Committee
from .committee_change import Admission, verify_admission
from .encoding import NEWEST_RULES, U64_MAX, AnyForm, AtMost, Forms
from .genesis import Genesis
from .key_proof import KeyProofs
from .recovery import RecoveryProof
from .revision import last_terms
from .step import Step, Successor, next_committee
from .verify_error import require


@dataclass(frozen=True)
class Handover:
    certificate: Annotated[Certificate, AnyForm()]
    next: Successor

    @property
    def rules(self) -> int:
        return 2 if isinstance(self.next, Step) else 1

    @property
    def next_rules(self) -> int:
        return self.next.head.rules if isinstance(self.next, Step) else 1


@dataclass(frozen=True)
class Chain:
    """With a recovery, whatever the chain leads to rests on the word of the source's governors."""

    admission: Admission = ()
    keys: Annotated[KeyProofs | None, Forms(None, KeyProofs)] = field(default=(), compare=False)
    recovery: Annotated[RecoveryProof, AnyForm()] | None = None
    handovers: Annotated[tuple[Annotated[Handover, AnyForm()], ...], AtMost()] = ()

    @property
    def rules(self) -> int:
        """The latest that any of its parts needs."""
        parts = [it.rules for it in self.admission] + [it.rules for it in self.handovers]
        return max([*parts, self.recovery.rules if self.recovery else 1, 2 if self.keys else 1])

    def admit(self, genesis: Genesis, *ledgers: int) -> Genesis:
        """`genesis` with the keys of `ledgers`, for what their replicas have signed."""
        require(self == Chain(self.admission), "Malformed", "replicas have no handovers")
        if not self.admission:
            return self.with_keys(genesis, genesis.committee)
        first = verify_admission(self.admission, genesis, max(ledgers), ledgers)
        return self.with_keys(genesis.at(first), first)

    @property
    def first_epoch(self) -> int:
        return self.admission[-1].proposal.epoch + 1 if self.admission else 0

    def with_keys(self, genesis: Genesis, first: Committee) -> Genesis:
        """Rule 11.2. `first` is the committee to which the verified admission leads."""
        for proof in self.keys or ():
            terms = last_terms(proof.revisions)
            if terms.number > genesis.terms(terms.ledger).number:
                genesis = proof.verify(genesis, (self.first_epoch, first))
        return genesis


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
        genesis = chain.with_keys(genesis.at(first), first)
        epoch_state = EpochState(genesis, source, chain.first_epoch, first)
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
        verify_committee(checkpoint, self.committee)
        self.genesis.verify_lane_count(self.committee, checkpoint.lane_counts)
        require(checkpoint.number > self.began, "BeforeHandover", checkpoint.height)
        certificate.verify(self.committee)

    def apply_handover(self, handover: Handover) -> "EpochState":
        self.verify(handover.certificate)
        last = handover.certificate.checkpoint
        names_it = last.next == handover.next.digest()
        is_aggregate = handover.certificate.votes.is_aggregate
        require(is_aggregate, "NotAHandover", "its certificate is not an aggregate")
        require(names_it and last.epoch < U64_MAX, "NotAHandover", f"at height {last.height}")
        committee = next_committee(self.genesis, self.committee, handover.next)
        require(committee.rules <= NEWEST_RULES, "RulesAhead", committee.rules)
        return replace(self, epoch=last.epoch + 1, committee=committee, began=last.number)

    def recover(self, proof: RecoveryProof) -> "EpochState":
        order = proof.recovery
        self._verify_source(proof.signed_header.checkpoint)
        require(order.era > self.era, "EraReached", order.era)
        proof.verify(self.genesis)
        return EpochState(self.genesis, self.source, order.epoch, order.committee, era=order.era)

    def _verify_source(self, checkpoint: Checkpoint) -> None:
        self.genesis.verify_network(checkpoint.network)
        require(checkpoint.source == self.source, "WrongLedger", checkpoint.source)
