"""How a falsification is listed and tried, and the cuts that several make."""

import multiprocessing
import sys

from ..checks import tally
from ..formats import ACCEPTED, Outcome

DOCTORS = []


def caught_by(check, play="liars"):
    return lambda doctor: DOCTORS.append((check, play, doctor)) or doctor


def unnoticed(history, play):
    """The names of the falsifications of this record that add no violation."""

    def attempt(check, doctor):
        before = set(tally(check, history).violations)
        doctor(history)
        history.index()
        sys.exit(not set(tally(check, history).violations) - before)

    for check, _, doctor in (row for row in DOCTORS if row[1] == play):
        copy = multiprocessing.get_context("fork").Process(target=attempt, args=(check, doctor))
        copy.start()
        copy.join()
        if copy.exitcode:
            yield doctor.__name__


def a_run(history):
    return history.arrivals[0, 1][len(history.arrivals[0, 1]) // 2]


def swap(items, old, new):
    items[:] = [new if item is old else item for item in items]


def an_order(history):
    """An accepted transaction of one of our own accounts, and its block."""
    found = ((block, entry) for block in history.chains[0] for entry in block.entries if isinstance(entry, Outcome))
    return next((b, e) for b, e in found if (0, e.account) in history.accounts and e.verdict == ACCEPTED)
