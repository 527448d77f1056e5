"""Section 3: the register, which lists a network's ledgers and assets.

An entry's id is its position, and entries are only appended.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated, ClassVar

from .ed25519 import EdKey
from .encoding import U8, U16, U32, U64, AtMost, Digest, encode
from .verify_error import require


@dataclass(frozen=True)
class LedgerInfo:
    """Its keys are the first ones, which may be retired. `Genesis.terms` has the current ones."""

    name: str
    kind: U8
    replicas: Annotated[tuple[EdKey, ...], AtMost()]
    governors: Annotated[tuple[EdKey, ...], AtMost()]
    governor_quorum: U16
    max_clock_skew_ms: U64
    max_payload: U32

    KINDS: ClassVar[int] = 2

    def __post_init__(self) -> None:
        require(self.kind < self.KINDS, "Malformed", f"a ledger of kind {self.kind}")

    @property
    def is_evm(self) -> bool:
        return self.kind == 2

    def has_sound_limits(self) -> bool:
        return 2**16 <= self.max_payload <= 2**20


@dataclass(frozen=True)
class LedgerEntry(LedgerInfo):
    """The `Entry` of rules 2, which states the limits that rules 1 took from `kind`."""

    max_fuel: U32
    max_unconfirmed: U32
    window_ms: U32
    prompt_acks: bool

    KINDS: ClassVar[int] = 3

    @staticmethod
    def converted(old: LedgerInfo) -> "LedgerEntry":
        if isinstance(old, LedgerEntry):
            return old
        is_connector = old.kind == 1
        return LedgerEntry(
            **vars(old),
            max_fuel=1_000_000,
            max_unconfirmed=2**19 if is_connector else 2**22,
            window_ms=12_000 if is_connector else 0,
            prompt_acks=is_connector,
        )

    def has_sound_limits(self) -> bool:
        sizes = 2**10 <= self.max_payload <= 2**20 and 2**16 <= self.max_unconfirmed <= 2**22
        return sizes and self.window_ms <= 600_000


@dataclass(frozen=True)
class AssetInfo:
    name: str
    home: U16
    """The ledger that locks and releases it, or `NO_HOME`."""
    decimals: U8

    NO_HOME: ClassVar[int] = 0xFFFF

    @property
    def has_home(self) -> bool:
        return self.home != self.NO_HOME


@dataclass(frozen=True)
class Entries:
    """Consecutive entries of a register."""

    ledgers: Annotated[tuple[LedgerInfo, ...], AtMost(1024)] = ()
    assets: Annotated[tuple[AssetInfo, ...], AtMost(1024)] = ()

    def __add__(self, later: "Entries") -> "Entries":
        return Entries(self.ledgers + later.ledgers, self.assets + later.assets)

    def converted(self) -> "Entries":
        """In the form of rules 2, in which registers of either form can be compared."""
        return Entries(tuple(map(LedgerEntry.converted, self.ledgers)), self.assets)

    def verify_agrees(self, other: "Entries") -> None:
        """Both have the same entry under every id that both have."""
        ledgers = zip(self.ledgers, other.ledgers, strict=False)
        assets = zip(self.assets, other.assets, strict=False)
        require(all(a == b for a, b in (*ledgers, *assets)), "RegisterAltered", "another entry")

    def verify_extends(self, earlier: "Entries") -> None:
        self.verify_agrees(earlier)
        keeps = len(self.ledgers) >= len(earlier.ledgers) and len(self.assets) >= len(
            earlier.assets
        )
        require(keeps, "RegisterAltered", "fewer entries")

    def verify_sound(self) -> None:
        """For a whole register."""
        _verify_names([ledger.name for ledger in self.ledgers])
        _verify_names([asset.name for asset in self.assets])
        for number, it in enumerate(self.ledgers):
            distinct = all(len(set(keys)) == len(keys) for keys in (it.replicas, it.governors))
            has_quorums = len(it.replicas) > 0 and 2 <= it.governor_quorum <= len(it.governors)
            fits = max(len(it.replicas), len(it.governors)) <= 1024
            require(number < 1024 and distinct and has_quorums and fits, "UnsoundLedger", number)
            require(it.has_sound_limits(), "UnsoundLedger", number)
        for number, asset in enumerate(self.assets):
            is_home_known = not asset.has_home or asset.home < len(self.ledgers)
            is_sound = number < 1024 and is_home_known and asset.decimals <= 30
            require(is_sound, "UnsoundAsset", number)


@dataclass(frozen=True)
class Standing:
    status: U8 = 0
    """Active, leaving or gone."""
    revision: Digest = bytes(32)

    def __post_init__(self) -> None:
        require(self.status < 3, "Malformed", f"the status {self.status}")


@dataclass(frozen=True)
class Registered:
    entry: LedgerEntry
    standing: Standing = Standing()


@dataclass(frozen=True)
class Register:
    """The whole register, as a committee of rules 2 holds it."""

    ledgers: Annotated[tuple[Registered, ...], AtMost(1024)]
    assets: Annotated[tuple[AssetInfo, ...], AtMost(1024)]

    @property
    def entries(self) -> Entries:
        return Entries(tuple(it.entry for it in self.ledgers), self.assets)

    @property
    def has_standings(self) -> bool:
        return any(it.standing != Standing() for it in self.ledgers)

    def verify_sound(self) -> None:
        self.entries.verify_sound()
        require(len(encode(self)) <= 524_288, "Malformed", "a register of over 512 KiB")


def _verify_names(names: Sequence[str]) -> None:
    well_formed = all(re.fullmatch("[A-Za-z][A-Za-z0-9-]{0,31}", name) for name in names)
    require(well_formed and len({name.lower() for name in names}) == len(names), "BadName", names)


def number_of(what: str, entries: Sequence[LedgerInfo | AssetInfo], key: int | str) -> int:
    """The number of the ledger or asset that has this name or number."""
    if isinstance(key, int) or re.fullmatch("[0-9]+", key):
        return int(key)
    for number, entry in enumerate(entries):
        if entry.name.lower() == key.lower():
            return number
    known = ", ".join(entry.name for entry in entries)
    raise ValueError(f"there is no {what} {key}: this network has {known}")
