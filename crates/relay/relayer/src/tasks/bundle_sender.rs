//! Encodes and sends one destination's bundles, in order.
//!
//! A bundle's table of votes takes some hashing for each delivery, so each destination has a task of its
//! own for that. The queue stays short, because the scheduler parks the lanes behind a late probe.

use std::sync::Arc;

use tidewater_connector::Destination;
use tidewater_protocol::{Delivery, LedgerId, Sequence};
use tokio::sync::{mpsc, oneshot};

enum Item {
    Bundle(Vec<Delivery>),
    /// Asks to be told when all earlier bundles have been sent.
    Barrier(oneshot::Sender<()>),
}

/// A handle on the task, which ends when the handle is dropped.
pub(super) struct BundleSender {
    destination: Arc<dyn Destination>,
    queue: mpsc::UnboundedSender<Item>,
}

impl BundleSender {
    pub fn start(destination: Arc<dyn Destination>) -> Self {
        let ((queue, mut items), to) = (mpsc::unbounded_channel(), destination.clone());
        tokio::spawn(async move {
            while let Some(item) = items.recv().await {
                match item {
                    Item::Bundle(deliveries) => to.send_bundle(deliveries),
                    Item::Barrier(passed) => _ = passed.send(()),
                }
            }
        });
        Self { destination, queue }
    }

    pub fn send(&self, deliveries: Vec<Delivery>) {
        _ = self.queue.send(Item::Bundle(deliveries));
    }

    /// Like [`Destination::probe`], behind the bundles that are queued here.
    pub fn probe(&self, source: LedgerId, end: Sequence) -> impl Future<Output = bool> + use<> {
        let ((barrier, passed), destination) = (oneshot::channel(), self.destination.clone());
        _ = self.queue.send(Item::Barrier(barrier));
        async move { passed.await.is_ok() && destination.probe(source, end).await }
    }
}
