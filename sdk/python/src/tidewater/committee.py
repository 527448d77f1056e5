"""Committees in both forms: appendix A for rules 1, and section 3 for rules 2."""

from dataclasses import dataclass
from functools import cached_property
from typing import Annotated, ClassVar

from .encoding import NEWEST_RULES, U16, Digest, Forms, encode, sha256, tagged
from .members import Members
from .register import Entries, Register
from .tree import root_of
from .verify_error import require


@dataclass(frozen=True)
class Committee1:
    members: Members
    added: Entries
    """The register's entries after those of genesis."""

    rules: ClassVar[int] = 1

    def __post_init__(self) -> None:
        require(len(encode(self.added)) <= 65_536, "Malformed", "too many added entries")

    def digest(self) -> bytes:
        return tagged("tidewater/committee/2", encode(self))


@dataclass(frozen=True)
class CommitteeHead:
    rules: U16
    size: U16
    ledgers: U16
    members: Digest
    register: Digest
    revisions: Digest

    def __post_init__(self) -> None:
        require(self.rules >= 2, "Malformed", f"a head of rules {self.rules}")

    def digest(self) -> bytes:
        return tagged("tidewater/committee/3", encode(self))


@dataclass(frozen=True)
class Committee2:
    rules: U16
    members: Members
    register: Register

    def __post_init__(self) -> None:
        require(self.rules >= 2, "Malformed", f"a committee of rules {self.rules}")

    @cached_property
    def head(self) -> CommitteeHead:
        ledgers = self.register.ledgers
        return CommitteeHead(
            self.rules,
            len(self.members),
            len(ledgers),
            self.members.digest(),
            tagged("tidewater/register/1", encode(self.register)),
            root_of([sha256(b"\4" + it.standing.revision) for it in ledgers]),
        )

    def digest(self) -> bytes:
        return self.head.digest()


@dataclass(frozen=True)
class HeadAndMembers:
    """A committee of rules 2 without its register, as evidence carries it (rule 10.3)."""

    head: CommitteeHead
    members: Members

    @property
    def rules(self) -> int:
        return self.head.rules

    def digest(self) -> bytes:
        found = len(self.members), self.members.digest()
        require(found == (self.head.size, self.head.members), "WrongCommittee", "other members")
        return self.head.digest()


def verify_supported(rules: int) -> None:
    require(rules <= NEWEST_RULES, "UnsupportedRules", f"this version does not know rules {rules}")


Committee = Annotated[Committee1 | Committee2, Forms(Committee1, Committee2)]

Signers = Committee1 | Committee2 | HeadAndMembers
"""Enough of a committee to verify its votes."""
