"""How a falsification is listed and tried, and the edits that several share."""

import multiprocessing
import sys

from ..checks import tally
from ..formats import ACCEPTED, Outcome

FALSIFICATIONS = []


def caught_by(check, play="liars"):
    return lambda falsify: FALSIFICATIONS.append((check, play, falsify)) or falsify


def unnoticed(history, play):
    """The names of the falsifications of this record that add no violation."""

    def attempt(check, falsify):
        before = set(tally(check, history).violations)
        falsify(history)
        history.index()
        sys.exit(not set(tally(check, history).violations) - before)

    for check, _, falsify in (row for row in FALSIFICATIONS if row[1] == play):
        copy = multiprocessing.get_context("fork").Process(target=attempt, args=(check, falsify))
        copy.start()
        copy.join()
        if copy.exitcode:
            yield falsify.__name__


def a_run(history):
    return history.arrivals[0, 1][len(history.arrivals[0, 1]) // 2]


def swap(items, old, new):
    items[:] = [new if item is old else item for item in items]


def an_order(history):
    """An accepted transaction of one of our own accounts, and its block."""
    found = ((block, entry) for block in history.chains[0] for entry in block.entries if isinstance(entry, Outcome))
    return next((b, e) for b, e in found if (0, e.account) in history.accounts and e.verdict == ACCEPTED)
