"""What a message says: `decode(Body, message.body)`.

Its reference, text or input comes from the sender, so do not trust it.
"""

from dataclasses import dataclass, replace
from typing import Self

from .encoding import U8, U16, U32, U64, U128, Address, Digest, Reader, Rest, encode, tagged
from .verify_error import require

VERSION = 2
UNSTAMPED = 1
"""The version that earlier releases sent. It has no era and no salt."""
_SALT_BYTES, _LONGEST_ADDRESS, _APPLIED_EARLIER = 16, 64, 12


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
class Window:
    always_binds: bool


@dataclass(frozen=True)
class Announcement:
    """A destination's new limit, or its restore from a backup, which it tells the source."""

    limit: Cap | Budget | HoldFrom | Restored | Window


@dataclass(frozen=True)
class Disclaimer:
    """The reverse lane has passed the messages up to `last`, and may not have applied them all."""

    last: U64

    def refusal(self) -> Refusal:
        """How a body without a stamp writes it."""
        return Refusal(self.last, bytes(32), _APPLIED_EARLIER, None)


Content = Transfer | Notice | Call | Refusal | Reply | Announcement | RepeatedRefusal | Disclaimer


def is_stamped(data: bytes) -> bool:
    """Whether a body begins with its era and its salt."""
    return data[:1] == bytes([VERSION]) and len(data) >= 25


def era_of(data: bytes) -> int:
    """The era in a body's stamp, or 0 if it has none. The rest of the body may be malformed."""
    return int.from_bytes(data[1:9]) if is_stamped(data) else 0


def salt(seed: bytes, destination: int, sequence: int) -> bytes:
    """The salt of one message, from the seed of its transaction or block."""
    return tagged("tw/salt/1", seed, encode(destination, U16), encode(sequence, U64))[:_SALT_BYTES]


@dataclass(frozen=True)
class Body:
    version: int
    sender: bytes
    to: bytes
    expires_ms: int | None
    content: Content
    era: int = 0
    """That of its source's last restore."""
    salt: bytes = b""

    def __post_init__(self) -> None:
        is_known = self.version in (UNSTAMPED, VERSION)
        require(is_known, "Malformed", f"a body of version {self.version}")
        # Each version has one way to write a disclaimer.
        content = self.content
        if self.version == UNSTAMPED:
            require(not isinstance(content, Disclaimer), "Malformed", "a disclaimer's tag")
        elif isinstance(content, Refusal):
            untagged = Disclaimer(content.of).refusal()
            require(content != untagged, "Malformed", "a disclaimer without its tag")

    def unstamped(self) -> Self:
        """What it says, without the era and the salt."""
        content = self.content.refusal() if isinstance(self.content, Disclaimer) else self.content
        return replace(self, version=UNSTAMPED, content=content, era=0, salt=b"")

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        if (version := reader.read(U8)) != VERSION:
            return cls(version, *map(reader.read, (Address, Address, U64 | None, Content)))
        era, salted = reader.read(U64), reader.take(_SALT_BYTES)
        expires, last_ms = reader.read(bool), reader.read(U64)
        require(expires or last_ms == 0, "Malformed", "a time, but no expiry")
        lengths = reader.tag(_LONGEST_ADDRESS + 1), reader.tag(_LONGEST_ADDRESS + 1)
        inner = Reader(reader.take(max(0, reader.remaining - sum(lengths))))
        content = inner.read(Content)
        require(inner.remaining == 0, "Malformed", f"{inner.remaining} bytes after the content")
        sender, to = map(reader.take, lengths)
        return cls(version, sender, to, last_ms if expires else None, content, era, salted)

    def __bytes__(self) -> bytes:
        sender, to = encode(self.sender, Address), encode(self.to, Address)
        content = encode(self.content, Content)
        if self.version == UNSTAMPED:
            return bytes([UNSTAMPED]) + sender + to + encode(self.expires_ms, U64 | None) + content
        require(len(self.salt) == _SALT_BYTES, "Malformed", f"a salt of {len(self.salt)} bytes")
        expiry = encode(self.expires_ms is not None) + encode(self.expires_ms or 0, U64)
        head = bytes([VERSION]) + encode(self.era, U64) + self.salt + expiry
        return head + sender[:1] + to[:1] + content + sender[1:] + to[1:]
