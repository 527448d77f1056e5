"""Section 3: where nodes listen. Only genesis, proposals and recoveries say that."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated

from .encoding import U16, AtMost, encode, tagged
from .register import LedgerInfo
from .verify_error import require


@dataclass(frozen=True)
class Address:
    number: U16
    endpoint: str


@dataclass(frozen=True)
class Addresses:
    """Where a committee's members listen, and the replicas of each ledger that it has added."""

    validators: Annotated[tuple[Address, ...], AtMost(1024)]
    replicas: Annotated[tuple[Annotated[tuple[str, ...], AtMost()], ...], AtMost(1024)]

    def digest(self) -> bytes:
        return tagged("tidewater/addresses/1", encode(self))

    def verify(self, members: int, ledgers: Sequence[LedgerInfo]) -> None:
        """That there is one for each of so many members, and for each replica of `ledgers`."""
        endpoints = [address.endpoint for address in self.validators]
        endpoints += [endpoint for ledger in self.replicas for endpoint in ledger]
        printable = all(re.fullmatch("[ -~]{0,255}", endpoint) for endpoint in endpoints)
        numbers = {address.number for address in self.validators}
        fits = len(self.validators) == len(numbers) == members
        fits &= [*map(len, self.replicas)] == [len(it.replicas) for it in ledgers]
        require(printable and fits, "BadAddresses", self)
