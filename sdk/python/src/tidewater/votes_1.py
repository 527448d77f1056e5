"""Appendix A: validators' signatures on a checkpoint under rules 1."""

from dataclasses import dataclass
from typing import Annotated

from . import bls
from .bls import BlsCompact, BlsFull
from .ed25519 import Approvals, EdSignature
from .encoding import AtMost, Digest, tagged
from .members import Bitmap, Members
from .tree import leaf, node
from .verify_error import require


@dataclass(frozen=True)
class Sibling:
    is_left: bool
    hash: Digest


@dataclass(frozen=True)
class BatchPath:
    siblings: Annotated[tuple[Sibling, ...], AtMost(6)]

    def signed_digest(self, checkpoint: bytes) -> bytes:
        root = leaf(checkpoint)
        for sibling in self.siblings:
            root = node(sibling.hash, root) if sibling.is_left else node(root, sibling.hash)
        return tagged("tidewater/batch-vote/1", root)


@dataclass(frozen=True)
class BlsVote:
    point: BlsFull

    def verify(self, checkpoint: bytes, signer: int, members: Members) -> None:
        members.verify_signed({signer}, checkpoint, bls.compress(self.point))


@dataclass(frozen=True)
class BatchVote:
    path: BatchPath
    signature: EdSignature

    def verify(self, checkpoint: bytes, signer: int, members: Members) -> None:
        members.verify_batch_vote(signer, self.path.signed_digest(checkpoint), self.signature)


@dataclass(frozen=True)
class Aggregate:
    point: BlsCompact


@dataclass(frozen=True)
class SignatureGroup:
    path: BatchPath
    signatures: Approvals


@dataclass(frozen=True)
class BatchVotes:
    groups: Annotated[tuple[SignatureGroup, ...], AtMost(1024)]

    def __post_init__(self) -> None:
        count = sum(len(group.signatures) for group in self.groups)
        require(count <= 1024, "Malformed", f"{count} signatures")

    def verify(self, checkpoint: bytes, signers: set[int], members: Members) -> None:
        found = sorted(vote.index for group in self.groups for vote in group.signatures)
        require(all(signer < len(members) for signer in found), "NoSuchSeat", found)
        has_no_empty_group = all(group.signatures for group in self.groups)
        require(has_no_empty_group and found == sorted(signers), "SignersMismatch", found)
        for group in self.groups:
            digest = group.path.signed_digest(checkpoint)
            for vote in group.signatures:
                members.verify_batch_vote(vote.index, digest, vote.signature)


@dataclass(frozen=True)
class Votes:
    signers: Bitmap
    signature: Aggregate | BatchVotes

    @property
    def is_aggregate(self) -> bool:
        return isinstance(self.signature, Aggregate)

    def verify(self, checkpoint: bytes, members: Members) -> set[int]:
        signers = members.quorum_in(self.signers)
        if isinstance(self.signature, Aggregate):
            members.verify_signed(signers, checkpoint, self.signature.point)
        else:
            self.signature.verify(checkpoint, signers, members)
        return signers
