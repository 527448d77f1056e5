"""False answers from the gateway."""

import json

from ..checks import accountability, gateway, lanes, read_consistency, statuses
from ..formats import flip
from .registry import caught_by, swap


def reword(history, kind, change):
    """Changes each of the gateway's answers of one kind."""
    for note in list(history.notes[kind]):
        time, subject, code, body, wall = note
        change(told := json.loads(body))
        swap(history.notes[kind], note, (time, subject, code, json.dumps(told), wall))


def retell(history, kind, stage, **fields):
    """Changes one step of each status."""
    reword(history, kind, lambda told: [step.update(fields) for step in told["timeline"] if step["stage"] == stage])


@caught_by(statuses.a_transactions_status_is_its_blocks)
def a_transaction_is_final_at_another_height(history):
    retell(history, "transaction status", "final", height=0)


@caught_by(statuses.a_transactions_status_is_its_blocks)
def a_transaction_arrives_before_it_is_sent(history):
    retell(history, "transaction status", "submitted", time_ms=history.header(0, 1).time_ms - 1000)


@caught_by(statuses.a_messages_stages_are_its_blocks)
def a_message_is_applied_at_another_time(history):
    retell(history, "message status", "applied", time_ms=history.tip(0).time_ms + 1)


@caught_by(statuses.a_messages_stages_are_its_blocks)
def a_message_is_certified_before_it_is_final(history):
    retell(history, "message status", "certified", time_ms=history.header(0, 1).time_ms - 1000)


@caught_by(statuses.a_messages_stages_are_its_blocks)
def a_message_is_acknowledged_in_another_block(history):
    retell(history, "message status", "acknowledged", height=1)


@caught_by(statuses.a_transactions_status_is_its_blocks)
def no_status_is_asked(history):
    history.notes["transaction status"].clear()


@caught_by(statuses.a_transactions_status_is_its_blocks, "fork")
def a_transaction_arrives_after_it_is_final(history):
    history.timed = True
    retell(history, "transaction status", "submitted", time_ms=int(1000 * history.notes["transaction status"][0][-1]))


@caught_by(statuses.a_transactions_status_is_its_blocks, "fork")
def replicas_that_never_stopped_forget(history):
    history.timed = True
    forget = lambda told: told["timeline"][0].update(clock="bound", time_ms=told["timeline"][1]["time_ms"])
    reword(history, "transaction status", forget)


@caught_by(statuses.a_transactions_status_is_its_blocks)
def a_rejection_is_told_as_accepted(history):
    reword(history, "transaction status", lambda told: told["receipt"].update(outcome="accepted"))


@caught_by(statuses.a_messages_stages_are_its_blocks, "repairs")
def a_refund_that_became_a_claim_is_called_refused(history):
    def refuse(told):
        if told["body"]["kind"] == "refund" and told["stage"] == "resolved":
            told["stage"] = told["timeline"][-3]["stage"] = "refused"
            told["timeline"].pop()

    reword(history, "message status", refuse)


@caught_by(statuses.a_messages_stages_are_its_blocks)
def a_timeline_runs_backwards(history):
    reword(history, "message status", lambda told: told["timeline"].reverse())


@caught_by(statuses.a_messages_stages_are_its_blocks)
def a_message_is_told_with_another_amount(history):
    reword(history, "message status", lambda told: told["body"].update(amount=0))


@caught_by(statuses.a_messages_stages_are_its_blocks)
def a_refusal_is_left_out_of_its_receipt(history):
    reword(history, "message status", lambda told: told["receipt"].update(refusals=[]))


@caught_by(gateway.sending_again_gives_the_same_receipt)
def a_receipts_bytes_prove_nothing(history):
    reword(history, "sent again", lambda told: told.update(receipt=flip(bytes.fromhex(told["receipt"])).hex()))


@caught_by(gateway.a_stream_of_receipts_has_no_gap)
def a_stream_skips_a_receipt(history):
    time, subject, code, body, wall = history.notes["stream"][0]
    history.notes["stream"][0] = time, subject, code, body[body.index(b"event: receipt", body.index(b"data:")) :], wall


@caught_by(gateway.the_gateway_invents_nothing_and_gives_nothing_away)
def a_stranger_gets_at_the_faucet(history):
    history.notes["faucet"].append((0, "transfers", 200, b"{}", 0))


def a_probe(history):
    return next(note for note in history.notes["message probe"] if note[3] == read_consistency.FOUND)


@caught_by(read_consistency.not_yet_never_follows_a_receipt)
def a_payment_that_was_made_is_not_yet(history):
    history.notes["message probe"].append((*a_probe(history)[:3], 404, b"{}"))


@caught_by(read_consistency.a_receipt_is_of_the_senders_own_bytes)
def a_true_message_is_said_to_be_displaced(history):
    history.notes["message probe"].append((*a_probe(history)[:3], read_consistency.DISPLACED, b"{}"))


@caught_by(read_consistency.a_receipt_is_of_the_senders_own_bytes)
def a_receipt_is_of_other_bytes(history):
    *start, body = a_probe(history)
    told = json.loads(body)
    told["excerpt"] = flip(bytes.fromhex(told["excerpt"]), 20).hex()
    history.notes["message probe"].append((*start, json.dumps(told)))


@caught_by(read_consistency.without_a_quorum_the_gateway_denies_nothing, "outage")
def two_replicas_of_four_say_not_yet(history):
    _, ledger, path, asked, *_ = history.notes["doubt"][0]
    history.notes["doubt"].append((asked + 0.1, ledger, path, asked, read_consistency.DENIED, b"{}"))


@caught_by(read_consistency.an_account_is_never_older_than_a_receipt)
def an_account_is_shown_as_before_its_payment(history):
    *start, nonce, code, _ = next(note for note in history.notes["account probe"] if note[4] == read_consistency.FOUND)
    history.notes["account probe"].append((*start, nonce, code, json.dumps(dict(next_nonce=nonce))))


@caught_by(lanes.any_message_can_be_proved_with_one_aggregate, "outage")
def an_aggregate_proves_other_bytes(history):
    reword(history, "aggregate", lambda told: told.update(proof=flip(bytes.fromhex(told["proof"]), -9).hex()))


@caught_by(accountability.exported_evidence_needs_only_genesis, "fork")
def evidence_is_listed_without_one_of_the_guilty(history):
    reword(history, "evidence", lambda told: [it.update(validators=it["validators"][1:]) for it in told["items"]])


@caught_by(accountability.exported_evidence_needs_only_genesis, "fork")
def the_gateway_hides_evidence(history):
    reword(history, "evidence", lambda told: told["items"].clear())
