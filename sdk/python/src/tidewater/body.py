"""What a message says, as the stand-in ledger reads it: `decode(Body, message.body)`.

Its memo, text or input is a stranger's bytes.
"""

from dataclasses import dataclass

from .encoding import U8, U16, U32, U64, U128, Rest


@dataclass(frozen=True)
class Transfer:
    asset: U16
    amount: U64
    memo: Rest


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
    of: U64
    asset: U16
    amount: U64


@dataclass(frozen=True)
class Reply:
    of: U64
    fuel: U32
    hops: U8
    data: Rest


@dataclass(frozen=True)
class Cap:
    asset: U16
    cap: U128


@dataclass(frozen=True)
class Budget:
    bytes_per_s: U64
    fuel_per_s: U64


@dataclass(frozen=True)
class Announcement:
    """A destination's new limit, which it tells the source."""

    limit: Cap | Budget


@dataclass(frozen=True)
class Body:
    sender: U64
    to: U64
    expires_ms: U64 | None
    content: Transfer | Notice | Call | Refund | Reply | Announcement
