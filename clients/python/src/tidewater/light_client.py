"""Section 7: one lane as its destination sees it. Each message comes out once, in order.

A refusal changes nothing. Keeps its state in memory only, and fetches nothing.
"""

from dataclasses import dataclass
from itertools import pairwise
from typing import Annotated

from .checkpoint import Certificate
from .delivery import Delivery, Message
from .ed25519 import Approvals
from .encoding import U16, AtMost, encode, tagged
from .evidence import Evidence
from .genesis import Genesis
from .handover import Handover, Term
from .refusal import require
from .tree import Span

Spans = Annotated[tuple[Span, ...], AtMost()]


@dataclass(frozen=True)
class Adoption:
    destination: U16
    handover: Handover
    displaced: Spans
    approvals: Approvals

    def digest(self) -> bytes:
        return tagged(
            "tidewater/adoption/1",
            encode(self.destination, U16),
            self.handover.how.checkpoint.digest(),
            encode(self.displaced, Spans),
        )


class LightClient:
    def __init__(self, genesis: Genesis, source: int, destination: int) -> None:
        self.term = Term.reached(genesis, source)
        self.destination = destination
        self.cursor = 0
        self.acknowledged = 0
        self.frozen = False
        self._settled: list[Span] = []
        self._outgoing: tuple[Term, Handover] | None = None

    def deliver(self, delivery: Delivery) -> list[Message]:
        """The messages to apply now: none after a gap, and none that came out before."""
        run = delivery.run
        ours = (run.source, run.destination) == (self.term.source, self.destination)
        require(ours, "WrongLane", f"{run.source}/{run.destination}")
        end = run.first + len(run.messages)
        if not run.first <= self.cursor < end:
            return []
        delivery.verify_range()
        self._verify_good(delivery.certificate)
        end = min([end, *(span.start for span in self._settled)])
        fresh = run.messages[self.cursor - run.first : end - run.first]
        self.cursor = end
        while self._settled and self._settled[0].start == self.cursor:
            self.cursor = self._settled.pop(0).end
        return fresh

    def acknowledge(self, certificate: Certificate, sent: int) -> None:
        """`sent` is the size of the reverse lane."""
        self._verify_good(certificate)
        applied = certificate.checkpoint.applied
        require(self.destination < len(applied), "WrongLane", self.destination)
        require(applied[self.destination] <= sent, "NeverSent", applied[self.destination])
        self.acknowledged = max(self.acknowledged, applied[self.destination])

    def follow(self, handover: Handover) -> None:
        require(not self.frozen, "Frozen", self.term.source)
        self._outgoing, self.term = (self.term, handover), self.term.follow(handover)

    def hear(self, evidence: Evidence) -> None:
        found = evidence.verify(self.term.genesis)
        current = found.source == self.term.source and found.recovered >= self.term.recovered
        self.frozen |= current and found.freezes

    def adopt(self, adoption: Adoption) -> None:
        require(adoption.destination == self.destination, "WrongLedger", adoption.destination)
        governors = self.term.genesis.ledger(self.destination)
        governors.verify_governed(adoption.approvals, adoption.digest())
        term = self.term.recover(adoption.handover)
        bounds = [bound for span in adoption.displaced for bound in (span.start, span.end)]
        rising = all(a < b for a, b in pairwise([*bounds, self.cursor + 1]))
        require(rising, "CannotReopen", f"{bounds} with the cursor at {self.cursor}")

        bounds.append(self.cursor)
        between = (Span(a, b) for a, b in zip(bounds[1::2], bounds[2::2], strict=True) if a < b)
        self._settled = [*between, *self._settled]
        self.cursor, self.term, self.frozen, self._outgoing = bounds[0], term, False, None

    def _verify_good(self, certificate: Certificate) -> None:
        require(not self.frozen, "Frozen", self.term.source)
        if self._outgoing and certificate.checkpoint == self._outgoing[1].how.checkpoint:
            self._outgoing[0].verify(certificate)
        else:
            self.term.verify(certificate)
