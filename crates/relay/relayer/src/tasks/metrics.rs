//! What a relayer counts. An upload is counted once, however many replicas it goes to.

use tidewater_net::{Counter, Gauge, Metrics};
use tidewater_protocol::Delivery;

#[derive(Clone)]
pub(super) struct RelayerMetrics {
    pub all: Metrics,
    bundles: Counter,
    deliveries: Counter,
    messages: Counter,
    bytes: Counter,
    pub refused: Counter,
    pub reads: Counter,
    pub awaited: Gauge,
    pub evidence: Gauge,
}

impl RelayerMetrics {
    pub fn new() -> Self {
        let all = Metrics::new();
        Self {
            bundles: all.counter("relayer_bundles", "Bundles of deliveries uploaded"),
            deliveries: all.counter("relayer_deliveries", "Deliveries uploaded"),
            messages: all.counter("relayer_uploaded_messages", "Messages in those deliveries"),
            bytes: all.counter("relayer_uploaded_bytes", "Bytes of those messages"),
            refused: all.counter("relayer_refused", "Uploads that a ledger refused"),
            reads: all.counter("relayer_reads", "Reads of messages that were not at hand"),
            awaited: all.gauge("relayer_awaited_messages", "Messages certified and not applied"),
            evidence: all.gauge("relayer_evidence", "Pieces of evidence held"),
            all,
        }
    }

    pub fn count(&self, delivery: &Delivery) {
        self.deliveries.inc();
        self.messages.inc_by(delivery.batch.messages.len() as u64);
        self.bytes.inc_by(delivery.batch.messages.packed().len() as u64);
    }

    pub fn count_bundle(&self, deliveries: &[Delivery]) {
        self.bundles.inc();
        deliveries.iter().for_each(|delivery| self.count(delivery));
    }
}
