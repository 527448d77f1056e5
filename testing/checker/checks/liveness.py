"""That messages arrive, and how soon, by the checker's own clock.

A message is final when the first replica of its source announces its block, and applied when a second replica of
its destination does. Every message is timed. The clock stands still only while the promise does not cover its lane,
as `cover` says. A small run shows its figures without being held to them, since it may share a busy machine.
"""

from bisect import bisect_right
from math import inf

from ..formats import Acknowledged, Frozen
from .fault_model import running, stops, times, without_relayers

LIMIT_S, FREEZE_LIMIT_S = 10, 2
SHARE_OF_LOAD = 0.95


def waits(history):
    """A wait with stops, the same without, how many messages waited so long, and since when."""
    final = [times(history, ledger, 1) for ledger in history.ledgers]
    stored = [times(history, ledger, 2) for ledger in history.ledgers]
    for source, destination in history.lanes:
        sizes = [0] + [block.finality.header.outbound[destination].size for block in history.chains[source]]
        stopped, runs = stops(history, source, destination), history.genuine[source, destination]
        spans = [
            (run.entry.start, run.entry.end, stored[destination][run.block.finality.header.height]) for run in runs
        ]
        for start, end, applied in [*spans, (spans[-1][1] if spans else 0, sizes[-1], inf)]:
            while start < min(end, sizes[-1]):
                height = bisect_right(sizes, start)
                began, count = final[source][height], min(end, sizes[height]) - start
                # One whose source was not heard counts as late. One that came and went during a stop does not count.
                until = max(began, applied)
                if not any(a <= began and until <= b for a, b in stopped):
                    yield running(began, until, stopped), running(began, until, ()), count, began
                start += count


def percentile(weighted, share):
    left = share * sum(count for _, count in weighted)
    for value, count in sorted(weighted):
        if (left := left - count) <= 0:
            return value
    return inf


def messages_arrive_within_ten_seconds(history, tally):
    measured = list(waits(history))
    median, p99, worst = (percentile([(w, count) for w, _, count, _ in measured], share) for share in (0.5, 0.99, 1))
    unexcused = percentile([(wait, count) for _, wait, count, _ in measured], 0.99)
    second = max(measured)[-1] - history.scenes.get("playing", 0) if measured else 0
    tally.figures = f"p50 {median:.2f} s, p99 {p99:.2f} s, worst {worst:.1f} s in second {second:.0f}"
    tally.figures += f"; with no stops, p99 {unexcused:.1f} s"
    tally.expect(p99 <= LIMIT_S or not history.timed, f"the 99th percentile is {p99:.1f} s")


def a_freeze_reaches_every_ledger_within_two_seconds(history, tally):
    """From the first ledger's freeze, since when a node saw the conflict cannot be told. It takes a relayer."""
    frozen, slowest = {}, 0
    for ledger, chain in history.chains.items():
        for height, block in enumerate(chain, 1):
            for entry in (entry for entry in block.entries if isinstance(entry, Frozen)):
                frozen.setdefault(entry.source, []).append(times(history, ledger, 1)[height])
    for source, when in frozen.items():
        slowest = max(slowest, took := running(min(when), max(when), without_relayers(history)))
        tally.expect(took <= FREEZE_LIMIT_S or not history.timed, f"the freeze of source {source} took {took:.1f} s")
        tally.figures = f"{slowest:.2f} s at worst"


def the_full_load_is_carried(history, tally):
    """Of the messages offered during the play, how many were final by the time that the load stopped."""
    if "draining" in history.scenes:
        start, end, sent = history.scenes["playing"], history.scenes["draining"], 0
        for ledger in history.ledgers:
            when = times(history, ledger, 1)
            first, last = (history.header(ledger, bisect_right(when, time) - 1) for time in (start, end))
            if first and last:
                sent += sum(last.outbound[to].size - first.outbound[to].size for to in history.ledgers if to != ledger)
        carried = sent / (end - start)
        tally.figures = f"{carried:,.0f}/s for {end - start:.0f} s"
        enough = carried >= SHARE_OF_LOAD * history.rate
        tally.expect(enough or not history.timed, f"only {carried:,.0f} of {history.rate:,} a second")


def nothing_is_left_behind(history, tally):
    tally.expect("done" in history.scenes, "the play did not end:", *(why for _, why in history.notes["stuck"]))
    deaths = {(name, code) for _, name, code in history.notes["died"]}
    tally.expect(not deaths, "processes ended by themselves:", sorted(deaths))
    for source, destination in history.lanes if "done" in history.scenes else ():
        applied = sum(run.entry.end - run.entry.start for run in history.genuine[source, destination])
        sent = history.tip(source).outbound[destination].size
        tally.expect(applied == sent, f"lane {source}/{destination} applied", applied, "of", sent)
        entries = (entry for block in history.chains[source] for entry in block.entries)
        known = max((e.count for e in entries if isinstance(e, Acknowledged) and e.source == destination), default=0)
        tally.expect(known == sent, f"lane {source}/{destination} has", known, "acknowledged of", sent)


def an_operators_commands_work_at_the_first_try(history, tally):
    for _, line, code, out, log in history.notes["command"]:
        tally.expect(code == 0, f"`tidewater {' '.join(line[:2])}` failed:", (out or log).decode().strip()[-300:])


def every_replica_leads_in_its_turn(history, tally):
    """Replicas pass no transaction on, so one that a single replica was given is final only if that replica leads."""
    final = {outcome.id for _, outcome in history.outcomes}
    for _, node, id in history.notes["singled out"]:
        tally.expect(id in final, "the transaction that only", node, "was given never became final")


def the_public_is_served_unless_a_node_is_closed(history, tally):
    closed = {name for _, names in history.notes["closed"] for name in names}
    for _, node, has_key, served in history.notes["stranger"]:
        caller = "an unlisted key" if has_key else "a caller without a key"
        tally.expect(served != (node in closed), node, "served" if served else "did not serve", caller)
