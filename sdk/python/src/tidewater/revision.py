"""Section 6, "Keys": the revisions by which a ledger's governors replace its keys.

Checks the governors' signatures. A committee must also have endorsed a revision.
"""

from dataclasses import dataclass
from typing import Annotated

from .ed25519 import Approvals, EdKey, approvers
from .encoding import U16, U32, U64, AtMost, Digest, encode, tagged
from .members import quorum
from .register import LedgerEntry, LedgerInfo
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class Terms:
    ledger: U16
    entry: Digest
    number: U32
    replicas: Annotated[tuple[EdKey, ...], AtMost(1024)]
    governors: Annotated[tuple[EdKey, ...], AtMost(1024)]
    governor_quorum: U16
    recovery: Digest = bytes(32)
    min_grant: U64 = 0
    is_leaving: bool = False

    @staticmethod
    def first(ledger: int, entry: LedgerInfo) -> "Terms":
        """Revision 0, which has the keys of the entry."""
        digest = tagged("tidewater/entry/1", encode(LedgerEntry.converted(entry)))
        return Terms(ledger, digest, 0, entry.replicas, entry.governors, entry.governor_quorum)

    def digest(self, network: bytes) -> bytes:
        return tagged("tidewater/revision/1", network, encode(self))

    def verify_final(self, signatures: Approvals, digest: bytes, claimed: int) -> set[int]:
        """The replicas that signed, which are a quorum. `claimed` is their revision's number."""
        return self._signers(signatures, quorum(len(self.replicas)), self.replicas, digest, claimed)

    def verify_governed(
        self, approvals: Approvals, digest: bytes, claimed: int | None = None
    ) -> None:
        self._signers(approvals, max(2, self.governor_quorum), self.governors, digest, claimed)

    def verify_recovery(self, approvals: Approvals, digest: bytes, claimed: int = 0) -> None:
        """Rule 5.11: the recovery that these terms name needs no other approval."""
        if digest != self.recovery:
            self.verify_governed(approvals, digest, claimed)

    def _signers(
        self,
        approvals: Approvals,
        needed: int,
        keys: tuple[bytes, ...],
        digest: bytes,
        claimed: int | None,
    ) -> set[int]:
        """Rule 5.12: the claimed revision only chooses the error."""
        try:
            return approvers(approvals, needed, keys, digest)
        except VerifyError as error:
            if claimed is None or claimed == self.number:
                raise
            detail = f"revision {claimed} of ledger {self.ledger}'s keys, and not {self.number}"
            if claimed > self.number:
                raise VerifyError("RevisionAhead", detail) from error
            raise VerifyError("RetiredKey", detail) from error


@dataclass(frozen=True)
class Revision:
    terms: Terms
    approvals: Approvals
    acceptances: Approvals

    def verify_follows(self, network: bytes, old: Terms) -> None:
        """Rules 5.1 to 5.5."""
        new = self.terms
        require((new.ledger, new.entry) == (old.ledger, old.entry), "WrongLedger", new.ledger)
        require(new.number > old.number, "StaleRevision", new.number)
        require(new.number == old.number + 1, "RevisionAhead", new.number)
        is_sound = (
            all(len(set(keys)) == len(keys) for keys in (new.replicas, new.governors))
            and len(new.replicas) == len(old.replicas)
            and 2 <= new.governor_quorum <= len(new.governors)
            and new.min_grant >= old.min_grant
            and new.is_leaving >= old.is_leaving
        )
        require(is_sound, "UnsoundRevision", new.ledger)
        digest = new.digest(network)
        old.verify_governed(self.approvals, digest)
        new.verify_governed(self.acceptances, tagged("tidewater/revision-acceptance/1", digest))


Revisions = Annotated[tuple[Revision, ...], AtMost()]
"""One ledger's revisions, oldest first."""

RevisionLists = Annotated[tuple[Revisions, ...], AtMost(1024)]


def last_terms(revisions: Revisions) -> Terms:
    require(len({it.terms.ledger for it in revisions}) == 1, "Malformed", "a list of revisions")
    return revisions[-1].terms
