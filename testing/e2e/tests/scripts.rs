//! Runs the scripts of `testing/regressions`, each of which shows one bug on real processes.
//!
//! A script exits with 0 if the system is right, with 1 for its bug, and with 2 if its set-up
//! failed. While a bug is open, its test is marked `should_panic` with the words that the script
//! prints for that bug. The test then fails if the script passes, or fails for another reason.
//!
//! Some open bugs show only if they win a race, or as a time that depends on the machine. Their
//! tests end in `or "words"`, and may pass. They still fail for any other reason.
#![allow(clippy::unwrap_used)]

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;

/// Runs a script, given as its path under `testing/regressions` and its arguments. It must pass,
/// unless it fails with the `excused` words.
fn run(line: &str, excused: Option<&str>) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let folder = root.join("testing/regressions");
    let python = folder.join(".venv/bin");
    assert!(python.exists(), "run testing/regressions/venv.sh first");

    // The scripts look for the two programs side by side, under their usual names.
    let work = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&work, PermissionsExt::from_mode(0o755)).unwrap();
    let [tidewater, harness] = ["tidewater", "tidewater-harness"].map(|it| work.path().join(it));
    symlink(env!("CARGO_BIN_EXE_e2e_tidewater"), &tidewater).unwrap();
    symlink(env!("CARGO_BIN_EXE_e2e_harness"), &harness).unwrap();

    let mut words = line.split_whitespace();
    let script = folder.join(words.next().unwrap());
    let is_python = script.extension().is_some_and(|it| it == "py");
    let path = format!("{}:{}:/usr/sbin", python.display(), std::env::var("PATH").unwrap());
    // A file and not a pipe, which a process that the script leaves behind would keep open.
    let log = work.path().join("output");
    let output = std::fs::File::create(&log).unwrap();
    let status = Command::new(if is_python { "python" } else { "bash" })
        .arg(&script)
        .args(words)
        .current_dir(script.parent().unwrap())
        .env_remove("TIDEWATER_DIR")
        .env("PATH", path)
        .env("PYTHONPATH", root.join("sdk/python/src"))
        .env("TIDEWATER_BIN", tidewater)
        .env("TIDEWATER_HARNESS", harness)
        .env("TIDEWATER_SOURCE", root)
        .stdout(output.try_clone().unwrap())
        .stderr(output)
        .status()
        .unwrap();

    let printed = String::from_utf8_lossy(&std::fs::read(log).unwrap()).into_owned();
    if status.code() == Some(1) {
        assert!(excused.is_some_and(|it| printed.contains(it)), "{line} failed:\n{printed}");
    } else {
        // The output stays out of this message, so that a failed set-up never passes for a known bug.
        println!("{printed}");
        assert!(status.success(), "{line} could not run: {status}");
    }
}

