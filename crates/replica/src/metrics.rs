//! What a replica tells its operator, read off its tip a few times a second.

use std::time::Duration;

use tidewater_wire::{Gauge, Metrics};

use crate::Replica;

const REFRESH: Duration = Duration::from_millis(250);

pub async fn report(replica: Replica, metrics: Metrics) {
    let height = metrics.gauge("ledger_height", "The newest block with a finality proof");
    let pending = metrics.gauge("pending_transactions", "Transactions that wait for a block");
    let sent = metrics.labelled::<Gauge>("lane_sent", "Messages sent, by destination");
    let backlog = metrics.labelled::<Gauge>("lane_backlog", "Messages sent and not acknowledged");
    let applied = metrics.labelled::<Gauge>("lane_applied", "Messages applied, by source");
    let frozen = metrics.labelled::<Gauge>("lane_frozen", "Whether evidence has frozen the lane");
    let tip = replica.tip();
    loop {
        tokio::time::sleep(REFRESH).await;
        let tip = tip.borrow().clone();
        metrics.set_ready(tip.is_some());
        pending.set(replica.pending() as i64);
        let Some(tip) = tip else { continue };
        let header = tip.finality.header();
        height.set(header.height.0 as i64);
        for lane in tip.inbound.iter().filter(|lane| lane.source != header.ledger) {
            let to = vec![("destination", lane.source.to_string())];
            let from = vec![("source", lane.source.to_string())];
            let size = header.outbound[lane.source.index()].size;
            sent.get_or_create(&to).set(size as i64);
            backlog.get_or_create(&to).set(size.saturating_sub(lane.acknowledged) as i64);
            applied.get_or_create(&from).set(lane.cursor.0 as i64);
            frozen.get_or_create(&from).set(lane.frozen.into());
        }
    }
}
