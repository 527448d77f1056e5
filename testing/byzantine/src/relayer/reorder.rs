//! Cuts the next messages into valid deliveries and sends the last first. Now and then it sends them
//! in one instead, with the bodies in reverse.

use std::time::Duration;

use tidewater_protocol::MessageBatchBuilder;

use super::{
    Smuggler,
    openings::{Opening, Openings},
};

const PAUSE: Duration = Duration::from_millis(100);
const PIECES: u64 = 4;
/// Only one opening in so many gets the false delivery, for which a replica makes the sender wait.
const SHUFFLE_EVERY: u32 = 16;

pub(super) async fn attack(smuggler: &Smuggler) {
    let mut openings = Openings::watch(smuggler, PAUSE);
    while let Some(opening) = openings.next().await {
        match rand::random_ratio(1, SHUFFLE_EVERY) {
            true => smuggler.spawn(|smuggler| reverse_the_bodies(smuggler, opening)),
            false => smuggler.spawn(|smuggler| reverse_the_pieces(smuggler, opening)),
        }
    }
}

async fn reverse_the_pieces(smuggler: Smuggler, opening: Opening) -> Option<()> {
    let (first, end) = (opening.next.start, opening.next.end);
    let length = (end - first).div_ceil(PIECES);
    for start in (0..PIECES).rev().map(|piece| first + piece * length).filter(|start| *start < end)
    {
        smuggler.deliver(smuggler.prove(&opening, start..end.min(start + length)).await?);
    }
    Some(())
}

async fn reverse_the_bodies(smuggler: Smuggler, opening: Opening) -> Option<()> {
    let mut delivery = smuggler.prove(&opening, opening.next.clone()).await?;
    let mut reversed = MessageBatchBuilder::new(opening.lane, delivery.range().start);
    let bodies: Vec<_> = delivery.batch.messages.iter().collect();
    bodies.into_iter().rev().for_each(|(_, body)| _ = reversed.push(body));
    delivery.batch.messages = reversed.finish();
    smuggler.deliver(delivery);
    Some(())
}
