//! Evidence, freezing, recovery and rotation, through the commands that an operator would type.
#![allow(clippy::unwrap_used)]

mod byzantine_quorum;
#[path = "../http/client.rs"]
#[allow(dead_code, reason = "these tests only read")]
mod client;
mod colluding_validators;
mod cut;
mod displaced;
#[path = "../driver/mod.rs"]
mod driver;
mod endless_changes;
mod evidence_evasion;
mod false_accusation;
mod far_handover;
mod forged_acknowledgement;
mod forked_ledger;
mod governors;
mod long_chains;
mod off_chain_committee;
mod old_votes;
mod outcomes;
mod private_handover;
mod recovery;
mod repeated_forgery;
mod replaced_forgery;
mod revised_keys;
mod rotation;
mod rotation_under_faults;
mod stolen_keys;
mod valid_handovers;

use driver::{LONG_TIMEOUT, Workspace, eur, eventually, is_no_answer};
use serde_json::Value;

const THREE_LEDGERS: &str = "--ledgers 3 --validators 4 --relayers 1 --accounts 300";

fn vote_key(number: u16) -> String {
    format!(".tidewater/hosts/local/keys/validator-{number}.vote.key")
}

/// Pays account 5 of another ledger from account 5 of this one.
fn pay(workspace: &Workspace, from: u16, to: u16, amount: u64, flags: &str) -> Value {
    let line =
        format!("send transfer --from {from}/5 --to {to}/5 --amount {} {flags}", eur(amount));
    workspace.run(&format!("{line} {LONG_TIMEOUT}"))
}

/// The status of a message, once the command can tell its stage.
fn known_status(workspace: &Workspace, message: &str) -> Value {
    workspace.definite(&format!("status {message}"), |it| it["stage"] == "unknown")
}

/// The `key` of each item in `list`.
fn each<'a>(list: &'a Value, key: &str) -> Vec<&'a Value> {
    list.as_array().unwrap().iter().map(|item| &item[key]).collect()
}

/// The first evidence of this offence, once a ledger has recorded any.
fn await_offence(workspace: &Workspace, offence: &str) -> Value {
    let mut found = None;
    eventually(|| {
        let listed = workspace.attempt("evidence list").1;
        let mut pieces = listed["evidence"].as_array().into_iter().flatten();
        found = pieces.find(|piece| piece["offence"] == offence).cloned();
        found.is_some()
    });
    found.unwrap()
}

/// Starts the relayer, which is stopped, with nothing of what it knew.
fn start_relayer_on_an_empty_disk(workspace: &Workspace) {
    std::fs::remove_dir_all(workspace.host().data("relayer/0".parse().unwrap())).unwrap();
    workspace.run("nodes start relayer/0");
}

/// Waits until both lanes from ledger 0 are frozen by `offence`. Then `status` of the waiting
/// `message`, and `health`, must give it as the cause, in these `words`.
fn await_freeze(workspace: &Workspace, offence: &str, message: &str, words: &str) {
    (0..2).for_each(|lane| {
        workspace.wait_for("lanes", &format!("/lanes/{lane}/freeze/offence"), offence)
    });
    // The commands say only "by evidence" when they could not read the evidence in time.
    let status = workspace.definite(&format!("status {message}"), |it| {
        it["stage"] == "unknown" || it["waiting"]["reason"].to_string().contains("by evidence,")
    });
    assert_eq!(status["waiting"]["cause"], "frozen", "{status:#}");
    assert!(status["waiting"]["reason"].as_str().unwrap().contains(words), "{status:#}");
    eventually(|| {
        let health = workspace.command("health").output().unwrap();
        let text = String::from_utf8([health.stdout, health.stderr].concat()).unwrap();
        assert!(!health.status.success(), "{text}");
        let is_told = text.contains(&format!("london/frankfurt, london/new-york, by {words}"));
        let cannot_tell =
            text.contains("by evidence.") || text.contains("unreachable") || is_no_answer(&text);
        assert!(is_told || cannot_tell, "{text}");
        is_told
    });
}
