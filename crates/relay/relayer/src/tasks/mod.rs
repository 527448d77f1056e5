//! A relayer's process: tasks that listen to the network, and one each for the courier with its vote
//! collector, each monitor and the evidence.
//! Nothing that a monitor or the evidence does can hold up the courier.

mod committee_changes;
mod config;
mod delivery;
mod evidence_submit;
mod fork_detector;
mod lane_poll;
mod metrics;
mod monitor;
mod storage;
mod subscriptions;

use std::{collections::BTreeMap, sync::Arc};

pub use config::{Config, Error};
use futures::FutureExt;
use metrics::RelayerMetrics;
use parking_lot::Mutex;
use storage::Storage;
use tidewater_aggregator::{CommitteeHistory, SharedChain};
use tidewater_connector::{CheckpointUpdate, Destination, InboundLane, Source};
use tidewater_net::{CpuShare, Network, listen};
use tidewater_protocol::{
    Certificate, Evidence, Genesis, Handover, LedgerId, RecoveryProof, VerifiedCertificate,
};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
};

use crate::Monitor;

/// What reading one destination's cursors and evidence may take. It can send them at any rate.
const CORES_PER_DESTINATION: f64 = 0.2;

/// Something that the courier or a monitor should know.
#[derive(Clone)]
enum Event {
    Finalized(CheckpointUpdate),
    Certified(VerifiedCertificate),
    Handover(Box<Handover>),
    Recovery(Box<RecoveryProof>),
    Lane(LedgerId, InboundLane),
    Accepted(Box<Certificate>),
}

impl Event {
    /// The ledger that it is about: the source, unless it concerns all of a destination's lanes.
    fn source(&self) -> LedgerId {
        match self {
            Self::Finalized(it) => it.finality.header().ledger,
            Self::Certified(it) => it.checkpoint().source,
            Self::Handover(it) => it.source(),
            Self::Recovery(it) => it.recovery.source,
            Self::Lane(_, it) => it.source,
            Self::Accepted(it) => it.checkpoint.source,
        }
    }
}

/// How far one source has come.
struct Progress {
    history: watch::Sender<CommitteeHistory>,
    /// Locked only briefly. It is told nothing unless the source is served.
    monitor: Mutex<Monitor>,
}

/// What all tasks share.
struct Context {
    genesis: Arc<Genesis>,
    chain: SharedChain,
    sources: Vec<Arc<dyn Source>>,
    /// The sources that this relayer carries and watches. Of the others it follows only the committees.
    served: Vec<LedgerId>,
    destinations: Vec<Arc<dyn Destination>>,
    progress: Vec<Progress>,
    storage: Storage,
    metrics: RelayerMetrics,
    scheduler: mpsc::Sender<Event>,
    /// For each served source.
    monitors: BTreeMap<LedgerId, mpsc::Sender<Event>>,
    /// Unverified, and it may repeat.
    evidence: mpsc::Sender<Evidence>,
}

impl Context {
    fn source(&self, ledger: LedgerId) -> &Arc<dyn Source> {
        &self.sources[ledger.index()]
    }

    fn destination(&self, ledger: LedgerId) -> &Arc<dyn Destination> {
        &self.destinations[ledger.index()]
    }

    /// A monitor that has fallen behind misses it, and finds what matters by polling.
    fn notify_monitor(&self, event: Event) {
        self.monitors.get(&event.source()).inspect(|it| _ = it.try_send(event));
    }

    async fn notify_scheduler(&self, event: Event) {
        if self.served.contains(&event.source()) {
            self.scheduler.send(event).await.ok();
        }
    }

    async fn notify_both(&self, event: Event) {
        self.notify_monitor(event.clone());
        self.notify_scheduler(event).await;
    }
}

/// Runs a relayer until its disk fails. Give it a runtime with several threads.
///
/// # Panics
/// Unless `sources` and `destinations` each hold every ledger of the network, in order.
pub async fn run(
    config: Config,
    sources: Vec<Arc<dyn Source>>,
    destinations: Vec<Arc<dyn Destination>>,
) -> Result<(), Error> {
    let network = Network::load(&config.network)?;
    let genesis = network.genesis().clone();
    assert!(sources.iter().map(|source| source.ledger()).eq(genesis.ledger_ids()));
    assert!(destinations.iter().map(|destination| destination.ledger()).eq(genesis.ledger_ids()));
    let served = config.served(&genesis)?;
    let (storage, metrics) = (Storage::open(&config.data)?, RelayerMetrics::new());
    let progress = |source| Progress {
        history: watch::Sender::new(CommitteeHistory::new(genesis.clone(), source)),
        monitor: Mutex::new(Monitor::new(genesis.clone(), source)),
    };
    let progress = genesis.ledger_ids().map(progress).collect();
    let (scheduler, scheduler_events) = mpsc::channel(1024);
    let (monitors, monitor_events): (Vec<_>, Vec<_>) =
        served.iter().map(|_| mpsc::channel(1024)).unzip();
    let monitors = served.iter().copied().zip(monitors).collect();
    // Senders take turns, so a ledger that shows much evidence delays a monitor's by a piece or two.
    let (evidence, evidence_arrivals) = mpsc::channel(1);
    let context = Context {
        chain: SharedChain::of(&network),
        genesis,
        sources,
        served,
        destinations,
        progress,
        storage,
        metrics,
        scheduler,
        monitors,
        evidence,
    };
    let context = Arc::new(context);

    let mut tasks = JoinSet::new();
    if let Some(address) = config.metrics {
        let serving = context.metrics.all.clone().serve(listen(address).map_err(Error::Metrics)?);
        tasks.spawn(serving.map(|result| result.map_err(Error::Metrics)));
    }
    // In one task, so that the courier gets all of a round's certificates before it makes its bundles.
    let collecting = subscriptions::to_committee(context.clone(), config.dialer()?);
    let delivery = delivery::carry(context.clone(), scheduler_events);
    tasks.spawn(async {
        tokio::select! {
            () = collecting => Ok(()),
            () = delivery => Ok(()),
        }
    });
    tasks.spawn(committee_changes::fetch(context.clone(), config.dialer()?).map(Ok));
    tasks.spawn(evidence_submit::file(context.clone(), evidence_arrivals));
    for (&source, event) in context.served.iter().zip(monitor_events) {
        tasks.spawn(monitor::run(context.clone(), source, event).map(Ok));
    }
    for ledger in context.genesis.ledger_ids() {
        tasks.spawn(committee_changes::submit_to(context.clone(), ledger).map(Ok));
        tasks.spawn(subscriptions::to_source(context.clone(), ledger).map(Ok));
        let subscriptions = subscriptions::to_destination(context.clone(), ledger);
        tasks.spawn(CpuShare::of_cores(CORES_PER_DESTINATION).run(subscriptions).map(Ok));
    }
    tracing::info!(network = %context.genesis.network, "relaying");
    match tasks.join_next().await {
        Some(Ok(Err(error))) => Err(error),
        _ => Err(Error::Ended),
    }
}
