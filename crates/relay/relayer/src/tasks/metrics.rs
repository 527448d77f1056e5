//! A relayer's Prometheus metrics. An upload is counted once, however many replicas receive it.

use tidewater_connector::LARGE_DELIVERY;
use tidewater_net::{Counter, Gauge, Metrics};
use tidewater_protocol::Delivery;

#[derive(Clone)]
pub(super) struct RelayerMetrics {
    pub all: Metrics,
    bundles: Counter,
    deliveries: Counter,
    messages: Counter,
    bytes: Counter,
    backlog_bytes: Counter,
    pub invalid: Counter,
    pub reads: Counter,
    pub probes: Counter,
    pub acknowledgements: Counter,
    pub confirmations: Counter,
    pub lane_visits: Counter,
    pub lane_checks: Counter,
    pub header_lookups: Counter,
    pub pending_messages: Gauge,
    pub evidence: Gauge,
    pub epoch: Gauge,
}

impl RelayerMetrics {
    pub fn new() -> Self {
        let all = Metrics::new();
        Self {
            bundles: all.counter("relayer_bundles", "Bundles of deliveries uploaded"),
            deliveries: all.counter("relayer_deliveries", "Deliveries uploaded"),
            messages: all.counter("relayer_uploaded_messages", "Messages in those deliveries"),
            bytes: all.counter("relayer_uploaded_bytes", "Bytes of those messages"),
            backlog_bytes: all
                .counter("relayer_backlog_bytes", "Those bytes that were in large deliveries"),
            invalid: all.counter("relayer_invalid", "Uploads that a ledger found invalid"),
            reads: all.counter("relayer_reads", "Reads of messages that were not cached"),
            probes: all
                .counter("relayer_probes", "Questions whether overdue messages have arrived"),
            acknowledgements: all
                .counter("relayer_acknowledgements", "Acknowledgements uploaded by themselves"),
            confirmations: all.counter("relayer_confirmations", "Confirmations uploaded"),
            lane_visits: all
                .counter("relayer_lane_visits", "Times that the scheduler looked at a lane"),
            lane_checks: all
                .counter("relayer_lane_checks", "Requests for the certificates of a lane in doubt"),
            header_lookups: all.counter(
                "relayer_header_lookups",
                "Requests for the header of an unknown checkpoint",
            ),
            pending_messages: all
                .gauge("relayer_pending_messages", "Messages certified and not applied"),
            evidence: all.gauge("relayer_evidence", "Pieces of evidence held"),
            epoch: all.gauge("relayer_epoch", "The newest epoch whose committee it has verified"),
            all,
        }
    }

    pub fn count(&self, delivery: &Delivery) {
        self.deliveries.inc();
        self.messages.inc_by(delivery.batch.messages.len() as u64);
        let bytes = delivery.batch.messages.packed().len();
        self.bytes.inc_by(bytes as u64);
        if bytes >= LARGE_DELIVERY {
            self.backlog_bytes.inc_by(bytes as u64);
        }
    }

    pub fn count_bundle(&self, deliveries: &[Delivery]) {
        self.bundles.inc();
        deliveries.iter().for_each(|delivery| self.count(delivery));
    }
}
