"""The HTTP of docs/building/http.md: asks again until it is answered, and bounds what it reads.

Assumes that every request is safe to repeat. Verifies nothing, and nothing here is believed.
"""

import json
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import suppress
from email.utils import parsedate_to_datetime
from threading import Thread
from typing import Any

import httpx

from .connections import connection_pool
from .pickling import PicklableError
from .verify_error import VerifyError, require

LONGEST_ANSWER = 64 << 20
PAUSE_S = 0.25
LATE_S = 5.0
"""How much longer than its `wait_ms` an answer may take before the gateway counts as silent."""
TOO_LARGE = 413, 414, 431
"""The statuses that refuse a request for its size, which asking again cannot cure."""
SILENCE_S = 40.0
"""Longer than a gateway holds any request."""


class Problem(PicklableError):
    """An error in the gateway's words. `kind` is the end of its type, such as `not-found`."""

    def __init__(self, answer: dict[str, Any]) -> None:
        self.kind = str(answer.get("type")).removeprefix("/problems/")
        super().__init__(f"{self.kind}: {answer.get('detail')}")


class TooOld(Problem):
    """Too old to know: the record has been pruned. A payment may well have been made."""


class NotYet(TimeoutError):
    """When patience ran out, the gateway said that it had not happened so far."""


class Passing(Exception):
    """A failure that asking again may cure."""

    def __init__(self, cause: object, pause_s: float = PAUSE_S) -> None:
        super().__init__(cause)
        self.pause_s = pause_s


def hexadecimal(answer: Any, field: str) -> bytes:
    try:
        return bytes.fromhex(answer[field])
    except (KeyError, TypeError, ValueError) as error:
        raise VerifyError("Malformed", f"the gateway's {field}") from error


def _object(text: bytes) -> dict[str, Any]:
    """A gateway's every answer is a JSON object, so anything else is a proxy's."""
    with suppress(ValueError, RecursionError):
        if isinstance(answer := json.loads(text), dict):
            return answer
    raise Passing(f"not a gateway's answer: {text[:200]!r}")


def _error(answer: dict[str, Any], pause_s: float = PAUSE_S) -> Exception:
    problem = TooOld(answer) if answer.get("type") == "/problems/pruned" else Problem(answer)
    return Passing(problem, pause_s) if problem.kind in ("not-yet", "unavailable") else problem


def _pause_s(response: httpx.Response) -> float:
    """What `Retry-After` asks for, in seconds or as a date, and at least `PAUSE_S`."""
    asked = response.headers.get("Retry-After", "")
    try:
        if asked.isdecimal():
            return max(PAUSE_S, float(asked))
        return max(PAUSE_S, parsedate_to_datetime(asked).timestamp() - time.time())
    except (ValueError, OverflowError):
        return PAUSE_S


def _body(response: httpx.Response, deadline: float) -> bytes:
    body = bytearray()
    for chunk in response.iter_raw():
        if time.monotonic() > deadline:
            raise httpx.ReadTimeout("the answer has not ended in time")
        body += chunk
        require(len(body) <= LONGEST_ANSWER, "Malformed", "an endless answer")
    return bytes(body)


def _expect_success(response: httpx.Response, deadline: float) -> None:
    if response.is_success:
        return
    text, answer = _body(response, deadline), {}
    with suppress(Passing):
        answer = _object(text)
    if str(answer.get("type")).startswith("/problems/"):
        raise _error(answer, _pause_s(response))
    if response.status_code in TOO_LARGE:
        detail = (
            f"the request is too large for the gateway or its proxy (HTTP {response.status_code})"
        )
        raise Problem({"type": "/problems/too-large", "detail": detail})
    raise Passing(f"HTTP {response.status_code} from a proxy: {text[:200]!r}", _pause_s(response))


def _lines(response: httpx.Response) -> Iterator[bytes]:
    unfinished = b""
    for chunk in response.iter_raw():
        *lines, unfinished = (unfinished + chunk).split(b"\n")
        require(len(unfinished) <= LONGEST_ANSWER, "Malformed", "an endless line")
        yield from (line.removesuffix(b"\r") for line in lines)


