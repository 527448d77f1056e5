"""Repeats a question while a slow ledger gives no answer, and returns the first real one."""

import json
import re
from typing import Any

from fixture import Network, until

_NO_ANSWER = re.compile(
    r'does not answer|usable answer|no ledger answers|cannot tell whether|"stage": ?"unknown"'
)


def command(net: Network, *words: object) -> dict[str, Any]:
    """The JSON of `tidewater WORDS`, which is `{"error": ..}` if that fails."""

    def answer() -> dict[str, Any] | None:
        printed = net.run(*words, "--json", check=False).stdout
        return None if _NO_ANSWER.search(printed) else dict(json.loads(printed))

    return until(f"an answer to {words}", answer)


def route(net: Network, path: str) -> dict[str, Any]:
    """The JSON of the gateway's answer."""

    def answer() -> dict[str, Any] | None:
        status, body = net.get(path)
        return None if status == 503 or body.get("stage") == "unknown" else dict(body)

    return until(f"an answer to {path}", answer)
