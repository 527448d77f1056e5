"""Section 7: one lane as its destination sees it. Each message comes out once, in order.

A refusal changes nothing. Keeps its state in memory only, and fetches nothing.
"""

from dataclasses import dataclass
from typing import Annotated

from .certificate import Acknowledgement, Certificate
from .delivery import Delivery, Message
from .ed25519 import Approvals
from .encoding import NEWEST_RULES, U16, U64, AtMost, Digest, Forms, encode, tagged
from .evidence import Evidence
from .genesis import Genesis
from .handover import EpochState, Handover
from .recovery import RecoveryProof
from .row import Opening
from .tree import EMPTY_TREE, Consistency, RangeProof, TreeHead, verify_consistency
from .verify_error import require


@dataclass(frozen=True)
class Resumption:
    """Where a lane goes on after a recovery, with one page of the leaves that were applied."""

    start: TreeHead
    proof: Consistency
    list_from: U64
    first: U64
    reopened: Annotated[tuple[Digest, ...], AtMost(16_384)]
    reopened_proof: RangeProof

    def verify(self, applied: TreeHead, sent: TreeHead, listed: int, skips_an_era: bool) -> None:
        """Earlier pages have listed the leaves from `listed` on."""
        verify_consistency(self.start, sent, self.proof)
        ordered = self.start.size <= self.list_from <= self.first
        adjoins = listed <= self.first + len(self.reopened) <= applied.size
        omits_none_sent = self.start.size in (self.list_from, sent.size)
        is_complete = omits_none_sent or skips_an_era
        require(ordered and adjoins and is_complete, "CannotReopen", applied.size)
        if self.reopened:
            self.reopened_proof.verify(applied, self.first, self.reopened)
        else:
            require(self.reopened_proof == RangeProof((), ()), "ProofShape", "too many hashes")


@dataclass(frozen=True)
class Adoption:
    destination: U16
    proof: RecoveryProof
    opening: Annotated[Opening | None, Forms(None, Opening | None)]
    resumption: Resumption
    approvals: Approvals

    def digest(self) -> bytes:
        return tagged(
            "tidewater/adoption/1",
            encode(self.destination, U16),
            self.proof.signed_header.header.digest(),
            encode(self.resumption.start.size, U64),
            encode(self.resumption.list_from, U64),
        )

    def sent(self) -> TreeHead:
        """Rule 6.7: the lane's head at the recovery, whose header may be older than the lane."""
        first = self.proof.signed_header.checkpoint
        is_covered = self.destination < first.lane_counts[0]
        needs_row = is_covered and first.rules > 1
        require((self.opening is not None) == needs_row, "Malformed", "a row too many or too few")
        return first.row(self.destination, self.opening).outbound if is_covered else EMPTY_TREE


