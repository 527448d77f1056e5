"""False refusals, pay-outs and pauses."""

from ..checks.limits import a_lane_keeps_to_its_cap_and_its_pause as check
from ..formats import OVER_CAP, PAY_OUT, RESUME, SET, SUSPENDED, LimitsChanged
from .gateway import reword
from .registry import caught_by, swap


def last(history, kind, condition):
    found = ((block.entries, entry) for block in history.chains[0] for entry in block.entries)
    return [(entries, entry) for entries, entry in found if isinstance(entry, kind) and condition(entry)][-1]


def forget_order(history, kind):
    entries, order = last(history, LimitsChanged, lambda order: order.kind == kind)
    entries.remove(order)


def forget_refusals(history, reason):
    run = next(run for run in history.arrivals[1, 0] if any(it[1] == reason for it in run.entry.refusals))
    others = tuple(it for it in run.entry.refusals if it[1] != reason)
    swap(run.block.entries, run.entry, run.entry._replace(refusals=others))


@caught_by(check, "repairs")
def a_transfer_passes_the_cap(history):
    forget_refusals(history, OVER_CAP)


@caught_by(check, "repairs")
def a_refund_passes_the_cap(history):
    forget_refusals(history, SUSPENDED)


@caught_by(check, "repairs")
def a_cap_rises_without_an_order(history):
    forget_order(history, SET)


@caught_by(check, "repairs")
def a_paused_lane_goes_on(history):
    forget_order(history, RESUME)


@caught_by(check, "repairs")
def suspense_is_paid_out_without_an_order(history):
    forget_order(history, PAY_OUT)


@caught_by(check, "repairs")
def suspense_is_paid_out_twice(history):
    entries, order = last(history, LimitsChanged, lambda order: order.kind == PAY_OUT)
    entries.append(order)


@caught_by(check, "repairs")
def a_position_is_miscounted(history):
    reword(history, "limits", lambda told: [lane["assets"][0].update(position="0.01") for lane in told["lanes"]])
