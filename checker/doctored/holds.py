"""False holds, releases and pauses."""

from ..checks.limits import a_lane_keeps_to_its_cap_and_its_pause as check
from ..formats import CANCEL, RESUME, SET, LimitsChanged, Resolved
from .answers import reword
from .scalpel import caught_by, swap


def last(history, kind, condition):
    found = ((block.entries, entry) for block in history.chains[0] for entry in block.entries)
    return [(entries, entry) for entries, entry in found if isinstance(entry, kind) and condition(entry)][-1]


def forget_order(history, kind):
    entries, order = last(history, LimitsChanged, lambda order: order.kind == kind)
    entries.remove(order)


@caught_by(check, "repairs")
def a_transfer_passes_the_cap(history):
    run = next(run for run in history.arrivals[1, 0] if run.entry.held)
    swap(run.block.entries, run.entry, run.entry._replace(held=()))


@caught_by(check, "repairs")
def a_transfer_is_released_beyond_the_cap(history):
    forget_order(history, SET)


@caught_by(check, "repairs")
def a_paused_lane_goes_on(history):
    forget_order(history, RESUME)


@caught_by(check, "repairs")
def a_transfer_is_cancelled_without_an_order(history):
    forget_order(history, CANCEL)


@caught_by(check, "repairs")
def a_transfer_is_released_twice(history):
    entries, release = last(history, Resolved, lambda entry: not entry.refused)
    entries.append(release)


@caught_by(check, "repairs")
def a_position_is_miscounted(history):
    reword(history, "limits", lambda told: [lane["assets"][0].update(position=1) for lane in told["lanes"]])
