"""What the checker's own clients sent, against what docs/reference/ledger.md says must come of it."""

from collections import Counter, defaultdict
from struct import pack

from .. import verification
from ..formats import (
    CALL,
    NOTICE,
    OPENED,
    OVER_CAP,
    PAY_OUT,
    REJECTED,
    SUSPENDED,
    TRANSFER,
    LimitsChanged,
    Outcome,
    Settled,
    balances_of,
    body_bytes,
    read,
    refuses,
    unstamped,
    tagged,
)

EXPIRED, UNKNOWN_RECIPIENT, WRONG_RECIPIENT, TRAPPED, OUT_OF_FUEL = 1, 2, 3, 6, 7
BEYOND_ROOM = b"\3"  # the tag of the rejection `OverCap`


def transactions_count_once_and_only_if_signed(history, tally):
    sent = {id: read("transaction", data) for id, data in history.sent.items()}
    opened = [(ledger, outcome) for ledger, outcome in history.outcomes if outcome.verdict == OPENED]
    keys = {(ledger, outcome.detail): history.sent[outcome.id][-96:-64] for ledger, outcome in opened}
    for ledger, chain in history.chains.items():
        used = set()
        entries = ((entry, block.finality.header) for block in chain for entry in block.entries)
        for outcome, header in (pair for pair in entries if isinstance(pair[0], Outcome)):
            name = ledger, outcome.account, outcome.nonce
            tally.expect(name not in used, "the nonce of", name, "worked twice")
            used.add(name)
            if name[:2] in history.accounts and tally.expect(outcome.id in sent, name, "was never sent"):
                ours, data = sent[outcome.id], history.sent[outcome.id]
                message = b"\0" + tagged("transaction", history.genesis.network + data[:-64], version=2)
                signed = ours[:3] == name and verification.signed_by(keys[name[:2]], message, ours.signature)
                tally.expect(signed, name, "counted, though its account did not sign it")
                overdrawn = any(order.amount >= 1 << 60 for order in ours.orders)
                late = ours.deadline_ms is not None and header.time_ms > ours.deadline_ms
                is_rejected = outcome.verdict == REJECTED
                capped = is_rejected and outcome.detail[:1] == BEYOND_ROOM  # The check of limits judges this.
                tally.expect(is_rejected == (overdrawn or late or capped), name, "has the verdict", outcome.verdict)


def refusal_due(history, order, time_ms):
    to_contract = order.to == history.contracts.get(order.destination)
    if order.expires_ms is not None and time_ms > order.expires_ms:
        return EXPIRED
    if not to_contract and (order.destination, order.to) not in history.accounts:
        return UNKNOWN_RECIPIENT
    if to_contract != (order.kind == CALL):
        return WRONG_RECIPIENT
    if order.kind == CALL and order.amount < 1024:
        return OUT_OF_FUEL
    return TRAPPED if order.kind == CALL and order.data[0] != 1 else None


def fates(history):
    """Each of our messages, the run that applied it, its body there, and the refusal that it must have met."""
    for message in history.messages if "done" in history.scenes else ():
        run, body = history.arrival(message.source, message.order.destination, message.sequence)
        due = run and refusal_due(history, message.order, run.block.finality.header.time_ms)
        if run and not due and (refusal := history.refusal(run, message.sequence)) and refusal[1] == OVER_CAP:
            due = OVER_CAP  # The check of limits judges this.
        yield message, run, body, due


def messages_arrive_as_sent_and_refusals_are_refunded(history, tally):
    refunds = 0
    for (source, sender, sequence, order), run, body, due in fates(history):
        name = f"{source}/{order.destination}/{sequence}"
        if not tally.expect(unstamped(body) == body_bytes(sender, order), name, "did not arrive as it was sent"):
            continue
        _, reason, refund = history.refusal(run, sequence) or (None, None, None)
        tally.expect(reason == due, name, "met the refusal", reason, "and not", due)
        tally.expect((refund is not None) == bool(due and order.kind == TRANSFER), name, "has the refund", refund)
        if reason is not None and tally.expect(sequence in run.entry.answers, name, "was refused in silence"):
            _, back = history.arrival(order.destination, source, run.entry.answers[sequence])
            tally.expect(refuses(back, sender, sequence, reason, order), name, "has a wrong refusal or refund")
            refunds += refund is not None
    tally.figures = f"{len(history.messages):,} messages, {refunds} refunds"


