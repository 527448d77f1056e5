"""Rules 2, section 6: a recovery as its own ledger gets it, with all that the order names.

Checks who signed each part. Cannot tell whether the ledger has reached that era or lost that block.
"""

from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Annotated

from .addresses import Addresses
from .certificate import Certificate
from .checkpoint import Checkpoint
from .committee import Committee, Committee2, verify_supported
from .committee_change import Admission
from .ed25519 import Approvals, approvers
from .encoding import U64, AnyForm, AtMost, decode, encode, tagged
from .genesis import Genesis
from .header import SignedHeader
from .members import quorum
from .recovery import Recovery2, SignedOrder, verify_committee
from .revision import RevisionLists
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class Anchor:
    epoch: U64
    committee: Annotated[Committee, AnyForm()]


@dataclass(frozen=True)
class Run:
    anchor: Anchor | None
    changes: Admission

    def verify(self, genesis: Genesis, known: Mapping[int, Committee]) -> list[Anchor]:
        """Rule 6.3. Gives its anchor, and then each committee that its changes install."""
        passed = [self.anchor] if self.anchor else []
        for change in self.changes:
            epoch = change.proposal.epoch
            before = {passed[-1].epoch: passed[-1].committee} if passed else known
            require(epoch in before, "WrongCommittee", f"a change of epoch {epoch}")
            passed.append(Anchor(epoch + 1, change.verify(genesis, before[epoch])))
        return passed


@dataclass(frozen=True)
class Jumped:
    runs: Annotated[tuple[Run, ...], AtMost(16)]
    revisions: RevisionLists


@dataclass(frozen=True)
class LostHeader:
    signed: Annotated[SignedHeader, AnyForm()]

    def verify(self, genesis: Genesis, _: Committee) -> int:
        """Rule 6.4: any keys that the ledger has had may have signed."""
        for terms in genesis.all_terms(self.signed.checkpoint.source)[:-1]:
            with suppress(VerifyError):
                self.signed.verify(genesis.at_revision(terms.ledger, terms.number))
                break
        else:
            self.signed.verify(genesis)
        return self.signed.checkpoint.number


@dataclass(frozen=True)
class LostCertificate:
    signed: Annotated[Certificate, AnyForm()]

    def verify(self, genesis: Genesis, committee: Committee) -> int:
        genesis.verify_network(self.signed.checkpoint.network)
        self.signed.verify(committee)
        return self.signed.checkpoint.number


@dataclass(frozen=True)
class LossStatement:
    kept: Annotated[Checkpoint, AnyForm()]
    signatures: Approvals

    def verify(self, genesis: Genesis, _: Committee) -> int:
        genesis.verify_network(self.kept.network)
        replicas = genesis.terms(self.kept.source).replicas
        digest = tagged(f"tidewater/loss-statement/{self.kept.rules}", encode(self.kept))
        approvers(self.signatures, quorum(len(replicas)), replicas, digest)
        return self.kept.number + 1


@dataclass(frozen=True)
class NoLoss:
    pass


@dataclass(frozen=True)
class Abandonment:
    proof: LostHeader | LostCertificate | LossStatement
    """Its `verify` gives the number of a block that was lost."""
    approvals: Approvals


@dataclass(frozen=True)
class TimedAbandonment(Abandonment):
    until_ms: U64


@dataclass(frozen=True)
class Detail:
    committee: Committee2
    addresses: Addresses
    jumped: Jumped
    lost: NoLoss | Abandonment | TimedAbandonment


@dataclass(frozen=True)
class Recover(SignedOrder):
    detail: bytes

    def verify(
        self, genesis: Genesis, known: Mapping[int, Committee]
    ) -> tuple[list[Anchor], int | None]:
        """The committees that it jumps over, and the number of the block that it shows to be lost.

        `known` holds the committees that the ledger has had, by epoch.
        """
        self.verify_approved(genesis)
        verify_supported(self.head.rules)
        detail, lost = decode(Detail, self.detail, self.head.rules), None
        jumped = tagged("tidewater/jumped/1", encode(detail.jumped, rules=self.head.rules))
        require(jumped == self.jumped, "Malformed", "other runs than the order names")
        order = vars(decode(SignedOrder, encode(self, SignedOrder)))
        recovery = Recovery2(**order, committee=detail.committee, addresses=detail.addresses)
        recovery.verify_named(genesis)
        verify_committee(recovery, genesis)
        revised = [genesis.verify_endorsed(detail.committee, it) for it in detail.jumped.revisions]
        require(revised == sorted(set(revised)), "Malformed", f"revisions of {revised}")
        if isinstance(detail.lost, Abandonment):
            proof = detail.lost.proof
            shown = proof.kept if isinstance(proof, LossStatement) else proof.signed.checkpoint
            require(shown.source == self.source and shown.era < self.era, "NothingLost", shown.era)
            digest = tagged("tidewater/abandonment/1", self.digest(genesis))
            until_ms = shown.time_ms
            if isinstance(detail.lost, TimedAbandonment):
                until_ms = detail.lost.until_ms
                signed = self.digest(genesis) + encode(until_ms, U64)
                digest = tagged("tidewater/abandonment/2", signed)
            genesis.terms(self.source).verify_governed(detail.lost.approvals, digest)
            require(shown.time_ms <= until_ms, "NothingLost", shown.time_ms)
            lost = proof.verify(genesis, known[max(known)])
        return [it for run in detail.jumped.runs for it in run.verify(genesis, known)], lost
