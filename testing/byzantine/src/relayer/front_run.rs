//! Races every delivery with a valid one of a single message, and does the same at the cursor of a
//! backlog, so that whatever honest relayers bring overlaps what was applied.

use std::time::Duration;

use super::{ByzantineRelayer, opportunities::Opportunities};

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let mut opportunities = Opportunities::watch(relayer, Duration::ZERO);
    while let Some(opportunity) = opportunities.next().await {
        relayer.spawn(|relayer| async move {
            let first = opportunity.next.start;
            relayer.prove(&opportunity, first..first + 1).await.map(|it| relayer.deliver(it))
        });
    }
}
