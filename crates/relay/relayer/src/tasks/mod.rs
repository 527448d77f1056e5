//! A relayer's asynchronous tasks, which connect its state machines to the network and the disk.
//!
//! The scheduler, the vote aggregator, each monitor, each subscription and the evidence store have
//! tasks of their own, so none of them can delay another.
//!
//! The tasks are sized for one set of ledgers. When the register grows, the relayer starts a new
//! set of tasks, and stops the old set a moment later. That is as safe as running two relayers.

mod bundle_sender;
mod checkpoint_lookup;
mod committee_changes;
mod confirmations;
mod context;
mod delivery;
mod destination_watch;
mod dormancy;
mod doubts;
mod evidence_submit;
mod fork_detector;
mod history_scan;
mod key_proofs;
mod lane_check;
mod metrics;
mod monitor;
mod storage;
mod subscriptions;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use context::{Context, DestinationView, SourceView};
use futures::FutureExt;
use metrics::RelayerMetrics;
use parking_lot::Mutex;
use storage::Storage;
use tidewater_aggregator::{CommitteeHistory, SharedChain, subscribe_to_votes};
use tidewater_connector::{AddressBook, Ledgers};
use tidewater_net::{CpuShare, Dialer, Network, listen};
use tidewater_protocol::LedgerId;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::config::{Config, Error};
use crate::monitor::Monitor;
use crate::timing::{TIMERS, join_delay};

/// The share of a core for reading one destination's cursors and evidence, which it can send at any
/// rate.
const CORES_PER_DESTINATION: f64 = 0.2;
/// The CPU limit for the connections to the validators. Each of 40 is sure of a fortieth, which is
/// several times what its votes cost.
const CORES_FOR_VALIDATORS: f64 = 1.0;
/// Among fewer ledgers than this, a relayer keeps even its unused connections warm.
const MANY_LEDGERS: usize = 16;

/// Runs a relayer until its disk fails. It needs a multi-threaded runtime. `connect` must return
/// every ledger of the network that it is given, in order.
pub async fn run(
    config: Config,
    connect: impl Fn(&Network, &Dialer) -> Ledgers,
) -> Result<(), Error> {
    let network = Network::load(&config.network)?;
    let chain = SharedChain::of(&network);
    let (storage, metrics) = (Storage::open(&config.data)?, RelayerMetrics::new());
    let dialer = config.dialer()?.with_addresses_of(&network);
    let addresses = AddressBook::of_client(&network, dialer, config.data.join("addresses"));
    tidewater_aggregator::follow_keys(&network, &addresses.dialer());
    let mut serving = JoinSet::new();
    if let Some(address) = config.metrics {
        serving.spawn(metrics.all.clone().serve(listen(address).map_err(Error::Metrics)?));
    }
    let (mut old_tasks, mut dormant) = (JoinSet::new(), BTreeSet::new());
    loop {
        let network = network.latest();
        let shared = (chain.clone(), storage.clone(), metrics.clone());
        let dialer = match network.ledgers().len() {
            ledgers @ MANY_LEDGERS.. => addresses.dialer().with_fan_out(ledgers),
            _ => addresses.dialer(),
        };
        let (sources, destinations) = connect(&network, &dialer);
        let mut tasks =
            start(&config, &network, (sources.clone(), destinations), &dormant, dialer, shared);
        tokio::select! {
            _ = network.await_growth() => {}
            changed = dormancy::await_change(&network, &sources, &dormant) => dormant = changed,
            Some(Ok(Err(error))) = serving.join_next() => return Err(Error::Metrics(error)),
            ended = tasks.join_next() => return match ended {
                Some(Ok(Err(error))) => Err(error),
                _ => Err(Error::Ended),
            },
        }
        // Every ledger now hands over. The old tasks are connected, so they finish that sooner alone.
        sleep(join_delay(network.ledgers().len())).await;
        old_tasks.spawn(sleep(TIMERS.join_overlap).map(move |()| drop(tasks)));
    }
}

