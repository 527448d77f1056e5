"""Rules 2, section 5: validators' signatures on a batch that holds a checkpoint."""

from dataclasses import dataclass
from itertools import pairwise
from typing import Annotated, ClassVar

from . import bls
from .bls import BlsCompact, BlsFull
from .ed25519 import Approvals, EdSignature
from .encoding import U16, AtMost, encode, tagged
from .members import Bitmap, Members, quorum
from .tree import IndexedPath, leaf
from .verify_error import require


@dataclass(frozen=True)
class BatchPath:
    count: U16
    index: U16
    path: IndexedPath

    def __post_init__(self) -> None:
        require(1 <= self.count <= 1024, "Malformed", f"a batch of {self.count}")

    def signed_digest(self, checkpoint: bytes) -> bytes:
        root = self.path.root(leaf(checkpoint), self.index, self.count)
        return tagged("tidewater/batch-vote/2", encode(self.count, U16), root)


@dataclass(frozen=True)
class ByBlsKey:
    point: BlsFull


@dataclass(frozen=True)
class ByBatchKey:
    signature: EdSignature


@dataclass(frozen=True)
class BatchVote:
    batch: BatchPath
    signed: ByBlsKey | ByBatchKey

    def verify(self, checkpoint: bytes, signer: int, members: Members) -> None:
        """Rule 3.1."""
        digest = self.batch.signed_digest(checkpoint)
        if isinstance(self.signed, ByBlsKey):
            members.verify_signed({signer}, digest, bls.compress(self.signed.point))
        else:
            members.verify_batch_vote(signer, digest, self.signed.signature)


@dataclass(frozen=True)
class Aggregate:
    point: BlsCompact
    signers: Bitmap
    batch: BatchPath

    is_aggregate: ClassVar[bool] = True

    def verify(self, checkpoint: bytes, members: Members) -> set[int]:
        """Rule 3.3."""
        signers = members.quorum_in(self.signers)
        members.verify_signed(signers, self.batch.signed_digest(checkpoint), self.point)
        return signers


@dataclass(frozen=True)
class Group:
    batch: BatchPath
    signatures: Approvals


@dataclass(frozen=True)
class Groups:
    groups: Annotated[tuple[Group, ...], AtMost(1024)]

    is_aggregate: ClassVar[bool] = False

    def __post_init__(self) -> None:
        count = sum(len(group.signatures) for group in self.groups)
        require(count <= 1024, "Malformed", f"{count} signatures")

    def verify(self, checkpoint: bytes, members: Members) -> set[int]:
        """Rule 3.4."""
        found = [vote.index for group in self.groups for vote in group.signatures]
        has_no_empty_group = all(group.signatures for group in self.groups)
        require(has_no_empty_group and len(set(found)) == len(found), "SignersMismatch", found)
        require(len(found) >= quorum(len(members)), "TooFewSigners", len(found))
        require(max(found) < len(members), "NoSuchSigner", found)
        for group in self.groups:
            ascend = all(a.index < b.index for a, b in pairwise(group.signatures))
            require(ascend, "SignersOutOfOrder", found)
            digest = group.batch.signed_digest(checkpoint)
            for vote in group.signatures:
                members.verify_batch_vote(vote.index, digest, vote.signature)
        return set(found)
