//! The sealer's process. It catches up with its chain, and only then listens and votes. It signs once
//! the validators have confirmed that the chain still gives every header that they know.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_connector::pb::sealing_server::SealingServer;
use tidewater_net::tonic::service::Routes;
use tidewater_net::{listen, run_on};
use tidewater_server::PollListener;
use tidewater_server::{LiveState, Runtime};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::chain::{Chain, ChainError};
use super::contract_state::ContractState;
use super::error::SealerError;
use super::follower::Follower;
use super::log_reader::{LogReader, ReadError};
use super::poster::{Checked, Poster};
use super::sealing::Sealing;
use super::store::Store;
use crate::Config;
use crate::config::last_signed_file;
use crate::finality_lag::FinalityLag;
use crate::node::{Node, Threads};
use crate::restore::{OwnRecord, RestoreGate};

/// How often the sealer looks whether it may sign.
const POLL: Duration = Duration::from_millis(50);
/// The least pause after a failed question for a new block.
const RETRY: Duration = Duration::from_millis(250);
/// How long the chain's node may take to answer.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs a sealer of `chain`, with its cache in the file `store`, until a failure that the operator must mend.
pub async fn run(
    config: &Config,
    store: &Path,
    chain: Arc<dyn Chain>,
) -> Result<Infallible, SealerError> {
    let store = Arc::new(Store::create(store)?);
    loop {
        match run_with_current_keys(config, store.clone(), chain.clone()).await {
            Err(SealerError::Node(crate::AgentError::KeysRevised)) => {}
            failed => return failed,
        }
    }
}

async fn run_with_current_keys(
    config: &Config,
    store: Arc<Store>,
    chain: Arc<dyn Chain>,
) -> Result<Infallible, SealerError> {
    let node = Node::new(config, store.clone(), chain.deployment().digest()).await?;
    if !node.agent.is_sealer() {
        return Err(SealerError::NotEvm(config.ledger));
    }
    let (_metrics_thread, threads) = (node.serve_metrics()?, Threads::start()?);
    let Err(error) = seal(config, &node, &store, chain, &threads).await;
    // The threads may be waiting for the store, which needs this runtime.
    _ = tokio::task::spawn_blocking(move || drop(threads)).await;
    if let SealerError::Diverged { .. }
    | SealerError::SignedOtherHeader(_)
    | SealerError::CertifiedOtherHeader = error
    {
        // False logs may have reached the snapshot.
        _ = std::fs::remove_file(&store.path);
    }
    Err(error)
}

async fn seal(
    config: &Config,
    node: &Node<'_>,
    store: &Store,
    chain: Arc<dyn Chain>,
    threads: &Threads,
) -> Result<Infallible, SealerError> {
    let follower = Follower::load(&node.agent, store, config, node.keep_bytes()?).await?;
    let ledger = follower.ledger.clone();
    let sealing = Arc::new(Sealing::new(ledger.clone(), last_signed_file(config))?);
    let mut reading = Reading {
        chain: &*chain,
        reader: LogReader::new(follower.replay.position),
        contracts: ContractState::default(),
        follower,
        sealing: &sealing,
        checked: None,
        lag: FinalityLag::default(),
    };
    let checked = watch::Sender::new(reading.next_checked().await?);
    tracing::info!(block = checked.borrow().number, "the sealer has caught up with its node");

    let (address, handshakes) = (config.listen, threads.handshakes.runtime());
    let listener = run_on(handshakes, async move { listen(address) }).await??;
    // The chain decides each of a sealer's headers, so it needs no word for its store.
    let gate = RestoreGate::new(ledger.clone(), OwnRecord::OF_SEALER, config);
    let routes = Routes::new(SealingServer::from_arc(sealing.clone()));
    let serving = node.serve(listener, &ledger, &gate, routes, threads);
    let follow = async {
        loop {
            checked.send_replace(reading.next_checked().await?);
        }
    };
    tokio::select! {
        halted = follow => halted,
        revised = node.watch_keys(&ledger, threads) => Ok(revised?),
        halted = allow_signing(&gate, &sealing, checked.subscribe()) => halted,
        failed = sealing.run(node.timings.as_ref()) => Ok(failed?),
        never = Poster::new(chain.clone(), ledger.clone()).run(checked.subscribe()) => match never {},
        failed = run_on(handshakes, serving) => Ok(failed??),
    }
}

