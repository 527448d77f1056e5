//! Keeps valid deliveries, and sends them again and again, long after they were applied and also
//! after their committee has handed over. Their certificates come back as acknowledgements too.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tidewater_protocol::{Delivery, Submission};
use tokio::time::sleep;

use super::{Smuggler, openings::Openings};

const COLLECT_EVERY: Duration = Duration::from_millis(500);
const REPLAY_EVERY: Duration = Duration::from_millis(2);
const KEPT: usize = 512;

pub(super) async fn attack(smuggler: &Smuggler) {
    let kept = Arc::new(Mutex::new(Vec::new()));
    tokio::join!(collect(smuggler, &kept), replay(smuggler, &kept));
}

async fn collect(smuggler: &Smuggler, kept: &Arc<Mutex<Vec<Delivery>>>) {
    let mut openings = Openings::watch(smuggler, COLLECT_EVERY);
    while let Some(opening) = openings.next().await {
        let kept = kept.clone();
        smuggler.spawn(|smuggler| async move {
            let delivery = smuggler.prove(&opening, opening.next.clone()).await;
            let mut kept = kept.lock();
            kept.extend(delivery);
            if kept.len() > KEPT {
                kept.swap_remove(rand::random_range(0..KEPT));
            }
        });
    }
}

async fn replay(smuggler: &Smuggler, kept: &Mutex<Vec<Delivery>>) {
    loop {
        sleep(REPLAY_EVERY).await;
        let Some(delivery) = kept.lock().choose(&mut rand::rng()).cloned() else { continue };
        if rand::random_ratio(1, 8) {
            let destination = delivery.lane().destination;
            smuggler.send(destination, Submission::Acknowledgement(delivery.certificate));
        } else {
            smuggler.deliver(delivery);
        }
    }
}
