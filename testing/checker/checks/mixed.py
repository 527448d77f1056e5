"""The promises of docs/building/postgres.md, docs/operating/agent.md and docs/operating/limits.md, and of a join, against the mixed play's record.

What the clients were told is compared with the messages and events under each ledger's signed headers.
"""

import itertools
import json
from collections import Counter, defaultdict

from ..api import TAKEN
from ..formats import ACCEPTED, NOTICE, TRANSFER, digest, entry_under, read, refuses
from ..mixed import ACCOUNTS, ASSETS, DATABASES, EUR, LEDGERS, MILES, NEW_CAP, NEWCOMER, Payment, is_new
from ..mixed.history import minor, receipt_in
from ..verification import check_approvals, check_range, leaves_of, quorum, require, walk

EXPIRED, UNKNOWN_RECIPIENT = 1, 2
REASONS = {None: None, EXPIRED: "expired", UNKNOWN_RECIPIENT: "unknown_recipient"}
UNIQUE_VIOLATION = "23505"
LANES = list(itertools.permutations(range(len(LEDGERS)), 2))


def check_signed(history, ledger, finality):
    header, keys = finality.header, history.genesis.ledgers[ledger].replicas
    require((header.network, header.ledger) == (history.genesis.network, ledger), "another ledger's header")
    check_approvals(finality.approvals, keys, quorum(len(keys)), header.digest)


def value_in(row):
    return (None, 0) if row["asset"] is None else (ASSETS.index(row["asset"]), minor(row["asset"], row["amount"]))


def the_mixed_network_keeps_running(history, tally):
    tally.expect("done" in history.scenes, "the play was stuck", *(why for _, why in history.notes["stuck"]))
    for _, name, code in history.notes["died"]:
        tally.expect(False, name, "ended by itself:", code)
    for _, line, code, out, _ in history.notes["command"]:
        tally.expect(code == 0, f"`tidewater {' '.join(line[:3])}` failed:", out[:300])
    faults = sum(len(names) for _, kind, names in history.notes["fault"] if kind in ("SIGKILL", "SIGSTOP"))
    tally.figures = f"{faults} kills and pauses, {len(history.notes['retry'])} lost SQL connections"


def every_kind_of_ledger_applies_its_sources_messages_once_and_in_order(history, tally):
    for _, ledger, data, events in history.notes["events"]:
        finality, leaves = read("finality", data), [digest(b"\0" + event) for event in events]
        name = f"block {finality.header.height} of {LEDGERS[ledger]}"
        tally.verify(name, check_signed, history, ledger, finality)
        head = len(leaves), walk(leaves, 0, len(leaves), iter(()), iter(()))
        tally.expect(finality.header.entries == head, name, "has other events than its header")
    for _, data in history.notes["messages"]:
        batch = read("excerpt", data)
        head = history.headers[batch.source].outbound[batch.destination]
        tally.verify(f"lane {batch[:2]}", check_range, leaves_of(batch), batch.first, head, batch.left, batch.right)
    for source, destination in LANES:
        sent, applied = history.headers[source].outbound[destination], history.headers[destination].applied[source]
        tally.expect(sent == applied and sent.size, f"lane {source}/{destination} sent {sent} and applied {applied}")
        numbers = [n for run in history.runs[source, destination] for n in range(run.start, run.end)]
        tally.expect(numbers == list(range(sent.size)), f"lane {source}/{destination} has a gap or a repeat")
    tally.figures = f"{len(history.messages):,} messages"


def an_agent_takes_no_forged_delivery(history, tally):
    for _, trick, node, result in history.notes["trick"]:
        if result is not None:
            tally.expect(result != TAKEN, node, "took a delivery with", trick)
    tally.expect(tally.compared and history.notes["lied"], "no forgery was answered, or no false vote was sent")


def a_payment_leaves_once_if_and_only_if_it_was_confirmed(history, tally):
    for p in history.confirmed:
        messages, send = history.by_reference.get(p.reference, []), history.sends.get(p.reference)
        tally.expect(send or p.source not in DATABASES, p, "was committed, and its row is lost")
        is_returned = bool(send) and send["status"] == "returned"
        if tally.expect(len(messages) == 1 - is_returned, p, f"left {len(messages)} times") and messages:
            (source, destination, _), body = messages[0][:2]
            recipient = body.to.decode() if isinstance(body.to, bytes) else body.to
            left = source, body.sender, destination, recipient, body.asset, body.amount or 0, p.reference
            tally.expect((*left, body.expires_ms is not None) == p, p, "left as", body)
    for reference in (set(history.by_reference) | set(history.sends)) - {p.reference for p in history.confirmed}:
        tally.expect(False, reference, "was rolled back, rejected or never sent, and exists")
    for answer in history.answers.values():
        # Only a lack of the new asset, or of funds or room on a new lane, is a reason to turn a payment down.
        if not answer.is_confirmed and answer.ids is None:
            is_excused = any(is_new(p.source, p.destination, p.asset) for p in answer.payments)
            tally.expect(is_excused, answer.payments, "failed on the source")
    tally.figures = f"{len(history.confirmed):,} confirmed payments"


