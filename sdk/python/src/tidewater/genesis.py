"""Section 3: committees, and the genesis that is the root of all trust.

A `Committee` that exists is well formed. Genesis is taken on faith: whoever chooses your copy
can deceive you.
"""

import re
from collections.abc import Sized
from copy import copy
from dataclasses import dataclass
from typing import Annotated, ClassVar

from . import bls
from .bls import BlsCompact, BlsKey
from .ed25519 import EdKey, is_valid
from .encoding import U16, U64, AtMost, Digest, encode, tagged
from .register import AssetInfo, Entries, LedgerInfo
from .verify_error import require


@dataclass(frozen=True)
class Address:
    number: U16
    endpoint: str


@dataclass(frozen=True)
class Addresses:
    """Where a committee's members listen, and the replicas of each ledger that it has added."""

    validators: Annotated[tuple[Address, ...], AtMost(1024)]
    replicas: Annotated[tuple[Annotated[tuple[str, ...], AtMost()], ...], AtMost(1024)]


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
    added: Entries
    """The register's entries after those of genesis."""

    def __post_init__(self) -> None:
        keys = {bls.unsigned(member.key) for member in self.members}
        batch_keys = {member.batch_key for member in self.members}
        is_distinct = len(self) == len(keys) == len(batch_keys)
        require(len(self) > 0 and is_distinct, "Malformed", "no member, or one twice")
        require(len(encode(self.added)) <= 65_536, "Malformed", "too many added entries")

    def __len__(self) -> int:
        return len(self.members)

    def digest(self) -> bytes:
        return tagged("tidewater/committee/2", encode(self))

    def verify_addresses(self, addresses: Addresses) -> None:
        endpoints = [address.endpoint for address in addresses.validators]
        endpoints += [endpoint for ledger in addresses.replicas for endpoint in ledger]
        printable = all(re.fullmatch("[ -~]{0,255}", endpoint) for endpoint in endpoints)
        numbers = {address.number for address in addresses.validators}
        fits = len(addresses.validators) == len(numbers) == len(self)
        fits &= [*map(len, addresses.replicas)] == [len(it.replicas) for it in self.added.ledgers]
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
class Genesis:
    network: Digest
    committee: Committee
    addresses: Addresses
    register: Entries
    min_committee: U16
    handover_deadline_ms: U64
    recovery_delay_ms: U64

    _added: ClassVar[Entries] = Entries()
    anchors: ClassVar[tuple[tuple[int, Committee], ...]] = ()
    earlier_changes: ClassVar[tuple[bytes, ...]] = ()

    def with_earlier_changes(self, *proposals: bytes) -> "Genesis":
        """A copy that accepts the changes which the network file lists as `earlier_changes`."""
        listing = copy(self)
        object.__setattr__(listing, "earlier_changes", self.earlier_changes + proposals)
        return listing

    def trusting(self, *anchors: tuple[int, Committee]) -> "Genesis":
        """A copy for which committee changes may also begin at these epochs and committees."""
        anchored = copy(self)
        object.__setattr__(anchored, "anchors", self.anchors + anchors)
        return anchored

    def at(self, committee: Committee) -> "Genesis":
        """A copy that also knows the ledgers and assets of `committee`, which you must trust."""
        later = copy(self)
        object.__setattr__(later, "_added", committee.added)
        return later

    @property
    def entries(self) -> Entries:
        return self.register + self._added

    @property
    def ledgers(self) -> tuple[LedgerInfo, ...]:
        return self.entries.ledgers

    @property
    def assets(self) -> tuple[AssetInfo, ...]:
        return self.entries.assets

    def ledger(self, ledger: int) -> LedgerInfo:
        require(ledger < len(self.ledgers), "UnknownLedger", ledger)
        return self.ledgers[ledger]

    def verify_network(self, network: bytes) -> None:
        require(network == self.network, "WrongNetwork", network.hex())

    def verify_lane_count(self, committee: Committee, *lists: Sized) -> None:
        """Each list of a header or a checkpoint has one entry for each ledger of its epoch."""
        expected = len(self.register.ledgers) + len(committee.added.ledgers)
        for entries in lists:
            require(len(entries) == expected, "LaneCount", len(entries))

    def verify_plausible_lane_count(self, source: int, *lists: Sized) -> None:
        """For lists whose epoch's register is not known, and may be a later one."""
        expected = max(len(lists[0]), len(self.register.ledgers), source + 1)
        for entries in lists:
            require(len(entries) == expected, "LaneCount", len(entries))

    def name_of(self, member: ValidatorInfo) -> str:
        """A founder's name, or else the start of the key. No later committee can choose it."""
        for founder, address in zip(
            self.committee.members, self.addresses.validators, strict=False
        ):
            if founder.key == member.key:
                return f"validator/{address.number}"
        return f"key/{member.key.hex()[:16]}"