def _before(deadline: float, request: Callable[[], dict[str, Any]]) -> dict[str, Any]:
    """Runs `request` on a thread, since httpx has no deadline for headers that never end."""
    result: Future[dict[str, Any]] = Future()

    def run() -> None:
        try:
            result.set_result(request())
        except Exception as error:
            result.set_exception(error)

    Thread(target=run, daemon=True).start()
    if not wait([result], timeout=deadline + PAUSE_S - time.monotonic()).done:
        raise httpx.ReadTimeout("the answer has not ended in time")
    return result.result()


class Gateway:
    def __init__(self, url: str, patience_s: float) -> None:
        self._url, self._patience_s = url, patience_s
        self._pools = {os.getpid(): connection_pool(url)}

    @property
    def _http(self) -> httpx.Client:
        """This process's connections. On inherited ones it would read its siblings' answers."""
        pid = os.getpid()
        return self._pools.get(pid) or self._pools.setdefault(pid, connection_pool(self._url))

    def close(self) -> None:
        self._http.close()

    def ask(self, path: str, post: object = None, **query: str | int) -> dict[str, Any]:
        method = "GET" if post is None else "POST"
        deadline = time.monotonic() + self._patience_s
        cause: Exception | None = None

        def request() -> dict[str, Any]:
            timeout = min(max(deadline - time.monotonic(), 0.001), SILENCE_S)
            with self._http.stream(method, path, json=post, params=query, timeout=timeout) as it:
                _expect_success(it, deadline)
                return _object(_body(it, deadline))

        due_s = int(query.get("wait_ms", 0)) / 1000 + LATE_S
        while (asked := time.monotonic()) < deadline:
            try:
                return _before(deadline, request)
            except (httpx.TransportError, Passing) as error:
                # A request that our own deadline cuts short leaves the last answer standing,
                # unless its own was overdue.
                is_cut_short = isinstance(error, httpx.ReadTimeout) and time.monotonic() >= deadline
                is_cut_short &= deadline - asked <= due_s
                cause = cause if is_cut_short and cause else error
                pause_s = error.pause_s if isinstance(error, Passing) else PAUSE_S
                time.sleep(max(0, min(pause_s, deadline - time.monotonic())))
        problem = cause.args[0] if isinstance(cause, Passing) else None
        if isinstance(problem, Problem) and problem.kind == "not-yet":
            raise NotYet(f"after {self._patience_s} s: {problem}") from cause
        raise TimeoutError(f"no answer to {path} in {self._patience_s} s: {cause}") from cause

    def pages(self, path: str) -> Iterator[Any]:
        """The items of a list. It has no end while a page names `silent` ledgers."""
        cursor: dict[str, Any] = {}
        deadline = None
        while (page := self.ask(path, **cursor))["items"] or page.get("silent"):
            if page["items"]:
                yield from page["items"]
                cursor = {"after": page["next"]}
                continue
            deadline = deadline or time.monotonic() + self._patience_s
            if time.monotonic() > deadline:
                raise TimeoutError(f"cannot tell what the ledgers {page['silent']} hold")
            time.sleep(PAUSE_S)

    def events(self, path: str, **query: int) -> Iterator[dict[str, Any]]:
        """The events of one connection. It ends quietly if the caller should make another."""
        pause_s = PAUSE_S
        try:
            with self._http.stream("GET", path, params=query, timeout=SILENCE_S) as response:
                _expect_success(response, time.monotonic() + SILENCE_S)
                event = b""
                for line in _lines(response):
                    field, _, value = line.partition(b":")
                    if field == b"event" or not line:
                        event = value.strip()
                    elif field == b"data" and event == b"problem":
                        raise _error(_object(value))
                    elif field == b"data" and event != b"cursor":
                        yield _object(value)
        except Passing as passing:
            pause_s = min(passing.pause_s, self._patience_s)
        except httpx.TransportError:
            pass
        time.sleep(pause_s)
