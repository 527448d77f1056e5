"""The rules of docs/operating/limits.md, replayed at both ends of each lane for which governors gave an order.

No play comes near the default cap, so only a cap that governors set may stop a transfer or a refund.
"""

from collections import Counter, defaultdict
from itertools import islice
from math import inf
from struct import unpack

from ..formats import (
    ACCEPTED,
    OVER_CAP,
    PAUSE,
    PAY_OUT,
    REFUND,
    REJECTED,
    RESUME,
    SET,
    SUSPENDED,
    TRANSFER,
    Applied,
    LimitsChanged,
    Outcome,
    bodies,
    read,
    refuses,
)  # fmt: skip
from ..genesis import decimal
from .balances import BEYOND_ROOM
from .gateway import answers

ANNOUNCEMENT = 5


def messages(history, source, destination):
    """The bytes of a lane's messages, by number."""
    runs = [(run.entry, run.delivery.excerpt) for run in history.genuine[source, destination] if run.delivery]
    parts = (islice(enumerate(bodies(e), e.first), entry.start - e.first, entry.end - e.first) for entry, e in runs)
    return {number: body for part in parts for number, body in part}


class Stake:
    """What one ledger must know of the value that it exchanges with another."""

    def __init__(self, history, tally, ledger, other):
        self.history, self.tally, self.ledger, self.other = history, tally, ledger, other
        self.inbound, self.outbound = messages(history, other, ledger), messages(history, ledger, other)
        self.positions, self.suspense, self.unreturned = Counter(), Counter(), Counter()
        self.caps, self.announced = defaultdict(lambda: inf), defaultdict(lambda: inf)
        self.paused, self.seen, self.claims = False, Counter(), []
        for entry in (entry for block in history.chains[ledger] for entry in block.entries):
            if isinstance(entry, Outcome):
                self.send(entry)
            elif isinstance(entry, Applied) and entry.source == other:
                self.apply(entry)
            elif isinstance(entry, LimitsChanged) and entry.source == other:
                self.govern(entry)

    def expect(self, condition, *complaint):
        return self.tally.expect(condition, f"ledger {self.ledger}, about ledger {self.other}:", *complaint)

    def room(self, asset):
        """The announced cap, less what was sent and not refunded, plus the transfers that were credited."""
        return max(0, self.announced[asset] - self.unreturned[asset])

    def send(self, outcome):
        if outcome.verdict == ACCEPTED:
            for number in (n for to, start, end in outcome.detail if to == self.other for n in range(start, end)):
                if (body := read("body", self.outbound[number])).kind == TRANSFER:
                    self.expect(body.amount <= self.room(body.asset), "it sent", number, "beyond its room")
                    self.positions[body.asset] -= body.amount
                    self.unreturned[body.asset] += body.amount
        elif outcome.verdict == REJECTED and outcome.detail[:1] == BEYOND_ROOM:
            destination, asset, room = *unpack(">HI", outcome.detail[1:7]), int.from_bytes(outcome.detail[7:])
            if destination == self.other:
                self.expect(room == self.room(asset), "it gave a room of", room, "and not", self.room(asset))
                self.seen["rejected"] += 1
                if data := self.history.sent.get(outcome.id):
                    orders = [it for it in read("transaction", data).orders if it.destination == destination]
                    asked = sum(order.amount for order in orders if order.asset == asset)
                    self.expect(asked > room, "it rejected", asked, "with room for", room)

    def apply(self, entry):
        self.expect(not self.paused, "it applied", entry.start, "during a pause")
        reasons = {sequence: (reason, refund) for sequence, reason, refund in entry.refusals}
        for sequence in range(entry.start, entry.end):
            body, (reason, refund) = read("body", self.inbound[sequence]), reasons.get(sequence, (None, None))
            if body.kind == ANNOUNCEMENT and body.data[0] == 0:
                self.announced[int.from_bytes(body.data[1:5], "big")] = int.from_bytes(body.data[5:], "big")
            if body.amount is None or body.kind != REFUND and (body.kind != TRANSFER or reason not in (None, OVER_CAP)):
                continue
            fits = self.positions[body.asset] + body.amount <= self.caps[body.asset]
            due = None if fits else SUSPENDED if body.kind == REFUND else OVER_CAP
            self.expect(reason == due, "it gave", sequence, "the reason", reason, "and not", due)
            self.seen[reason] += 1
            if reason == OVER_CAP:
                is_refunded = refuses(self.outbound.get(refund), body.sender, sequence, reason, body)
                self.expect(is_refunded, "it did not refund", sequence, "in full")
            else:
                (self.suspense if reason else self.positions)[body.asset] += body.amount
                self.unreturned[body.asset] -= body.amount
                self.claims += [(body.asset, body.amount)] * bool(reason and body.amount)

    def govern(self, entry):
        self.paused = {PAUSE: True, RESUME: False}.get(entry.kind, self.paused)
        if entry.kind == SET:
            self.caps[entry.detail[0]] = entry.detail[1]
        elif entry.kind == PAY_OUT:
            claim, asset, _, amount = entry.detail
            is_open = self.claims[claim : claim + 1] == [(asset, amount)]
            self.expect(is_open, "it paid out", amount, "for claim", claim, "which is not open for that")
            self.claims[claim : claim + 1] = [None]
            self.suspense[asset] -= amount
            self.positions[asset] += amount

    def check_report(self, told):
        lane = {(it["source"], it["destination"]): it for it in told["lanes"]}.get((self.other, self.ledger))
        self.expect(lane, "the gateway gives no limits, and calls these ledgers silent:", told["silent"])
        for asset, it in enumerate(lane["assets"] if lane else ()):
            due = tuple(decimal(self.history.genesis, asset, sums[asset]) for sums in (self.positions, self.suspense))
            self.expect((it["position"], it["suspense"]) == due, "the gateway gives", it, "and not", due)


def a_lane_keeps_to_its_cap_and_its_pause(history, tally):
    entries = [(ledger, e) for ledger, chain in history.chains.items() for block in chain for e in block.entries]
    governed = {
        (entry.source, ledger) for ledger, entry in entries if isinstance(entry, LimitsChanged) and entry.kind == SET
    }
    for ledger, entry in entries:
        if isinstance(entry, Applied) and any(reason in (OVER_CAP, SUSPENDED) for _, reason, _ in entry.refusals):
            tally.expect((entry.source, ledger) in governed, f"lane {entry.source}/{ledger} met a cap that nobody set")
        elif isinstance(entry, Outcome) and entry.verdict == REJECTED and entry.detail[:1] == BEYOND_ROOM:
            lane = ledger, int.from_bytes(entry.detail[1:3], "big")
            tally.expect(lane in governed, "lane", lane, "had no room under a cap that nobody set")
    for source, destination in governed if "done" in history.scenes else ():
        receiver, sender = Stake(history, tally, destination, source), Stake(history, tally, source, destination)
        counts = sender.seen["rejected"], receiver.seen[OVER_CAP], receiver.seen[SUSPENDED]
        tally.figures = "{:,} rejected by the source, {:,} refused, {:,} refunds suspended".format(*counts)
        receiver.expect(all(counts), "the play showed only", tally.figures)
        for answer in answers(history, tally, "limits"):
            receiver.check_report(answer.told)
            sender.check_report(answer.told)
