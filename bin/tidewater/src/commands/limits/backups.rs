//! `tidewater limits skip`: the order to go on without messages that are gone (docs/operating/limits.md, "Backups").

use anyhow::{Context, Result, ensure};
use tidewater_ledger_client::Client;
use tidewater_protocol::{Lane, LimitChange, Sequence};

use crate::names;

/// The order to skip exactly the messages of `lane` that are gone. Unless `without_unready`, every
/// replica of its source must say that it has pruned them.
pub async fn skip(client: &Client, lane: Lane, without_unready: bool) -> Result<LimitChange> {
    let source = names::ledger(lane.source);
    ensure!(
        without_unready || client.readiness(lane.source).await?.iter().all(|is_ready| *is_ready),
        "a replica of ledger {source} is not ready, and may have the messages. Start it, or add \
         --without-unready-replicas if it is gone for good"
    );
    let (gone, to) = client.gone(lane).await?.with_context(|| {
        format!("no message is gone: ledger {source} has all that the lane waits for")
    })?;
    // A replica that lacks the last of them lacks them all.
    ensure!(
        without_unready || client.is_pruned_everywhere(lane, Sequence(gone.end.0 - 1)).await?,
        "a replica of ledger {source} has not said that it lacks the messages. Try again, or add \
         --without-unready-replicas if it is gone for good"
    );
    Ok(LimitChange::Skip { from: gone.start, to: to.into() })
}
