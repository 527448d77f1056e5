//! Copies of replicas' and validators' data folders, whose logs must not pass for intact.
#![allow(clippy::unwrap_used)]

mod driver;

use std::process::Command;

use driver::{OPENING_BALANCE, SMALL, Workspace, eur, eventually};

const EVERY_NODE: &str = "ledger/0..1/0..3 validator/0..3 relayer/0";

fn pay(workspace: &Workspace) {
    workspace.send("transfer --from 0/1 --to 1/1 --amount 0.01");
}

/// Stops every node, and runs a script in the host's directory.
fn stop_and(workspace: &Workspace, script: &str) {
    workspace.run(&format!("nodes stop {EVERY_NODE}"));
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).current_dir(workspace.host().folder());
    assert!(shell.status().unwrap().success());
}

fn alarms(workspace: &Workspace) -> usize {
    let host = workspace.host();
    let logs = host.nodes().into_iter().map(|it| std::fs::read_to_string(host.log(it)).unwrap());
    logs.map(|log| log.matches("log is a copy").count()).sum()
}

#[test]
fn a_network_that_was_copied_goes_on_unaided_and_one_that_was_renamed_raises_no_alarm() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    let renamed = "mv data a; chown -R $(id -u) a; mv a data";
    let moved_back = "for it in ledger-0-0 validator-0; do rm -r data/$it; mv b/$it data; done";
    for (script, expected) in
        [(renamed, 0), ("mv data b; cp -a b data", 12), (renamed, 12), (moved_back, 14)]
    {
        pay(workspace);
        stop_and(workspace, script);
        workspace.run(&format!("nodes start {EVERY_NODE}"));
        for margin in ["/margin", "/ledgers/0/margin", "/ledgers/1/margin"] {
            workspace.wait_for("health", margin, 1);
        }
        assert_eq!(alarms(workspace), expected, "{script}");
    }
    workspace.wait_for("balance 1/1", "/balances/EUR", eur(OPENING_BALANCE + 4));
}

/// Only ledger 1 knows of the second payment, and it is down.
#[test]
fn old_logs_beside_a_silent_ledger_confirm_no_restored_ledger() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    pay(workspace);
    stop_and(workspace, "mkdir old; cp -a data/ledger-0-* data/validator-* old");
    workspace.run(&format!("nodes start {EVERY_NODE}"));
    pay(workspace);
    stop_and(workspace, "rm -r data/ledger-0-* data/validator-*; cp -a old/* data");
    let await_advice = |words: &str| {
        eventually(|| {
            let is_live = workspace.attempt("health").1["ledgers"][0]["live"] == true;
            assert!(!is_live, "the restored ledger signs");
            let health = workspace.command("health").output().unwrap();
            String::from_utf8(health.stdout).unwrap().contains(words)
        })
    };
    workspace.run("nodes start ledger/0/0..3 validator/0..3");
    await_advice("have not said what they accepted from it: frankfurt");
    workspace.run("nodes start ledger/1/0..3");
    await_advice("and refuses to sign");
}
