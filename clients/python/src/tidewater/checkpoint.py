"""Section 5: checkpoints, and who signed them.

Assumes that the committee is the right one, which a `Term` knows.
"""

from dataclasses import dataclass
from typing import Annotated

from . import bls
from .bls import BlsCompact, BlsFull
from .encoding import U8, U16, U64, AtMost, Digest, encode, tagged
from .genesis import Committee, quorum
from .refusal import require
from .tree import TreeHead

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
    applied: Counts
    adopted: Counts
    next: Digest | None

    def digest(self) -> bytes:
        return tagged("tidewater/checkpoint/1", encode(self))

    def verify_committee(self, committee: Committee) -> None:
        require(self.committee == committee.digest(), "WrongCommittee", self.committee.hex())


@dataclass(frozen=True)
class Vote:
    checkpoint: Checkpoint
    seat: U16
    signature: BlsFull

    def verify(self, committee: Committee) -> set[int]:
        """The one seat that signed."""
        signature = bls.compress(self.signature)
        self.checkpoint.verify_committee(committee)
        committee.verify_signed({self.seat}, self.checkpoint.digest(), signature)
        return {self.seat}


@dataclass(frozen=True)
class Certificate:
    checkpoint: Checkpoint
    signers: Annotated[tuple[U8, ...], AtMost(128)]
    signature: BlsCompact

    def verify(self, committee: Committee) -> set[int]:
        """The seats that signed, which are a quorum."""
        self.checkpoint.verify_committee(committee)
        length, needed = len(self.signers), quorum(len(committee))
        require(length == (len(committee) + 7) // 8, "BitmapLength", length)
        seats = {seat for seat in range(8 * length) if self.signers[seat // 8] >> seat % 8 & 1}
        require(len(seats) >= needed, "TooFewSigners", f"{len(seats)} of {needed}")
        committee.verify_signed(seats, self.checkpoint.digest(), self.signature)
        return seats
