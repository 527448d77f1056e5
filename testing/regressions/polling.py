"""The one loop in which scripts wait. It is apart from the fixture, whose import takes a while."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

# How long to wait for an event that has no promised deadline. It allows for a loaded machine.
PATIENCE_S = 120


def poll(condition: Callable[[], T], seconds: float = PATIENCE_S, pause: float = 0.2) -> T:
    """Returns the first true value of `condition`, or its last value once the time is up."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return value
