"""Section 3: the register, which lists a network's ledgers and assets.

An entry's id is its position, and entries are only appended.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated

from .ed25519 import Approvals, EdKey, approvers
from .encoding import U8, U16, U32, U64, AtMost
from .verify_error import require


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
class Entries:
    """Consecutive entries of a register."""

    ledgers: Annotated[tuple[LedgerInfo, ...], AtMost(1024)] = ()
    assets: Annotated[tuple[AssetInfo, ...], AtMost(1024)] = ()

    def __add__(self, later: "Entries") -> "Entries":
        return Entries(self.ledgers + later.ledgers, self.assets + later.assets)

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
            require(2**16 <= it.max_payload <= 2**20, "UnsoundLedger", number)
        for number, asset in enumerate(self.assets):
            is_sound = number < 1024 and asset.home < len(self.ledgers) and asset.decimals <= 30
            require(is_sound, "UnsoundAsset", number)


def _verify_names(names: Sequence[str]) -> None:
    well_formed = all(re.fullmatch("[A-Za-z][A-Za-z0-9-]{0,31}", name) for name in names)
    require(well_formed and len({name.lower() for name in names}) == len(names), "BadName", names)
