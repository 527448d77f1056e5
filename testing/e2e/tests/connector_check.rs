//! `tidewater connector check` passes correct connectors, and catches each of the defects that
//! `src/bin/e2e_connector/file_ledger.rs` can be given.
#![allow(clippy::unwrap_used)]

use std::process::{Command, Output};

fn check(ledger: &str, flags: &[&str]) -> (Output, String) {
    // A failed check keeps its folder, so each run has a temporary directory of its own.
    let folder = tempfile::tempdir().unwrap();
    let app = format!("'{}' {ledger}", env!("CARGO_BIN_EXE_e2e_connector"));
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e_tidewater"));
    command.args(["connector", "check", "--serve", &format!("{app} serve"), "--app", &app]);
    let output = command.args(flags).env("TMPDIR", folder.path()).output().unwrap();
    let text = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
    (output, text)
}

#[test]
fn a_correct_connector_passes() {
    let (output, text) = check("correct", &[]);
    assert!(output.status.success() && text.contains("All 15 checks passed"), "{text}");
}

#[test]
fn the_postgres_connector_passes_while_its_server_is_killed_with_it() {
    let (output, text) = check("postgres", &[]);
    assert!(output.status.success() && text.contains("All 17 checks passed"), "{text}");
}

#[test]
fn a_connector_that_does_not_start_is_reported_with_its_log() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e_tidewater"));
    command.args(["connector", "check", "--app", "true", "--serve", "echo no such module; exit 3"]);
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && text.contains("ends with: no such module"), "{text}");
}

/// Each line has a defect, the check that must catch it, and part of what that check must say.
macro_rules! defects {
    ($($defect:ident => $check:literal, $message:literal;)+) => {
        mod is_caught {$(
            #[test]
            fn $defect() {
                let defect = stringify!($defect).replace('_', "-");
                let (output, text) = super::check(&defect, &["--only", $check]);
                assert_eq!(output.status.code(), Some(1), "{text}");
                assert!(text.starts_with("FAILED") && text.contains($message), "{text}");
            }
        )+}
    };
}

defects! {
    forgets_the_last_sends => "open", "Open's result";
    ignores_version => "open", "FAILED_PRECONDITION";
    ignores_lease => "lease", "a Commit under an earlier lease succeeded";
    accepts_replays => "steps", "a replay of the last Commit succeeded";
    accepts_gaps => "steps", "a Commit that skips a step succeeded";
    keeps_replaced_record => "records", "the log's records";
    deletes_too_much => "deletions", "after a deletion before 2";
    prunes_too_early => "deletions", "after a release before 4";
    applies_refunds_twice => "effects", "the balance after one effect of each kind";
    filters_repeats => "effects", "the balance after the same effects in a later step";
    stops_at_a_refusal => "refusals", "the refused transfers";
    drops_unreadable_bytes => "refusals", "the refused transfers";
    rounds_amounts => "refusals", "the balance after huge amounts";
    fails_on_a_stray_notice => "refusals", "a valid Commit failed";
    fails_on_a_stray_refund => "refusals", "a valid Commit failed";
    fails_on_zero => "refusals", "a valid Commit failed";
    ignores_the_asset => "refusals", "the balance after another asset";
    credits_what_it_refuses => "refusals", "opened after its refusals";
    drops_the_other_asset => "refusals", "the balance of the other asset";
    stops_after_a_thousand => "effects", "the balance after a full step";
    also_undoes_a_refunded_send => "outcomes", "the refund of a refused send";
    takes_twice => "takes", "the sends that were taken";
    drops_sends => "takes", "a step took 0 sends";
    ignores_take_limits => "takes", "a step took 6 sends";
    keeps_returned_value => "returns", "the balance after a return";
    settles_a_gap => "outcomes", "the outcomes";
    changes_an_outcome => "outcomes", "the outcomes";
    numbers_last => "outcomes", "the outcomes of sends that the same step numbered";
    checks_outside_the_transaction => "races", "Commit";
    loses_a_concurrent_send => "writers", "sends";
    replies_before_it_stores => "kills", "after a kill that followed a reply";
    not_atomic => "kills", "after a kill that undid a step, the balance";
    stores_elsewhere => "backup", "after a restore";
    small_messages => "size", "a valid Commit failed";
}