class LightClient:
    def __init__(
        self, genesis: Genesis, source: int, destination: int, rules: int = NEWEST_RULES
    ) -> None:
        """`rules` are the destination's own. The client follows its source to no later ones."""
        self.rules = rules
        self.epoch_state = EpochState.from_chain(genesis, source)
        self.destination = destination
        self.applied = EMPTY_TREE
        self.acknowledged = 0
        self.frozen = False
        self.newest_era = 0
        self._listed: int | None = None
        self._reopened = set[bytes]()
        self._ended = set[tuple[int, int, bytes]]()
        self._outgoing: tuple[EpochState, Handover] | None = None

    @property
    def cursor(self) -> int:
        return self.applied.size

    def verify_time(self, certificate: Certificate, now_ms: int) -> None:
        """Call this first, for every certificate of a delivery, acknowledgement or handover."""
        time_ms = certificate.checkpoint.time_ms
        skew_ms = self.epoch_state.genesis.ledger(self.epoch_state.source).max_clock_skew_ms
        require(time_ms <= now_ms + skew_ms, "TimeAhead", time_ms)

    def deliver(self, delivery: Delivery) -> list[Message]:
        """The messages to apply now: none after a gap, and none that came out before."""
        batch = delivery.batch
        ours = (batch.source, batch.destination) == (self.epoch_state.source, self.destination)
        require(ours, "WrongLane", f"{batch.source}/{batch.destination}")
        end = batch.first + len(batch.messages)
        if not batch.first <= self.cursor < end:
            return []
        delivery.verify_range()
        self._verify_good(delivery.certificate)
        leaves, stale = [message.leaf() for message in batch.messages], self.cursor - batch.first
        before = delivery.proof.head_after(batch.first, leaves[:stale])
        require(before == self.applied, "Diverges", self.cursor)
        self.applied = delivery.proof.head_after(batch.first, leaves)
        return [
            message for message in batch.messages[stale:] if message.leaf() not in self._reopened
        ]

    def acknowledge(self, acknowledgement: Acknowledgement, sent: int, era: int = 0) -> None:
        """`sent` is the size of the reverse lane, and `era` is the destination's own."""
        self._verify_good(acknowledgement.certificate)
        row = acknowledgement.row(self.destination)
        require(row.adopted == era, "OtherEra", row.adopted)
        require(row.applied.size <= sent, "NeverSent", row.applied.size)
        self.acknowledged = max(self.acknowledged, row.applied.size)

    def apply_handover(self, handover: Handover) -> None:
        require(handover.next_rules <= self.rules, "RulesAhead", handover.next_rules)
        self._verify_open()
        self._outgoing, self.epoch_state = (
            (self.epoch_state, handover),
            self.epoch_state.apply_handover(handover),
        )
        last = handover.certificate.checkpoint
        self._ended.add((last.era, last.epoch, last.committee))

    def hear(self, evidence: Evidence) -> None:
        """Judges evidence against validators only if this client has followed them in its era."""
        source, subject = evidence.first.claim.source, evidence.subject
        require(source == self.epoch_state.source, "WrongLedger", source)
        if subject and subject.era < self.epoch_state.era:
            return
        if subject:
            current = (
                self.epoch_state.era,
                self.epoch_state.epoch,
                self.epoch_state.committee.digest(),
            )
            # Rule 10.5: across a switch, either of the two committees will do.
            signed = (it.checkpoint for it in evidence.by_validators)
            claimed = {(it.era, it.epoch, it.committee) for it in signed}
            require(bool(claimed & {current, *self._ended}), "UnknownCommittee", subject.epoch)
        found = evidence.verify_signatures(self.epoch_state.genesis)
        self.frozen |= found.era == self.epoch_state.era and found.freezes

    def end_era(self, proof: RecoveryProof) -> None:
        """The source has begun a later era, so no certificate counts until an adoption."""
        order = proof.recovery
        require(order.source == self.epoch_state.source, "WrongLedger", order.source)
        if order.era > self.newest_era:
            proof.verify_began(self.epoch_state.genesis)
            self.newest_era = order.era

    def adopt(self, adoption: Adoption) -> None:
        require(adoption.destination == self.destination, "WrongLedger", adoption.destination)
        require(adoption.proof.rules <= self.rules, "RulesAhead", adoption.proof.rules)
        governors = self.epoch_state.genesis.terms(self.destination)
        governors.verify_governed(adoption.approvals, adoption.digest())
        epoch_state = self.epoch_state.recover(adoption.proof)
        require(epoch_state.era >= self.newest_era, "EraReached", self.newest_era)
        sent, resumption = adoption.sent(), adoption.resumption
        listed = self.cursor if self._listed is None else self._listed
        resumption.verify(self.applied, sent, listed, epoch_state.era > self.epoch_state.era + 1)
        self._reopened.update(resumption.reopened)
        self.newest_era = epoch_state.era
        if resumption.first > resumption.list_from:
            self._listed = min(listed, resumption.first)
            return
        self.applied, self.epoch_state, self.frozen, self._outgoing = (
            resumption.start,
            epoch_state,
            False,
            None,
        )
        self._listed = None

    def _verify_open(self) -> None:
        require(not self.frozen, "Frozen", self.epoch_state.source)
        require(self.epoch_state.era == self.newest_era, "AwaitsAdoption", self.epoch_state.source)

    def _verify_good(self, certificate: Certificate) -> None:
        self._verify_open()
        if self._outgoing and certificate.checkpoint == self._outgoing[1].certificate.checkpoint:
            self._outgoing[0].verify(certificate)
        else:
            self.epoch_state.verify(certificate)
