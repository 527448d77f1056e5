"""That messages arrive, and how soon, by the checker's own clock.

A message is final when the first replica of its source announces its block, and applied when a second replica of
its destination does. Every message is timed. The clock stands still only while a play says that it is beyond what
the promise covers. A small run shows its figures without being held to them, since it may share a busy machine.
"""

from bisect import bisect_right
from collections import defaultdict
from math import inf

LIMIT_S = 10
SHARE_OF_LOAD = 0.95


def times(history, ledger, witnesses):
    """By height, when so many replicas had announced it or a later one."""
    reached, when = defaultdict(int), [-inf]
    for time, node, finality in history.announced:
        if finality.header.ledger == ledger:
            reached[node] = max(reached[node], finality.header.height)
            height = ([*sorted(reached.values(), reverse=True), 0, 0])[witnesses - 1]
            when += [time] * (height + 1 - len(when))
    return when + [inf] * len(history.chains[ledger])


def excuses(history, source, destination):
    spans = []
    for end, start, sources, destinations in sorted(history.notes["excused"], key=lambda note: note[1]):
        if source in (sources or [source]) and destination in (destinations or [destination]):
            spans.append((max([start, *(earlier for _, earlier in spans)]), end))
    return spans


def waits(history):
    """A wait with excuses, the same without, how many messages waited so long, and since when."""
    final = [times(history, ledger, 1) for ledger in history.ledgers]
    stored = [times(history, ledger, 2) for ledger in history.ledgers]
    for source, destination in history.lanes:
        sizes = [0] + [block.finality.header.outbound[destination].size for block in history.chains[source]]
        excused, runs = excuses(history, source, destination), history.genuine[source, destination]
        spans = [
            (run.entry.start, run.entry.end, stored[destination][run.block.finality.header.height]) for run in runs
        ]
        for start, end, applied in [*spans, (spans[-1][1] if spans else 0, sizes[-1], inf)]:
            while start < min(end, sizes[-1]):
                height = bisect_right(sizes, start)
                began, count = final[source][height], min(end, sizes[height]) - start
                wait = inf if applied == inf else max(0, applied - began)
                yield wait - sum(max(0, min(b, applied) - max(a, began)) for a, b in excused), wait, count, began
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
    _, timed, _ = history.notes["began"][0]
    tally.expect(p99 <= LIMIT_S or not timed, f"the 99th percentile is {p99:.1f} s")


def the_full_load_is_carried(history, tally):
    """Of the messages offered during the play, how many were final by the time that the load stopped."""
    _, timed, rate = history.notes["began"][0]
    if "draining" in history.scenes:
        start, end, sent = history.scenes["playing"], history.scenes["draining"], 0
        for ledger in history.ledgers:
            when = times(history, ledger, 1)
            first, last = (history.header(ledger, bisect_right(when, time) - 1) for time in (start, end))
            if first and last:
                sent += sum(last.outbound[to].size - first.outbound[to].size for to in history.ledgers if to != ledger)
        carried = sent / (end - start)
        tally.figures = f"{carried:,.0f}/s for {end - start:.0f} s"
        tally.expect(carried >= SHARE_OF_LOAD * rate or not timed, f"only {carried:,.0f} of {rate:,} a second")


def nothing_is_left_behind(history, tally):
    tally.expect("done" in history.scenes, "the play did not end:", *(why for _, why in history.notes["stuck"]))
    deaths = {(name, code) for _, name, code in history.notes["died"]}
    tally.expect(not deaths, "processes ended by themselves:", sorted(deaths))
    for source, destination in history.lanes if "done" in history.scenes else ():
        applied = sum(run.entry.end - run.entry.start for run in history.genuine[source, destination])
        sent = history.tip(source).outbound[destination].size
        tally.expect(applied == sent, f"lane {source}/{destination} applied", applied, "of", sent)


def an_operators_commands_work_at_the_first_try(history, tally):
    for _, line, code, out, log in history.notes["command"]:
        tally.expect(code == 0, f"`tidewater {' '.join(line[:2])}` failed:", (out or log).decode().strip()[-300:])