/// Waits for the restore check, and then lets each checked header be signed.
async fn allow_signing(
    gate: &RestoreGate,
    sealing: &Sealing,
    mut checked: watch::Receiver<Arc<Checked>>,
) -> Result<Infallible, SealerError> {
    while gate.is_starting() {
        if gate.has_found_loss() {
            return Err(SealerError::CertifiedOtherHeader);
        }
        sleep(POLL).await;
    }
    tracing::info!("the sealer is active");
    loop {
        let state = checked.borrow_and_update().clone();
        sealing.allow(state.replay.host.header())?;
        _ = checked.changed().await;
    }
}

/// The task that reads, executes and checks the chain's blocks.
struct Reading<'a> {
    chain: &'a dyn Chain,
    reader: LogReader,
    contracts: ContractState,
    follower: Follower<'a>,
    sealing: &'a Sealing,
    /// The number of the last block that was checked.
    checked: Option<u64>,
    lag: FinalityLag,
}

impl Reading<'_> {
    /// Executes blocks up to the newest final one, and returns the state there once it is checked.
    async fn next_checked(&mut self) -> Result<Arc<Checked>, SealerError> {
        let mut last_error = None;
        loop {
            match self.read().await {
                Ok(Some(checked)) => return Ok(Arc::new(checked)),
                Ok(None) => {}
                Err(ReadError::Halt(error)) => return Err(error),
                Err(ReadError::Node(error)) => {
                    let metrics = &self.follower.ledger.agent.metrics;
                    metrics.set_active(false);
                    metrics.registry.set_problem(Some(error.to_string()));
                    if last_error.replace(error.clone()).as_ref() != Some(&error) {
                        tracing::warn!("{error}; the sealer will try again");
                    }
                    sleep(RETRY.max(self.chain.poll_interval())).await;
                }
            }
        }
    }

    async fn read(&mut self) -> Result<Option<Checked>, ReadError> {
        let began = Instant::now();
        let (blocks, is_at_end) = in_time(self.reader.next(self.chain)).await?;
        for block in &blocks {
            self.contracts.invalidate(block);
            self.sealing.push(self.follower.execute(block).await?)?;
            tokio::task::yield_now().await;
        }
        let replay = &self.follower.replay;
        let Some(at) = replay.position.last.filter(|_| is_at_end) else { return Ok(None) };
        self.follower.ledger.on_chain_read(began);
        if self.checked == Some(at.number) {
            sleep(self.chain.poll_interval()).await;
            return Ok(None);
        }
        in_time(self.contracts.check(&replay.host, at, self.chain)).await?;
        let newest_ms = in_time(async { Ok(self.chain.newest_time_ms().await?) }).await?;
        self.checked = Some(at.number);
        let (ledger, final_ms) = (&self.follower.ledger, replay.host.header().time_ms);
        *ledger.chain_timing.lock() = self.lag.on_final_block(
            final_ms,
            newest_ms.unwrap_or(final_ms),
            ledger.runtime().now().as_millis() as u64,
            ledger.clock_correction_ms.load(Relaxed),
        );
        let stopped = self.contracts.lanes.iter().filter(|(_, it)| it.exists && it.is_stopped);
        *ledger.stopped_lanes.lock() = stopped.map(|(source, _)| *source).collect();
        let (replay, contracts) = (replay.clone(), self.contracts.clone());
        Ok(Some(Checked { replay, contracts, number: at.number }))
    }
}

async fn in_time<T>(read: impl Future<Output = Result<T, ReadError>>) -> Result<T, ReadError> {
    let silent = |_| ChainError("the chain's node does not answer".into());
    timeout(READ_TIMEOUT, read).await.map_err(silent)?
}
