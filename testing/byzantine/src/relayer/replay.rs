//! Keeps valid deliveries, and sends them again and again, long after they were applied and also
//! after their committee has handed over. Their certificates come back as acknowledgements too.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tidewater_protocol::{Delivery, Narrow, Submission};
use tokio::time::sleep;

use super::{ByzantineRelayer, opportunities::Opportunities};

const COLLECT_EVERY: Duration = Duration::from_millis(500);
const REPLAY_EVERY: Duration = Duration::from_millis(2);
const KEPT: usize = 512;

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let kept = Arc::new(Mutex::new(Vec::new()));
    tokio::join!(collect(relayer, &kept), replay(relayer, &kept));
}

async fn collect(relayer: &ByzantineRelayer, kept: &Arc<Mutex<Vec<Delivery>>>) {
    let mut opportunities = Opportunities::watch(relayer, COLLECT_EVERY);
    while let Some(opportunity) = opportunities.next().await {
        let kept = kept.clone();
        relayer.spawn(|relayer| async move {
            let delivery = relayer.prove(&opportunity, opportunity.next.clone()).await;
            let mut kept = kept.lock();
            kept.extend(delivery);
            if kept.len() > KEPT {
                kept.swap_remove(rand::random_range(0..KEPT));
            }
        });
    }
}

async fn replay(relayer: &ByzantineRelayer, kept: &Mutex<Vec<Delivery>>) {
    loop {
        sleep(REPLAY_EVERY).await;
        let Some(delivery) = kept.lock().choose(&mut rand::rng()).cloned() else { continue };
        if rand::random_ratio(1, 8) {
            let destination = delivery.lane().destination;
            relayer.send(
                destination,
                Submission::Acknowledgement(delivery.certificate.narrowed(destination)),
            );
        } else {
            relayer.deliver(delivery);
        }
    }
}
