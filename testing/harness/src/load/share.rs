//! Plays one share of a scenario's traffic against a network on other machines, until that is at rest.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_deploy::NetworkDir;
use tokio::time::{sleep, timeout_at};

use super::{Load, NextNonces, Options, Progress, drained};
use crate::audit::{clocks, replica_names};
use crate::{record::Record, scenario::Scenario, stats::Distribution};

const READ_CLOCKS_EVERY: Duration = Duration::from_millis(400);

/// What a share sent and was told.
pub struct Played {
    /// Whether the network came to rest before the scenario's timeout, and before an interrupt.
    pub is_at_rest: bool,
    /// The counts.
    pub progress: Progress,
    /// How long after their scheduled times transactions left.
    pub lateness: Option<Distribution>,
    /// How long after those times they were answered.
    pub answers: Option<Distribution>,
    /// The record, with readings of the replicas' clocks.
    pub record: Record,
}

/// Plays a recorded load from the start of `span`, and does not call the network at rest before its end.
pub async fn play_share(
    dir: &NetworkDir,
    scenario: &Scenario,
    options: Options,
    span: Range<Instant>,
    nonces: NextNonces,
) -> Result<Played> {
    let faucet = dir.faucet()?;
    let keyring = Arc::new(move |ledger, account| faucet.seed(ledger, account));
    let load = Load::resume(dir, keyring, scenario, options, span.start, nonces)?;

    let replicas = replica_names(dir.network());
    let deadline = span.start + scenario.length() + scenario.drain_timeout;
    let showing = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            tracing::info!("{}", load.progress());
        }
    };
    let (read_clocks, mut readings) = (clocks(dir, &replicas), Vec::new());
    let reading = async {
        loop {
            sleep(READ_CLOCKS_EVERY).await;
            readings.extend(read_clocks().await);
        }
    };
    let captured = Default::default();
    let draining = drained(&load, dir, &replicas, &captured, false, || span.end <= Instant::now());
    let is_at_rest = tokio::select! {
        drain = timeout_at(deadline.into(), draining) => drain.is_ok(),
        _ = tokio::signal::ctrl_c() => false,
        never = showing => never,
        never = reading => never,
    };
    let (progress, lateness, answers) = (load.progress(), load.lateness(), load.answer_times());
    let record = Record { clocks: readings, ..load.finish().context("the load kept no record")? };
    Ok(Played { is_at_rest, progress, lateness, answers, record })
}
