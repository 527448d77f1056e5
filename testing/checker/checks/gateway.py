"""That the gateway need not be trusted: its outcomes come with bytes that prove them, and its JSON says the same."""

import json
from collections import namedtuple

from .. import verification
from ..formats import ACCEPTED, OPENED, Outcome, digest, entry_under, read

OUTCOMES = ("accepted", "deployed", "opened", "failed", "removed")


class Answer(namedtuple("Answer", "time subject told wall")):
    def ms(self, time):
        """A time of the record, in Unix milliseconds."""
        return 1000 * (self.wall + time - self.time)


def answers(history, tally, kind, code=200, parse=json.loads):
    """The gateway's answers of one kind. A play that ends has some, and all have this code."""
    if "done" in history.scenes and tally.expect(history.notes[kind], "the gateway was not asked:", kind):
        for time, subject, given, body, wall in history.notes[kind]:
            if tally.expect(given == code, f"{kind} {subject} gave", given, body[:300]):
                yield Answer(time, subject, parse(body), wall)


def origins(history):
    """The entry and the header of each of our transactions, by its id."""
    blocks = (block for chain in history.chains.values() for block in chain)
    entries = ((entry, block.finality.header) for block in blocks for entry in block.entries)
    return {e.id: (e, header) for e, header in entries if isinstance(e, Outcome) and e.id in history.sent}


def check_receipt(history, tally, name, told, true, entry, header):
    """`told` has the fields that are `true`, and bytes that prove this entry under this header."""
    if not tally.expect(told, name, "has no receipt"):
        return
    for field, value in (true | dict(height=header.height, time_ms=header.time_ms)).items():
        tally.expect(told[field] == value, name, f"has a receipt with the {field}", told[field], "and not", value)
    if receipt := tally.verify(f"the receipt of {name}", read, "receipt", bytes.fromhex(told["receipt"])):
        finality, index, data, path = receipt
        shown = finality.header, entry_under(finality.header, data)
        tally.expect(shown == (header, entry), name, "has another's receipt")
        tally.verify(f"the receipt of {name}", verification.check_finality, finality, history.genesis)
        tally.verify(
            f"the receipt of {name}", verification.check_range, [digest(b"\0" + data)], index, header.entries, *path
        )


def check_transaction_receipt(history, tally, told, outcome, header):
    spans = outcome.detail if outcome.verdict == ACCEPTED else ()
    true = dict(
        id=f"{header.ledger}/{outcome.id.hex()}", ledger=header.ledger, account=outcome.account, nonce=outcome.nonce
    )
    true |= dict(outcome=OUTCOMES[outcome.verdict], created=outcome.detail if outcome.verdict == OPENED else None)
    true |= dict(era=header.era)
    true |= dict(spans=[dict(destination=to, start=start, end=end) for to, start, end in spans])
    check_receipt(history, tally, f"transaction {outcome.id.hex()[:8]}", told, true, outcome, header)


def check_message_receipt(history, tally, told, run):
    entry, header = run.entry, run.block.finality.header
    name, back = f"{entry.source}/{header.ledger}/{entry.start}..{entry.end}", f"{header.ledger}/{entry.source}"
    era = f"@{header.era}" if header.era else ""
    refusals = [(number, None if refund is None else f"{back}/{refund}{era}") for number, _, refund in entry.refusals]
    told = told and told | dict(refusals=[(refusal["sequence"], refusal["refund"]) for refusal in told["refusals"]])
    true = dict(source=entry.source, destination=header.ledger, start=entry.start, end=entry.end, refusals=refusals)
    check_receipt(history, tally, name, told, true, entry, header)


def sending_again_gives_the_same_receipt(history, tally):
    origin = origins(history)
    for answer in answers(history, tally, "sent again"):
        check_transaction_receipt(history, tally, answer.told, *origin[answer.subject])


def events(body):
    """Each server-sent event as its fields, without the comments."""
    lines = ([line for line in event.splitlines() if line[0] != ":"] for event in body.decode().split("\n\n"))
    return [dict(line.split(": ", 1) for line in event) for event in lines if event]


def a_stream_of_receipts_has_no_gap(history, tally):
    for answer in answers(history, tally, "stream", parse=events):
        source, destination, start, _ = answer.subject
        runs = [run for run in history.genuine[source, destination] if run.entry.end > start]
        listed = [(e.get("event"), e.get("id")) for e in answer.told]
        due = [(None, str(start))] + [("receipt", str(r.entry.end)) for r in runs]
        if tally.expect(listed == due, f"the stream of {source}/{destination} is not the lane's receipts in order"):
            for event, run in zip(answer.told[1:], runs):
                check_message_receipt(history, tally, json.loads(event["data"]), run)


def the_gateway_invents_nothing_and_gives_nothing_away(history, tally):
    """A message that nobody sent has no status, receipt or proof. Without `tidewater up` there is no faucet."""
    for kind, code, problem in ("unsent", 404, "not-yet"), ("faucet", 403, "forbidden"):
        for answer in answers(history, tally, kind, code):
            tally.expect(answer.told["type"] == f"/problems/{problem}", kind, answer.subject, "gave", answer.told)