/// Declares a test for each `claim: "script and arguments";`.
macro_rules! scripts {
    ($($(#[$mark:meta])* $claim:ident: $line:literal $(or $excused:literal)?;)*) => {
        $(
            $(#[$mark])*
            #[test]
            fn $claim() {
                crate::run($line, None$(.or(Some($excused)))?);
            }
        )*
    };
}

// The bugs that are fixed.
scripts! {
    // clients-13
    a_stream_from_a_database_keeps_up:
        "clients/stream_falls_behind.py";
    // plain-5
    a_burst_of_lost_races_is_answered_in_time:
        "plain/lost_races.py";
    // known-17
    one_address_shuts_nobody_else_out_of_a_gateway:
        "plain/one_caller_fills_gateway.py";
    // safety-20, safety-21, safety-22, safety-25, stall-20
    an_earlier_releases_busy_network_is_refused_and_left_as_it_was:
        "governors/earlier_network.py busy";
    // safety-23, safety-26
    an_earlier_releases_quiet_network_is_upgraded_and_its_laggard_agrees:
        "governors/earlier_network.py quiet";
    // governors-69
    an_adoption_that_skips_a_restore_passes_over_no_payment:
        "governors/skipped_restore.py";
    // governors-70
    a_backup_that_an_earlier_restore_abandoned_pays_nothing_twice:
        "governors/abandoned_backup.py";
    // governors-71
    no_governor_has_later_refunds_dropped:
        "governors/edited_answers_end.py";
    // clients-65
    the_faucet_names_an_account_that_it_could_not_fund:
        "clients/faucet_names_account.py";
    // clients-66
    a_payment_that_became_a_claim_is_not_called_failed:
        "database/restored_claim_status.py";
    // governors-91
    a_payment_does_not_get_the_receipt_of_an_equal_one_that_a_restore_lost:
        "governors/receipt_of_a_lost_payment.py";
    // governors-92
    a_refunded_payment_stays_refunded_after_its_destinations_restore:
        "governors/refunded_goes_back.py";
    // governors-93
    a_transaction_that_a_restore_lost_is_not_denied:
        "governors/lost_transaction_not_yet.py";
    // clients-80
    a_gateway_that_knows_of_a_restore_gives_no_lost_receipt_while_the_source_is_silent:
        "governors/lost_receipt_beside_a_silent_source.py";
    // clients-82
    a_dismissed_refund_is_not_called_refunded_after_a_restore:
        "governors/dismissed_called_refunded.py";
    // clients-83
    a_recovery_that_is_no_restore_makes_no_id_too_old:
        "governors/too_old_without_a_restore.py";
    // governors-101
    a_frozen_lanes_silent_source_is_not_taken_for_two_silent_ledgers:
        "governors/frozen_lane_source_down.py";
    // stall-43
    a_ledger_with_slow_links_makes_blocks:
        "governors/slow_links_stop_a_ledger.py";
    // users-20
    a_relayer_on_a_narrow_link_delivers_large_notices:
        "plain/narrow_relayer.py";
    // users-20
    a_relayer_delivers_a_notice_that_takes_longer_than_a_deadline:
        "plain/narrow_relayer.py 150 --one";
    // known-19
    a_leap_of_a_leavers_clock_erases_no_key:
        "governors/leaver_clock_leaps.py";
    // known-19
    a_restart_keeps_no_leavers_key_alive:
        "governors/leaver_clock_leaps.py --restart";
    // stall-50
    a_leaver_that_no_ledger_serves_erases_its_key:
        "governors/leaver_unheard.py";
    // stall-60
    a_leaver_that_hears_a_ledger_only_once_erases_its_key:
        "governors/leaver_heard_once.py";
    // stall-23
    a_link_that_is_dead_in_one_direction_is_replaced:
        "governors/link_dead_in_one_direction.py";
    // promises-28
    a_ledger_whose_admission_is_decided_is_not_denied:
        "plain/decided_ledger_denied.py";
    // governors-56
    a_lost_payment_between_two_recoveries_is_debited:
        "governors/lost_under_replaced_committee.py --between";
    // governors-75
    an_order_debits_a_payment_whose_number_another_lost_era_used:
        "governors/debit_drops_same_number.py";
    // governors-76
    a_payment_that_may_be_spent_on_a_deferred_lane_is_not_refunded:
        "governors/spent_while_deferred.py";
    // stall-41
    a_strangers_penalties_stop_no_relayer_at_its_address:
        "stall/penalty_holds_the_address.py";
    // database-50
    no_quotes_hide_a_call_that_sends_twice:
        "database/expansion_behind_quotes.py";
    // database-51
    a_listener_sees_the_outcome_of_each_resolved_send:
        "database/resolve_missed.py";
    // database-52
    a_hold_keeps_the_released_blocks_that_a_database_still_has:
        "database/hold_released_blocks.py";
    // database-53
    no_comment_cast_or_cursor_hides_a_call_that_sends_twice:
        "database/expansion_in_other_forms.py";
    // database-54
    a_batch_works_with_legacy_strings:
        "database/legacy_strings.py";
    // database-55
    a_batch_in_a_function_may_have_a_literal_beside_an_expansion:
        "database/batch_in_a_function.py";
    // database-56
    returns_that_are_slow_only_together_stop_no_database:
        "database/slow_returns.py";
    // promises-1
    two_lost_disks_undo_no_receipt:
        "promises/two-lost-disks.sh";
    // promises-2
    replacing_each_disk_in_turn_keeps_the_history:
        "promises/new-disks.sh";
    // promises-2
    replacing_each_disk_in_turn_keeps_a_validators_proofs:
        "promises/new-disks-validator.sh";
    // clients-2
    up_erases_no_database_for_a_missing_file:
        "clients/up_erases_database.py";
    // clients-55
    a_batch_may_send_from_its_loop_too:
        "database/batch_that_also_notifies.py";
    // database-45
    no_credited_payment_is_called_not_yet_applied:
        "database/not_yet_after_credit.py";
    // database-2
    no_trigger_hides_a_cancelled_wait_for_the_standby:
        "database/hidden_warning.py";
    // clients-1
    a_payment_that_is_called_invalid_is_never_made:
        "clients/invalid_but_paid.py";
    // clients-3
    a_repeated_pay_out_pays_once:
        "clients/pay_out_twice.py";
    // clients-4
    no_gateway_makes_python_pay_twice:
        "clients/python_lying_gateway.py pruned redirect";
    // clients-10
    two_commands_never_report_one_payment:
        "clients/other_payment_reported.py";
    // governors-1
    an_executed_order_is_never_called_invalid:
        "governors/executed_order_called_invalid.py";
    // governors-10
    two_equal_claims_are_both_paid:
        "governors/two_claims_one_payment.py";
    // database-1
    send_runs_once_however_it_is_written:
        "database/send_star.py";
    // clients-41
    send_runs_once_with_a_generated_key:
        "database/send_star_random_key.py";
    // clients-42
    explain_shows_no_other_accounts_name:
        "database/explain_reads_accounts.py";
    // clients-45
    a_repeated_key_in_a_batch_returns_the_first_id:
        "database/repeated_key_in_a_batch.py";
    // users-1
    unfinished_calls_abort_no_replica:
        "users/unfinished-calls.py";
    // database-27
    a_kept_receipt_of_a_database_is_never_too_old:
        "database/too_old_after_idle_steps.py";
    // database-28
    a_replaced_agent_denies_nothing:
        "database/replaced_agent_answers.py";
    // governors-37
    an_order_that_is_confirmed_late_is_not_called_in_effect:
        "governors/order_confirmed_late.py";
    // governors-38
    health_fails_while_an_outgoing_committee_lacks_its_quorum:
        "governors/health_of_leavers.py";
    // governors-54
    a_lost_payment_that_was_held_as_a_claim_is_debited:
        "governors/claim_then_restore.py";
    // governors-52
    one_governor_cannot_invent_a_lost_payment:
        "governors/invented_lost_payment.py";
    // governors-51
    a_restored_ledger_is_told_of_the_adoptions_that_it_lacks:
        "governors/lost_adoption.py";
    // governors-53
    a_restored_account_spends_nothing_twice_while_a_ledger_is_silent:
        "governors/spent_again.py";
    // governors-49
    a_refund_that_two_restores_lost_is_paid_once:
        "governors/two_restores.py";
    // governors-56
    a_lost_payment_under_a_replaced_committee_is_debited:
        "governors/lost_under_replaced_committee.py";
    // governors-40
    nothing_is_called_settled_while_no_validator_answers:
        "governors/settled_unheard.py";
    // clients-52
    a_timeline_names_no_later_block_as_the_acknowledgement:
        "database/acknowledgement_after_pruning.py";
    // database-29
    a_table_that_is_swapped_refuses_no_payment:
        "database/swap_refuses_good.py";
    // database-30
    a_sessions_stale_plans_refuse_no_payment:
        "database/stale_plans_refuse.py";
    // promises-14
    a_lane_is_not_denied_before_its_destination_has_the_newcomer:
        "plain/lane_before_handover.py";
    // governors-41
    up_waits_for_every_founder_after_a_join:
        "governors/up_after_a_join.py";
    // clients-53
    a_pruned_outcome_is_never_not_yet:
        "database/pruned_outcome.py";
    // database-31
    no_payment_is_refused_for_sharing_a_step:
        "database/refused_for_company.py";
    // governors-42
    a_leaver_erases_a_key_that_is_read_only:
        "governors/read_only_key.py";
    // governors-44
    a_proposal_shows_only_valid_approvals:
        "governors/unverified_approvals.py";
    // database-32
    a_column_that_is_widened_during_a_hold_refuses_nothing:
        "database/widened_during_a_hold.py";
    // database-33
    an_agent_answers_during_long_steps:
        "database/answers_during_long_steps.py";
    // database-34
    returns_that_fail_only_together_are_all_credited:
        "database/returns_in_company.py";
    // clients-54
    statistics_are_dropped_from_partitions_too:
        "database/statistics_of_partitions.py";
    // promises-17
    a_restored_ledger_remembers_the_proof_of_its_loss:
        "plain/forgotten_loss.py";
    a_restored_ledger_remembers_the_proof_of_its_loss_through_a_restart:
        "plain/forgotten_loss.py --restart";
    // promises-18
    witnesses_with_empty_disks_confirm_no_restored_ledger:
        "plain/witnesses_without_disks.py";
    // promises-25
    a_ledger_that_joined_after_the_backup_is_a_witness_too:
        "plain/newcomer_is_no_witness.py";
    // governors-100
    a_send_that_is_in_doubt_in_a_backup_is_debited_once:
        "database/doubt_in_a_backup.py";
    // governors-94
    a_ledger_that_joined_since_the_last_snapshot_is_a_witness_too:
        "governors/newcomer_since_snapshot.py";
    // governors-95
    a_proof_of_loss_outlives_a_restart_after_a_change_of_committee:
        "governors/proof_forgotten_after_a_change.py";
    // promises-26
    a_damaged_log_of_votes_confirms_nothing_after_a_further_restart:
        "plain/damage_forgotten_on_restart.py";
    // governors-50
    a_payment_that_was_debited_again_outlives_its_destinations_restore:
        "governors/two_restores.py payment";
    // governors-90
    a_refund_is_not_dropped_after_an_adoption_that_skips_a_restore:
        "governors/refund_after_skipped_restore.py";
    // governors-77
    a_recovery_needs_no_ledger_that_waits_for_it:
        "governors/propose_awaits_waiting_ledger.py";
    // governors-72
    a_payment_that_a_lost_account_has_spent_is_not_refunded:
        "governors/spent_by_a_lost_account.py";
    the_debt_of_a_lost_account_is_shown_until_it_is_repaid:
        "governors/debt_of_a_lost_account.py";
    // ledger-35
    health_names_stores_that_are_older_than_their_logs_of_votes:
        "plain/stores_older_than_logs.py";
    // promises-20
    a_newcomer_waits_for_no_dead_ledger:
        "plain/newcomer_awaits_dead_ledger.py";
    // clients-11
    a_caller_pins_little_of_a_gateways_memory:
        "clients/gateway_memory.py";
    // load-1
    a_stranger_fills_no_log:
        "load/stranger-fills-log.py";
    // power-4
    a_log_that_cannot_be_written_ends_no_process:
        "power/unwritable_log.py";
    // clients-7
    a_sources_word_alone_proves_no_delivery:
        "clients/false_delivery_proof.py";
    // clients-12
    a_member_sees_all_of_the_change_that_it_approves:
        "clients/unseen_identity.py";
    // clients-12
    a_governor_sees_a_limit_order_before_signing_it:
        "clients/blind_order.py";
    // clients-12
    a_governor_sees_how_a_recovery_changes_the_committee:
        "clients/recovery_order_diff.py";
    // governors-2
    a_restore_brings_back_no_replaced_committee:
        "governors/replaced_committee_returns.py";
    // governors-8
    a_plan_hides_nothing_from_its_signers:
        "governors/unseen_in_plan.py";
    // power-1
    a_failed_sync_and_a_reboot_lose_no_payment:
        "power/failed_sync_then_reboot.py";
    // power-1
    a_failed_sync_and_a_reboot_lose_no_vote:
        "power/failed_sync_of_a_vote.py";
    // power-3
    a_power_cut_takes_no_new_key_or_folder:
        "power/unsynced_names.py";
    // power-5
    a_power_cut_empties_no_file_that_a_command_wrote:
        "power/commands_files.py";
    // clients-61
    a_claim_that_was_paid_or_dismissed_is_not_called_suspended:
        "clients/resolved_claim.py";
    // clients-62
    a_faucet_that_runs_out_of_time_says_what_it_signed:
        "clients/faucet_deadline.py";
    // clients-63
    a_lane_that_a_database_holds_is_not_called_in_flight:
        "database/held_lane_status.py";
    // clients-8
    one_stale_replica_hides_no_pause:
        "clients/one_stale_replica.py";
    // clients-9
    a_slow_start_hides_no_joined_ledger:
        "clients/missed_join.py";
    // promises-7
    answers_about_a_joining_ledger_are_true:
        "promises/join-answers.sh";
    // clients-20
    a_refund_never_goes_back_to_refused:
        "clients/refund_goes_back.py";
    // promises-6
    a_refund_stays_refunded_while_its_destination_is_down:
        "promises/refunded-goes-back.sh";
    // governors-11
    health_polls_no_committee_that_has_left:
        "governors/health_old_committee.py";
    // clients-6
    no_receipt_of_a_lost_history_decides:
        "clients/after_restore.py";
    // clients-17
    a_page_of_notices_leaves_none_out:
        "clients/notices_skipped.py";
    // promises-3
    pages_and_timelines_stay_true_after_pruning:
        "promises/after-pruning.sh";
    // plain-4
    a_reader_of_evidence_misses_none:
        "plain/evidence_pages.py";
    // database-4
    one_bad_payment_refuses_no_good_one:
        "database/bisection_refuses_good.py";
    // database-4
    a_function_with_a_temporary_table_survives_a_bad_payment:
        "database/bisection_refuses_good.py --temporary";
    // database-10
    a_rewritten_table_refuses_no_payment:
        "database/alter_refuses_good.py";
    // postgres-10
    a_passing_failure_refuses_no_payment:
        "database/passing_failures.py --exhausted";
    // known-23
    no_plan_is_written_while_evidence_cannot_be_read:
        "governors/unread_evidence.py";
    // clients-18
    metrics_call_no_healthy_ledger_down:
        "clients/false_alarm.py";
    // governors-9
    adopt_takes_no_earlier_recovery_for_the_plans:
        "governors/adopted_too_early.py";
    // governors-9
    order_takes_no_rival_plan_for_its_own:
        "governors/rival_plan_in_effect.py";
    // governors-9
    a_newcomer_can_adopt_a_recovery_from_before_its_join:
        "governors/newcomer_cannot_adopt.py";
    // database-9
    connector_check_fails_connectors_that_create_money:
        "database/check_passes_wrong_connectors.py";
    // database-11
    a_repeat_beside_pruning_is_taken_for_no_other_send:
        "database/repeat_beside_prune.py";
    // plain-8
    the_verifiers_name_the_same_governors:
        "plain/whose_governors.py";
    // plain-9
    waits_fuel_and_nonces_are_reported_truly:
        "plain/smaller.py";
    // clients-19
    a_web_page_cannot_read_through_the_local_gateway:
        "clients/rebinding.py";
    // load-2
    a_removed_founder_reads_no_closed_network:
        "load/removed-founder.py";
    // database-3
    an_agent_reads_nothing_from_the_old_primary:
        "database/reads_from_old_primary.py";
    // plain-2
    an_idle_python_client_can_pay:
        "plain/python_idle_client.py";
    // plain-6
    a_late_payment_gets_its_receipt_while_the_backlog_is_full:
        "plain/no_receipt_after_deadline.py";
    // stall-1
    a_faulty_replica_silences_no_validator_with_an_empty_disk:
        "stall/old_checkpoint_for_empty_disk.py";
    // stall-4
    a_faulty_replicas_frames_hold_up_no_validator:
        "stall/replica_floods_validators.py";
    // stall-7
    a_strangers_frames_hold_up_no_validator:
        "stall/stranger_stalls_validator.py";
    // stall-12
    a_validator_that_slept_through_many_joins_votes_again:
        "stall/validator_sleeps_through_many_joins.py";
    // known-5
    a_damaged_rotation_file_silences_no_validator:
        "known/damaged-rotation-file.sh";
    // stall-3
    a_clock_that_is_ahead_delays_a_source_only_by_the_excess:
        "stall/clock_ahead.py";
    // known-4
    a_step_of_an_agents_clock_stops_no_lane:
        "known/agent-clock-step.sh";
    // stall-10
    an_unlisted_relayer_carries_a_committee_that_has_more_than_doubled:
        "stall/unlisted_relayer_and_larger_committee.py";
    // plain-1
    two_wrong_clocks_put_no_ledger_an_hour_ahead:
        "plain/clock_leap.py";
    // database-5
    an_agent_with_three_connections_reconnects:
        "database/three_connections.py";
    // database-6
    a_standby_takes_over_from_a_hung_agent:
        "database/paused_agent.py";
    // database-7
    a_second_install_stops_no_agent:
        "database/install_again.py";
    // database-8
    a_publication_of_all_tables_stops_no_agent:
        "database/publication.py";
    // clients-14
    a_postgresql_ledger_can_be_a_candidate:
        "clients/postgres_candidate.py";
    // clients-15
    no_gateway_disables_an_account_or_holds_a_payment:
        "clients/python_lying_gateway.py nonce drip";
    // nodes-stop
    a_node_is_dead_when_nodes_stop_returns:
        "plain/stop_of_a_starting_node.py";
    // clients-16
    up_resumes_its_network:
        "clients/up_never_resumes.py";
    // governors-12
    the_candidate_command_can_be_repeated:
        "governors/candidate_twice.py";
    // plain-3
    a_ledger_that_is_down_blocks_no_other_payment_of_python:
        "plain/python_one_ledger_down.py";
    // plain-7
    the_notices_command_ends:
        "plain/notices_never_end.py";
    // agreement-2
    an_oversized_proposal_ends_no_change_of_committee:
        "agreement/oversized-join.sh";
    // agreement-3
    leavers_erase_no_key_that_a_pending_recovery_needs:
        "agreement/change-during-recovery-delay.sh";
    // clients-21
    a_strangers_unknown_accounts_hold_up_no_payment:
        "clients/gateway_no_account.py";
    // known-6
    every_ledger_hands_over_to_a_larger_committee_through_an_unlisted_relayer:
        "known/unlisted-relayer-large-committee.sh";
    // database-12
    a_database_with_another_encoding_blocks_no_lane:
        "database/latin1_copy.py";
    // governors-13
    approve_calls_no_proposal_decided_that_never_was:
        "governors/decided_below_anchor.py";
    // governors-16
    a_backup_with_a_pending_recovery_can_be_recovered:
        "governors/restore_with_pending_recovery.py";
    // governors-17
    a_repeated_order_abandons_no_final_block:
        "governors/repeat_abandons_blocks.py";
    // governors-19
    up_outlasts_a_node_that_cannot_be_started:
        "governors/node_cannot_start.py";
    // governors-30
    an_order_is_not_taken_for_an_earlier_equal_one:
        "governors/equal_order_reported.py";
    // governors-31
    an_order_that_is_called_void_is_never_executed:
        "governors/void_order_executed.py";
    // governors-33
    adopt_trusts_no_committee_that_the_plan_removes:
        "governors/adopts_removed_committee.py";
    // governors-34
    governors_abandon_no_block_unseen:
        "governors/abandoned_unseen.py";
    // governors-35
    one_ledger_silences_no_objection_to_a_plan:
        "governors/one_ledger_vouches.py";
    // promises-12
    a_state_sync_keeps_the_acknowledged_messages:
        "plain/acknowledged_after_state_sync.py";
    // ledger-32
    a_forgery_is_listed_and_repaired_after_every_disk_was_replaced_during_the_dispute:
        "plain/disks_during_dispute.py";
    // safety-37
    no_message_is_skipped_that_a_distant_replica_still_has:
        "plain/skip_beside_a_distant_copy.py";
    // safety-38
    a_hold_that_has_not_arrived_is_not_called_in_effect:
        "plain/hold_that_never_arrives.py";
    // safety-43
    a_skipped_finality_proof_hides_no_older_block:
        "plain/skipped_proof_hides_blocks.py";
    // promises-13
    a_peers_log_of_votes_counts_as_lost:
        "plain/another_replicas_folder.py";
    // power-6
    an_erased_key_never_returns:
        "power/erased_key_returns.py";
    // power-7
    writing_a_file_removes_no_draft_of_the_users:
        "power/own_draft.py";
    // power-8
    a_candidate_can_be_made_again_after_a_failed_write:
        "power/candidate_again.py";
    // power-9
    a_flood_on_the_metrics_port_ends_no_replica:
        "power/metrics_flood.py";
    // power-10
    up_goes_on_when_it_cannot_print:
        "power/unwritable_output.py";
    // power-11
    tiny_frames_pin_little_memory:
        "power/tiny_frames.py";
    // clients-23
    notices_can_be_read_after_uneven_pruning:
        "plain/notices_after_uneven_pruning.py";
    // clients-24
    a_busy_account_can_be_read_from_distant_replicas:
        "plain/busy_account_at_distance.py";
    // clients-25
    a_saved_proof_is_not_replaced_by_a_weaker_one:
        "plain/proof_is_kept.py";
    // clients-30
    lanes_names_a_ledger_without_a_quorum:
        "clients/lanes_without_quorum.py";
    // clients-31
    send_gives_its_advice_however_it_ends:
        "clients/send_ends_abruptly.py";
    // clients-32
    no_receipt_of_a_restored_destinations_lost_history_counts:
        "clients/restored_destination.py";
    // clients-33
    endless_headers_hold_no_python_request:
        "clients/python_endless_headers.py";
    // governors-45
    the_runbook_restores_a_reference_ledger_from_before_the_retention_a_change_and_a_join:
        "governors/runbook_restore.py reference";
    the_runbook_restores_a_database_from_before_the_retention_a_change_and_a_join:
        "governors/runbook_restore.py postgres";
    // agent-3, agent-6
    the_ledgers_add_up_after_a_restore_under_load_from_before_two_changes_of_committee:
        "governors/restore_under_load.py rotation";
    // clients-34
    python_learns_the_outcome_of_a_payment_that_a_recovery_kept:
        "clients/python_kept_payment.py";
    // clients-50
    one_stale_replica_of_a_source_makes_no_payment_displaced:
        "clients/stale_source_confirms.py";
    // known-23
    a_stream_of_receipts_tells_of_a_restore:
        "clients/stream_through_restore.py";
    // clients-35
    a_reader_of_notices_skips_none_after_a_restore:
        "clients/notices_after_restore.py";
    // database-20
    send_runs_once_with_a_subquery_as_an_argument:
        "database/send_star_subquery.py";
    // database-21
    explain_shows_no_other_applications_payment:
        "database/explain_reads_others.py";
    // database-22
    an_empty_last_signed_file_keeps_no_standby_out:
        "database/empty_last_signed.py";
    // database-24
    a_trusted_reader_can_read_the_views:
        "database/auditor_reads_views.py";
    // database-25
    an_old_hold_refuses_no_later_payment:
        "database/stale_hold.py";
    // ledger-17
    a_lost_store_beside_a_kept_log_undoes_no_receipt:
        "plain/lost_store_kept_log.py";
    // ledger-16
    a_slow_download_sends_no_governor_to_a_recovery:
        "plain/false_recovery_advice.py";
    // ledger-18
    an_operators_word_that_is_called_accepted_counts:
        "plain/discarded_word.py";
    // clients-40
    python_calls_no_credited_payment_displaced:
        "clients/python_wait_displaced.py";
    // stall-21
    one_unreadable_rotation_file_stops_no_validator:
        "clients/unreadable_rotation_file.py";
    // clients-43
    up_resumes_although_one_replica_cannot_start:
        "clients/up_with_a_broken_replica.py";
    // ledger-6
    a_wiped_replica_behind_a_narrow_link_catches_up_in_time:
        "ledger/slow-link.sh";
    // ledger-31
    a_recovery_goes_on_beside_newer_logs_of_votes:
        "plain/recovery_beside_kept_logs.py";
    // promises-15
    validators_with_empty_disks_confirm_no_restored_ledger:
        "plain/validators_without_votes.py";
    // promises-15
    validators_with_old_disks_confirm_no_restored_database:
        "plain/validators_without_votes.py --postgres --old";
    // promises-15
    a_network_whose_validators_were_all_wiped_goes_on_once_every_ledger_answers:
        "plain/validators_without_votes.py --intact";
    // promises-4
    one_intact_replica_restores_the_other_three:
        "promises/last-replica.sh";
    // governors-7
    a_ledger_that_shows_two_histories_is_frozen:
        "governors/fork_not_frozen.py";
    // governors-4
    a_joined_ledger_restarts_after_a_recovery_of_the_committee:
        "governors/newcomer_never_starts_again.py";
    // governors-39
    trusting_an_earlier_plan_again_changes_nothing:
        "governors/trust_goes_back.py";
    // governors-57
    a_plan_that_no_ledger_took_voids_no_proof:
        "governors/refused_plan_voids_proofs.py";
    // governors-58
    the_ordered_one_of_two_plans_can_be_trusted_again:
        "governors/rival_plans.py";
    // governors-59
    a_replaced_entry_voids_no_proof_about_another_ledger:
        "governors/replaced_entry_voids_proofs.py";
    // governors-60
    an_old_draft_takes_no_node_back:
        "governors/trust_of_an_old_draft.py";
    // governors-61, safety-29
    a_trusted_plan_can_be_taken_back:
        "governors/trust_taken_back.py";
    // governors-62
    a_transactions_proof_is_verified_before_it_is_written:
        "governors/transaction_proof_unverified.py";
    // governors-5
    new_validators_vote_after_a_recovery_of_the_committee:
        "governors/rotation_after_recovery.py";
    // governors-6
    a_new_anchor_stops_no_joined_ledgers_lanes:
        "governors/trust_stops_joined_ledger.py";
    // governors-21
    a_ledger_can_join_after_a_recovery_of_the_committee:
        "governors/join_after_recovery.py";
    // governors-96
    a_ledger_can_join_after_every_ledger_was_restored_from_before_a_change:
        "governors/join_after_all_were_restored.py";
    // governors-96
    a_joined_ledger_is_found_after_every_founder_was_restored_from_before_it:
        "governors/join_after_all_were_restored.py --joined-before";
    // governors-4, governors-5, governors-6
    anchors_joins_and_changes_of_committee_work_in_any_order:
        "governors/random_procedures.py 1 replace join replace restart wipe rotate trust restart";
    // governors-3
    a_new_asset_stops_no_lane_while_a_recovery_is_pending:
        "governors/asset_during_recovery_delay.py";
    // stall-22
    leavers_erase_no_key_that_a_pending_plan_names:
        "clients/leavers_of_a_pending_plan.py";
    // safety-12, agent-9
    a_source_that_missed_changes_proves_its_outcomes_to_a_newcomer:
        "governors/receipt_after_missed_changes.py";
    // governors-14
    the_public_reaches_the_validators_after_a_change_of_committee:
        "governors/public_after_change.py";
    // known-23
    health_counts_no_validator_that_is_stuck_on_one_source:
        "governors/stuck_on_one_source.py";
    // governors-20
    a_candidate_listens_at_its_ipv6_address:
        "governors/ipv6_candidate.py";
}

/// Every route and every reading command, asked about payments whose fate is known.
mod every_answer {
    scripts! {
        is_told_on_a_healthy_network_and_none_is_left_unasked:
            "answers/every_answer.py healthy";
        is_true_with_stale_replicas:
            "answers/every_answer.py stale";
        is_true_with_lying_replicas:
            "answers/every_answer.py lying";
        is_true_while_the_source_is_down:
            "answers/every_answer.py source-down";
        is_true_while_the_destination_is_down:
            "answers/every_answer.py destination-down";
        is_true_during_a_backfill:
            "answers/every_answer.py backfill";
        is_true_after_pruning:
            "answers/every_answer.py pruned";
        is_true_across_a_join:
            "answers/every_answer.py join";
    }
}

/// The README's known issues.
mod open {
    scripts! {
        // Known issue database-60
        #[should_panic(expected = "BUG: a correct batch fails for the body of a function")]
        a_function_that_is_not_running_fails_no_batch:
            "database/expansion_in_a_look_up.py";
        // Known issue governors-110
        #[should_panic(expected = "seated after every ledger lost a change never votes")]
        a_validator_that_is_seated_after_every_ledger_was_restored_votes:
            "governors/seated_after_all_were_restored.py";
        // Known issue known-18
        #[should_panic(expected = "refused notices are kept without a bound")]
        refused_notices_fill_no_database:
            "database/refused_bodies.py";
        // Known issue promises-27
        #[should_panic(expected = "BUG: it looked for a transaction that was called invalid")]
        a_transaction_that_was_called_invalid_uses_no_nonce:
            "plain/invalid_then_in_a_block.py";
        // Known issue clients-81
        #[should_panic(expected = "BUG: a payment that was not credited was called applied")]
        a_client_that_has_not_heard_of_a_restore_gives_no_lost_receipt:
            "governors/lost_receipt_for_a_fresh_client.py";
    }
}

/// Scripts that need several cores each.
mod heavy {
    scripts! {
        // stall-5
        faulty_validators_frames_hold_up_no_relayer:
            "stall/validators_flood_relayer.py";
        // stall-8
        listed_keys_hold_up_no_validator:
            "stall/listed_keys_block_validators.py";
        // stall-6
        a_faulty_replica_slows_no_backlog:
            "stall/replica_grants_single_messages.py";
        // stall-9
        one_address_starves_no_unlisted_relayer:
            "stall/one_address_starves_unlisted_relayer.py";
        // load-3
        a_quiet_ledger_restarts_quickly:
            "load/quiet-restart.py";
        // known-16. The bound on the backlog must hold, and only the time of its drain depends on the machine.
        a_backlog_drains_into_a_database_within_ten_seconds:
            "load/database-drain.py 45" or "s from the heal";
    }
}

/// Scripts that change user, or make namespaces of their own.
mod as_root {
    scripts! {
        // governors-43
        a_validator_reads_what_root_wrote_under_a_strict_umask:
            "governors/strict_umask.py";
        // ledger-30
        a_replica_takes_the_word_of_another_user_whatever_the_umask:
            "plain/word_from_another_user.py";
        // power-2
        a_local_database_starts_after_a_reboot:
            "power/stale_server_lock.py";
        // governors-15
        a_name_that_gets_no_answer_stops_no_lane:
            "governors/silent_name.py";
    }
}
