"""Each check is a function of a history and a tally, named for the claim that it tests."""

from ..mixed.history import MixedHistory
from . import (
    accountability,
    balances,
    budgets,
    durability,
    forms,
    gateway,
    lanes,
    limits,
    liveness,
    mixed,
    read_consistency,
    statuses,
    trail,
)

CHECKS = [
    lanes.only_certified_final_messages_are_applied,
    lanes.lanes_apply_once_and_in_order,
    durability.receipts_prove_what_the_ledger_keeps,
    liveness.messages_arrive_within_ten_seconds,
    accountability.conflicting_certificates_name_the_guilty,
    durability.each_ledger_has_one_final_chain,
    durability.nothing_is_confirmed_before_it_is_kept,
    lanes.invalid_deliveries_are_never_taken,
    accountability.honest_validators_sign_only_what_is_final,
    accountability.evidence_is_valid_and_spares_the_honest,
    accountability.only_a_convicted_source_is_frozen,
    accountability.committees_change_by_handover,
    balances.transactions_count_once_and_only_if_signed,
    balances.messages_arrive_as_sent_and_refusals_are_refunded,
    balances.accounts_and_contracts_hold_what_they_were_sent,
    balances.value_is_conserved,
    liveness.nothing_is_left_behind,
    liveness.the_full_load_is_carried,
    lanes.a_message_proof_needs_only_genesis,
    liveness.an_operators_commands_work_at_the_first_try,
    trail.blocks_descend_and_keep_their_limits,
    trail.the_trail_lists_each_checkpoint,
    statuses.a_transactions_status_is_its_blocks,
    statuses.a_messages_stages_are_its_blocks,
    gateway.sending_again_gives_the_same_receipt,
    gateway.a_stream_of_receipts_has_no_gap,
    gateway.the_gateway_invents_nothing_and_gives_nothing_away,
    lanes.the_verifier_takes_true_proofs_and_no_others,
    liveness.a_freeze_reaches_every_ledger_within_two_seconds,
    read_consistency.not_yet_never_follows_a_receipt,
    read_consistency.a_receipt_is_of_the_senders_own_bytes,
    limits.a_lane_keeps_to_its_cap_and_its_pause,
    budgets.a_source_sends_at_most_the_budget_and_one_burst,
    budgets.a_sponsor_over_its_share_waits_and_keeps_its_nonce,
    budgets.a_receipt_says_what_each_call_burned,
    read_consistency.without_a_quorum_the_gateway_denies_nothing,
    read_consistency.an_account_is_never_older_than_a_receipt,
    liveness.the_public_is_served_unless_a_node_is_closed,
    liveness.every_replica_leads_in_its_turn,
    lanes.any_message_can_be_proved_with_one_aggregate,
    accountability.exported_evidence_needs_only_genesis,
    accountability.a_void_proposal_gets_no_vote,
    lanes.an_adoption_reopens_exactly_what_was_forged,
    balances.a_source_learns_only_true_outcomes,
    *mixed.CHECKS,
    forms.a_header_has_the_form_of_its_committees_rules,
    forms.a_lane_log_leaves_out_no_event_and_no_number,
]


class Tally:
    """What one check found in one record."""

    def __init__(self):
        self.compared, self.violations, self.figures = 0, [], ""

    def expect(self, condition, *complaint):
        self.compared += 1
        if not condition:
            self.violations.append(" ".join(map(str, complaint)))
        return bool(condition)

    def verify(self, what, rule, *arguments):
        """Applies a rule from `verification`, and gives its result if it holds."""
        self.compared += 1
        try:
            return rule(*arguments)
        except (ValueError, RuntimeError) as error:
            self.violations.append(f"{what}: {error}")


def tally(check, history):
    found = Tally()
    if isinstance(history, MixedHistory):
        applies = check in mixed.CHECKS and ("done" in history.scenes or check is mixed.the_mixed_network_keeps_running)
    else:
        applies = check not in mixed.CHECKS and (history.chains or check is liveness.nothing_is_left_behind)
    if applies:
        check(history, found)
    return found