def a_repeat_gets_the_first_answer(history, tally):
    for _, purpose, batch, ids, error in history.notes["sql answer"]:
        references = [Payment(*payment).reference for payment in batch]
        if purpose == "conflict":
            tally.expect(error and error[0] == UNIQUE_VIOLATION, references, "was reused with other contents:", error)
        elif purpose == "repeat" or purpose == "pay" and ids:
            kept = [history.sends.get(reference, {}).get("id") for reference in references]
            tally.expect(ids == kept, references, "got the ids", ids, error, "and has", kept)
    for _, batch, transaction, code, body in history.notes["http answer"]:
        payment = Payment(*batch[0])
        if tally.expect(code in (200, 503), payment.reference, "got", code, body[:200]) and code == 200:
            finality, index, event, path = receipt_in(body)
            tally.verify(payment.reference, check_signed, history, payment.source, finality)
            tally.verify(payment.reference, check_range, [digest(b"\0" + event)], index, finality.header.entries, *path)
            outcome, first = entry_under(finality.header, event), history.answers[payment.reference].outcome
            tally.expect(outcome == first and outcome.id == digest(transaction), payment.reference, "got", outcome)


def payments_leave_in_the_order_in_which_they_were_made(history, tally):
    lanes = defaultdict(list)
    for reference, answer in history.answers.items():
        names = [message.name for payment in answer.payments if (message := history.message_of(payment))]
        for lane in {name[:2] for name in names}:
            numbers = [name[2] for name in names if name[:2] == lane]
            tally.expect(numbers == sorted(numbers), "the transaction of", reference, "left as", numbers)
            lanes[lane] += [(number, history.began[reference], answer.time) for number in numbers]
        if answer.outcome and answer.outcome.verdict == ACCEPTED:
            source = answer.payments[0].source
            told = [(source, to, n) for to, start, end in answer.outcome.detail for n in range(start, end)]
            tally.expect(sorted(told) == sorted(names), reference, "was given", told, "and left as", names)
    for lane, messages in lanes.items():
        latest_start = 0
        for number, began, confirmed in sorted(messages):
            tally.expect(confirmed > latest_start, f"message {lane} {number} was overtaken by one that began later")
            latest_start = max(latest_start, began)


def every_outcome_is_the_destinations_own(history, tally):
    ended = {(ledger, row["send"]): row for ledger in DATABASES for row in history.tables[ledger, "outcomes"]}
    tally.expect(len(ended) == sum(len(history.tables[n, "outcomes"]) for n in DATABASES), "a send ended twice")
    tally.expect(len(ended) == len(history.sends), f"{len(history.sends)} sends have {len(ended)} outcomes")
    for p in history.confirmed:
        message, send = history.message_of(p), history.sends.get(p.reference)
        if message:
            reason = EXPIRED if p.is_expired else UNKNOWN_RECIPIENT if p.recipient == "nobody" else None
            tally.expect(message.reason == reason, p, "met the reason", message.reason)
        if send:
            told = send["status"], send["reason"], send["sequence"]
            if message:
                true = "refused" if message.reason else "delivered", REASONS.get(message.reason), message.name[2]
                tally.expect(told == true, p.reference, "is", told, "and should be", true)
            else:
                reasons = ["over_cap"] * is_new(p.source, p.destination, p.asset) + ["expired"] * p.is_expired
                tally.expect(told in [("returned", it, None) for it in reasons], p, "never left, and is", told)
            row = ended.get((p.source, send["id"]), {})
            tally.expect((row.get("status"), row.get("reason")) == told[:2], p.reference, "has the outcome", row)
    for _, name, code, body in history.notes["status"]:
        if tally.expect(code in (200, 503), "the status of", name, "is", code, body[:200]) and code == 200:
            status, is_delivered = json.loads(body), history.messages[name].reason is None
            stages = ["final", "certified", "unknown", *(["applied"] if is_delivered else ["refused", "refunded"])]
            learnt = status["source_outcome"] or dict(delivered=is_delivered)
            tally.expect(status["stage"] in stages and learnt["delivered"] == is_delivered, name, "is", status["stage"])
    tally.figures = ", ".join(f"{n:,} {it}" for it, n in Counter(s["status"] for s in history.sends.values()).items())


