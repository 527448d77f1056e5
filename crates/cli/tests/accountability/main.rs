//! Evidence, freezing, recovery and rotation, through the commands that an operator would type.
#![allow(clippy::unwrap_used)]

mod forked_ledger;
mod recovery;
#[path = "../rig/mod.rs"]
mod rig;
mod rotation;
mod traitors;

use rig::{Desk, PATIENTLY, eventually};
use serde_json::Value;

const THREE_LEDGERS: &str = "--ledgers 3 --validators 4 --relayers 1 --accounts 300";

fn vote_key(number: u16) -> String {
    format!(".tidewater/hosts/local/keys/validator-{number}.vote.key")
}

/// Pays account 5 of another ledger from account 5 of this one.
fn pay(desk: &Desk, from: u16, to: u16, amount: u64, flags: &str) -> Value {
    let line = format!("send transfer --from {from}/5 --to {to}/5 --amount {amount} {flags}");
    desk.run(&format!("{line} {PATIENTLY}"))
}

/// The `key` of each item in `list`.
fn each<'a>(list: &'a Value, key: &str) -> Vec<&'a Value> {
    list.as_array().unwrap().iter().map(|item| &item[key]).collect()
}

/// The first evidence of this offence, once a ledger has recorded any.
fn await_offence(desk: &Desk, offence: &str) -> Value {
    let mut found = None;
    eventually(|| {
        let listed = desk.attempt("evidence list").1;
        let mut pieces = listed["evidence"].as_array().into_iter().flatten();
        found = pieces.find(|piece| piece["offence"] == offence).cloned();
        found.is_some()
    });
    found.unwrap()
}
