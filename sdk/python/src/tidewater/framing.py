"""How bytes say that they are of rules 2: a file by its magic, and a node's answer by a marker.

Bytes with neither are of rules 1.
"""

from typing import Any, ClassVar, Self

from .encoding import NEWEST_RULES, U8, U16, Reader, decode, encode
from .verify_error import require

MAGIC = b"\xffTWPROOF"
MARKER = b"\xffTWRULES"


def mark(rules: int, prefix: bytes = MARKER) -> bytes:
    return prefix + encode(rules, U16) if rules > 1 else b""


def read_rules(reader: Reader, prefix: bytes = MARKER) -> int:
    """The rules of what comes next. Takes `prefix` and their number, if those are there."""
    if not reader.skip(prefix):
        return 1
    rules: int = reader.read(U16)
    require(rules >= 2, "Malformed", f"a mark of rules {rules}")
    require(rules <= NEWEST_RULES, "RulesAhead", f"this version does not know rules {rules}")
    return rules


def read_marked(reader: Reader, layout: Any) -> Any:
    return reader.read_under(read_rules(reader), layout)


def content_of(data: bytes) -> int | None:
    """The tag of what a file of rules 2 holds."""
    reader = Reader(data)
    return reader.read(U8) if read_rules(reader, MAGIC) > 1 else None


class FileContent:
    """protocol.md, section 11: a proof that is a file. One without a new part has no magic."""

    CONTENT: ClassVar[int]

    @property
    def rules(self) -> int:
        raise NotImplementedError

    @classmethod
    def from_standalone(cls, data: bytes) -> Self:
        reader = Reader(data)
        rules = read_rules(reader, MAGIC)
        require(rules == 1 or reader.read(U8) == cls.CONTENT, "Malformed", "another kind of file")
        content = decode(cls, reader.take(reader.remaining), rules)
        require(content.rules == rules, "Malformed", "a new file of old parts")
        return content

    def to_standalone(self) -> bytes:
        start = mark(self.rules, MAGIC) + bytes([self.CONTENT]) if self.rules > 1 else b""
        return start + encode(self, rules=self.rules)