def a_database_lists_what_arrived_once_and_in_order(history, tally):
    """The agent itself refuses an expired message, which therefore must have no row."""
    kinds = {TRANSFER: "transfer", NOTICE: "notice"}
    for lane in (lane for lane in LANES if lane[1] in DATABASES):
        address = lambda it: it.decode() if isinstance(it, bytes) else str(it)
        true = [
            (name[2], kinds[b.kind], address(b.sender), address(b.to), b.asset, b.amount or 0, b.data.decode())
            + (REASONS.get(reason, reason),)
            for name, b, reason, _ in history.messages.values()
            if name[:2] == lane and b.kind in kinds and reason != EXPIRED
        ]
        listed = [
            (r["sequence"], r["kind"], r["sender"], r["recipient"], *value_in(r), r["reference"], r["refusal"])
            for r in history.tables[lane[1], "received"]
            if r["source"] == LEDGERS[lane[0]] and r["kind"] in kinds.values()
        ]
        for message, row in itertools.zip_longest(true, listed):
            if not tally.expect(message == row, f"lane {lane} carried {message}, where the database lists {row}"):
                break


def a_listener_misses_no_row_and_no_row_is_lost(history, tally):
    for ledger, view in itertools.product(DATABASES, ("outcomes", "received")):
        followed = [row for _, *subject, row in history.notes["followed"] if subject == [ledger, view]]
        for heard, kept in itertools.zip_longest(followed, history.tables[ledger, view]):
            if not tally.expect(
                heard == kept, f"the listener of {LEDGERS[ledger]} read {heard}, and {view} has {kept}"
            ):
                break
    tally.figures = f"{sum(len(heard) for *_, heard in history.notes['notified']):,} notifications"


def refused_and_returned_transfers_come_back_in_full(history, tally):
    back = defaultdict(list)
    for ledger in DATABASES:
        for row in history.tables[ledger, "received"]:
            if row["kind"] in ("refund", "return"):
                back[ledger, row["send"]].append((row["kind"], row["recipient"], *value_in(row), row["refusal"]))
    for p in (p for p in history.confirmed if p.asset is not None):
        message, send = history.message_of(p), history.sends.get(p.reference)
        if message and message.reason is not None:
            refund = history.messages.get((p.destination, p.source, message.answer))
            data = refund and history.raw[refund.name]
            is_exact = refuses(data, p.sender, message.name[2], message.reason, message.body)
            tally.expect(is_exact and refund.reason is None, p, "was refused, and answered with", refund)
        if send and (not message or message.reason is not None):
            rows, kind = back.pop((p.source, send["id"]), []), "refund" if message else "return"
            tally.expect(rows == [(kind, str(p.sender), p.asset, p.amount, None)], p, "came back as", rows)
    tally.expect(not back, "value came back for sends that were delivered:", list(back.items())[:3])


def every_balance_is_the_sum_of_its_payments_and_value_is_conserved(history, tally):
    expected = {
        (ledger, account, asset): history.genesis.opening_balance * ((ledger == NEWCOMER) == (asset == MILES))
        for ledger, account, asset in itertools.product(range(len(LEDGERS)), range(ACCOUNTS), range(len(ASSETS)))
    }
    for asset, name in enumerate(ASSETS):
        opening, final = (sum(n for key, n in it.items() if key[2] == asset) for it in (expected, history.balances))
        tally.expect(opening == final, f"the ledgers opened with {opening} of {name}, and hold {final}")
    for p in history.delivered_transfers():
        expected[p.source, p.sender, p.asset] -= p.amount
        expected[p.destination, p.recipient, p.asset] = (
            expected.get((p.destination, p.recipient, p.asset), 0) + p.amount
        )
    for key, balance in expected.items():
        tally.expect(history.balances.get(key, 0) == balance, key, "holds", history.balances.get(key), "not", balance)


