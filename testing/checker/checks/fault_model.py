"""When the promise of ten seconds covers a lane. That is worked out from the faults in the record: no play has a say.

It does not cover a lane while more than f of its committee are out or have forged for its source, no honest relayer
runs, its governors have paused it, or more than f replicas of either end are out. A node is out from the signal that
kills it, pauses it or cuts it off, until it is started or resumed. So the time that it takes to restart, reconnect and
catch up is covered.
"""

from collections import defaultdict
from math import inf

from ..formats import PAUSE, RESUME, Adoption, LimitsChanged, read
from ..verification import tolerated


def times(history, ledger, witnesses):
    """By height, when so many replicas had announced it or a later one."""
    reached, when = defaultdict(int), [-inf]
    for time, node, finality in history.announced:
        if finality.header.ledger == ledger:
            reached[node] = max(reached[node], finality.header.height)
            height = ([*sorted(reached.values(), reverse=True), 0, 0])[witnesses - 1]
            when += [time] * (height + 1 - len(when))
    return when + [inf] * len(history.chains[ledger])


def absences(history):
    """Each time that it changed, until when it lasted, and the nodes that were out."""
    out, faults = frozenset(), history.notes["fault"]
    for (time, fault, names), (until, *_) in zip(faults, [*faults[1:], (inf,)]):
        nodes = {name.removeprefix("cable/") for name in names}
        out = out - nodes if fault in ("start", "SIGCONT") else out | nodes
        yield time, until, out


def out_between(history, name, start, end):
    return any(name in out for time, until, out in absences(history) if time < end and until > start)


def count(nodes, prefix):
    return sum(name.startswith(prefix) for name in nodes)


def without_relayers(history):
    """The spans in which no honest relayer ran. One that never ends excuses nothing."""
    relayers = {name for _, _, names in history.notes["fault"] for name in names if name.startswith("relayer/")}
    spans = merged((time, until) for time, until, out in absences(history) if relayers and relayers <= out)
    return [(start, end) for start, end in spans if end < inf]


def adopted(history, source, destination):
    """When the destination was first heard to have adopted the source's recovery."""
    for block in history.chains[destination]:
        for item in block.submissions:
            if isinstance(item, Adoption) and item.proof.order.source == source:
                return times(history, destination, 1)[block.finality.header.height]
    return inf


def pauses(history, source, destination):
    """From when the destination was first heard to have executed each pause, until it had executed the resumption."""
    orders = {PAUSE: [], RESUME: []}
    for height, block in enumerate(history.chains[destination], 1):
        for entry in block.entries:
            if isinstance(entry, LimitsChanged) and entry.source == source and entry.kind in orders:
                orders[entry.kind].append(times(history, destination, 1)[height])
    return list(zip(orders[PAUSE], orders[RESUME]))


def stops(history, source, destination):
    """The spans of time in which the promise does not cover a lane. One that never ends excuses nothing."""
    genesis, recovered = history.genesis, adopted(history, source, destination)
    replaced = {name for _, names in history.notes["rotated"] for name in names} if recovered < inf else set()
    spans = without_relayers(history) + pauses(history, source, destination)
    spans += [(time, recovered) for time, data in history.notes["forged"] if read("checkpoint", data).source == source]
    for time, until, out in absences(history):
        ends = ((count(out, f"ledger/{end}/"), len(genesis.ledgers[end].replicas)) for end in (source, destination))
        too_many = lambda nodes: count(nodes, "validator/") > tolerated(len(genesis.committee))
        if too_many(out - replaced) or any(down > tolerated(replicas) for down, replicas in ends):
            spans.append((time, until))
        elif too_many(out):
            spans.append((time, min(until, recovered)))
    return [(start, end) for start, end in merged(spans) if end < inf]


def merged(spans):
    whole = []
    for start, end in sorted(span for span in spans if span[0] < span[1]):
        if whole and start <= whole[-1][1]:
            start, earlier = whole.pop()
            end = max(end, earlier)
        whole.append((start, end))
    return whole


def running(start, end, stopped):
    """How long a clock ran between two times, given the merged spans in which it stood still."""
    return inf if end == inf else end - start - sum(max(0, min(b, end) - max(a, start)) for a, b in stopped)