def a_source_learns_only_true_outcomes(history, tally):
    """Where no forgery is involved, a `Settled` entry gives each message the outcome that its destination did."""
    count = 0
    for source, chain in history.chains.items() if "done" in history.scenes and not history.forged else ():
        for entry in (entry for block in chain for entry in block.entries if isinstance(entry, Settled)):
            runs = [run.entry for run in history.arrivals[source, entry.destination]]
            refused = [(at, why) for run in runs for at, why, _ in run.refusals if at in run.answers]
            told = [] if entry.reason is None else [(entry.end - 1, entry.reason)]
            true = [(at, why) for at, why in refused if entry.start <= at < entry.end]
            count += tally.expect(told == true and any(run.end >= entry.end for run in runs), source, "learnt", entry)
    tally.figures = f"{count:,} entries"


def is_refund_suspended(history, run, sequence):
    *_, refund = history.refusal(run, sequence) or [None]
    back = refund is not None and history.arrival(run.block.finality.header.ledger, run.entry.source, refund)[0]
    return bool(back) and history.refusal(back, refund) == (refund, SUSPENDED, None)


def accounts_and_contracts_hold_what_they_were_sent(history, tally):
    balances, notices, declared = Counter(), defaultdict(list), defaultdict(list)
    for (source, sender, sequence, order), run, _, due in fates(history):
        recipient = order.destination, order.to
        if order.kind == TRANSFER and not due:
            balances[source, sender, order.asset] -= order.amount
            balances[*recipient, order.asset] += order.amount
        elif order.kind == TRANSFER and is_refund_suspended(history, run, sequence):
            balances[source, sender, order.asset] -= order.amount
        elif order.kind == NOTICE and run and not due:
            notices[recipient].append((run.block.finality.header.height, source, sequence, body_bytes(sender, order)))
        elif order.kind == CALL and not due:
            declared[order.destination, pack(">H", source)].append(int.from_bytes(order.data[1:9], "big"))
    if "done" not in history.scenes:
        return
    for ledger, chain in history.chains.items():
        for entry in (entry for block in chain for entry in block.entries if isinstance(entry, LimitsChanged)):
            if entry.kind == PAY_OUT:
                _, asset, account, amount = entry.detail
                balances[ledger, account, asset] += amount
    for _, node, ledger, request, reply in history.at_rest("Account"):
        due = [balances[ledger, request.account, asset] for asset in range(history.genesis.assets)]
        tally.expect(balances_of(reply) == due, node, "gives account", request.account, balances_of(reply), "not", due)
    for _, node, ledger, request, reply in history.at_rest("Contract"):
        amounts = declared[ledger, request.key]
        due = pack(">QQ", len(amounts), sum(amounts)) if amounts else b""
        tally.expect(reply.value == due, node, "has a contract that did not run each call once")
    listed = defaultdict(list)
    for _, _, ledger, request, reply in history.at_rest("Notices"):
        listed[ledger, request.account] += [
            (n.place.height, n.place.source, n.place.sequence, unstamped(n.body)) for n in reply.notices
        ]
    for account in history.accounts:
        tally.expect(
            listed[account] == sorted(notices[account]), "account", account, "has other notices than were sent"
        )


def value_is_conserved(history, tally):
    """Every account of every ledger, with nothing in flight or in suspense. The checker's forgeries mint nothing."""
    genesis, pages = history.genesis, [balances_of(answer.reply) for answer in history.at_rest("Balances")]
    minted = genesis.opening_balance * sum(ledger.accounts for ledger in genesis.ledgers)
    for asset in range(genesis.assets) if "done" in history.scenes else ():
        held = sum(sum(page[asset :: genesis.assets]) for page in pages)
        tally.expect(held == minted, "asset", asset, "is off by", held - minted)
    tally.figures = f"{sum(map(len, pages)) // genesis.assets:,} accounts"
