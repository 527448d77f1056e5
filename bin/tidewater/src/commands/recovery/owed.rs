//! The payments that another ledger has debited again after a restore of its own, and that the backup of
//! the restored ledger lacks (protocol.md, section 6, "After a restore"). No lane brings them again, so
//! `recovery reconcile` makes them claims.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidewater_ledger_client::Client;
use tidewater_protocol::{
    Era, Lane, LimitChange, LimitOrder, LostTransfer, MessageId, Sequence, Submission,
};

use crate::connection::retry;
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::names;
use crate::sender::is_transient;

pub struct Owed {
    lane: Lane,
    transfers: Vec<LostTransfer>,
    /// Whether the source has debited others, and no longer lists them.
    is_incomplete: bool,
}

impl Owed {
    /// Reads the source's list. If the backup has not adopted `source_era`, the restored ledger is told
    /// again that the earlier eras have ended. Otherwise a relayer could deliver the listed payments to it,
    /// and other lost ones, which nobody has been debited for.
    pub async fn read(
        lane: Lane,
        source_era: Era,
        governance: &GovernanceClient,
        client: &Client,
        wait: TimeoutArg,
    ) -> Result<Self> {
        let read = async || client.lost_transfers(lane.destination, lane.source, 0).await;
        let applied = retry(wait.timeout, is_transient, read).await?.applied;
        let (transfers, is_incomplete) = debited_from(applied, lane, client, wait.timeout).await?;
        let owed = Self { lane, transfers, is_incomplete };
        let begun = owed.transfers.iter().map(|it| it.era.next()).fold(source_era, Ord::max);
        if applied.0 < begun {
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

    /// The unsigned orders that make the claims, from the lane's `next` number on.
    pub fn orders(&self, next: u64) -> Vec<LimitOrder> {
        let changes = self
            .transfers
            .chunks(LostTransfer::PER_ORDER)
            .map(|it| LimitChange::ClaimLost(it.into()));
        (next..).zip(changes).map(|(number, it)| LimitOrder::new(self.lane, number, it)).collect()
    }

    pub fn describe(&self) -> String {
        let (source, mut text) = (names::ledger(self.lane.source), String::new());
        if !self.transfers.is_empty() {
            text += &format!(
                "Ledger {source} says that it debited these payments again after its own restore. Your backup lacks them, so they become claims:\n{}\n",
                describe_transfers(self.lane, &self.transfers)
            );
        }
        if self.is_incomplete {
            text += &format!(
                "Ledger {source} has debited older ones too, and no longer lists them. The output of its own reconciliation names their payees.\n"
            );
        }
        text
    }
}

/// The transfers from position `first` on that the source of `lane` has debited again, and whether there
/// are others that it no longer lists.
pub async fn debited_from(
    first: (Era, Sequence),
    lane: Lane,
    client: &Client,
    timeout: Duration,
) -> Result<(Vec<LostTransfer>, bool)> {
    let (mut transfers, mut is_incomplete, mut next) = (Vec::new(), false, 0);
    // A captured ledger could show pages for ever.
    let began = Instant::now();
    loop {
        let read = async || client.lost_transfers(lane.source, lane.destination, next).await;
        let page = retry(timeout, is_transient, read).await?;
        is_incomplete |= page.forgotten >= Some(first);
        if page.debited.is_empty() {
            return Ok((transfers, is_incomplete));
        }
        transfers.extend(page.debited.into_iter().filter(|it| it.position() >= first));
        next = page.next;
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
