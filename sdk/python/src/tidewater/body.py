"""What a message says: `decode(Body, message.body)`.

Its reference, text or input comes from the sender, so do not trust it.
"""

from dataclasses import dataclass

from .encoding import U8, U32, U64, U128, Address, Digest, Rest
from .verify_error import require

VERSION = 1


@dataclass(frozen=True)
class Transfer:
    asset: U32
    amount: U128
    reference: Rest


@dataclass(frozen=True)
class Notice:
    text: Rest


@dataclass(frozen=True)
class Call:
    fuel: U32
    hops: U8
    input: Rest


@dataclass(frozen=True)
class Refund:
    asset: U32
    amount: U128


@dataclass(frozen=True)
class Refusal:
    """The refusal of message `of` on the reverse lane. `reason` is an index of `REASONS`."""

    of: U64
    root: Digest
    reason: U8
    refund: Refund | None


@dataclass(frozen=True)
class RepeatedRefusal:
    """A restored ledger's second refusal of a transfer. The first one `refunded` the value."""

    of: U64
    root: Digest
    reason: U8
    refunded: Refund


@dataclass(frozen=True)
class Reply:
    of: U64
    fuel: U32
    hops: U8
    data: Rest


@dataclass(frozen=True)
class Cap:
    asset: U32
    cap: U128


@dataclass(frozen=True)
class Budget:
    bytes_per_s: U64
    fuel_per_s: U64


@dataclass(frozen=True)
class HoldFrom:
    sequence: U64 | None


@dataclass(frozen=True)
class Restored:
    era: U64


@dataclass(frozen=True)
class Announcement:
    """A destination's new limit, or its restore from a backup, which it tells the source."""

    limit: Cap | Budget | HoldFrom | Restored


@dataclass(frozen=True)
class Body:
    version: U8
    sender: Address
    to: Address
    expires_ms: U64 | None
    content: Transfer | Notice | Call | Refusal | Reply | Announcement | RepeatedRefusal

    def __post_init__(self) -> None:
        require(self.version == VERSION, "Malformed", f"a body of version {self.version}")
