//! `tidewater limits debit` and `credit`: the orders about transfers that a restore has lost, and of
//! which only the other ledger's operators have a record (limits.md, "Lost transfers").

use std::{ops::Range, path::Path, time::Duration};

use anyhow::{Context, Result};
use tidewater_governance::{check_eras, plan_credits, plan_debits};
use tidewater_host::{EarlierLoss, LostTransfersPage};
use tidewater_ledger_client::Client;
use tidewater_net::Network;
use tidewater_protocol::{Era, Lane, LimitChange};

use crate::commands::recovery::owed::debited_from;
use crate::commands::recovery::statement::{self, OutboundLosses};
use crate::connection::retry;
use crate::sender::is_transient;

const UNSIGNED: &str = "nothing was signed";

/// The order that debits the senders in the statement `file`, on the restored source of `lane`.
pub async fn debit(
    network: &Network,
    client: &Client,
    lane: Lane,
    file: &Path,
    timeout: Duration,
) -> Result<LimitChange> {
    let stated = statement::load(file, lane.source, lane.source, network, client, timeout).await?;
    let newest = retry(timeout, is_transient, async || client.newest(lane.source).await).await?;
    let losses = statement::outbound_losses(&stated, lane, newest.header().era, client, timeout);
    let OutboundLosses { restores, debited } = losses.await.context(UNSIGNED)?;
    let plan = |(sent, new_era)| plan_debits(&stated, lane, sent, new_era, &debited);
    of_one_restore(restores.into_iter().map(plan))
}

/// The first order among the `plans` for each restore, or else the first one's error.
fn of_one_restore(plans: impl Iterator<Item = Result<LimitChange>>) -> Result<LimitChange> {
    let plan = plans.reduce(|first, other| first.or_else(|error| other.or(Err(error))));
    plan.context(UNSIGNED)?.context(UNSIGNED)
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
    if !earlier.is_empty() {
        let lost_eras = |sequence| {
            let is_among =
                move |skipped: &[Range<_>]| skipped.iter().any(|it| it.contains(&sequence));
            let last = is_among(&skipped).then(|| applied.0.0..=last_era_with(sequence).0);
            let last =
                last.into_iter().flatten().map(Era).filter(move |it| (*it, sequence) >= applied);
            last.chain(
                earlier.iter().filter(move |it| is_among(&it.skipped)).map(|it| it.applied.0),
            )
        };
        check_eras(&stated, lane, &debited, lost_eras).context(UNSIGNED)?;
    }
    let last = plan_credits(&stated, lane, applied, &skipped, &debited, last_era_with);
    let plan = |it: &EarlierLoss| {
        plan_credits(&stated, lane, it.applied, &it.skipped, &debited, |_| it.applied.0)
    };
    of_one_restore([last].into_iter().chain(earlier.iter().map(plan)))
}
