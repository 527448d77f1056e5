//! Delivers what comes after the next message, and never that message. In a backlog it also claims
//! chunks, and brings all of each but its first message.

use std::time::Duration;

use super::{
    Smuggler,
    openings::{BACKLOG, Opening, Openings},
};

const PAUSE: Duration = Duration::from_millis(100);

pub(super) async fn attack(smuggler: &Smuggler) {
    let mut openings = Openings::watch(smuggler, PAUSE);
    while let Some(opening) = openings.next().await {
        smuggler.spawn(|smuggler| leave_a_gap(smuggler, opening));
    }
}

async fn leave_a_gap(smuggler: Smuggler, opening: Opening) -> Option<()> {
    let (lane, size, mut range) = (opening.lane, opening.head.size, opening.next.clone());
    if size - range.start > BACKLOG {
        let claim = smuggler.destinations[lane.destination.index()].claim(lane.source, size).await;
        range = claim.ok()?.map_or(range, |chunk| chunk.start.0..chunk.end.0);
    }
    smuggler.tally.withheld(1);
    smuggler.prove(&opening, range.start + 1..range.end).await.map(|it| smuggler.deliver(it))
}
