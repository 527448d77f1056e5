//! Takes valid deliveries to the wrong ledger: as they are, or relabelled as another lane's and
//! renumbered to where that lane stands.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IteratorRandom;
use tidewater_protocol::{MessageBatch, Sequence, Submission};

use super::{Smuggler, openings::Openings};

const PAUSE: Duration = Duration::from_millis(250);

pub(super) async fn attack(smuggler: &Smuggler) {
    let mut openings = Openings::watch(smuggler, PAUSE);
    let mut sizes = BTreeMap::new();
    while let Some(opening) = openings.next().await {
        sizes.insert(opening.lane, opening.head.size);
        let others = sizes.iter().filter(|(lane, _)| **lane != opening.lane);
        // With one lane in use, its messages go back to where they came from.
        let (lane, size) = others
            .choose(&mut rand::rng())
            .map_or((opening.lane.reverse(), 0), |(lane, size)| (*lane, *size));
        smuggler.spawn(|smuggler| async move {
            let mut delivery = smuggler.prove(&opening, opening.next.clone()).await?;
            if lane.destination == opening.lane.destination || rand::random() {
                let run = &mut delivery.batch.messages;
                *run =
                    MessageBatch::from_packed(lane, Sequence(size), run.packed().clone()).ok()?;
            }
            smuggler.send(lane.destination, Submission::Delivery(delivery));
            Some(())
        });
    }
}
