"""Records in which a budget is exceeded, or holds up the wrong sender."""

from ..checks import budgets
from ..formats import REJECTED, read
from .registry import caught_by, swap


@caught_by(budgets.a_source_sends_at_most_the_budget_and_one_burst)
def a_lane_carries_four_times_its_budget(history):
    history.genesis.limits["fuel_per_s"] //= 4


def declines(history):
    return [decline for answer in history.answers["SubmitTransactions"] for decline in answer.reply.declines]


@caught_by(budgets.a_sponsor_over_its_share_waits_and_keeps_its_nonce)
def nobody_is_told_how_long_to_wait(history):
    for decline in declines(history):
        decline.retry_after_ms = 0


@caught_by(budgets.a_sponsor_over_its_share_waits_and_keeps_its_nonce)
def a_modest_sponsor_is_told_to_wait(history):
    modest = next(id for id, data in history.sent.items() if read("transaction", data)[:2] in history.accounts)
    next(decline for decline in declines(history) if decline.retry_after_ms).id = modest


@caught_by(budgets.a_sponsor_over_its_share_waits_and_keeps_its_nonce)
def a_transaction_over_its_share_loses_its_nonce(history):
    limited = {decline.id for decline in declines(history) if decline.retry_after_ms}
    for block in history.chains[0]:
        for entry in (entry for entry in list(block.entries) if getattr(entry, "id", None) in limited):
            swap(block.entries, entry, entry._replace(verdict=REJECTED))


@caught_by(budgets.a_receipt_says_what_each_call_burned)
def calls_burn_more_than_they_were_granted(history):
    for entry, block, _ in history.arrivals[0, 1]:
        swap(block.entries, entry, entry._replace(burned=tuple((call, 1 << 30) for call, _ in entry.burned)))
