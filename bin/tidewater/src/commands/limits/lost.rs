//! `tidewater limits debit` and `credit`: the orders about transfers that a restore has lost, and of
//! which only the other ledger's operators have a record (limits.md, "Lost transfers").

use std::{path::Path, time::Duration};

use anyhow::{Result, ensure};
use tidewater_ledger_client::Client;
use tidewater_protocol::{Lane, LimitChange, LostTransfer};

use crate::commands::recovery::statement::Statement;
use crate::connection::retry;
use crate::sender::is_transient;

/// The order that debits the senders in `statement`, on the restored source of `lane`.
pub async fn debit(
    client: &Client,
    lane: Lane,
    statement: &Path,
    timeout: Duration,
) -> Result<LimitChange> {
    let read = async || client.lost_transfers(lane.source, lane.destination, u64::MAX).await;
    let (era, sent) = retry(timeout, is_transient, read).await?.sent;
    let transfers = Statement::load(statement, lane.source)?.transfers(lane, era)?;
    for LostTransfer { sequence, .. } in &transfers {
        ensure!(*sequence >= sent, "message {sequence} is in the backup, so nothing was signed");
    }
    Ok(LimitChange::DebitLost(transfers))
}

/// The order that makes claims of the payments in `statement`, on the restored destination of `lane`.
pub async fn credit(
    client: &Client,
    lane: Lane,
    statement: &Path,
    timeout: Duration,
) -> Result<LimitChange> {
    let read = async || client.lost_transfers(lane.destination, lane.source, u64::MAX).await;
    let (era, _) = retry(timeout, is_transient, read).await?.applied;
    let read = async || client.backups(lane.destination, lane.source).await;
    let skipped = retry(timeout, is_transient, read).await?.skipped;
    let transfers = Statement::load(statement, lane.source)?.transfers(lane, era)?;
    for LostTransfer { era: named, sequence, .. } in &transfers {
        let is_skipped = *named == era && skipped.iter().any(|it| it.contains(sequence));
        ensure!(is_skipped, "message {sequence} was not skipped, so nothing was signed");
    }
    Ok(LimitChange::ClaimLost(transfers))
}
