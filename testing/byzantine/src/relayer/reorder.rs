//! Cuts the next messages into valid deliveries and sends the last first. Now and then it sends them
//! in one instead, with the bodies in reverse.

use std::time::Duration;

use tidewater_protocol::MessageBatchBuilder;

use super::{
    ByzantineRelayer,
    opportunities::{Opportunities, Opportunity},
};

const PAUSE: Duration = Duration::from_millis(100);
const PIECES: u64 = 4;
/// The false delivery is sent at only one opportunity in this many, because a replica penalizes its
/// sender.
const SHUFFLE_EVERY: u32 = 16;

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let mut opportunities = Opportunities::watch(relayer, PAUSE);
    while let Some(opportunity) = opportunities.next().await {
        match rand::random_ratio(1, SHUFFLE_EVERY) {
            true => relayer.spawn(|relayer| reverse_the_bodies(relayer, opportunity)),
            false => relayer.spawn(|relayer| reverse_the_pieces(relayer, opportunity)),
        }
    }
}

async fn reverse_the_pieces(relayer: ByzantineRelayer, opportunity: Opportunity) -> Option<()> {
    let (first, end) = (opportunity.next.start, opportunity.next.end);
    let length = (end - first).div_ceil(PIECES);
    for start in (0..PIECES).rev().map(|piece| first + piece * length).filter(|start| *start < end)
    {
        relayer.deliver(relayer.prove(&opportunity, start..end.min(start + length)).await?);
    }
    Some(())
}

async fn reverse_the_bodies(relayer: ByzantineRelayer, opportunity: Opportunity) -> Option<()> {
    let mut delivery = relayer.prove(&opportunity, opportunity.next.clone()).await?;
    let mut reversed = MessageBatchBuilder::new(opportunity.lane, delivery.range().start);
    let bodies: Vec<_> = delivery.batch.messages.iter().collect();
    bodies.into_iter().rev().for_each(|(_, body)| _ = reversed.push(body));
    delivery.batch.messages = reversed.finish();
    relayer.deliver(delivery);
    Some(())
}
