//! `tidewater limits debit` and `credit`: the orders about transfers that a restore has lost, and of
//! which only the other ledger's operators have a record (limits.md, "Lost transfers").

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use tidewater_governance::{plan_credits, plan_debits};
use tidewater_host::{EarlierLoss, LostTransfersPage};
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
    let LostTransfersPage { sent, earlier, .. } = retry(timeout, is_transient, read).await?;
    let newest = retry(timeout, is_transient, async || client.newest(lane.source).await).await?;
    let first = earlier.first().map_or(sent, |it| it.sent);
    let debited = debited_from(first, lane, client, timeout).await?.transfers;
    let plan = |sent, new_era| plan_debits(&stated, lane, sent, new_era, &debited);
    of_one_restore(
        plan(sent, newest.header().era),
        earlier.iter().map(|it| plan(it.sent, it.new_era)),
    )
}

/// The one order that a statement makes about the `last` restore or about an `earlier` one.
fn of_one_restore(
    last: Result<LimitChange>,
    earlier: impl Iterator<Item = Result<LimitChange>>,
) -> Result<LimitChange> {
    let mut others = earlier.flatten();
    let change = last.or_else(|error| others.next().ok_or(error)).context("nothing was signed")?;
    ensure!(
        others.all(|it| it == change),
        "nothing was signed: several restores may have lost those messages. Name the era in which each was applied, in a column `era`"
    );
    Ok(change)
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
    let LostTransfersPage { applied, earlier, .. } = retry(timeout, is_transient, read).await?;
    let first = earlier.iter().map(|it| it.applied).fold(applied, Ord::min);
    let read = async || client.backups(lane.destination, lane.source).await;
    let skipped = retry(timeout, is_transient, read).await?.skipped;
    let eras = retry(timeout, is_transient, async || client.era_log(lane).await).await?;
    // Only a source that has been restored has debited anything again.
    let debited = match eras.newest {
        Era(0) => Vec::new(),
        _ => debited_from(first, lane, client, timeout).await?.transfers,
    };
    let last_era_with = |sequence| match eras.has_later_use(applied.0, sequence) {
        true => eras.newest,
        false => applied.0,
    };
    let last = plan_credits(&stated, lane, applied, &skipped, &debited, last_era_with);
    let plan = |it: &EarlierLoss| {
        plan_credits(&stated, lane, it.applied, &it.skipped, &debited, |_| it.applied.0)
    };
    of_one_restore(last, earlier.iter().map(plan))
}
