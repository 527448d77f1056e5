"""The rules of docs/limits.md, replayed over every message of each lane for which governors gave an order.

No play comes near the default cap or the rate limit, so only a cap that governors set may hold a transfer.
"""

from collections import Counter, defaultdict
from itertools import islice
from math import inf
from struct import pack

from ..formats import (
    ACCEPTED,
    CANCEL,
    PAUSE,
    REFUND,
    RESUME,
    SET,
    TRANSFER,
    Applied,
    LimitsChanged,
    Outcome,
    Resolved,
    bodies,
    digest,
    read,
)  # fmt: skip
from .books import EXPIRED
from .gateway import answers

CANCELLED = 8


def messages(history, source, destination):
    """The bytes of a lane's messages, by number."""
    runs = [(run.entry, run.delivery.excerpt) for run in history.genuine[source, destination] if run.delivery]
    parts = (islice(enumerate(bodies(e), e.first), entry.start - e.first, entry.end - e.first) for entry, e in runs)
    return {number: body for part in parts for number, body in part}


class Lane:
    """What a destination must know of one source's value."""

    def __init__(self, history, tally, source, destination):
        self.tally, self.source, self.destination = tally, source, destination
        self.inbound, self.outbound = messages(history, source, destination), messages(history, destination, source)
        self.positions, self.caps, self.held = Counter(), defaultdict(lambda: inf), defaultdict(list)
        self.paused, self.cancelled, self.endings = False, range(0), Counter()
        for block in history.chains[destination]:
            for entry in block.entries:
                self.take(entry, block.finality.header.time_ms)

    def expect(self, condition, sequence, *complaint):
        return self.tally.expect(condition, f"{self.source}/{self.destination}/{sequence}", *complaint)

    def take(self, entry, time_ms):
        if isinstance(entry, Outcome) and entry.verdict == ACCEPTED:
            for number in (n for to, start, end in entry.detail if to == self.source for n in range(start, end)):
                if (body := read("body", self.outbound[number])).kind == TRANSFER:
                    self.positions[body.asset] -= body.amount
        elif isinstance(entry, Applied) and entry.source == self.source:
            self.apply(entry)
        elif isinstance(entry, Resolved) and entry.source == self.source:
            self.resolve(entry, time_ms)
        elif isinstance(entry, LimitsChanged) and entry.source == self.source:
            self.paused = {PAUSE: True, RESUME: False}.get(entry.kind, self.paused)
            if entry.kind == SET:
                self.caps[entry.detail[0]] = entry.detail[1]
            elif entry.kind == CANCEL:
                self.cancelled = range(*entry.detail)

    def fits(self, body):
        return self.positions[body.asset] + body.amount <= self.caps[body.asset]

    def apply(self, entry):
        self.expect(not self.paused, entry.start, "was applied during a pause")
        refused = {sequence for sequence, *_ in entry.refusals}
        for sequence in range(entry.start, entry.end):
            body = read("body", self.inbound[sequence])
            has_value = body.kind in (TRANSFER, REFUND) and sequence not in refused
            due = has_value and bool(self.held[body.asset] or not self.fits(body))
            self.expect((sequence in entry.held) == due, sequence, "was not held" if due else "was held")
            if sequence in entry.held:
                self.held[body.asset].append(sequence)
            elif has_value:
                self.positions[body.asset] += body.amount

    def resolve(self, entry, time_ms):
        sequence, data = entry.sequence, self.inbound[entry.sequence]
        body, leaf = read("body", data), digest(b"\0" + pack(">HHQ", self.source, self.destination, sequence) + data)
        waiting, (_, reason, refund) = self.held[body.asset], entry.refused or (None, None, None)
        if not self.expect(sequence in waiting and entry.leaf == leaf, sequence, "was resolved, and was not held"):
            return
        if reason == CANCELLED:
            self.expect(sequence in self.cancelled and body.kind == TRANSFER, sequence, "was cancelled by no order")
        else:
            self.expect(sequence == waiting[0] and not self.paused, sequence, "was released out of turn")
            expired = body.expires_ms is not None and time_ms > body.expires_ms
            self.expect(reason == (EXPIRED if expired else None), sequence, "ended with the reason", reason)
        if reason is None:
            self.expect(self.fits(body), sequence, "was credited beyond the cap")
            self.positions[body.asset] += body.amount
        else:
            owed = pack(">QBBQHQ", body.sender, 0, REFUND, sequence, body.asset, body.amount)
            self.expect(self.outbound.get(refund, b"")[8:] == owed, sequence, "was not refunded in full")
        waiting.remove(sequence)
        self.endings[reason] += 1


def a_lane_keeps_to_its_cap_and_its_pause(history, tally):
    entries = ((ledger, e) for ledger, chain in history.chains.items() for block in chain for e in block.entries)
    governed = {(entry.source, ledger) for ledger, entry in entries if isinstance(entry, LimitsChanged)}
    for (source, destination), runs in history.arrivals.items():
        if any(run.entry.held for run in runs):
            tally.expect((source, destination) in governed, f"lane {source}/{destination} held a transfer for no limit")
    for source, destination in governed if "done" in history.scenes else ():
        lane, name = Lane(history, tally, source, destination), f"lane {source}/{destination}"
        tally.expect(not any(lane.held.values()), name, "still holds transfers that its cap allows")
        tally.expect(lane.endings[None] and lane.endings[CANCELLED], name, "ended its holds only so:", lane.endings)
        for answer in answers(history, tally, "limits"):
            told = next(it for it in answer.told["lanes"] if (it["source"], it["destination"]) == (source, destination))
            for asset, it in enumerate(told["assets"]):
                tally.expect(it["position"] == lane.positions[asset], name, "has", it, "and not", lane.positions[asset])
        credited, cancelled, expired = (lane.endings[reason] for reason in (None, CANCELLED, EXPIRED))
        tally.figures = f"of those held, {credited:,} credited, {cancelled:,} cancelled, {expired} expired"
