//! The state that a relayer's tasks share, and the events that they send each other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_aggregator::{CommitteeHistory, SharedChain};
use tidewater_connector::{CheckpointUpdate, Destination, InboundLane, Source};
use tidewater_protocol::{
    Digest, Epoch, Evidence, Genesis, Handover, Lane, LedgerId, RecoveryProof, VerifiedCertificate,
    VerifiedHeader,
};
use tokio::{
    sync::{Notify, Semaphore, mpsc, watch},
    time::Instant,
};

use super::doubts::{Check, Doubts};
use super::{metrics::RelayerMetrics, storage::Storage};
use crate::confirmation_planner::ConfirmationPlanner;
use crate::monitor::Monitor;

/// An input for the scheduler.
pub(super) enum Event {
    Finalized(CheckpointUpdate),
    /// The certificates that were completed together, and so should share their bundles.
    Certified(Vec<VerifiedCertificate>),
    Handover(Box<Handover>),
    Recovery(Box<RecoveryProof>),
    Lanes(LedgerId, Vec<InboundLane>),
    /// A destination's time, in Unix milliseconds.
    Time(LedgerId, u64),
    Unreachable(LedgerId),
}

/// What the relayer knows about one source.
pub(super) struct SourceView {
    pub history: watch::Sender<CommitteeHistory>,
    /// The source's monitor, which is locked only briefly. It gets no events unless the source is
    /// served.
    pub monitor: Mutex<Monitor>,
    /// Wakes the monitor's task.
    pub has_work: Notify,
    /// Wakes the task that asks for the source's newest header.
    pub needs_header: Notify,
    /// Lets one request for a past header run at a time, since all destinations ask about the same ones.
    pub lookups: Semaphore,
    /// The ledger's newest checkpoint, if it is served.
    pub header: watch::Sender<Option<VerifiedHeader>>,
}

impl SourceView {
    pub fn new(history: CommitteeHistory, monitor: Monitor) -> Self {
        let (has_work, needs_header, header) = Default::default();
        let (history, monitor) = (watch::Sender::new(history), Mutex::new(monitor));
        Self { history, monitor, has_work, needs_header, lookups: Semaphore::new(1), header }
    }

    /// Passes an event to the monitor, and wakes its task if that has given it work.
    pub fn tell_monitor(&self, event: impl FnOnce(&mut Monitor)) {
        let mut monitor = self.monitor.lock();
        event(&mut monitor);
        if !monitor.is_idle() {
            self.has_work.notify_one();
        }
    }
}

/// What the relayer knows about one destination that it serves.
pub(super) struct DestinationView {
    pub doubts: Doubts,
    pub planner: Mutex<ConfirmationPlanner>,
    /// Wakes the planner's task.
    pub has_unconfirmed: Notify,
    /// By source, the epoch that the destination has reached, unless it is the first.
    pub epochs: Mutex<BTreeMap<LedgerId, Epoch>>,
}

impl DestinationView {
    pub fn new(ledgers: usize) -> Self {
        let planner = Mutex::new(ConfirmationPlanner::new(ledgers));
        let (doubts, has_unconfirmed, epochs) = Default::default();
        Self { doubts, planner, has_unconfirmed, epochs }
    }

    /// Takes the destination's report on a lane from a served source.
    pub fn on_lane(&self, now: Duration, lane: InboundLane) {
        self.epochs.lock().extend((lane.epoch > Epoch(0)).then_some((lane.source, lane.epoch)));
        let mut planner = self.planner.lock();
        planner.on_inbound(now, lane);
        if !planner.is_idle() {
            self.has_unconfirmed.notify_one();
        }
    }
}

/// The connections, channels and state that all tasks share.
pub(super) struct Context {
    /// The ledgers that are not dormant.
    pub present: Vec<LedgerId>,
    pub genesis: Arc<Genesis>,
    pub started: Instant,
    pub chain: SharedChain,
    pub sources: Vec<Arc<dyn Source>>,
    /// The sources that this relayer delivers for and monitors, in order. For the others it follows
    /// only the committees.
    pub served: Vec<LedgerId>,
    pub destinations: Vec<Arc<dyn Destination>>,
    pub views: Vec<SourceView>,
    /// The destinations that this relayer delivers to and monitors.
    pub served_destinations: BTreeMap<LedgerId, DestinationView>,
    /// The digests of checkpoints that a source has shown to be true when it was asked.
    pub confirmed: Mutex<BTreeSet<Digest>>,
    pub storage: Storage,
    pub metrics: RelayerMetrics,
    pub scheduler: mpsc::Sender<Event>,
    /// The queue of the evidence store. Its pieces are unverified, and may repeat.
    pub evidence: mpsc::Sender<Evidence>,
}

impl Context {
    /// The time that the state machines are told.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn source(&self, ledger: LedgerId) -> &Arc<dyn Source> {
        &self.sources[ledger.index()]
    }

    pub fn destination(&self, ledger: LedgerId) -> &Arc<dyn Destination> {
        &self.destinations[ledger.index()]
    }

    /// Whether `lane`, whose destination is served, is a lane from a served source.
    pub fn serves(&self, lane: Lane) -> bool {
        lane.source != lane.destination && self.served.binary_search(&lane.source).is_ok()
    }

    /// Has the certificates that `lane` relies on fetched and checked.
    pub fn doubt(&self, lane: Lane) {
        if let Some(view) = self.served_destinations.get(&lane.destination) {
            view.doubts.request(lane.source, Check::Current);
        }
    }

    pub async fn notify_scheduler(&self, event: Event) {
        self.scheduler.send(event).await.ok();
    }

    /// Queues `evidence` for the evidence store, unless a ledger may have invented its committee.
    pub async fn store_evidence(&self, evidence: Evidence) {
        let view = self.views.get(evidence.source().index());
        if view.is_some_and(|it| it.monitor.lock().vouches_for(&evidence)) {
            self.evidence.send(evidence).await.ok();
        }
    }
}
