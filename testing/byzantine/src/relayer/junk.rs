//! Keeps many connections queued at the destination of the longest lane, each with one delivery that
//! has a true certificate and as many empty messages as fit. Only hashing them all shows it to be false.
//! Each comes on a new connection, which has no record.

use std::time::Duration;

use bytes::Bytes;
use futures::{future::join_all, stream};
use tidewater_ledger_rpc::pb::{self, relay_client::RelayClient};
use tidewater_net::Contact;
use tidewater_protocol::{
    BatchWithProof, Delivery, Digest, Encode, LedgerId, MessageBatch, RangeProof, Sequence,
    Submission,
};
use tokio::{sync::watch, time::sleep};

use super::{
    ByzantineRelayer,
    opportunities::{Opportunities, Opportunity},
};

const CONNECTIONS_PER_REPLICA: usize = 160;
/// Nearly the most that a delivery may weigh. One with more is refused before any hashing.
const MESSAGES: u64 = 190_000;
const PAUSE: Duration = Duration::from_millis(200);

/// The longest lane's size and destination, and the submission for it.
type Target = watch::Sender<Option<(u64, LedgerId, Bytes)>>;

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let target = &Target::new(None);
    let aiming = async {
        let mut opportunities = Opportunities::watch(relayer, PAUSE);
        while let Some(opportunity) = opportunities.next().await {
            let (size, destination) = (opportunity.head.size, opportunity.lane.destination);
            if target.borrow().as_ref().is_none_or(|(longest, ..)| *longest < size) {
                target.send_replace(junk(&opportunity).map(|it| (size, destination, it)));
            }
        }
    };
    let queues = relayer.replicas().flat_map(|replica| vec![replica; CONNECTIONS_PER_REPLICA]);
    tokio::join!(aiming, join_all(queues.map(|(of, it)| queue(relayer, of, it, target))));
}

fn junk(Opportunity { lane, certified, head, .. }: &Opportunity) -> Option<Bytes> {
    let first = head.size.saturating_sub(MESSAGES);
    let packed = vec![0; 4 * (head.size - first) as usize];
    let run = MessageBatch::from_packed(*lane, Sequence(first), packed.into()).ok()?;
    let left = vec![Digest::default(); first.count_ones() as usize];
    let excerpt = BatchWithProof { messages: run, proof: RangeProof { left, right: Vec::new() } };
    let certificate = certified.certificate().clone();
    Some(Submission::Delivery(Delivery { certificate, batch: excerpt }).to_bytes())
}

async fn queue(relayer: &ByzantineRelayer, ledger: LedgerId, replica: Contact, target: &Target) {
    loop {
        let aim = target.borrow().clone().filter(|(_, destination, _)| *destination == ledger);
        if let Some((.., submission)) = aim {
            let request = pb::SubmitRequest { submission, ..Default::default() };
            let mut client = RelayClient::new(relayer.dialer.channel(&replica));
            relayer.counters.sent(1);
            if let Ok(verdicts) = client.submit(stream::iter([request])).await
                && let Ok(Some(verdict)) = verdicts.into_inner().message().await
            {
                relayer.counters.refused((verdict.result() == pb::SubmitResult::Invalid).into());
            }
        }
        sleep(PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Lane;
    use tidewater_server::pool::limits::{DELIVERY_WEIGHT, weight};

    use super::*;

    #[test]
    fn the_largest_junk_is_light_enough_to_be_hashed() {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let packed = vec![0; 4 * MESSAGES as usize];
        let batch = MessageBatch::from_packed(lane, Sequence(0), packed.into()).unwrap();
        assert!((DELIVERY_WEIGHT * 9 / 10..=DELIVERY_WEIGHT).contains(&weight(&batch)));
    }
}
