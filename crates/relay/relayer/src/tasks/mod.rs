//! A relayer's asynchronous tasks, which connect its state machines to the network and the disk.
//!
//! The scheduler shares one task with the vote aggregator. Each monitor, each subscription and the
//! evidence store have their own, so none of them can delay a delivery.
//!
//! The tasks are sized for one set of ledgers. When the register grows, the relayer starts a new
//! set of tasks, and stops the old set a moment later. That is as safe as running two relayers.

mod committee_changes;
mod confirmations;
mod context;
mod delivery;
mod evidence_submit;
mod fork_detector;
mod history_scan;
mod lane_poll;
mod metrics;
mod monitor;
mod storage;
mod subscriptions;

use std::sync::Arc;

use context::{Context, SourceView};
use futures::FutureExt;
use metrics::RelayerMetrics;
use parking_lot::Mutex;
use storage::Storage;
use tidewater_aggregator::{CommitteeHistory, SharedChain};
use tidewater_connector::Ledgers;
use tidewater_net::{CpuShare, Network, listen};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::sleep,
};

use crate::config::{Config, Error};
use crate::monitor::Monitor;
use crate::timing::TIMERS;

/// The share of a core for reading one destination's cursors and evidence, which it can send at any
/// rate.
const CORES_PER_DESTINATION: f64 = 0.2;
/// The CPU limit for the connections to the validators. Each of 40 is sure of a fortieth, which is
/// several times what its votes cost.
const CORES_FOR_VALIDATORS: f64 = 1.0;

/// Runs a relayer until its disk fails. It needs a multi-threaded runtime. `connect` must return
/// every ledger of the network that it is given, in order.
pub async fn run(config: Config, connect: impl Fn(&Network) -> Ledgers) -> Result<(), Error> {
    let network = Network::load(&config.network)?;
    let chain = SharedChain::of(&network);
    let (storage, metrics) = (Storage::open(&config.data)?, RelayerMetrics::new());
    let mut serving = JoinSet::new();
    if let Some(address) = config.metrics {
        serving.spawn(metrics.all.clone().serve(listen(address).map_err(Error::Metrics)?));
    }
    let mut old_tasks = JoinSet::new();
    loop {
        let network = network.latest();
        let shared = (chain.clone(), storage.clone(), metrics.clone());
        let mut tasks = start(&config, &network, connect(&network), shared)?;
        tokio::select! {
            _ = network.await_growth() => {}
            Some(Ok(Err(error))) = serving.join_next() => return Err(Error::Metrics(error)),
            ended = tasks.join_next() => return match ended {
                Some(Ok(Err(error))) => Err(error),
                _ => Err(Error::Ended),
            },
        }
        old_tasks.spawn(sleep(TIMERS.join_overlap).map(move |()| drop(tasks)));
    }
}

/// Starts the tasks that relay among the ledgers of `network`.
fn start(
    config: &Config,
    network: &Network,
    (sources, destinations): Ledgers,
    (chain, storage, metrics): (SharedChain, Storage, RelayerMetrics),
) -> Result<JoinSet<Result<(), Error>>, Error> {
    let genesis = network.genesis().clone();
    assert!(sources.iter().map(|source| source.ledger()).eq(genesis.ledger_ids()));
    assert!(destinations.iter().map(|destination| destination.ledger()).eq(genesis.ledger_ids()));
    let served = config.served(&genesis);
    if served.is_empty() {
        tracing::warn!("`sources` names no ledger that has joined, so nothing is delivered yet");
    }
    // The stored evidence is about to be counted again.
    metrics.evidence.set(0);
    let view = |source| {
        let mut history = CommitteeHistory::new(genesis.clone(), source);
        history.on_chain(&chain.get());
        let monitor = Mutex::new(Monitor::new(genesis.clone(), source));
        SourceView { history: watch::Sender::new(history), monitor, header: Mutex::default() }
    };
    let views = genesis.ledger_ids().map(view).collect();
    let (scheduler, scheduler_events) = mpsc::channel(1024);
    let (monitors, monitor_events): (Vec<_>, Vec<_>) =
        served.iter().map(|_| mpsc::channel(1024)).unzip();
    let monitors = served.iter().copied().zip(monitors).collect();
    // The channel is fair to its senders, so a ledger that lists much evidence delays a monitor's
    // by only a piece or two.
    let (evidence, evidence_arrivals) = mpsc::channel(1);
    let context = Context {
        chain,
        genesis,
        sources,
        served,
        destinations,
        views,
        confirmed: Mutex::default(),
        storage,
        metrics,
        scheduler,
        monitors,
        evidence,
    };
    let context = Arc::new(context);

    let dialer = config.dialer()?.with_addresses_of(network).with_cores(CORES_FOR_VALIDATORS);
    let mut tasks = JoinSet::new();
    // These share a task, so that the scheduler has all of a round's certificates before it makes
    // its bundles.
    let aggregation = subscriptions::to_committee(context.clone(), dialer.clone());
    let delivery = delivery::run(context.clone(), scheduler_events);
    tasks.spawn(async {
        tokio::select! {
            () = aggregation => Ok(()),
            () = delivery => Ok(()),
        }
    });
    tasks.spawn(committee_changes::fetch(context.clone(), dialer).map(Ok));
    tasks.spawn(evidence_submit::run(context.clone(), evidence_arrivals));
    for (&source, events) in context.served.iter().zip(monitor_events) {
        tasks.spawn(monitor::run(context.clone(), source, events).map(Ok));
    }
    for ledger in context.genesis.ledger_ids() {
        tasks.spawn(committee_changes::submit_to(context.clone(), ledger).map(Ok));
        tasks.spawn(confirmations::run(context.clone(), ledger).map(Ok));
        tasks.spawn(subscriptions::to_source(context.clone(), ledger).map(Ok));
        let scanning = context.clone();
        tasks.spawn(async move { history_scan::run(&scanning, ledger).await }.map(Ok));
        let subscriptions = subscriptions::to_destination(context.clone(), ledger);
        tasks.spawn(CpuShare::of_cores(CORES_PER_DESTINATION).run(subscriptions).map(Ok));
    }
    tracing::info!(network = %network.id(), ledgers = network.ledgers().len(), "relaying");
    Ok(tasks)
}
