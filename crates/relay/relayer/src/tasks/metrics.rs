//! A relayer's Prometheus metrics. An upload is counted once, however many replicas receive it.

use tidewater_net::{Counter, Gauge, Metrics};
use tidewater_protocol::Delivery;

#[derive(Clone)]
pub(super) struct RelayerMetrics {
    pub all: Metrics,
    bundles: Counter,
    deliveries: Counter,
    messages: Counter,
    bytes: Counter,
    pub invalid: Counter,
    pub reads: Counter,
    pub pending_messages: Gauge,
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
            invalid: all.counter("relayer_invalid", "Uploads that a ledger found invalid"),
            reads: all.counter("relayer_reads", "Reads of messages that were not cached"),
            pending_messages: all
                .gauge("relayer_pending_messages", "Messages certified and not applied"),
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
