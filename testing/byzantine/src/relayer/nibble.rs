//! Races every delivery with a valid one of a single message, and does the same at the cursor of a
//! backlog, so that whatever honest relayers bring overlaps what was applied.

use std::time::Duration;

use super::{Smuggler, openings::Openings};

pub(super) async fn attack(smuggler: &Smuggler) {
    let mut openings = Openings::watch(smuggler, Duration::ZERO);
    while let Some(opening) = openings.next().await {
        smuggler.spawn(|smuggler| async move {
            let first = opening.next.start;
            smuggler.prove(&opening, first..first + 1).await.map(|it| smuggler.deliver(it))
        });
    }
}
