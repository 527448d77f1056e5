//! The state that a relayer's tasks share, and the events that they send each other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewater_aggregator::{CommitteeHistory, SharedChain};
use tidewater_connector::{CheckpointUpdate, Destination, InboundLane, Source};
use tidewater_protocol::{
    Certificate, Digest, Evidence, Genesis, Handover, LedgerId, RecoveryProof, VerifiedCertificate,
    VerifiedHeader,
};
use tokio::sync::{mpsc, watch};

use super::{metrics::RelayerMetrics, storage::Storage};
use crate::monitor::Monitor;

/// An input for the scheduler or for a monitor.
#[derive(Clone)]
pub(super) enum Event {
    Finalized(CheckpointUpdate),
    Certified(VerifiedCertificate),
    Handover(Box<Handover>),
    Recovery(Box<RecoveryProof>),
    Lane(LedgerId, InboundLane),
    /// A destination's time, in Unix milliseconds.
    Time(LedgerId, u64),
    Accepted(Box<Certificate>),
}

impl Event {
    /// The source that the event concerns.
    fn source(&self) -> LedgerId {
        match self {
            Self::Finalized(it) => it.finality.header().ledger,
            Self::Certified(it) => it.checkpoint().source,
            Self::Handover(it) => it.source(),
            Self::Recovery(it) => it.recovery.source,
            Self::Lane(_, it) => it.source,
            Self::Accepted(it) => it.checkpoint.source,
            Self::Time(ledger, _) => *ledger,
        }
    }
}

/// What the relayer knows about one source.
pub(super) struct SourceView {
    pub history: watch::Sender<CommitteeHistory>,
    /// The source's monitor, which is locked only briefly. It gets no events unless the source is
    /// served.
    pub monitor: Mutex<Monitor>,
    /// The ledger's newest checkpoint, or its newest header if it is not served.
    pub header: Mutex<Option<VerifiedHeader>>,
}

/// The connections, channels and state that all tasks share.
pub(super) struct Context {
    pub genesis: Arc<Genesis>,
    pub chain: SharedChain,
    pub sources: Vec<Arc<dyn Source>>,
    /// The sources that this relayer delivers for and monitors. For the others it follows only the
    /// committees.
    pub served: Vec<LedgerId>,
    pub destinations: Vec<Arc<dyn Destination>>,
    pub views: Vec<SourceView>,
    /// The digests of checkpoints that a scan of history has found true.
    pub confirmed: Mutex<BTreeSet<Digest>>,
    pub storage: Storage,
    pub metrics: RelayerMetrics,
    pub scheduler: mpsc::Sender<Event>,
    /// The event queue of each served source's monitor.
    pub monitors: BTreeMap<LedgerId, mpsc::Sender<Event>>,
    /// The queue of the evidence store. Its pieces are unverified, and may repeat.
    pub evidence: mpsc::Sender<Evidence>,
}

impl Context {
    pub fn source(&self, ledger: LedgerId) -> &Arc<dyn Source> {
        &self.sources[ledger.index()]
    }

    pub fn destination(&self, ledger: LedgerId) -> &Arc<dyn Destination> {
        &self.destinations[ledger.index()]
    }

    /// Queues an event for its source's monitor. If the queue is full the event is dropped, and the
    /// monitor relies on polling.
    pub fn notify_monitor(&self, event: Event) {
        self.monitors.get(&event.source()).inspect(|it| _ = it.try_send(event));
    }

    pub async fn notify_scheduler(&self, event: Event) {
        if self.served.contains(&event.source()) {
            self.scheduler.send(event).await.ok();
        }
    }

    pub async fn notify_both(&self, event: Event) {
        self.notify_monitor(event.clone());
        self.notify_scheduler(event).await;
    }

    /// Queues `evidence` for the evidence store, unless a ledger may have invented its committee.
    pub async fn store_evidence(&self, evidence: Evidence) {
        let view = self.views.get(evidence.source().index());
        if view.is_some_and(|it| it.monitor.lock().vouches_for(&evidence)) {
            self.evidence.send(evidence).await.ok();
        }
    }
}
