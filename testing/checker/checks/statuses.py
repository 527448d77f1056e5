"""What the gateway says has become of a transaction or a message, against what the ledgers' own blocks say."""

from collections import namedtuple

from .. import verification
from ..formats import DISMISS, PAY_OUT, SUSPENDED, Acknowledged, Applied, LimitsChanged, Outcome, message_id, read
from ..genesis import decimal
from ..rows import NUMBERS_IN_AN_ERA
from .fault_model import out_between, times
from .gateway import answers, check_message_receipt, check_transaction_receipt, origins

SLACK_MS = 5  # for rounding, and for reading two clocks one after the other
KINDS = ("transfer", "notice", "call", "refund")

# A step that no block signs: whose clock tells it, its bounds in Unix milliseconds, and whether it may be forgotten.
Unsigned = namedtuple("Unsigned", "stage clock earliest latest forgettable")


def step(stage, header):
    return dict(stage=stage, ledger=header.ledger, height=header.height, time_ms=header.time_ms, clock="block")


def unsigned(history, answer, stage, clock, witnesses, since, effect):
    """If none of the witnesses has been out since, they remember the step, and it came before its effect was heard.

    In a small run, which may share a busy machine, any of them may seem silent to the gateway.
    """
    forgettable = not (history.timed and witnesses)
    forgettable |= any(out_between(history, name, since, answer.time) for name in witnesses)
    latest = answer.time if forgettable else min(answer.time, effect)
    return Unsigned(stage, clock, answer.ms(since), answer.ms(latest), forgettable)


def submitted(history, answer, id, header, final):
    replicas = [name for name in history.genesis.peers if name.startswith(f"ledger/{header.ledger}/")]
    return unsigned(history, answer, "submitted", "replica", replicas, history.first_sent[id], final[header.height])


def certified(history, answer, header, run, applied):
    certificate = run.delivery.certificate
    committee = history.committees()[certificate.checkpoint.committee]
    signers = [history.name_of(committee[seat]) for seat in verification.check_signers(certificate, committee)]
    if certificate.checkpoint.committee != header.committee:
        signers = []  # An earlier committee may have certified it first, and the record does not say by whose votes.
    since = answer.time + (header.time_ms - answer.ms(answer.time)) / 1000
    return unsigned(history, answer, "certified", "votes", signers, since, applied[run.block.finality.header.height])


def check_timeline(tally, name, answer, due):
    """The steps come in the order that is `due`, except that an acknowledgement and a refund may change places."""
    timeline = list(answer.told["timeline"])
    if [told["stage"] for told in timeline[-2:]] == ["refunded", "acknowledged"]:
        timeline[-2:] = timeline[:-3:-1]
    listed, stages = [s["stage"] for s in timeline], [s.stage if isinstance(s, Unsigned) else s["stage"] for s in due]
    tally.expect(answer.told["waiting"] is None, name, "is said to wait:", answer.told["waiting"])
    if not tally.expect(listed == stages, name, "lists the stages", listed, "and not", stages):
        return
    for told, true, following in zip(timeline, due, [*timeline[1:], None]):
        if not isinstance(true, Unsigned):
            possible = told == true
        elif told["clock"] == "bound":
            possible = true.forgettable and true.earliest - SLACK_MS <= told["time_ms"] == following["time_ms"]
        else:
            possible = (
                told["clock"] == true.clock and true.earliest - SLACK_MS <= told["time_ms"] <= true.latest + SLACK_MS
            )
        tally.expect(possible, name, "has the step", told, "and not", true)


def a_transactions_status_is_its_blocks(history, tally):
    origin, final = origins(history), [times(history, ledger, 1) for ledger in history.ledgers]
    for answer in answers(history, tally, "transaction status"):
        id, status = answer.subject, answer.told
        (outcome, header), name = origin[id], f"transaction {id.hex()[:8]}"
        true = f"{header.ledger}/{id.hex()}", "final"
        tally.expect((status["transaction"], status["stage"]) == true, name, "is told as", status)
        check_transaction_receipt(history, tally, status["receipt"], outcome, header)
        due = [submitted(history, answer, id, header, final[header.ledger]), step("final", header)]
        check_timeline(tally, name, answer, due)


