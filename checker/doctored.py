"""Proof that each check can fail: ways to falsify a true record, each of which its check must notice."""

import json
import multiprocessing
import sys

from .api import HERE, TAKEN
from .checks import accountability, books, durability, lanes, liveness, statuses, tally, trail
from .formats import ACCEPTED, Acknowledged, Applied, Delivery, Frozen, Outcome

DOCTORS = []


def caught_by(check, play="liars"):
    return lambda doctor: DOCTORS.append((check, play, doctor))


def unnoticed(history, play):
    """The names of the falsifications of this record that add no violation."""

    def attempt(check, doctor):
        before = set(tally(check, history).violations)
        doctor(history)
        history.index()
        sys.exit(not set(tally(check, history).violations) - before)

    for check, _, doctor in (row for row in DOCTORS if row[1] == play):
        copy = multiprocessing.get_context("fork").Process(target=attempt, args=(check, doctor))
        copy.start()
        copy.join()
        if copy.exitcode:
            yield doctor.__name__


def flip(data, at=-1):
    data = bytearray(data)
    data[at] ^= 1
    return bytes(data)


def a_run(history):
    return history.arrivals[0, 1][len(history.arrivals[0, 1]) // 2]


def swap(items, old, new):
    items[:] = [new if item is old else item for item in items]


def recertify(history, **fields):
    _, block, delivery = a_run(history)
    swap(block.submissions, delivery, delivery._replace(certificate=delivery.certificate._replace(**fields)))


def an_order(history):
    """An accepted transaction of one of our own accounts, and its block."""
    found = ((block, entry) for block in history.chains[0] for entry in block.entries if isinstance(entry, Outcome))
    return next((b, e) for b, e in found if (0, e.account) in history.accounts and e.verdict == ACCEPTED)


@caught_by(lanes.only_certified_final_messages_are_applied)
def a_signer_is_missing(history):
    bitmap = a_run(history).delivery.certificate.bitmap
    recertify(history, bitmap=bytes([bitmap[0] & bitmap[0] - 1]) + bitmap[1:])


@caught_by(lanes.only_certified_final_messages_are_applied)
def a_certificate_has_another_signature(history):
    recertify(history, signature=history.arrivals[1, 0][0].delivery.certificate.signature)


@caught_by(lanes.only_certified_final_messages_are_applied)
def a_certified_block_was_never_final(history):
    del history.chains[0][a_run(history).entry.certified - 1 :]
    history.announced.clear()


@caught_by(lanes.only_certified_final_messages_are_applied)
def a_body_is_altered(history):
    _, block, (certificate, excerpt) = run = a_run(history)
    swap(block.submissions, run.delivery, Delivery(certificate, excerpt._replace(packed=flip(excerpt.packed))))


@caught_by(lanes.only_certified_final_messages_are_applied, "fork")
def a_forgery_is_not_the_checkers_own(history):
    history.forged.clear()


@caught_by(lanes.lanes_apply_once_and_in_order)
def a_run_is_applied_twice(history):
    a_run(history).block.entries.append(a_run(history).entry)


@caught_by(lanes.lanes_apply_once_and_in_order)
def a_run_is_skipped(history):
    a_run(history).block.entries.remove(a_run(history).entry)


@caught_by(lanes.lanes_apply_once_and_in_order)
def two_runs_change_places(history):
    first, later = history.arrivals[0, 1][0], a_run(history)
    swap(first.block.entries, first.entry, later.entry), swap(later.block.entries, later.entry, first.entry)


@caught_by(lanes.invalid_deliveries_are_never_taken)
def a_tampered_delivery_is_taken(history):
    history.notes["trick"].append((0, "tamper", "ledger/0/0", TAKEN))


@caught_by(lanes.a_message_proof_needs_only_genesis)
def a_proof_has_another_root(history):
    time, name, data = history.notes["proof"][0]
    history.notes["proof"][0] = time, name, flip(data, 60)


@caught_by(durability.each_ledger_has_one_final_chain)
def a_block_has_too_few_signers(history):
    block = history.chains[0][1]
    history.chains[0][1] = block._replace(finality=block.finality._replace(approvals=block.finality.approvals[:2]))


@caught_by(durability.each_ledger_has_one_final_chain)
def an_entry_is_hidden(history):
    a_run(history).block.leaves.pop()


@caught_by(durability.receipts_prove_what_the_ledger_keeps, "outage")
def a_receipt_is_lost_in_a_crash(history):
    history.at_rest("Lookup")[0].reply.held = 0


@caught_by(durability.receipts_prove_what_the_ledger_keeps)
def a_receipt_is_altered(history):
    reply = next(answer.reply for answer in history.answers["Lookup"] if answer.reply.held == HERE)
    reply.entry = flip(reply.entry, 20)


@caught_by(durability.nothing_is_confirmed_before_it_is_kept, "outage")
def a_replica_restarts_in_the_past(history):
    history.announced.append(history.announced[0])


@caught_by(durability.nothing_is_confirmed_before_it_is_kept)
def an_acknowledgement_comes_early(history):
    history.chains[0][-1].entries.append(Acknowledged(1, 1, history.tip(1).applied[0]))


@caught_by(accountability.conflicting_certificates_name_the_guilty, "fork")
def a_ledger_keeps_no_evidence(history):
    for answer in history.at_rest("Evidence"):
        if answer.ledger == 2:
            del answer.reply.evidence[:]


@caught_by(accountability.evidence_is_valid_and_spares_the_honest, "fork")
def an_honest_validator_is_named(history):
    history.stolen.clear()


@caught_by(accountability.evidence_is_valid_and_spares_the_honest, "fork")
def evidence_is_altered(history):
    pieces = next(answer.reply.evidence for answer in history.at_rest("Evidence") if answer.reply.evidence)
    pieces[0] = flip(pieces[0], 50)


@caught_by(accountability.honest_validators_sign_only_what_is_final)
def an_honest_validator_signs_a_falsehood(history):
    node, vote = next(vote for vote in history.votes if vote[0] not in history.impostors)
    history.votes.append((node, flip(vote, 50)))


@caught_by(accountability.only_a_convicted_source_is_frozen)
def tolerated_liars_freeze_a_lane(history):
    history.chains[1][-1].entries.append(Frozen(0))


@caught_by(accountability.only_a_convicted_source_is_frozen, "fork")
def a_frozen_lane_goes_on(history):
    block = next(block for block in history.chains[1] if any(isinstance(entry, Frozen) for entry in block.entries))
    block.entries.append(a_run(history).entry)


@caught_by(accountability.committees_change_by_handover, "outage")
def a_committee_sits_without_a_handover(history):
    del history.at_rest("Handovers")[0].reply.certified[:]


@caught_by(books.transactions_count_once_and_only_if_signed)
def a_nonce_works_twice(history):
    block, outcome = an_order(history)
    block.entries.append(outcome)


@caught_by(books.transactions_count_once_and_only_if_signed)
def a_bad_signature_counts(history):
    _, outcome = an_order(history)
    history.sent[outcome.id] = flip(history.sent[outcome.id])


@caught_by(books.messages_arrive_as_sent_and_refusals_are_refunded)
def another_message_arrives(history):
    _, outcome = an_order(history)
    history.sent[outcome.id] = flip(history.sent[outcome.id], 64)


@caught_by(books.messages_arrive_as_sent_and_refusals_are_refunded)
def refusals_go_unreported(history):
    for block in (block for chain in history.chains.values() for block in chain):
        block.entries[:] = [e._replace(refusals=()) if isinstance(e, Applied) else e for e in block.entries]


@caught_by(books.accounts_and_contracts_hold_what_they_were_sent)
def an_account_gains_a_unit(history):
    history.at_rest("Account")[0].reply.balances[0] += 1


@caught_by(books.accounts_and_contracts_hold_what_they_were_sent)
def a_notice_is_lost(history):
    del next(answer.reply.notices for answer in history.at_rest("Notices") if answer.reply.notices)[0]


@caught_by(books.value_is_conserved)
def a_unit_is_minted(history):
    history.at_rest("Balances")[0].reply.balances[0] += 1


@caught_by(liveness.messages_arrive_within_ten_seconds)
def one_ledger_is_a_minute_late(history):
    history.notes["began"] = [(0, True, 0)]
    history.announced = [(time + 60 * (f.header.ledger == 1), node, f) for time, node, f in history.announced]


@caught_by(liveness.the_full_load_is_carried)
def twice_the_load_was_offered(history):
    history.notes["began"] = [(0, True, 2 * history.notes["began"][0][2])]


@caught_by(liveness.nothing_is_left_behind)
def the_last_run_never_arrives(history):
    entry, block, _ = history.arrivals[0, 1][-1]
    block.entries.remove(entry)


@caught_by(liveness.an_operators_commands_work_at_the_first_try)
def a_command_fails(history):
    history.notes["command"].append((0, ["committee", "approve"], 1, b"", b""))


def reshape(history, **fields):
    block = next(block for block in history.chains[0][1:] if not block.submissions)
    swap(history.chains[0], block, block._replace(outline=block.outline._replace(**fields)))


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_block_has_another_parent(history):
    reshape(history, parent=history.tip(0).block)


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_block_has_other_items(history):
    reshape(history, hashed=history.chains[0][0].outline.hashed)


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_block_is_too_large(history):
    reshape(history, items=8193)


@caught_by(trail.the_trail_lists_each_checkpoint)
def the_trail_is_of_another_branch(history):
    block = next(block for block in history.chains[0] if block.finality.header.cut)
    header = block.finality.header._replace(block=bytes(32))
    swap(history.chains[0], block, block._replace(finality=block.finality._replace(header=header)))


@caught_by(trail.the_trail_lists_each_checkpoint)
def a_trail_is_delivered(history):
    a_run(history).block.entries.append(a_run(history).entry._replace(source=1))


def retell(history, kind, stage, **fields):
    """Changes one step of a status."""
    note = next(note for note in history.notes[kind] if f'"stage":"{stage}"'.encode() in note[3])
    time, subject, code, body, wall = note
    status = json.loads(body)
    next(step for step in status["timeline"] if step["stage"] == stage).update(fields)
    swap(history.notes[kind], note, (time, subject, code, json.dumps(status), wall))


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