def positions_equal_the_clients_own_sums(history, tally):
    net = Counter()
    for p in history.delivered_transfers():
        net[p.source, p.destination, p.asset] += p.amount
        net[p.destination, p.source, p.asset] -= p.amount
    rows = json.loads(history.notes["final positions"][0][1])["positions"]
    pairs = {(frozenset((row["debtor"], row["creditor"])), row["asset"]) for row in rows}
    tally.expect(len(rows) == len(pairs) == len(LANES) // 2 * len(ASSETS), f"there are {len(rows)} positions")
    for row in rows:
        key = LEDGERS.index(row["debtor"]), LEDGERS.index(row["creditor"]), ASSETS.index(row["asset"])
        cap = NEW_CAP * (key[2] in (EUR, MILES)) if is_new(*key) else history.genesis.limits["cap"]
        true = dict(owed=net[key], room=cap - net[key], disputed=0, in_suspense=0)
        true |= dict(in_flight_from_debtor=0, in_flight_from_creditor=0)
        shown = {column: minor(row["asset"], row[column]) for column in true}
        tally.expect(shown == true and row["agreed"] and net[key] >= 0, row, "should be", true)
    # Honest ledgers never disagree, whatever is in flight or down.
    for _, _, out, _ in history.notes["positions"]:
        for row in json.loads(out or "{}").get("positions", ()):
            tally.expect(row["agreed"] and not float(row["disputed"]), "during the faults,", row)


def a_cap_of_zero_lets_no_value_through(history, tally):
    """Governors raise the new caps only for EUR and MILES."""
    for p in history.confirmed:
        if p.asset is not None and is_new(p.source, p.destination, p.asset) and p.asset not in (EUR, MILES):
            tally.expect(not history.message_of(p), p, "left although its cap is zero")


def proofs_from_before_and_after_a_join_verify_offline(history, tally):
    for _, when, name, error in history.notes["no proof"]:
        tally.expect(False, f"the source gave no proof of {name} {when}:", error[-200:])
    for _, when, name, is_from_source, code, out, altered in history.notes["proof"]:
        message, shown, what = history.messages[name], json.loads(out), f"the proof of {name} from {when}"
        is_hearsay = shown.get("from_source")
        if tally.expect(code == (0 if message.reason is None and not is_hearsay else 3), what, "gave", code, out[:300]):
            contents = shown["contents"]["message"], shown["contents"]["body"]["data"]
            tally.expect(contents == ("{}/{}/{}".format(*name), message.body.data.hex()), what, "shows", contents)
            outcome = "delivered" if message.reason is None else "failed"
            if is_hearsay:
                outcome = f"applied, and {'delivered' if message.reason is None else 'refused'} on its source's word"
            tally.expect(shown["outcome"].startswith(outcome), what, "says", shown["outcome"])
            tally.expect(shown["from_source"] or not is_from_source, what, "is not the source's")
        tally.expect(altered == 1, what, "gave", altered, "with an altered message")
    tally.figures = f"{len(history.notes['proof'])} proofs"


def payments_reach_a_database_within_ten_seconds(history, tally):
    """Times the payments that were confirmed after the last restart, until a listener has read their rows."""
    healed = history.scenes["no faults but the Byzantine ones"]
    read_at = {row["reference"]: time for time, _, view, row in history.notes["followed"] if view == "received"}
    delays = sorted(
        read_at.get(p.reference, float("inf")) - answer.time
        for answer in history.answers.values()
        for p in answer.payments
        if answer.time > healed and p.destination in DATABASES and history.message_of(p) and not p.is_expired
    )
    if tally.expect(delays, "no payment was timed"):
        p99 = delays[len(delays) * 99 // 100]
        tally.expect(p99 <= 10 or not history.timed, f"the 99th percentile is {p99:.1f} s")
        tally.figures = f"p99 {p99:.2f} s of {len(delays):,}"


CHECKS = [
    the_mixed_network_keeps_running,
    every_kind_of_ledger_applies_its_sources_messages_once_and_in_order,
    an_agent_takes_no_forged_delivery,
    a_payment_leaves_once_if_and_only_if_it_was_confirmed,
    a_repeat_gets_the_first_answer,
    payments_leave_in_the_order_in_which_they_were_made,
    every_outcome_is_the_destinations_own,
    a_database_lists_what_arrived_once_and_in_order,
    a_listener_misses_no_row_and_no_row_is_lost,
    refused_and_returned_transfers_come_back_in_full,
    every_balance_is_the_sum_of_its_payments_and_value_is_conserved,
    positions_equal_the_clients_own_sums,
    a_cap_of_zero_lets_no_value_through,
    proofs_from_before_and_after_a_join_verify_offline,
    payments_reach_a_database_within_ten_seconds,
]
