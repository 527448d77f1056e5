"""Whether a recovery has kept a block. Heights cannot tell, since a fork has two blocks at each.

Parent digests lead from the block to the next checkpoint. A header's trail extends that
checkpoint's only if the header descends from it: docs/reference/protocol.md, section 4.
"""

from dataclasses import dataclass
from itertools import pairwise
from typing import Any

from .encoding import decode
from .gateway import hexadecimal
from .genesis import Genesis
from .header import Header, Header2, SignedHeader
from .tree import Consistency, TreeHead, verify_consistency
from .verify_error import require

_NOT_KEPT = "a receipt of a block that a recovery may have abandoned"


@dataclass(frozen=True)
class Descent:
    headers: tuple[SignedHeader, ...]
    """From a block's own to the next checkpoint's."""
    trail: Consistency

    @staticmethod
    def of(answer: dict[str, Any]) -> "Descent":
        """From a gateway's `answer` to the question whether a header descends from a block."""
        descent = answer.get("descent") or {}
        texts = descent.get("headers") if isinstance(descent, dict) else None
        require(isinstance(texts, list) and bool(texts), "OtherEra", _NOT_KEPT)
        headers = (hexadecimal({"header": it}, "header") for it in descent["headers"])
        return Descent(
            tuple(decode(SignedHeader, it) for it in headers),
            decode(Consistency, hexadecimal(descent, "trail")),
        )

    def verify(self, block: Header, later: Header, genesis: Genesis) -> None:
        """Requires that `later` descends from `block`. The caller has verified both."""
        headers = [it.header for it in self.headers]
        is_chain = all(child.parent == parent.digest() for parent, child in pairwise(headers))
        is_from_block = headers[0].digest() == block.digest()
        require(is_chain and is_from_block and headers[-1].is_checkpoint, "OtherEra", _NOT_KEPT)
        # Anybody can make up a child of an abandoned block, with a trail of the kept branch.
        self.headers[-1].verify(genesis)
        require(headers[-1].ledger == block.ledger, "WrongLedger", headers[-1].ledger)
        verify_consistency(_trail(headers[-1]), _trail(later), self.trail)


def _trail(header: Header) -> TreeHead:
    return header.start.trail if isinstance(header, Header2) else header.outbound[header.ledger]
