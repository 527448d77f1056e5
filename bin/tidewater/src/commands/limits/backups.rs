//! `tidewater limits held` and `skip`: what a source holds for its destination's backups, and the order
//! to go on without what is gone (docs/limits.md, "Backups").

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_gateway::Gone;
use tidewater_ledger_client::Client;
use tidewater_protocol::{Lane, LimitChange, Sequence};

use crate::connection::with_client;
use crate::names;
use crate::network_dir::NetworkDirArg;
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
        lines.extend(match &skipped {
            None => Some(format!("Cannot tell what ledger {destination} has skipped.")),
            Some(none) if none.is_empty() => None,
            Some(some) => {
                Some(format!("Ledger {destination} has skipped {}.", comma_separated(some)))
            }
        });
        let result = json!({
            "lane": lane, "hold_from": hold.hold_from, "hold_limit": hold.hold_limit,
            "oldest": oldest, "confirmed": hold.confirmed, "sent": sent.size, "skipped": skipped,
        });
        out.result(&result, lines.join("\n"))
    })
}

/// The order to skip exactly the messages of `lane` that are gone. Unless `without_unready`, every
/// replica of its source must have been asked for them.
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
    Ok(LimitChange::Skip { from: gone.start, to: to.into() })
}
