"""False blocks, deliveries, proofs and receipts."""

from ..api import HERE, TAKEN
from ..checks import durability, lanes, trail
from ..formats import Acknowledged, Adoption, Delivery, flip
from ..verification import quorum
from .registry import a_run, an_order, caught_by, swap


def recertify(history, **fields):
    _, block, delivery = a_run(history)
    swap(block.submissions, delivery, delivery._replace(certificate=delivery.certificate._replace(**fields)))


@caught_by(lanes.only_certified_final_messages_are_applied)
def a_signer_is_missing(history):
    _, bitmap, groups, _ = a_run(history).delivery.certificate
    if bitmap:
        return recertify(history, bitmap=bytes([bitmap[0] & bitmap[0] - 1]) + bitmap[1:])
    singly = tuple(group._replace(signatures=(vote,)) for group in groups for vote in group.signatures)
    recertify(history, signature=singly[: quorum(len(history.genesis.committee)) - 1])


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


@caught_by(lanes.invalid_deliveries_are_never_taken)
def no_trail_is_offered(history):
    history.timed = True
    history.notes["trick"] = [note for note in history.notes["trick"] if note[1] != "trail"]


@caught_by(lanes.the_verifier_takes_true_proofs_and_no_others)
def an_altered_proof_verifies(history):
    history.notes["verified"] = [(time, altered, 0) for time, altered, _ in history.notes["verified"]]


@caught_by(lanes.a_message_proof_needs_only_genesis)
def a_proof_has_another_root(history):
    time, name, data = history.notes["proof"][0]
    history.notes["proof"][0] = time, name, flip(data, 62)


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
    history.chains[0][-1].entries.append(Acknowledged(1, 1, history.tip(1).applied[0].size))


def reshape(history, **fields):
    block = history.arrivals[1, 0][-1].block
    swap(history.chains[0], block, block._replace(outline=block.outline._replace(**fields)))


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_block_has_another_parent(history):
    reshape(history, parent=history.tip(0).block)


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_block_has_other_items(history):
    reshape(history, ids=[bytes(33)])


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_block_is_too_large(history):
    reshape(history, transaction_bytes=(4 << 20) + 1)


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_blocks_whole_encoding_is_too_large(history):
    reshape(history, size=(24 << 20) + 1)


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_block_has_too_many_submissions(history):
    a_run(history).block.submissions.extend([a_run(history).delivery] * 96)


@caught_by(trail.blocks_descend_and_keep_their_limits)
def a_header_is_older_than_its_block(history):
    reshape(history, time_ms=history.tip(0).time_ms + 1)


@caught_by(trail.blocks_descend_and_keep_their_limits)
def an_outcome_has_no_transaction(history):
    block, outcome = an_order(history)
    swap(block.entries, outcome, outcome._replace(id=bytes(32)))


@caught_by(trail.the_trail_lists_each_checkpoint)
def a_cut_with_news_is_no_checkpoint(history):
    chain = history.chains[0]
    chain[:] = [block._replace(outline=block.outline._replace(cut=1, greetings=(1,))) for block in chain]


@caught_by(trail.the_trail_lists_each_checkpoint)
def the_trail_is_of_another_branch(history):
    block = next(block for block in history.chains[0] if block.finality.header.cut)
    header = block.finality.header._replace(block=bytes(32))
    swap(history.chains[0], block, block._replace(finality=block.finality._replace(header=header)))


@caught_by(trail.the_trail_lists_each_checkpoint)
def a_trail_is_delivered(history):
    a_run(history).block.entries.append(a_run(history).entry._replace(source=1))


@caught_by(lanes.an_adoption_reopens_exactly_what_was_forged, "fork")
def an_adoption_lacks_its_last_page(history):
    is_last = lambda item: isinstance(item, Adoption) and item.resumption[1].start > item.resumption[0]
    for block in history.chains[0]:
        block.submissions[:] = [item for item in block.submissions if not is_last(item)]


@caught_by(lanes.lanes_apply_once_and_in_order, "fork")
def an_adoption_leaves_the_cursor_after_the_forgeries(history):
    block = next(block for block in history.chains[0] if block.finality.header.adopted[1])
    before = history.header(0, block.finality.header.height - 1)
    header = block.finality.header._replace(applied=before.applied)
    swap(history.chains[0], block, block._replace(finality=block.finality._replace(header=header)))