def birth(history, source, destination, sequence):
    """The header that gave a message its number, and the id of its transaction, which a refund has not."""
    block = next(b for b in history.chains[source] if b.finality.header.outbound[destination].size > sequence)
    for entry in block.entries:
        for to, start, end in entry.detail if isinstance(entry, Outcome) and isinstance(entry.detail, tuple) else ():
            if to == destination and start <= sequence < end:
                return block.finality.header, entry.id
    return block.finality.header, None


def acknowledgement(history, source, destination, sequence, applied):
    """The first that covers a message. One certified below the height that applied it was about a forgery."""
    for block in history.chains[source]:
        for entry in (entry for entry in block.entries if isinstance(entry, Acknowledged)):
            number = entry.certified % NUMBERS_IN_AN_ERA
            if entry.source == destination and entry.count > sequence and number >= applied:
                return block.finality.header


def body_as_told(genesis, source, destination, data):
    body = read("body", data)
    told = {"kind": KINDS[body.kind], "from": str(body.sender), "to": str(body.to), "expires_ms": body.expires_ms}
    of = None if body.of is None else f"{destination}/{source}/{body.of}"
    asset = amount = None
    if body.asset is not None:
        asset, amount = genesis.units[body.asset][0], decimal(genesis, body.asset, body.amount)
    return told | dict(asset=asset, amount=amount, of=of, data=body.data.hex())


def resolution(history, source, destination, refund):
    """The header of the block in which the source's governors paid or dismissed the claim on a suspended refund."""
    claims = []
    for block in history.chains[source]:
        for entry in block.entries:
            if isinstance(entry, Applied) and entry.source == destination:
                claims += [sequence for sequence, reason, _ in entry.refusals if reason == SUSPENDED]
            elif isinstance(entry, LimitsChanged) and entry.source == destination and entry.kind in (PAY_OUT, DISMISS):
                first, end = entry.detail if entry.kind == DISMISS else (entry.detail[0], entry.detail[0] + 1)
                if refund in claims[first:end]:
                    return block.finality.header


def a_messages_stages_are_its_blocks(history, tally):
    """Every replica had every acknowledgement before the gateway was asked."""
    heard, stages = [times(history, ledger, 1) for ledger in history.ledgers], []
    for answer in answers(history, tally, "message status"):
        (source, destination, sequence), status = answer.subject, answer.told
        name, (run, body) = "/".join(map(str, answer.subject)), history.arrival(*answer.subject)
        (header, id), applied = birth(history, *answer.subject), run and run.block.finality.header
        first = run and acknowledgement(history, *answer.subject, applied.height)
        if not tally.expect(first, name, "was not applied and acknowledged"):
            continue
        refusal = history.refusal(run, sequence)
        stage = "applied" if not refusal else "suspended" if refusal[1] == SUSPENDED else "refused"
        due = [submitted(history, answer, id, header, heard[source])] if id else []
        due += [step("final", header), certified(history, answer, header, run, heard[destination])]
        due += [step(stage, applied), step("acknowledged", first)]
        # A claim is on the value of the message itself, or on that of its refund.
        holder, sender, held = destination, source, sequence
        if refusal and refusal[2] is not None and (back := history.arrival(destination, source, refusal[2])[0]):
            stage = "suspended" if history.refusal(back, refusal[2]) else "refunded"
            due.append(step(stage, back.block.finality.header))
            holder, sender, held = source, destination, refusal[2]
        if stage == "suspended" and (decided := resolution(history, holder, sender, held)):
            stage, bound_ms = "resolved", max(status["timeline"][-1]["time_ms"], decided.time_ms - SLACK_MS)
            due.append(dict(stage=stage, ledger=holder, height=None, time_ms=bound_ms, clock="bound"))
        message = message_id(*answer.subject)
        true = dict(message=message, transaction=id and f"{source}/{id.hex()}", stage=stage, acknowledged=True)
        for field, value in (true | dict(body=body_as_told(history.genesis, source, destination, body))).items():
            tally.expect(status[field] == value, name, f"has the {field}", status[field], "and not", value)
        check_message_receipt(history, tally, status["receipt"], run)
        check_timeline(tally, name, answer, due)
        stages.append(stage)
    if "done" in history.scenes:
        tally.expect({"applied", "refunded"} <= set(stages), "the messages asked about were only", set(stages))
    tally.figures = f"{len(stages)} messages, {stages.count('refused')} refused, {stages.count('refunded')} refunded"
