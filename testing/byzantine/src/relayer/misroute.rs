//! Takes valid deliveries to the wrong ledger: as they are, or relabelled as another lane's and
//! renumbered to where that lane stands.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IteratorRandom;
use tidewater_protocol::{MessageBatch, Sequence, Submission};

use super::{ByzantineRelayer, opportunities::Opportunities};

const PAUSE: Duration = Duration::from_millis(250);

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let mut opportunities = Opportunities::watch(relayer, PAUSE);
    let mut sizes = BTreeMap::new();
    while let Some(opportunity) = opportunities.next().await {
        sizes.insert(opportunity.lane, opportunity.head.size);
        let others = sizes.iter().filter(|(lane, _)| **lane != opportunity.lane);
        // With one lane in use, its messages go back to where they came from.
        let (lane, size) = others
            .choose(&mut rand::rng())
            .map_or((opportunity.lane.reverse(), 0), |(lane, size)| (*lane, *size));
        relayer.spawn(|relayer| async move {
            let mut delivery = relayer.prove(&opportunity, opportunity.next.clone()).await?;
            if lane.destination == opportunity.lane.destination || rand::random() {
                let run = &mut delivery.batch.messages;
                *run =
                    MessageBatch::from_packed(lane, Sequence(size), run.packed().clone()).ok()?;
            }
            relayer.send(lane.destination, Submission::Delivery(delivery));
            Some(())
        });
    }
}
