"""Section 3: a committee's members, and the signatures that they make together.

A `Members` that exists is well formed.
"""

from dataclasses import dataclass
from typing import Annotated

from . import bls
from .bls import BlsCompact, BlsKey
from .ed25519 import EdKey, is_valid
from .encoding import U8, AtMost, Reader, encode, tagged
from .verify_error import require

Bitmap = Annotated[tuple[U8, ...], AtMost(128)]


def faulty(signers: int) -> int:
    return (signers - 1) // 3


def quorum(signers: int) -> int:
    return signers - faulty(signers)


@dataclass(frozen=True)
class ValidatorInfo:
    key: BlsKey
    batch_key: EdKey
    possession: BlsCompact
    identity: EdKey

    def __post_init__(self) -> None:
        require(bls.is_key(self.key), "Malformed", "a member's key")


_Listed = Annotated[tuple[ValidatorInfo, ...], AtMost(1024)]


class Members(tuple[ValidatorInfo, ...]):
    @staticmethod
    def of(*members: ValidatorInfo) -> "Members":
        keys = {bls.unsigned(member.key) for member in members}
        batch_keys = {member.batch_key for member in members}
        is_distinct = len(members) == len(keys) == len(batch_keys)
        require(len(members) > 0 and is_distinct, "Malformed", "no member, or one twice")
        return Members(members)

    @staticmethod
    def read_from(reader: Reader) -> "Members":
        return Members.of(*reader.read(_Listed))

    def __bytes__(self) -> bytes:
        return encode(self, _Listed)

    def digest(self) -> bytes:
        return tagged("tidewater/members/1", encode(self))

    def verify_possession(self) -> None:
        for member in self:
            is_possessed = bls.is_possessed(member.key, member.batch_key, member.possession)
            require(is_possessed, "NoPossession", member.key.hex())

    def quorum_in(self, bitmap: tuple[int, ...]) -> set[int]:
        """The members that a bitmap of signers names, which must be a quorum."""
        length, needed = len(bitmap), quorum(len(self))
        require(length == (len(self) + 7) // 8, "BitmapLength", length)
        signers = {signer for signer in range(8 * length) if bitmap[signer // 8] >> signer % 8 & 1}
        require(len(signers) >= needed, "TooFewSigners", f"{len(signers)} of {needed}")
        return signers

    def verify_signed(self, signers: set[int], digest: bytes, signature: bytes) -> None:
        require(all(signer < len(self) for signer in signers), "NoSuchSeat", sorted(signers))
        self.verify_possession()
        bls.verify([self[signer].key for signer in sorted(signers)], digest, signature)

    def verify_batch_vote(self, signer: int, digest: bytes, signature: bytes) -> None:
        require(signer < len(self), "NoSuchSeat", signer)
        self.verify_possession()
        require(is_valid(self[signer].batch_key, digest, signature), "BadSignature", signer)
