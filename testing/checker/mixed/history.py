"""The record of the mixed play, decoded and sorted by subject. Nothing here is verified: that is for the checks."""

import json
from collections import defaultdict, namedtuple
from decimal import Decimal

from .. import genesis, record
from ..formats import ACCEPTED, NOTICE, TRANSFER, Applied, bodies, entry_under, read
from . import ASSETS, DECIMALS, Payment

# `reason` is None for a message that took effect. `answer` is its refusal's number on the reverse lane.
Message = namedtuple("Message", "name body reason answer")
# The first answer to a transaction. `ids` are a database's, and `outcome` is a reference ledger's event.
Answer = namedtuple("Answer", "time payments is_confirmed ids outcome")


def minor(asset, amount):
    """A decimal amount of a named asset, in minor units."""
    return Decimal(amount).scaleb(DECIMALS[ASSETS.index(asset)])


class MixedHistory:
    def __init__(self, folder):
        self.notes = defaultdict(list)
        for time, kind, *fields in record.events(folder):
            self.notes[kind].append((time, *fields))
        self.scenes = {scene: time for time, scene, _ in self.notes["scene"]}
        self.timed = self.notes["began"][0][1]
        if "done" in self.scenes:
            self.genesis = genesis.load(folder / "record/network.toml")
            self.genesis.ledgers.append(genesis.newcomer(folder / "record/madrid.ledger")[0])
            self.index()

    def index(self):
        notes = self.notes
        self.tables = {(ledger, view): table for _, ledger, view, table in notes["table"]}
        self.headers = {ledger: read("finality", finality).header for _, ledger, finality, _ in notes["events"]}
        self.runs, outcomes = defaultdict(list), {}
        for _, ledger, finality, events in notes["events"]:
            for run in runs_in(finality, events):
                self.runs[run.source, ledger].append(run)
                outcomes |= {(run.source, ledger, n): (reason, run.answers.get(n)) for n, reason, _ in run.refusals}

        self.raw, self.messages, self.by_reference = {}, {}, defaultdict(list)
        for _, data in notes["messages"]:
            batch = read("excerpt", data)
            for sequence, raw in enumerate(bodies(batch), batch.first):
                name = batch.source, batch.destination, sequence
                message = Message(name, read("body", raw), *outcomes.get(name, (None, None)))
                self.raw[name], self.messages[name] = raw, message
                if message.body.kind in (TRANSFER, NOTICE):
                    self.by_reference[message.body.data.decode()].append(message)

        self.began, self.answers = {}, {}
        for time, _, batch in notes["attempt"]:
            self.began.setdefault(Payment(*batch[0]).reference, time)
        for time, purpose, batch, ids, _ in notes["sql answer"]:
            self.note_answer(time, batch, purpose == "pay" and ids is not None, ids, None)
        for time, batch, _, code, body in notes["http answer"]:
            if code == 200:
                finality, _, event, _ = receipt_in(body)
                outcome = entry_under(finality.header, event)
                self.note_answer(time, batch, outcome.verdict == ACCEPTED, None, outcome)
        self.confirmed = [p for answer in self.answers.values() if answer.is_confirmed for p in answer.payments]
        self.sends = {row["key"]: row for (_, view), table in self.tables.items() if view == "sends" for row in table}
        self.balances = {
            (ledger, account, ASSETS.index(asset)): minor(asset, amount)
            for _, ledger, account, balances in notes["balances"]
            for asset, amount in balances.items()
        }

    def note_answer(self, time, batch, *answer):
        payments = [Payment(*payment) for payment in batch]
        self.answers.setdefault(payments[0].reference, Answer(time, payments, *answer))

    def message_of(self, payment):
        """The message in which a payment left, or None."""
        return next(iter(self.by_reference.get(payment.reference, ())), None)

    def delivered_transfers(self):
        sent = ((payment, self.message_of(payment)) for payment in self.confirmed if payment.asset is not None)
        return [payment for payment, message in sent if message and message.reason is None]


def runs_in(finality, events):
    header = read("finality", finality).header
    return [event for data in events if isinstance(event := entry_under(header, data), Applied)]


def receipt_in(body):
    return read("receipt", bytes.fromhex(json.loads(body)["receipt"]))
