"""How far a message or a transaction has come, in the gateway's word: see http.md."""

from dataclasses import dataclass
from typing import Any, Literal, Self

Stage = Literal[
    "submitted",
    "final",
    "certified",
    "applied",
    "refused",
    "displaced",
    "skipped",
    "pruned",
    "acknowledged",
    "refunded",
    "suspended",
    "resolved",
    "unknown",
]


@dataclass(frozen=True)
class Step:
    """A stage that was reached. `clock` says where its time comes from."""

    stage: Stage
    ledger: int
    height: int | None
    time_ms: int
    clock: Literal["block", "replica", "votes", "bound"]


@dataclass(frozen=True)
class Waiting:
    """Why it waits or is unknown: `cause` for a program, `reason` for a person."""

    cause: str
    reason: str


@dataclass(frozen=True)
class Status:
    stage: Stage
    timeline: tuple[Step, ...]
    waiting: Waiting | None
    confirmed_by_source: bool | None = None
    """False if only the validators say that its source sent the bytes that were applied."""

    @classmethod
    def of(cls, answer: dict[str, Any]) -> Self:
        steps = (
            Step(step["stage"], step["ledger"], step["height"], step["time_ms"], step["clock"])
            for step in answer["timeline"]
        )
        why = answer["waiting"]
        waiting = why and Waiting(why["cause"], why["reason"])
        return cls(answer["stage"], tuple(steps), waiting, answer.get("confirmed_by_source"))
