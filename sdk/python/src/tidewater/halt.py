"""Rule 10.8: a source's governors' statement that it made no higher block for a time."""

from dataclasses import dataclass
from typing import ClassVar

from .ed25519 import Approvals
from .encoding import U16, U64, Digest, encode, tagged
from .genesis import Genesis


@dataclass(frozen=True)
class _Claim:
    network: Digest
    source: U16
    era: U64
    height: U64
    until_ms: U64


@dataclass(frozen=True)
class Halt(_Claim):
    approvals: Approvals

    rules: ClassVar[int] = 2

    def verify(self, genesis: Genesis) -> None:
        digest = tagged("tidewater/halt/1", encode(self, _Claim))
        genesis.terms(self.source).verify_governed(self.approvals, digest)
