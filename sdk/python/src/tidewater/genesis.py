"""Section 3: committees, and the genesis that is the root of all trust.

A `Committee` that exists is well formed. Genesis is taken on faith: whoever chooses your copy
can deceive you.
"""

import re
from collections.abc import Sized
from dataclasses import dataclass
from typing import Annotated

from . import bls
from .bls import BlsCompact, BlsKey
from .ed25519 import Approvals, EdKey, approvers, is_valid
from .encoding import U8, U16, U32, U64, AtMost, Digest, encode, tagged
from .verify_error import require


@dataclass(frozen=True)
class Address:
    number: U16
    endpoint: str


Addresses = Annotated[tuple[Address, ...], AtMost(1024)]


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


@dataclass(frozen=True)
class Committee:
    members: Annotated[tuple[ValidatorInfo, ...], AtMost(1024)]

    def __post_init__(self) -> None:
        keys = {bls.unsigned(member.key) for member in self.members}
        batch_keys = {member.batch_key for member in self.members}
        is_distinct = len(self) == len(keys) == len(batch_keys)
        require(len(self) > 0 and is_distinct, "Malformed", "no member, or one twice")

    def __len__(self) -> int:
        return len(self.members)

    def digest(self) -> bytes:
        return tagged("tidewater/committee/1", encode(self))

    def verify_addresses(self, addresses: Addresses) -> None:
        printable = all(re.fullmatch("[ -~]{0,255}", address.endpoint) for address in addresses)
        numbers = {address.number for address in addresses}
        fits = len(addresses) == len(numbers) == len(self)
        require(printable and fits, "BadAddresses", addresses)

    def verify_possession(self) -> None:
        for member in self.members:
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
        bls.verify([self.members[signer].key for signer in sorted(signers)], digest, signature)

    def verify_batch_vote(self, signer: int, digest: bytes, signature: bytes) -> None:
        require(signer < len(self), "NoSuchSeat", signer)
        self.verify_possession()
        require(is_valid(self.members[signer].batch_key, digest, signature), "BadSignature", signer)


@dataclass(frozen=True)
class LedgerInfo:
    name: str
    kind: U8
    replicas: Annotated[tuple[EdKey, ...], AtMost()]
    governors: Annotated[tuple[EdKey, ...], AtMost()]
    governor_quorum: U16
    max_clock_skew_ms: U64
    max_payload: U32

    def __post_init__(self) -> None:
        require(self.kind < 2, "Malformed", f"a ledger of kind {self.kind}")

    def verify_governed(self, approvals: Approvals, digest: bytes) -> None:
        approvers(approvals, max(2, self.governor_quorum), self.governors, digest)


@dataclass(frozen=True)
class AssetInfo:
    name: str
    home: U16
    decimals: U8


@dataclass(frozen=True)
class Genesis:
    network: Digest
    committee: Committee
    addresses: Addresses
    ledgers: Annotated[tuple[LedgerInfo, ...], AtMost(1024)]
    assets: Annotated[tuple[AssetInfo, ...], AtMost(1024)]
    min_committee: U16
    handover_deadline_ms: U64
    recovery_delay_ms: U64

    def ledger(self, ledger: int) -> LedgerInfo:
        require(ledger < len(self.ledgers), "UnknownLedger", ledger)
        return self.ledgers[ledger]

    def verify_network(self, network: bytes) -> None:
        require(network == self.network, "WrongNetwork", network.hex())

    def verify_lane_count(self, *lists: Sized) -> None:
        """Each list of a header or a checkpoint has one entry for each ledger."""
        for entries in lists:
            require(len(entries) == len(self.ledgers), "LaneCount", len(entries))

    def name_of(self, member: ValidatorInfo) -> str:
        """A founder's name, or else the start of the key. No later committee can choose it."""
        for founder, address in zip(self.committee.members, self.addresses, strict=False):
            if founder.key == member.key:
                return f"validator/{address.number}"
        return f"key/{member.key.hex()[:16]}"
