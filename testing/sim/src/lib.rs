//! A deterministic simulation of a whole network, in one thread and on simulated time. A seed
//! decides everything that happens, so any failure can be replayed.
//!
//! The `nodes` run the product's own logic with real signatures: whole replicas on their stores,
//! each validator's signer and write-ahead log, and each relayer's aggregators, scheduler and
//! monitor. Only the sockets are replaced, by a `net` that loses, delays, duplicates and reorders
//! packets. The `scenarios` inject faults, `attack` holds the Byzantine nodes, and `invariants`
//! checks the promises.
//!
//! `restores` plays a smaller model, in which whole ledgers go back to their backups.
//!
//! The simulation says nothing about speed, TLS or gRPC. `tidewater bench` plays faults against
//! real processes.

mod attack;
mod cluster;
mod counters;
mod invariants;
mod net;
mod nodes;
mod restores;
mod rng;
mod scenarios;
mod storage;
mod world;

use std::panic::catch_unwind;

use anyhow::{Result, anyhow};
use commonware_runtime::Runner as _;
use commonware_runtime::deterministic::Runner;

pub use counters::Counters;
pub use scenarios::Scenario;
pub use world::{RULES, SimRules};

/// The result of a run in which every invariant held.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// What happened, and how often.
    pub counters: Counters,
    /// A hash of every step that every task took, and of everything that the consensus engines
    /// wrote. For a scenario without tasks, it is a hash of the ledgers' last headers.
    pub fingerprint: String,
}

/// Runs the scenario of `seed`. The error is the first invariant that was violated, or a panic.
pub fn run(seed: u64) -> Result<Report> {
    let play = || {
        Runner::seeded(seed).start(async |context| {
            let auditor = context.auditor();
            let (counters, headers) = Scenario::of(seed).play(context, seed).await?;
            Ok(Report {
                counters,
                fingerprint: headers.map_or_else(|| auditor.state(), |it| it.to_string()),
            })
        })
    };
    catch_unwind(play).unwrap_or_else(|_| Err(anyhow!("a node panicked")))
}
