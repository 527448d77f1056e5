"""What the gateway says has become of a transaction or a message, against what the ledgers' own blocks say."""

import json

from ..formats import Acknowledged, Outcome

SLACK_MS = 5  # for rounding, and for reading two clocks one after the other


def step(stage, header):
    return dict(stage=stage, ledger=header.ledger, height=header.height, time_ms=header.time_ms, clock="block")


def origins(history):
    """The entry and the header of each of our transactions, by its id."""
    blocks = (block for chain in history.chains.values() for block in chain)
    entries = ((entry, block.finality.header) for block in blocks for entry in block.entries)
    return {e.id: (e, header) for e, header in entries if isinstance(e, Outcome) and e.id in history.sent}


def answers(history, tally, kind):
    """Each status, when it came in Unix milliseconds, and what turns the record's other times into those."""
    for time, subject, code, body, wall in history.notes[kind] if "done" in history.scenes else ():
        if tally.expect(code == 200, "the status of", subject, "is the error", body):
            yield subject, json.loads(body), 1000 * wall, lambda then, ahead=wall - time: 1000 * (then + ahead)


def check_timeline(tally, name, timeline, due, earliest, now_ms):
    """A step is either `due`, from a block, or unsigned, and then no earlier than its cause nor in the future."""
    listed, stages = [s["stage"] for s in timeline], [*earliest, *(s["stage"] for s in due)]
    tally.expect(sorted(listed) == sorted(stages), name, "lists the stages", listed, "and not", stages)
    for told in timeline:
        if told["stage"] in earliest:
            possible = earliest[told["stage"]] - SLACK_MS <= told["time_ms"] <= now_ms + SLACK_MS
            tally.expect(possible and told["clock"] != "block", name, "has the impossible step", told)
        else:
            tally.expect(told in due, name, "has the step", told, "and not one of", due)


def a_transactions_status_is_its_blocks(history, tally):
    final = origins(history)
    for id, status, now_ms, wall in answers(history, tally, "transaction status"):
        (outcome, header), name = final[id], f"transaction {id.hex()[:8]}"
        tally.expect((status["transaction"], status["stage"]) == (id.hex(), "final"), name, "is told as", status)
        told = [(status["receipt"] or {}).get(field) for field in ("ledger", "account", "nonce", "height")]
        tally.expect(told == [header.ledger, *outcome[:2], header.height], name, "has the receipt of", told)
        earliest = dict(submitted=wall(history.first_sent[id]))
        check_timeline(tally, name, status["timeline"], [step("final", header)], earliest, now_ms)


def acknowledgement(history, source, destination, sequence, applied):
    """The first that covers a message. One certified below the height that applied it was about a forgery."""
    for block in history.chains[source]:
        for entry in (entry for entry in block.entries if isinstance(entry, Acknowledged)):
            if entry.source == destination and entry.count > sequence and entry.certified >= applied:
                return block.finality.header


def a_messages_stages_are_its_blocks(history, tally):
    final, refused = origins(history), 0
    spans = ((e, header) for e, header in final.values() if isinstance(e.detail, tuple))
    sender = {(header.ledger, to, start): e.id for e, header in spans for to, start, _ in e.detail}
    for name, status, now_ms, wall in answers(history, tally, "message status"):
        (source, destination, sequence), (run, _) = name, history.arrival(*name)
        if not tally.expect(run and status["transaction"] == sender[name].hex(), name, "is told as", status):
            continue
        header = final[sender[name]][1]
        refusal = next((refusal for refusal in run.entry.refusals if refusal[0] == sequence), None)
        due = [step("final", header), step("refused" if refusal else "applied", run.block.finality.header)]
        if refusal and refusal[2] is not None and (back := history.arrival(destination, source, refusal[2])[0]):
            due.append(step("refunded", back.block.finality.header))
        tally.expect(status["stage"] == due[-1]["stage"], name, "is", status["stage"], "and not", due[-1]["stage"])
        # An acknowledgement that came after the traffic had ended may have come after the question too.
        first = acknowledgement(history, *name, run.block.finality.header.height)
        old = first and first.time_ms < wall(history.scenes["draining"])
        tally.expect(first if status["acknowledged"] else not old, name, "has `acknowledged`", status["acknowledged"])
        due += [step("acknowledged", first)] if first and status["acknowledged"] else []
        earliest = dict(submitted=wall(history.first_sent[sender[name]]), certified=header.time_ms)
        check_timeline(tally, name, status["timeline"], due, earliest, now_ms)
        refused += bool(refusal)
    tally.figures = f"{len(history.notes['message status'])} messages, {refused} refused"
