//! Delivers what comes after the next message, and never that message. In a backlog it also claims
//! chunks, and brings all of each but its first message.

use std::time::Duration;

use super::{
    ByzantineRelayer,
    opportunities::{BACKLOG, Opportunities, Opportunity},
};

const PAUSE: Duration = Duration::from_millis(100);

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let mut opportunities = Opportunities::watch(relayer, PAUSE);
    while let Some(opportunity) = opportunities.next().await {
        relayer.spawn(|relayer| leave_a_gap(relayer, opportunity));
    }
}

async fn leave_a_gap(relayer: ByzantineRelayer, opportunity: Opportunity) -> Option<()> {
    let (lane, size, mut range) =
        (opportunity.lane, opportunity.head.size, opportunity.next.clone());
    if size - range.start > BACKLOG {
        let claim =
            relayer.destinations[lane.destination.index()].claim(lane.source, size, None).await;
        range = claim.ok()?.map_or(range, |chunk| chunk.start.0..chunk.end.0);
    }
    relayer.counters.withheld(1);
    relayer.prove(&opportunity, range.start + 1..range.end).await.map(|it| relayer.deliver(it))
}
