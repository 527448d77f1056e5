"""Which of a lane's receipts an adoption has replaced: docs/reference/protocol.md, section 7.

A replaced receipt still verifies. Only the `Adopted` entry of each later era shows that its number
was not reopened.
"""

from dataclasses import dataclass
from typing import Any

from .encoding import decode
from .gateway import hexadecimal
from .genesis import Genesis
from .header import Header, SignedHeader
from .receipt import Adopted, Receipt
from .verify_error import VerifyError, require


@dataclass(frozen=True)
class ProvedAdoption:
    header: Header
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
        return ProvedAdoption(header, entry.start.size, previous)