/// Starts the tasks that relay among the ledgers of `network` that are not `dormant`.
fn start(
    config: &Config,
    network: &Network,
    (sources, destinations): Ledgers,
    dormant: &BTreeSet<LedgerId>,
    dialer: Dialer,
    (chain, storage, metrics): (SharedChain, Storage, RelayerMetrics),
) -> JoinSet<Result<(), Error>> {
    let genesis = network.genesis().clone();
    assert!(sources.iter().map(|source| source.ledger()).eq(genesis.ledger_ids()));
    assert!(destinations.iter().map(|destination| destination.ledger()).eq(genesis.ledger_ids()));
    let present = Vec::from_iter(genesis.ledger_ids().filter(|it| !dormant.contains(it)));
    let mut served = config.served(&genesis);
    served.retain(|it| !dormant.contains(it));
    if served.is_empty() {
        tracing::warn!("`sources` names no ledger that has joined, so nothing is delivered yet");
    }
    // The stored evidence is about to be counted again.
    metrics.evidence.set(0);
    let view = |source| {
        let mut history = CommitteeHistory::new(genesis.clone(), source);
        history.on_chain(&chain.get());
        let mut monitor = Monitor::new(genesis.clone(), source);
        monitor.on_history(history.clone());
        SourceView::new(history, monitor)
    };
    let views = genesis.ledger_ids().map(view).collect();
    let (scheduler, scheduler_events) = mpsc::channel(1024);
    let served_destinations = (present.iter().copied())
        .filter(|it| config.shard.is_none_or(|shard| shard.serves(*it)))
        .map(|it| (it, DestinationView::new(genesis.ledger_count())))
        .collect();
    // The channel is fair to its senders, so a ledger that lists much evidence delays a monitor's
    // by only a piece or two.
    let (evidence, evidence_arrivals) = mpsc::channel(1);
    let context = Context {
        chain,
        genesis,
        sources,
        served,
        present,
        destinations,
        views,
        confirmed: Mutex::default(),
        storage,
        metrics,
        scheduler,
        started: Instant::now(),
        served_destinations,
        evidence,
    };
    let context = Arc::new(context);

    let dialer = dialer.with_cores(CORES_FOR_VALIDATORS);
    let sources = context.served.iter().map(|&it| context.source(it).clone()).collect();
    let (aggregator, votes) = subscribe_to_votes(context.chain.clone(), dialer.clone(), sources);
    let mut votes = BTreeMap::from_iter(context.served.iter().copied().zip(votes));
    let mut tasks = JoinSet::new();
    tasks.spawn(subscriptions::to_committee(context.clone(), aggregator).map(Ok));
    tasks.spawn(delivery::run(context.clone(), scheduler_events).map(Ok));
    let search =
        committee_changes::search_for_ledgers(context.clone(), network.clone(), dialer.clone());
    tasks.spawn(search.map(Ok));
    tasks.spawn(committee_changes::fetch(context.clone(), dialer).map(Ok));
    tasks.spawn(evidence_submit::run(context.clone(), evidence_arrivals));
    for &source in &context.served {
        tasks.spawn(monitor::run(context.clone(), source).map(Ok));
    }
    for &ledger in &context.present {
        tasks.spawn(
            subscriptions::to_source(context.clone(), ledger, votes.remove(&ledger)).map(Ok),
        );
    }
    for &ledger in context.served_destinations.keys() {
        tasks.spawn(committee_changes::submit_to(context.clone(), ledger).map(Ok));
        tasks.spawn(key_proofs::submit_to(context.clone(), network.clone(), ledger).map(Ok));
        tasks.spawn(confirmations::run(context.clone(), ledger).map(Ok));
        let watching = context.clone();
        tasks.spawn(async move { destination_watch::run(&watching, ledger).await }.map(Ok));
        let subscriptions = subscriptions::to_destination(context.clone(), ledger);
        tasks.spawn(CpuShare::of_cores(CORES_PER_DESTINATION).run(subscriptions).map(Ok));
    }
    tracing::info!(network = %network.id(), ledgers = network.ledgers().len(), "relaying");
    tasks
}
