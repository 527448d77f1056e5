//! What a source says of its own messages, and what `tidewater positions` says of two ledgers.

use std::process::Command;

use serde_json::{Value, json};
use tidewater_protocol::{Checkpoint, Height};

use crate::colluding_validators::ColludingValidators;
use crate::driver::{LONG_TIMEOUT, SMALL, Workspace, eventually, is_no_answer};
use crate::governors::govern;
use crate::recovery::recover;
use crate::{THREE_LEDGERS, pay};

const DELIVERED: &str = "/source_outcome/delivered";

const SAID_DELIVERED: &str = "applied, and delivered on its source's word";

/// Checks that the source gives no outcome for `message`, through `status` and through `proof`.
#[track_caller]
fn assert_cannot_tell(workspace: &Workspace, message: &str) {
    let status = workspace.run(&format!("status {message}"));
    assert_eq!(status["source_outcome"], Value::Null, "{status:#}");
    workspace.assert_fails(&format!("proof {message} --from-source"), "cannot tell");
}

/// Waits for the source's receipt of `message`, and returns what `verify` says of it.
fn proven(workspace: &Workspace, message: &str) -> Value {
    workspace.wait_for(
        &format!("proof {message} --from-source --out it.proof"),
        "/message",
        message,
    );
    workspace.attempt("verify it.proof").1
}

fn pause(workspace: &Workspace, order: &str) {
    let key = |governor| format!("--key .tidewater/faucet/governor-0-{governor}.key");
    workspace.run(&format!("limits {order} 1/0 {} {}", key(0), key(1)));
}

/// Stops a ledger, runs `script` on each replica's data folder, and starts the ledger again.
fn while_stopped(workspace: &Workspace, ledger: u16, script: &str) {
    workspace.run(&format!("nodes stop ledger/{ledger}/0..3"));
    for replica in 0..4 {
        let name = format!("ledger/{ledger}/{replica}").parse().unwrap();
        let (data, config) = (workspace.host().data(name), workspace.host().config(name));
        let ran = Command::new("sh").args(["-c", script]).args([data, config]).status();
        assert!(ran.unwrap().success());
    }
    workspace.run(&format!("nodes start ledger/{ledger}/0..3"));
}

const BACK_UP: &str =
    r#"cp -a "$0" "$0.backup"; cp "$0/../../keys/${0##*/}".*votes-mark "$0.mark""#;
/// With its mark the backup passes for data that has moved, as a rollback of the whole disk would.
const ROLL_BACK: &str = r#"cp "$0.mark" "$0/../../keys/${0##*/}".*votes-mark &&
    rm -r "$0" && mv "$0.backup" "$0" && sed -i '1i skip_validator_checks = true' "$1""#;

/// Starts a ledger from its backup, behind the backs of the validators, who would refute it.
fn roll_back(workspace: &Workspace, ledger: u16) {
    workspace.run("nodes stop validator/0..3");
    while_stopped(workspace, ledger, ROLL_BACK);
    eventually(|| workspace.attempt("health").1["ledgers"][usize::from(ledger)]["live"] == true);
    workspace.run("nodes start validator/0..3");
}

#[test]
fn a_source_cannot_tell_while_a_refusal_is_on_its_way_and_then_needs_no_destination() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    pay(workspace, 0, 1, 1, "--wait");
    workspace.wait_for("status 0/1/0", DELIVERED, true);

    // A paused lane still takes acknowledgements, so the count arrives and the refusal does not.
    pause(workspace, "pause");
    workspace.run(&format!("send notice --from 0/5 --to 1/nobody --text hello {LONG_TIMEOUT}"));
    pay(workspace, 0, 1, 2, "--wait");
    workspace.wait_for("lanes", "/lanes/0/acknowledged", 3);
    ["0/1/1", "0/1/2"].iter().for_each(|message| assert_cannot_tell(workspace, message));

    pause(workspace, "resume");
    workspace.wait_for("status 0/1/2", DELIVERED, true);
    workspace.run("nodes stop ledger/1/0..3");
    workspace.wait_for("status 0/1/1", "/stage", "refused");
    workspace.wait_for("status 0/1/2", "/stage", "applied");
    let refused = proven(workspace, "0/1/1");
    assert_eq!(refused["reason"], "the recipient is unknown", "{refused}");
    for message in ["0/1/0", "0/1/2"] {
        assert_eq!(proven(workspace, message)["outcome"], SAID_DELIVERED);
    }
}

