"""Which of a lane's receipts an adoption has replaced: docs/reference/protocol.md, section 7.

A replaced receipt still verifies. Only the `Adopted` entry of each later era shows that its number
was not reopened.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from .checkpoint import NUMBERS_IN_AN_ERA
from .encoding import U64_MAX, decode
from .gateway import hexadecimal
from .genesis import Genesis
from .header import Header, SignedHeader
from .receipt import Adopted, Applied, Receipt
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class ProvedAdoption:
    header: Header
    index: int
    """Its place among that block's entries."""
    reopened_from: int
    previous_era: int
    """The latest era that the destination can have adopted before."""

    @staticmethod
    def verify(
        answer: dict[str, Any], source: int, destination: int, era: int, genesis: Genesis
    ) -> "ProvedAdoption":
        """Reads a gateway's `answer` to the question when `destination` adopted `era`."""
        receipt = decode(Receipt, hexadecimal(answer, "adoption"))
        entry, header = receipt.verify(genesis, destination), receipt.signed_header.header
        if not isinstance(entry, Adopted) or (entry.source, entry.era) != (source, era):
            raise VerifyError("WrongEntry", f"a receipt for no adoption of era {era}")
        previous = era - 1
        # A destination may have skipped an era, which only the block before can show.
        if answer.get("before_adoption") is not None:
            parent = decode(SignedHeader, hexadecimal(answer, "before_adoption")).header
            require(header.parent == parent.digest(), "OtherEra", "another block's parent")
            is_known = source < parent.lane_counts[0]
            previous = min(previous, parent.row(source).adopted if is_known else 0)
        return ProvedAdoption(header, receipt.index, entry.start.size, previous)


def first_reopened(
    receipt: Receipt,
    adopted_now: int,
    adoption_of: Callable[[int], ProvedAdoption],
    certified_in: int | None = None,
) -> int:
    """The lowest number that an adoption after `receipt` has reopened, or else `U64_MAX`.

    The era in the receipt's header does not tell which those are, since a block may apply numbers
    and then adopt a recovery. The era of the certificate under which it applied them does.
    """
    entry, header = receipt.entry, receipt.signed_header.header
    if not isinstance(entry, Applied):
        raise VerifyError("WrongEntry", "a receipt for no message")
    since = entry.certified // NUMBERS_IN_AN_ERA
    if receipt.rules == 1:
        # Such a receipt does not show that era. A proof's certificate does, as `certified_in`.
        since = header.row(entry.source).adopted if certified_in is None else certified_in
    era, lowest = adopted_now, U64_MAX
    while era > since:
        adoption = adoption_of(era)
        if (adoption.header.era, adoption.header.height, adoption.index) < (
            header.era,
            header.height,
            receipt.index,
        ):
            break
        era, lowest = adoption.previous_era, min(lowest, adoption.reopened_from)
    return lowest
