"""False rows, answers, blocks and proofs in the record of the mixed play."""

import json
from decimal import Decimal

from ..api import TAKEN
from ..checks import mixed as checks
from ..formats import flip
from ..mixed import DATABASES, JPY, NEWCOMER, Payment
from ..mixed.history import runs_in
from .registry import caught_by, swap


def noticed_by(check):
    return caught_by(check, "mixed")


def first(history, kind, condition=lambda *_: True):
    return next(note for note in history.notes[kind] if condition(*note[1:]))


def edit(history, kind, note, at, value):
    swap(history.notes[kind], note, (*note[:at], value, *note[at + 1 :]))


def a_row(history, view, **columns):
    return next(row for row in history.tables[0, view] if columns.items() <= row.items())


def a_commit(history):
    """A committed transaction whose first payment is a transfer that was delivered."""
    delivered = set(history.delivered_transfers())
    return first(history, "sql answer", lambda purpose, batch, *_: purpose == "pay" and batch[0] in delivered)


def a_block_that_applied(history):
    applies = lambda *block: any(run.end > run.start for run in runs_in(*block))
    return first(history, "events", lambda ledger, *block: ledger in DATABASES and applies(*block))


@noticed_by(checks.the_mixed_network_keeps_running)
def an_agent_ends_by_itself(history):
    history.notes["died"].append((0, "ledger/0/0", 101))


@noticed_by(checks.every_kind_of_ledger_applies_its_sources_messages_once_and_in_order)
def a_step_is_applied_twice(history):
    history.notes["events"].insert(0, a_block_that_applied(history))


@noticed_by(checks.every_kind_of_ledger_applies_its_sources_messages_once_and_in_order)
def a_step_has_a_bad_signature(history):
    block = a_block_that_applied(history)
    edit(history, "events", block, 2, flip(block[2], -40))


@noticed_by(checks.an_agent_takes_no_forged_delivery)
def an_agent_takes_a_forgery(history):
    history.notes["trick"].append((0, "too few signers", "ledger/0/0", TAKEN))


@noticed_by(checks.a_payment_leaves_once_if_and_only_if_it_was_confirmed)
def a_commit_is_lost(history):
    time, purpose, batch, ids, _ = a_commit(history)
    history.notes["sql answer"].append((time, purpose, [Payment(*batch[0])._replace(reference="lost")], ids, None))


@noticed_by(checks.a_payment_leaves_once_if_and_only_if_it_was_confirmed)
def a_payment_leaves_after_a_rollback(history):
    edit(history, "sql answer", a_commit(history), 1, "rollback")


@noticed_by(checks.a_payment_leaves_once_if_and_only_if_it_was_confirmed)
def another_amount_leaves(history):
    batch = a_commit(history)[2]
    batch[0] = Payment(*batch[0])._replace(amount=1000)


@noticed_by(checks.a_repeat_gets_the_first_answer)
def a_repeat_gets_a_new_id(history):
    first(history, "sql answer", lambda purpose, *_: purpose == "repeat")[3][0] += 1


@noticed_by(checks.a_repeat_gets_the_first_answer)
def a_key_is_reused_with_other_contents(history):
    edit(history, "sql answer", first(history, "sql answer", lambda purpose, *_: purpose == "conflict"), 4, None)


@noticed_by(checks.payments_leave_in_the_order_in_which_they_were_made)
def a_later_payment_overtakes(history):
    reference = Payment(*a_commit(history)[2][0]).reference
    attempt = first(history, "attempt", lambda _, batch: Payment(*batch[0]).reference == reference)
    edit(history, "attempt", attempt, 0, history.scenes["done"])


@noticed_by(checks.every_outcome_is_the_destinations_own)
def a_refused_send_is_shown_as_delivered(history):
    send = a_row(history, "sends", status="refused")
    for row in send, a_row(history, "outcomes", send=send["id"]):
        row.update(status="delivered", reason=None)


@noticed_by(checks.every_outcome_is_the_destinations_own)
def the_gateway_calls_a_delivered_payment_refused(history):
    name = history.message_of(history.delivered_transfers()[0]).name
    history.notes["status"].append((0, name, 200, json.dumps(dict(stage="refused", source_outcome=None))))


@noticed_by(checks.a_database_lists_what_arrived_once_and_in_order)
def a_payment_is_received_twice(history):
    history.tables[0, "received"].append(a_row(history, "received", kind="transfer"))


@noticed_by(checks.a_listener_misses_no_row_and_no_row_is_lost)
def a_listener_misses_a_row(history):
    history.notes["followed"].pop(10)


@noticed_by(checks.a_listener_misses_no_row_and_no_row_is_lost)
def a_row_is_lost_after_it_was_read(history):
    history.tables[0, "outcomes"].pop(10)


@noticed_by(checks.refused_and_returned_transfers_come_back_in_full)
def a_refund_is_short(history):
    row = a_row(history, "received", kind="refund", asset="EUR")
    row["amount"] = Decimal(row["amount"]) - Decimal("0.01")


@noticed_by(checks.every_balance_is_the_sum_of_its_payments_and_value_is_conserved)
def a_database_creates_a_mile(history):
    history.notes["balances"].append((0, 0, 99, dict(MILES="1")))


@noticed_by(checks.every_balance_is_the_sum_of_its_payments_and_value_is_conserved)
def a_yen_goes_to_another_account(history):
    for account, change in (0, -1), (1, 1):
        history.notes["balances"].append((0, 0, account, dict(JPY=history.balances[0, account, JPY] + change)))


@noticed_by(checks.positions_equal_the_clients_own_sums)
def a_position_is_off_by_one(history):
    shown = json.loads(history.notes["final positions"][0][1])
    shown["positions"][0]["owed"] = str(Decimal(shown["positions"][0]["owed"]) + 1)
    history.notes["final positions"] = [(0, json.dumps(shown))]


@noticed_by(checks.a_cap_of_zero_lets_no_value_through)
def yen_reach_the_newcomer(history):
    batch = a_commit(history)[2]
    batch[0] = Payment(*batch[0])._replace(destination=NEWCOMER, asset=JPY)


@noticed_by(checks.proofs_from_before_and_after_a_join_verify_offline)
def the_join_makes_an_old_proof_invalid(history):
    edit(history, "proof", first(history, "proof", lambda when, *_: when == "before the join"), 4, 1)


@noticed_by(checks.proofs_from_before_and_after_a_join_verify_offline)
def an_altered_proof_verifies(history):
    edit(history, "proof", first(history, "proof"), 6, 0)


@noticed_by(checks.payments_reach_a_database_within_ten_seconds)
def payments_arrive_a_minute_late(history):
    history.timed = True
    history.notes["followed"] = [(time + 60, *rest) for time, *rest in history.notes["followed"]]
