//! Reads and shows the payments that another ledger has debited again after a restore of its own.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidewater_governance::DebitedAgain;
use tidewater_ledger_client::Client;
use tidewater_protocol::{Era, Lane, LostTransfer, MessageId, Sequence, Submission};

use crate::connection::retry;
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::names;
use crate::sender::is_transient;

/// Reads those that the backup of the lane's destination lacks, and tells that ledger again of any era
/// of the source that it has forgotten.
pub async fn read(
    lane: Lane,
    source_era: Era,
    governance: &GovernanceClient,
    client: &Client,
    wait: TimeoutArg,
) -> Result<DebitedAgain> {
    let read = async || client.lost_transfers(lane.destination, lane.source, 0).await;
    let applied = retry(wait.timeout, is_transient, read).await?.applied;
    let owed = debited_from(applied, lane, client, wait.timeout).await?;
    if let Some(begun) = owed.forgotten_era(source_era) {
        let proof = async || {
            let history = governance.history(lane.source).await?;
            let proof = history.recovery().filter(|it| it.recovery.era >= begun);
            proof.cloned().context("it shows no recovery of its own")
        };
        let ended = Submission::EraEnded(retry(wait.timeout, |_| true, proof).await?);
        governance.submit_until_executed(lane.destination, ended, wait).await?;
    }
    Ok(owed)
}

pub fn describe(owed: &DebitedAgain) -> String {
    let (source, mut text) = (names::ledger(owed.lane.source), String::new());
    if !owed.transfers.is_empty() {
        text += &format!(
            "Ledger {source} says that it debited these payments again after its own restore. Your backup lacks them, so they become claims:\n{}\n",
            describe_transfers(owed.lane, &owed.transfers)
        );
    }
    if owed.is_incomplete {
        text += &format!(
            "Ledger {source} has debited older ones too, and no longer lists them. The output of its own reconciliation names their payees.\n"
        );
    }
    text
}

/// Reads the transfers from position `first` on that the source of `lane` has debited again.
pub async fn debited_from(
    first: (Era, Sequence),
    lane: Lane,
    client: &Client,
    timeout: Duration,
) -> Result<DebitedAgain> {
    let (mut debited, mut next) = (DebitedAgain::since(first, lane), 0);
    // A captured ledger could show pages for ever.
    let began = Instant::now();
    loop {
        let read = async || client.lost_transfers(lane.source, lane.destination, next).await;
        match debited.on_page(retry(timeout, is_transient, read).await?) {
            Some(after) => next = after,
            None => return Ok(debited),
        }
        ensure!(
            began.elapsed() < timeout,
            "its list of lost payments has not ended after {next}: give a longer --timeout"
        );
    }
}

/// One line for each of the `transfers` of `lane`.
pub fn describe_transfers(lane: Lane, transfers: &[LostTransfer]) -> String {
    let lines = transfers.iter().map(|&LostTransfer { era, sequence, from, to, asset, amount }| {
        let message = names::message(MessageId { lane, sequence });
        let to = if to.is_empty() { String::new() } else { format!(" to {to}") };
        format!(
            "  {message} of era {era}, {} from {from}{to}",
            names::register().money(asset, amount)
        )
    });
    Vec::from_iter(lines).join("\n")
}
