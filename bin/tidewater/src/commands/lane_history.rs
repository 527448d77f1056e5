//! `tidewater health --lane`: which of a lane's messages its source still has, and which its destination
//! once skipped.

use anyhow::Result;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_gateway::Gone;
use tidewater_protocol::{Lane, Sequence};

use crate::connection::with_client;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::comma_separated;

pub fn show(lane: &str, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_client(dir_arg, async |dir, client| {
        let lane @ Lane { source, destination } = dir.network().register().parse_lane(lane)?;
        let summary = client.backups(source, destination).await?;
        let sent = client.newest(source).await?.header().lane_head(destination);
        let oldest = client.pruned_from(lane, Sequence(0), sent).await?.end;
        // What the source has matters most while the destination is down.
        let skipped = client.backups(destination, source).await.ok();
        let skipped = skipped.map(|it| Vec::from_iter(it.skipped.into_iter().map(Gone::from)));
        let [source, destination] = [source, destination].map(names::ledger);
        let (confirmed, released, sent) = (summary.confirmed, summary.released, sent.size);
        let mut lines = vec![
            format!("Ledger {destination} has confirmed {confirmed} of {sent} messages."),
            format!("Ledger {source} has the messages from {oldest} on."),
        ];
        lines.extend(
            (released > oldest.0).then(|| format!("Its owner may prune those before {released}.")),
        );
        lines.extend(match &skipped {
            None => Some(format!("Cannot tell what ledger {destination} has skipped.")),
            Some(none) if none.is_empty() => None,
            Some(some) => {
                Some(format!("Ledger {destination} has skipped {}.", comma_separated(some)))
            }
        });
        let result = json!({
            "lane": lane, "oldest": oldest, "released": released,
            "confirmed": confirmed, "sent": sent, "skipped": skipped,
        });
        out.result(&result, lines.join("\n"))
    })
}
