"""The budgets of docs/reference/ledger.md, replayed for every lane over every message, the load's too. No play changes one."""

from collections import Counter
from math import inf

from ..formats import ACCEPTED, CALL, Outcome, digest, read
from .limits import messages

TRY_LATER = 0
BURST_S, LEAST_BURST = 1.8, dict(bytes=21 << 20, fuel=56_000_000)


def cost(data):
    """What a message from an account costs its lane, with the answer that it may get."""
    body = read("body", data)
    fuel = body.amount if body.kind == CALL else 0
    answer = 384 + fuel // 16 if body.kind == CALL else 192
    return Counter(bytes=192 + len(body.data) + answer, fuel=fuel)


def spending(history, source, destination):
    """Each block's time in seconds, and what its transactions cost the lane."""
    bodies = messages(history, source, destination)
    for block in history.chains[source]:
        spent = Counter()
        for entry in block.entries:
            for to, start, end in entry.detail if isinstance(entry, Outcome) and entry.verdict == ACCEPTED else ():
                for number in range(start, end) if to == destination else ():
                    spent.update(cost(bodies[number]) if number in bodies else {})
        yield block.finality.header.time_ms / 1000, spent


def a_source_sends_at_most_the_budget_and_one_burst(history, tally):
    """In every interval of block time. A block whose time has not advanced borrows 10 ms from the next advance."""
    fullest = 0
    for source, destination in history.lanes if "done" in history.scenes else ():
        blocks = list(spending(history, source, destination))
        for resource, least in LEAST_BURST.items():
            rate = history.genesis.limits[f"{resource}_per_s"]
            burst, excess, most, clock, before = max(least, BURST_S * rate), 0, 0, -inf, None
            for time, spent in blocks:
                now = clock + 0.01 if time == before else max(clock, time)
                excess = max(0, excess - (now - clock) * rate) + spent[resource]
                most, clock, before = max(most, excess), now, time
            tally.expect(most <= burst + 1, f"lane {source}/{destination} was {most:,.0f} {resource} over its budget")
            fullest = max(fullest, most / burst)
    tally.figures = f"{fullest:.0%} of a burst at most"


def a_sponsor_over_its_share_waits_and_keeps_its_nonce(history, tally):
    """It is told to try later and for how long, and the same bytes are accepted in the end."""
    for _, ledger, account, count in history.notes["greedy"] if "done" in history.scenes else ():
        own = {digest(data) for data in history.sent.values() if read("transaction", data)[:2] == (ledger, account)}
        declines = (decline for answer in history.answers["SubmitTransactions"] for decline in answer.reply.declines)
        limited = [decline for decline in declines if decline.retry_after_ms]
        for decline in limited:
            named = decline.reason == TRY_LATER and "fuel" in decline.detail
            tally.expect(named, "a transaction over its share was told:", decline.reason, decline.detail)
        tally.expect(any(decline.id in own for decline in limited), "the greedy sponsor was never told to wait")
        accepted = sum(outcome.id in own and outcome.verdict == ACCEPTED for _, outcome in history.outcomes)
        tally.expect(accepted == count, "of the greedy sponsor's", count, "transactions,", accepted, "were accepted")
        others = sum(decline.id not in own for decline in limited)
        tally.expect(not others, "customers far below their share were told to wait", others, "times")
        tally.figures = f"told to wait {len(limited)} times"


def a_receipt_says_what_each_call_burned(history, tally):
    for source, _, sequence, order in history.messages:
        if run := history.arrival(source, order.destination, sequence)[0]:
            burned = [fuel for call, fuel in run.entry.burned if call == sequence]
            ran = order.kind == CALL and not history.refusal(run, sequence)
            true = len(burned) == 1 and 0 < burned[0] <= order.amount if ran else not burned
            tally.expect(true, f"{source}/{order.destination}/{sequence} is said to have burned", burned)