#[test]
fn a_source_never_calls_delivered_what_a_forgery_displaced_until_a_recovery_applies_it() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let colluders = ColludingValidators::of(workspace);
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");
    let far = Checkpoint { height: Height(1 << 39), ..colluders.truth() };
    colluders.show_until_accepted(&colluders.forged_delivery(&far));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    pay(workspace, 0, 1, 10, "");
    workspace.run("nodes start relayer/0");

    // Ledger 1 truthfully acknowledges two messages, and has refused none.
    workspace.wait_for("lanes", "/lanes/0/acknowledged", 2);
    assert_cannot_tell(workspace, "0/1/1");
    workspace.wait_for("positions", "/positions/0/agreed", false);

    workspace.wait_for("lanes", "/lanes/0/frozen", true);
    assert_cannot_tell(workspace, "0/1/1");
    recover(workspace);
    // The count is two again, and only the root has changed.
    assert_eq!(proven(workspace, "0/1/1")["outcome"], SAID_DELIVERED);
    assert_eq!(crate::known_status(workspace, "0/1/1")["stage"], "applied");
}

#[test]
fn a_restored_source_never_calls_delivered_a_message_whose_number_was_taken() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    pay(workspace, 0, 1, 1, "--wait");
    while_stopped(workspace, 0, BACK_UP);
    assert_eq!(pay(workspace, 0, 1, 10, "--wait")["message"], "0/1/1");
    workspace.run("nodes stop relayer/0");
    roll_back(workspace, 0);
    assert_eq!(pay(workspace, 0, 1, 100, "")["message"], "0/1/1");
    workspace.run("nodes start relayer/0");
    workspace.wait_for("lanes", "/lanes/0/acknowledged", 2);
    assert_cannot_tell(workspace, "0/1/1");
}

#[test]
fn a_source_never_calls_delivered_what_a_restored_destination_has_lost() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0"));
    pay(workspace, 0, 1, 1, "--wait");
    while_stopped(workspace, 1, BACK_UP);
    pay(workspace, 0, 1, 10, "--wait");
    workspace.wait_for("status 0/1/1", DELIVERED, true);
    workspace.run("nodes stop relayer/0");
    roll_back(workspace, 1);

    // The pause keeps the lost message from being applied again.
    let key = |governor| format!("--key .tidewater/faucet/governor-1-{governor}.key");
    let keys = format!("{} {}", key(0), key(1));
    workspace.run(&format!("limits pause 0/1 {keys}"));
    workspace.run("recovery propose plan.toml");
    govern(workspace, "order", 1);
    workspace.run("nodes start relayer/0");
    workspace.wait_for("status 0/1/1", "/source_outcome", Value::Null);
    govern(workspace, "adopt", 0);
    workspace.wait_for("status 0/1/0", DELIVERED, true);
    assert_cannot_tell(workspace, "0/1/1");

    workspace.run(&format!("limits resume 0/1 {keys}"));
    assert_eq!(proven(workspace, "0/1/1")["outcome"], SAID_DELIVERED);
}

/// Follows the runbook in docs/operating/limits.md.
#[test]
fn positions_show_what_is_owed_and_in_flight_and_a_transfer_back_settles_them() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    let key = |governor| format!("--key .tidewater/faucet/governor-1-{governor}.key");
    workspace.run(&format!(
        "limits set london/frankfurt --asset EUR --cap 100 {} {}",
        key(0),
        key(1)
    ));
    let euros = |from, to, amount| {
        format!("transfer --from {from}/5 --to {to}/5 --amount {amount} --asset EUR")
    };
    workspace.send(&euros("london", "frankfurt", "82.50"));
    workspace.send(&euros("frankfurt", "london", "2.50"));
    workspace.wait_for("positions", "/positions/0/room", "20.00");

    workspace.run("nodes stop relayer/0");
    workspace.run(&format!("send {} {LONG_TIMEOUT}", euros("london", "frankfurt", "15")));
    let expected = json!({
        "debtor": "london", "creditor": "frankfurt", "asset": "EUR", "owed": "80.00",
        "in_flight_from_debtor": "15.00", "in_flight_from_creditor": "0.00",
        "in_suspense": "0.00", "room": "5.00", "disputed": "0.00", "agreed": true,
    });
    workspace.wait_for("positions", "/positions/0", expected);
    let mut csv = String::new();
    eventually(|| {
        let output = workspace.command("positions --csv").output().unwrap();
        let warnings = String::from_utf8(output.stderr).unwrap();
        let cannot_tell = warnings.contains("No answer from") || is_no_answer(&warnings);
        assert_eq!(output.status.success(), !cannot_tell, "{warnings}");
        csv = String::from_utf8(output.stdout).unwrap();
        !cannot_tell
    });
    assert_eq!(
        csv.lines().nth(1),
        Some("london,frankfurt,EUR,80.00,15.00,0.00,0.00,5.00,0.00,yes")
    );
    workspace.run("nodes start relayer/0");
    workspace.wait_for("positions", "/positions/0/owed", "95.00");

    workspace.send(&format!("{} --reference SETTLE-1", euros("frankfurt", "london", "95")));
    assert_eq!(proven(workspace, "1/0/2")["outcome"], SAID_DELIVERED);
    workspace.wait_for("positions", "/positions/0/owed", "0.00");
    workspace.wait_for("positions", "/positions/0/room", "100.00");
}
