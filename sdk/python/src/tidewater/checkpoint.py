"""Section 5: checkpoints, and who signed them.

Assumes that the committee is the right one, which a `EpochState` knows.
"""

from dataclasses import dataclass
from typing import Annotated

from . import bls
from .bls import BlsCompact, BlsFull
from .ed25519 import Approvals, EdSignature
from .encoding import U8, U16, U64, AtMost, Digest, encode, tagged
from .genesis import Committee
from .tree import TreeHead, leaf, node
from .verify_error import require

Heads = Annotated[tuple[TreeHead, ...], AtMost(1024)]
Counts = Annotated[tuple[U64, ...], AtMost(1024)]


@dataclass(frozen=True)
class Checkpoint:
    network: Digest
    source: U16
    height: U64
    time_ms: U64
    block: Digest
    era: U64
    epoch: U64
    committee: Digest
    outbound: Heads
    applied: Heads
    adopted: Counts
    next: Digest | None

    def digest(self) -> bytes:
        return tagged("tidewater/checkpoint/2", encode(self))

    def verify_committee(self, committee: Committee) -> None:
        require(self.committee == committee.digest(), "WrongCommittee", self.committee.hex())


@dataclass(frozen=True)
class Sibling:
    is_left: bool
    hash: Digest


@dataclass(frozen=True)
class BatchPath:
    siblings: Annotated[tuple[Sibling, ...], AtMost(6)]

    def signed_digest(self, checkpoint: Checkpoint) -> bytes:
        root = leaf(checkpoint.digest())
        for sibling in self.siblings:
            root = node(sibling.hash, root) if sibling.is_left else node(root, sibling.hash)
        return tagged("tidewater/batch-vote/1", root)


@dataclass(frozen=True)
class BlsVote:
    point: BlsFull


@dataclass(frozen=True)
class BatchVote:
    path: BatchPath
    signature: EdSignature


@dataclass(frozen=True)
class Vote:
    checkpoint: Checkpoint
    signer: U16
    signature: BlsVote | BatchVote

    def verify(self, committee: Committee) -> set[int]:
        """The one member that signed."""
        if isinstance(self.signature, BlsVote):
            signature = bls.compress(self.signature.point)
            self.checkpoint.verify_committee(committee)
            committee.verify_signed({self.signer}, self.checkpoint.digest(), signature)
        else:
            self.checkpoint.verify_committee(committee)
            digest = self.signature.path.signed_digest(self.checkpoint)
            committee.verify_batch_vote(self.signer, digest, self.signature.signature)
        return {self.signer}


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

    def verify(self, checkpoint: Checkpoint, signers: set[int], committee: Committee) -> None:
        found = sorted(vote.index for group in self.groups for vote in group.signatures)
        require(all(signer < len(committee) for signer in found), "NoSuchSeat", found)
        has_no_empty_group = all(group.signatures for group in self.groups)
        require(has_no_empty_group and found == sorted(signers), "SignersMismatch", found)
        for group in self.groups:
            digest = group.path.signed_digest(checkpoint)
            for vote in group.signatures:
                committee.verify_batch_vote(vote.index, digest, vote.signature)


@dataclass(frozen=True)
class Certificate:
    checkpoint: Checkpoint
    signers: Annotated[tuple[U8, ...], AtMost(128)]
    signature: Aggregate | BatchVotes

    def verify(self, committee: Committee) -> set[int]:
        """The members that signed, which are a quorum."""
        self.checkpoint.verify_committee(committee)
        signers = committee.quorum_in(self.signers)
        if isinstance(self.signature, Aggregate):
            committee.verify_signed(signers, self.checkpoint.digest(), self.signature.point)
        else:
            self.signature.verify(self.checkpoint, signers, committee)
        return signers
