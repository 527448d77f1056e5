//! `tidewater limits held` and `skip`: what a source holds for its destination's backups, and the order
//! to go on without what is gone (docs/limits.md, "Backups").

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_gateway::Gone;
use tidewater_ledger_client::Client;
use tidewater_protocol::{Lane, LimitChange, Sequence};

use crate::connection::{retry, with_client};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::is_transient;
use crate::table::comma_separated;

/// Prints a lane's hold, the oldest message that its source still has, and what was skipped.
pub fn show(lane: &str, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_client(dir_arg, async |dir, client| {
        let lane @ Lane { source, destination } = dir.network().register().parse_lane(lane)?;
        let hold = client.backups(source, destination).await?;
        let sent = client.newest(source).await?.header().lane_head(destination);
        let oldest = client.pruned_from(lane, Sequence(0), sent).await?.end;
        // The hold matters most while the destination is down.
        let skipped = client.backups(destination, source).await.ok();
        let skipped = skipped.map(|it| Vec::from_iter(it.skipped.into_iter().map(Gone::from)));
        let [source, destination] = [source, destination].map(names::ledger);
        let limit = HumanCount(hold.hold_limit);
        let mut lines = vec![
            match hold.hold_from {
                Some(from) => {
                    format!("Ledger {destination} has asked for a hold from message {from} on.")
                }
                None => format!("Ledger {destination} has asked for no hold."),
            },
            format!("It has confirmed {} of {} messages.", hold.confirmed, sent.size),
            format!(
                "Ledger {source} has the messages from {oldest} on, and holds at most {limit} bytes."
            ),
        ];
        lines.extend((hold.released > oldest.0).then(|| {
            format!("Its owner may prune those before {}, even under a hold.", hold.released)
        }));
        lines.extend(match &skipped {
            None => Some(format!("Cannot tell what ledger {destination} has skipped.")),
            Some(none) if none.is_empty() => None,
            Some(some) => {
                Some(format!("Ledger {destination} has skipped {}.", comma_separated(some)))
            }
        });
        let result = json!({
            "lane": lane, "hold_from": hold.hold_from, "hold_limit": hold.hold_limit,
            "oldest": oldest, "released": hold.released,
            "confirmed": hold.confirmed, "sent": sent.size, "skipped": skipped,
        });
        out.result(&result, lines.join("\n"))
    })
}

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

/// Fails if the source of `lane` has pruned any message from `first` on, or has let its owner do so.
pub async fn ensure_kept(
    client: &Client,
    lane: Lane,
    first: Sequence,
    timeout: Duration,
) -> Result<()> {
    let source = names::ledger(lane.source);
    let ask = async || {
        let sent = client.newest(lane.source).await?.header().lane_head(lane.destination);
        client.pruned_from(lane, first, sent).await
    };
    let pruned = retry(timeout, is_transient, ask).await;
    let pruned = pruned.with_context(|| format!("cannot tell what ledger {source} still has"))?;
    ensure!(
        pruned.is_empty(),
        "ledger {source} has pruned {}, so no hold protects a backup that lacks them. Order a hold \
         from the lane's present count, and then take a new backup",
        Gone::from(pruned)
    );
    let summary =
        retry(timeout, is_transient, async || client.backups(lane.source, lane.destination).await);
    let released =
        summary.await.with_context(|| format!("cannot tell what ledger {source} keeps"))?.released;
    ensure!(
        released <= first.0,
        "ledger {source} has released {}, which its owner may prune at any time, so no hold protects a \
         backup that lacks them. Order a hold from the lane's present count, and then take a new backup",
        Gone::from(first..Sequence(released))
    );
    Ok(())
}

/// Waits until the source of `lane` holds the messages from `first` on, which its destination has
/// just ordered. The order travels on the reverse lane, and protects nothing until it has arrived.
pub async fn await_hold(
    client: &Client,
    lane: Lane,
    first: Sequence,
    timeout: Duration,
) -> Result<()> {
    let Lane { source, destination } = lane;
    let ordered = retry(timeout, is_transient, async || client.newest(destination).await).await?;
    let announced = ordered.header().lane_head(source).size;
    let ask = async || {
        // An earlier hold says nothing while its release may be on the way. But after a recovery
        // nothing moves until it is adopted, and the governors repeat their orders before that.
        let newest = client.newest(source).await?;
        let adopted = newest.header().adopted.get(destination.index());
        let is_current = newest.header().cursor(destination) >= announced
            || adopted.is_some_and(|era| *era < ordered.header().era);
        let hold = client.backups(source, destination).await?.hold_from;
        let is_held = is_current && hold.is_some_and(|it| it <= first);
        is_held.then_some(()).ok_or(LedgerError::NotYet.into())
    };
    retry(timeout, is_transient, ask).await.with_context(|| {
        format!(
            "ledger {} does not show the hold. See in `tidewater lanes` whether lane {}, which \
             carries the order, is paused or behind",
            names::ledger(source),
            names::lane(destination, source)
        )
    })?;
    ensure_kept(client, lane, first, timeout).await
}
