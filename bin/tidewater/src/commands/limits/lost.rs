//! `tidewater limits debit` and `credit`: the orders about transfers that a restore has lost, and of
//! which only the other ledger's operators have a record (limits.md, "Lost transfers").

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use tidewater_governance::{plan_credits, plan_debits};
use tidewater_ledger_client::Client;
use tidewater_net::Network;
use tidewater_protocol::{Era, Lane, LimitChange};

use crate::commands::recovery::owed::debited_from;
use crate::commands::recovery::statement;
use crate::connection::retry;
use crate::sender::is_transient;

/// The order that debits the senders in the statement `file`, on the restored source of `lane`.
pub async fn debit(
    network: &Network,
    client: &Client,
    lane: Lane,
    file: &Path,
    timeout: Duration,
) -> Result<LimitChange> {
    let stated = statement::load(file, lane.source, lane.source, network, client, timeout).await?;
    let read = async || client.lost_transfers(lane.source, lane.destination, u64::MAX).await;
    let sent = retry(timeout, is_transient, read).await?.sent;
    let newest = retry(timeout, is_transient, async || client.newest(lane.source).await).await?;
    let debited = debited_from(sent, lane, client, timeout).await?.transfers;
    plan_debits(&stated, lane, sent, newest.header().era, &debited).context("nothing was signed")
}

/// The order that makes claims of the payments in the statement `file`, on the restored destination of `lane`.
pub async fn credit(
    network: &Network,
    client: &Client,
    lane: Lane,
    file: &Path,
    timeout: Duration,
) -> Result<LimitChange> {
    let stated =
        statement::load(file, lane.source, lane.destination, network, client, timeout).await?;
    let read = async || client.lost_transfers(lane.destination, lane.source, u64::MAX).await;
    let applied = retry(timeout, is_transient, read).await?.applied;
    let read = async || client.backups(lane.destination, lane.source).await;
    let skipped = retry(timeout, is_transient, read).await?.skipped;
    let eras = retry(timeout, is_transient, async || client.era_log(lane).await).await?;
    // Only a source that has been restored has debited anything again.
    let debited = match eras.newest {
        Era(0) => Vec::new(),
        _ => debited_from(applied, lane, client, timeout).await?.transfers,
    };
    let last_era_with = |sequence| match eras.has_later_use(applied.0, sequence) {
        true => eras.newest,
        false => applied.0,
    };
    plan_credits(&stated, lane, applied, &skipped, &debited, last_era_with)
        .context("nothing was signed")
}
