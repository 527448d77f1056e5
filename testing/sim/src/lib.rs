//! A whole network in one thread, on simulated time. A seed decides all that happens, and replays it.
//!
//! The `nodes` are the product's own logic: whole replicas on their stores, each validator's signer
//! and journal, each relayer's collectors, courier and watch, with real signatures. Only what joins
//! them to sockets is played here, over a `net` that loses, delays, repeats and reorders.
//! The `stories` do things to them, `attack` lies to them, and the `referee` holds them to the promises.
//!
//! It says nothing about speed, TLS or gRPC: `tidewater bench` plays faults against real processes.

mod attack;
mod dice;
mod drive;
mod net;
mod nodes;
mod referee;
mod stage;
mod stories;
mod tally;
mod world;

use std::panic::catch_unwind;

use anyhow::{Result, anyhow};
use commonware_runtime::Runner as _;
use commonware_runtime::deterministic::Runner;

pub use stories::Story;
pub use tally::Tally;

/// A run in which every promise held.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// What happened, and how often.
    pub tally: Tally,
    /// A checksum of every step that every task took, and of all that the engines wrote.
    pub fingerprint: String,
}

/// Plays the story of `seed`. The error is the first promise that broke, or a panic.
pub fn run(seed: u64) -> Result<Report> {
    let play = || {
        Runner::seeded(seed).start(async |context| {
            let auditor = context.auditor();
            let tally = Story::of(seed).play(context, seed).await?;
            Ok(Report { tally, fingerprint: auditor.state() })
        })
    };
    catch_unwind(play).unwrap_or_else(|_| Err(anyhow!("a node panicked")))
}
