//! Joins, outcomes and acknowledgements against a hostile newcomer, a captured ledger and a guilty quorum.
#![allow(clippy::unwrap_used)]

mod acknowledgements;
#[path = "../driver/mod.rs"]
mod driver;
mod forger;
mod front_running;
mod newcomers;
mod outcomes;
mod rival_entries;

use std::time::{Duration, Instant};

use driver::{LONG_TIMEOUT, Workspace, eur, eventually};
use serde_json::Value;

/// A lane freezes within about two seconds. This also outlasts the poll of the recent certificates.
const PATIENCE: Duration = Duration::from_secs(75);

fn vote_key(number: u16) -> String {
    format!(".tidewater/hosts/local/keys/validator-{number}.vote.key")
}

/// Pays account 5 of another ledger from account 5 of this one.
fn pay(workspace: &Workspace, from: u16, to: u16, cents: u64, flags: &str) -> Value {
    let line = format!("send transfer --from {from}/5 --to {to}/5 --amount {}", eur(cents));
    workspace.run(&format!("{line} {flags} {LONG_TIMEOUT}"))
}

/// Two governors of `ledger` adopt the recovery of `source` in plan.toml. Returns what the second is told.
fn adopt(workspace: &Workspace, source: u16, ledger: u16) -> Value {
    let mut told = Value::Null;
    eventually(|| {
        for governor in 0..2 {
            let key = format!(".tidewater/faucet/governor-{ledger}-{governor}.key");
            told = workspace
                .attempt(&format!("recovery adopt plan.toml --from {source} --key {key}"))
                .1;
        }
        told["in_effect"] == true
    });
    told
}

/// What `lanes` says of one lane.
fn lane(workspace: &Workspace, source: u16, destination: u16) -> Value {
    let lanes = workspace.attempt("lanes").1;
    let mut lanes = lanes["lanes"].as_array().into_iter().flatten();
    let found = lanes.find(|it| it["source"] == source && it["destination"] == destination);
    found.cloned().unwrap_or_default()
}

/// Whether `claim` comes to hold within [`PATIENCE`].
fn in_time(mut claim: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !claim() {
        if began.elapsed() > PATIENCE {
            return false;
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    println!("It held after {:?}.", began.elapsed());
    true
}
