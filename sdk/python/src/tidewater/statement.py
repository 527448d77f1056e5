"""What a ledger has sent and applied, in its archive's word: see statements.md."""

from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from typing import Any, Literal, Self

from .gateway import Gateway

PAGE_ROWS = 256


@dataclass(frozen=True)
class StatementRow:
    """One message. If its body is malformed, `kind` is None and the rest of the body is empty."""

    message: str
    """Its id, which `Client.proof` takes."""
    time_ms: int
    outcome: Literal[
        "pending", "delivered", "unposted", "refused", "refunded", "suspended", "unknown"
    ]
    reason: str | None
    kind: str | None
    sender: str
    recipient: str
    asset: str | None
    amount: Decimal | None
    reference: bytes

    @classmethod
    def of(cls, item: dict[str, Any]) -> Self:
        """Reads an item of a statement, or the `data` of a webhook's credit."""
        body = item["body"] or {}
        amount = body.get("amount")
        return cls(
            message=item["message"],
            time_ms=item["time_ms"],
            outcome=item["outcome"],
            reason=item["reason"],
            kind=body.get("kind"),
            sender=body.get("from", ""),
            recipient=body.get("to", ""),
            asset=body.get("asset"),
            amount=None if amount is None else Decimal(amount),
            reference=bytes.fromhex(body.get("data", "")),
        )


@dataclass(frozen=True)
class StatementGap:
    """Messages from `start` to before `end`, of which something was pruned unread."""

    missing: Literal["messages", "outcomes", "times"]
    source: int
    destination: int
    start: int
    end: int


@dataclass(frozen=True)
class Statement:
    rows: tuple[StatementRow, ...]
    complete: bool
    """Whether no row of the period is missing from these and those before `after`."""
    more: bool
    """Whether `limit` has cut it short."""
    next: str
    """What to pass as `after` for the rows that follow, now or later."""
    gaps: tuple[StatementGap, ...]
    current: bool
    """Whether the archive has read to the end of the period."""
    one_spelling: bool
    """Whether it has only the very address that you gave, since the ledger may accept others."""


def read_statement(
    gateway: Gateway, ledger: int, limit: int | None, filters: dict[str, str | int | date | None]
) -> Statement:
    if limit is not None and limit < 1:
        raise ValueError(f"a limit is at least 1, not {limit}")
    query = {name: str(value) for name, value in filters.items() if value is not None}
    rows: list[StatementRow] = []
    while True:
        wanted = PAGE_ROWS if limit is None else min(PAGE_ROWS, limit - len(rows))
        page = gateway.ask(f"/v1/ledgers/{ledger}/statement", None, limit=wanted, **query)
        rows += map(StatementRow.of, page["items"])
        if not page["more"] or (limit is not None and len(rows) >= limit):
            break
        query["after"] = page["next"]
    gaps = (
        StatementGap(it["missing"], it["source"], it["destination"], it["start"], it["end"])
        for it in page["gaps"]
    )
    fields = {it: page[it] for it in ("complete", "more", "next", "current", "one_spelling")}
    return Statement(rows=tuple(rows), gaps=tuple(gaps), **fields)
