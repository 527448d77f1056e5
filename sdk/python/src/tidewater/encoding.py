"""Section 1 of the protocol: a value has one encoding, and anything else is `Malformed`.

A type's annotations are its layout, so declarations read like the specification. A dataclass is
a structure, `T | None` an option, and any other union a choice whose tags count from 0.
A class with another layout has the methods `read_from` and `__bytes__`.
Assumes that the caller has bounded the size of the input.
"""

import hashlib
from dataclasses import dataclass, fields, is_dataclass
from types import NoneType
from typing import Annotated, Any, TypeVar, get_args, get_origin

from .verify_error import VerifyError, require

T = TypeVar("T")


@dataclass(frozen=True)
class Width:
    """Exactly so many bytes, with no length before them. `None` is all that remain."""

    size: int | None


@dataclass(frozen=True)
class AtMost:
    """A list's limit."""

    count: int = 2**32 - 1


@dataclass(frozen=True)
class Short:
    """At most so many bytes, after a length of one byte."""

    size: int


U8 = Annotated[int, Width(1)]
U16 = Annotated[int, Width(2)]
U32 = Annotated[int, Width(4)]
U64 = Annotated[int, Width(8)]
U128 = Annotated[int, Width(16)]
Digest = Annotated[bytes, Width(32)]
Rest = Annotated[bytes, Width(None)]
Address = Annotated[bytes, Short(64)]
"""An account's address, which only its own ledger interprets."""

U64_MAX = 2**64 - 1


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def tagged(tag: str, *parts: bytes) -> bytes:
    return sha256(bytes([len(tag)]) + tag.encode("ascii") + b"".join(parts))


class Reader:
    """Takes values off the front of some bytes."""

    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    @property
    def remaining(self) -> int:
        return len(self._data) - self._at

    def take(self, size: int) -> bytes:
        require(size <= self.remaining, "Malformed", f"{size} bytes wanted at {self._at}")
        self._at += size
        return self._data[self._at - size : self._at]

    def tag(self, alternatives: int) -> int:
        tag = self.take(1)[0]
        require(tag < alternatives, "Malformed", f"the tag {tag} before {self._at}")
        return tag

    def read(self, layout: Any) -> Any:
        if get_origin(layout) is Annotated:
            base, shape = get_args(layout)
            if isinstance(shape, Width):
                raw = self.take(self.remaining if shape.size is None else shape.size)
                return int.from_bytes(raw) if base is int else raw
            if isinstance(shape, Short):
                return self.take(self.tag(shape.size + 1))
            count = self.read(U32)
            require(count <= min(shape.count, self.remaining), "Malformed", f"{count} items")
            return tuple(self.read(get_args(base)[0]) for _ in range(count))
        if layout is bool:
            return self.tag(2) == 1
        if layout is bytes:
            return self.take(self.read(U32))
        if layout is str:
            try:
                return self.read(bytes).decode()
            except UnicodeDecodeError as error:
                raise VerifyError("Malformed", error) from error
        if hasattr(layout, "read_from"):
            return layout.read_from(self)
        if isinstance(layout, type) and is_dataclass(layout):
            return layout(*(self.read(field.type) for field in fields(layout)))
        choices = get_args(layout)
        if NoneType in choices:
            return self.read(choices[0]) if self.tag(2) else None
        return self.read(choices[self.tag(len(choices))])


def decode(layout: type[T], data: bytes) -> T:
    """The value that is all of `data`. Nothing about it has been verified."""
    reader = Reader(data)
    value: T = reader.read(layout)
    require(reader.remaining == 0, "Malformed", f"{reader.remaining} trailing bytes")
    return value


def encode(value: Any, layout: Any = None) -> bytes:
    """The bytes of `value`. Only a structure may go without its layout."""
    layout = layout or type(value)
    if get_origin(layout) is Annotated:
        base, shape = get_args(layout)
        if isinstance(shape, AtMost):
            require(len(value) <= shape.count, "Malformed", f"{len(value)} items")
            return encode(len(value), U32) + b"".join(encode(v, get_args(base)[0]) for v in value)
        if isinstance(shape, Short):
            require(len(value) <= shape.size, "Malformed", f"{len(value)} bytes, over {shape.size}")
            return bytes([len(value)]) + bytes(value)
        if base is int:
            require(0 <= value < 256**shape.size, "Malformed", f"{value} in {shape.size} bytes")
            return int.to_bytes(value, shape.size)
        require(shape.size in (None, len(value)), "Malformed", f"{len(value)} bytes, not {shape}")
        return bytes(value)
    if layout is bool:
        return bytes([value])
    if layout is bytes:
        return encode(len(value), U32) + bytes(value)
    if layout is str:
        return encode(value.encode(), bytes)
    if hasattr(layout, "read_from"):
        return bytes(value)
    if is_dataclass(layout):
        return b"".join(encode(getattr(value, f.name), f.type) for f in fields(layout))
    choices = get_args(layout)
    if NoneType in choices:
        return b"\0" if value is None else b"\1" + encode(value, choices[0])
    return bytes([choices.index(type(value))]) + encode(value)
