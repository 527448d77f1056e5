"""Section 1 of the protocol: a value has one encoding, and anything else is `Malformed`.

A type's annotations are its layout, so declarations read like the specification. A dataclass is
a structure, `T | None` an option, and any other union a choice whose tags count from 0, unless an
alternative has a `TAG`. A class with another layout has the methods `read_from` and `__bytes__`.
A layout is read under a version of the rules, on which `Forms` and `AnyForm` depend.
Assumes that the caller has bounded the size of the input.
"""

import hashlib
from dataclasses import dataclass, fields, is_dataclass
from types import NoneType
from typing import Annotated, Any, TypeVar, cast, get_args, get_origin

from .verify_error import VerifyError, require

T = TypeVar("T")

NEWEST_RULES = 2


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


@dataclass(frozen=True)
class Marked:
    """An option that takes no bytes if it is absent, and otherwise follows this byte."""

    mark: int


@dataclass(frozen=True)
class Forms:
    """A field's layout under each version of the rules. Where that is `None`, so is the field."""

    rules_1: Any
    rules_2: Any

    def under(self, rules: int) -> Any:
        return (self.rules_1, self.rules_2)[rules - 1]


@dataclass(frozen=True)
class AnyForm:
    """`Any<T>`: the value's `rules` in one byte, and then that form. Rules 1 have no such byte."""


@dataclass(frozen=True)
class Under:
    """The form of these rules, whatever is around it."""

    rules: int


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


def _outermost(layout: Any) -> tuple[Any, Any]:
    """A layout without its last annotation, and that annotation."""
    base, *inner, shape = get_args(layout)
    return Annotated[(base, *inner)] if inner else base, shape


def _tags(choices: tuple[Any, ...]) -> list[int]:
    return [getattr(choice, "TAG", position) for position, choice in enumerate(choices)]


class Reader:
    """Takes values off the front of some bytes."""

    def __init__(self, data: bytes, rules: int = 1) -> None:
        self._data, self._at, self.rules = data, 0, rules

    @property
    def remaining(self) -> int:
        return len(self._data) - self._at

    def take(self, size: int) -> bytes:
        require(size <= self.remaining, "Malformed", f"{size} bytes wanted at {self._at}")
        self._at += size
        return self._data[self._at - size : self._at]

    def skip(self, prefix: bytes) -> bool:
        """Takes `prefix` if it comes next."""
        found = self._data.startswith(prefix, self._at)
        self._at += len(prefix) * found
        return found

    def tag(self, alternatives: int) -> int:
        tag = self.take(1)[0]
        require(tag < alternatives, "Malformed", f"the tag {tag} before {self._at}")
        return tag

    def read_under(self, rules: int, layout: Any) -> Any:
        require(1 <= rules <= NEWEST_RULES, "Malformed", f"the form {rules} before {self._at}")
        outer, self.rules = self.rules, rules
        value = self.read(layout)
        self.rules = outer
        return value

    def finish(self) -> None:
        require(self.remaining == 0, "Malformed", f"{self.remaining} trailing bytes")

    def read(self, layout: Any) -> Any:
        if layout is None:
            return None
        if get_origin(layout) is Annotated:
            base, shape = _outermost(layout)
            if isinstance(shape, Forms):
                return self.read(shape.under(self.rules))
            if isinstance(shape, Marked):
                return self.read(get_args(base)[0]) if self.skip(bytes([shape.mark])) else None
            if isinstance(shape, AnyForm):
                return self.read_under(1 if self.rules == 1 else self.read(U8), base)
            if isinstance(shape, Under):
                return self.read_under(shape.rules, base)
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
        tag, tags = self.read(U8), _tags(choices)
        require(tag in tags, "Malformed", f"the tag {tag} before {self._at}")
        return self.read(choices[tags.index(tag)])


def decode(layout: type[T], data: bytes, rules: int | None = None) -> T:
    """The value that is all of `data`. Nothing about it has been verified.

    Without `rules` the bytes must state their form, as those of a gateway or a file do.
    """
    if rules is None and hasattr(layout, "from_standalone"):
        return cast(T, layout.from_standalone(data))  # type: ignore[attr-defined]
    reader = Reader(data, rules or 1)
    value: T = reader.read(layout)
    reader.finish()
    return value


def encode(value: Any, layout: Any = None, rules: int | None = None) -> bytes:
    """The bytes of `value`, for `decode`. Only a structure may go without its layout."""
    if rules is None and hasattr(value, "to_standalone"):
        return bytes(value.to_standalone())
    return _encode(
        value, layout or type(value), rules or min(getattr(value, "rules", 1), NEWEST_RULES)
    )


def _encode(value: Any, layout: Any, rules: int) -> bytes:
    if layout is None:
        return b""
    if get_origin(layout) is Annotated:
        base, shape = _outermost(layout)
        if isinstance(shape, Forms):
            return _encode(value, shape.under(rules), rules)
        if isinstance(shape, Marked):
            mark, inner = bytes([shape.mark]), get_args(base)[0]
            return b"" if value is None else mark + _encode(value, inner, rules)
        if isinstance(shape, AnyForm):
            return bytes([value.rules] if rules > 1 else []) + _encode(value, base, value.rules)
        if isinstance(shape, Under):
            return _encode(value, base, shape.rules)
        if isinstance(shape, AtMost):
            require(len(value) <= shape.count, "Malformed", f"{len(value)} items")
            items = (_encode(item, get_args(base)[0], rules) for item in value)
            return encode(len(value), U32) + b"".join(items)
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
        return b"".join(_encode(getattr(value, f.name), f.type, rules) for f in fields(layout))
    choices = get_args(layout)
    if NoneType in choices:
        return b"\0" if value is None else b"\1" + _encode(value, choices[0], rules)
    return bytes([_tags(choices)[choices.index(type(value))]]) + _encode(value, type(value), rules)
