"""False evidence, votes, committees and accounts."""

from ..checks import accountability, balances
from ..formats import ACCEPTED, REJECTED, Applied, Frozen, Outcome, Settled, flip, read
from .registry import a_run, an_order, caught_by, swap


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


@caught_by(accountability.evidence_is_valid_and_spares_the_honest)
def an_equivocator_goes_unnamed(history):
    history.timed = True
    for answer in history.at_rest("Evidence"):
        del answer.reply.evidence[:]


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


@caught_by(balances.transactions_count_once_and_only_if_signed)
def a_nonce_works_twice(history):
    block, outcome = an_order(history)
    block.entries.append(outcome)


@caught_by(balances.transactions_count_once_and_only_if_signed)
def a_bad_signature_counts(history):
    _, outcome = an_order(history)
    history.sent[outcome.id] = flip(history.sent[outcome.id])


@caught_by(balances.transactions_count_once_and_only_if_signed)
def transactions_count_after_their_deadline(history):
    for block in (block for chain in history.chains.values() for block in chain):
        for entry in block.entries:
            if isinstance(entry, Outcome) and entry.id in history.sent:
                if read("transaction", history.sent[entry.id]).deadline_ms and entry.verdict == REJECTED:
                    swap(block.entries, entry, entry._replace(verdict=ACCEPTED, detail=()))


@caught_by(balances.messages_arrive_as_sent_and_refusals_are_refunded)
def another_message_arrives(history):
    _, outcome = an_order(history)
    data = history.sent[outcome.id]
    recipient = 59 if read("transaction", data).deadline_ms is None else 67  # the first byte of its address
    history.sent[outcome.id] = flip(data, recipient)


@caught_by(balances.messages_arrive_as_sent_and_refusals_are_refunded)
def refusals_go_unreported(history):
    for block in (block for chain in history.chains.values() for block in chain):
        block.entries[:] = [e._replace(refusals=()) if isinstance(e, Applied) else e for e in block.entries]


@caught_by(balances.a_source_learns_only_true_outcomes)
def a_source_takes_a_refusal_for_a_delivery(history):
    for block in (block for chain in history.chains.values() for block in chain):
        block.entries[:] = [e._replace(reason=None) if isinstance(e, Settled) else e for e in block.entries]


@caught_by(balances.accounts_and_contracts_hold_what_they_were_sent)
def an_account_gains_a_unit(history):
    reply = history.at_rest("Account")[0].reply
    reply.balances = flip(reply.balances, 15)


@caught_by(balances.accounts_and_contracts_hold_what_they_were_sent)
def a_notice_is_lost(history):
    del next(answer.reply.notices for answer in history.at_rest("Notices") if answer.reply.notices)[0]


@caught_by(balances.value_is_conserved)
def a_unit_is_minted(history):
    reply = history.at_rest("Balances")[0].reply
    reply.balances = flip(reply.balances, 15)


@caught_by(accountability.a_void_proposal_gets_no_vote, "outage")
def an_expired_proposal_gets_a_vote(history):
    *start, proposal, report = history.notes["void proposal"][-1]
    history.notes["void proposal"].append((*start, proposal, report[:-2] + b"\1" + bytes(4) + proposal + bytes(97)))


@caught_by(accountability.a_void_proposal_gets_no_vote, "outage")
def a_client_gets_its_proposal_taken(history):
    history.notes["void proposal"] += [(0, "from no member", *note[2:]) for note in history.notes["void proposal"]]
