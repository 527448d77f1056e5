//! A sealer in the test's own process, whose node of the chain is faulty.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use tidewater_agent::sealer::*;
use tidewater_evm::{AccountKey, Node};
use tidewater_evm_sealer::RpcChain;
use tidewater_net::async_trait;
use tidewater_protocol::{AssetId, Digest, LedgerId};
use tokio::sync::oneshot;

use crate::driver::eventually;
use crate::network::{Network, small_runtime};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    /// It is three blocks behind, and at times a fourth.
    Lags,
    /// It gives one block at a time.
    Pages,
    /// Twice in three times, it leaves out a block's first event, or its last.
    LosesLogs,
    /// It changes the last byte of each message that was sent.
    ChangesMessages,
    /// It gives each block another time, so the sealer signs headers that no other has.
    ChangesTimes,
}

struct Faults {
    current: Mutex<Fault>,
    /// How many answers the current fault has had the chance to change.
    answers: AtomicU64,
}

struct FaultyNode {
    node: Node,
    chain: RpcChain,
    faults: Arc<Faults>,
}

impl FaultyNode {
    fn fault(&self) -> Fault {
        *self.faults.current.lock().unwrap()
    }

    fn next_answer(&self) -> u64 {
        self.faults.answers.fetch_add(1, Ordering::Relaxed)
    }
}

#[async_trait]
impl Chain for FaultyNode {
    fn deployment(&self) -> Deployment {
        self.chain.deployment()
    }

    async fn final_block(&self) -> Result<BlockId, ChainError> {
        let newest = self.chain.final_block().await?;
        if self.fault() != Fault::Lags {
            return Ok(newest);
        }
        let number = newest.number - 3 - self.next_answer() % 2;
        let block = self.node.block(number).await.map_err(|it| ChainError(it.to_string()))?;
        Ok(BlockId { number, hash: Digest(block.hash.0) })
    }

    async fn newest_time_ms(&self) -> Result<Option<u64>, ChainError> {
        self.chain.newest_time_ms().await
    }

    async fn blocks(
        &self,
        numbers: Range<u64>,
        is_thorough: bool,
    ) -> Result<Vec<ChainBlock>, ChainError> {
        let (mut blocks, fault) = (self.chain.blocks(numbers, is_thorough).await?, self.fault());
        blocks.truncate(if fault == Fault::Pages { 1 } else { usize::MAX });
        if fault == Fault::LosesLogs
            && let Some(block) = blocks.iter_mut().find(|it| !it.events.is_empty())
        {
            match self.next_answer() % 3 {
                0 => drop(block.events.remove(0)),
                1 => drop(block.events.pop()),
                _ => {}
            }
        }
        for ChainBlock { time_ms, events, .. } in &mut blocks {
            *time_ms += u64::from(fault == Fault::ChangesTimes);
            for (_, event) in events.iter_mut().filter(|_| fault == Fault::ChangesMessages) {
                if let Recorded::Sent { body, .. } = event {
                    *body = [&body[..body.len() - 1], b"7"].concat().into();
                }
            }
        }
        Ok(blocks)
    }

    async fn event_count(&self, at: BlockId) -> Result<u64, ChainError> {
        self.chain.event_count(at).await
    }

    async fn lanes(&self, at: BlockId, peers: &[LedgerId]) -> Result<Vec<LaneView>, ChainError> {
        self.chain.lanes(at, peers).await
    }

    async fn is_listed(&self, at: BlockId, asset: AssetId) -> Result<bool, ChainError> {
        self.chain.is_listed(at, asset).await
    }

    async fn votes(&self, action: &Action) -> Result<Votes, ChainError> {
        self.chain.votes(action).await
    }

    async fn post(&self, call: Call) -> Result<u64, ChainError> {
        self.chain.post(call).await
    }
}

/// A running sealer, without a courier. Dropping it stops it.
pub struct TestSealer {
    faults: Arc<Faults>,
    stop: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<Option<SealerError>>>,
}

impl TestSealer {
    /// Takes the place of a sealer that has been stopped.
    pub fn start(network: &Network, index: u16, fault: Fault) -> Self {
        let (mut config, node) = (network.config(index), network.node());
        // A liar would fail its own restore check, so its calls go to a proxy that never answers.
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        if fault == Fault::ChangesTimes {
            let address = silent.local_addr().unwrap().to_string();
            config.node.proxy = Some(tidewater_net::Proxy { address, only: Vec::new() });
            config.node.skip_validator_checks = true;
        }
        std::fs::create_dir_all(&config.data).unwrap();
        let faults = Arc::new(Faults { current: fault.into(), answers: 0.into() });
        let (shared, (stop, stopped)) = (faults.clone(), oneshot::channel());
        let seal = async move || {
            let _silent = silent;
            let key = AccountKey::read(&config.evm.account_key).unwrap();
            let chain = RpcChain::new(node.clone(), Some(key)).unwrap();
            let (chain, store) =
                (FaultyNode { node, chain, faults: shared }, config.data.join("sealer.store"));
            tokio::select! {
                halted = run(&config.node, &store, Arc::new(chain)) => halted.err(),
                _ = stopped => None,
            }
        };
        let thread = std::thread::spawn(move || small_runtime().block_on(seal()));
        Self { faults, stop: Some(stop), thread: Some(thread) }
    }

    pub fn set_fault(&self, fault: Fault) {
        self.faults.answers.store(0, Ordering::Relaxed);
        *self.faults.current.lock().unwrap() = fault;
    }

    /// Waits until the sealer halts.
    #[track_caller]
    pub fn halted(mut self) -> SealerError {
        eventually(|| self.thread.as_ref().unwrap().is_finished());
        self.thread.take().unwrap().join().unwrap().unwrap()
    }
}

impl Drop for TestSealer {
    fn drop(&mut self) {
        self.stop = None;
        if let Some(Ok(Some(error))) = self.thread.take().map(JoinHandle::join) {
            eprintln!("The test's sealer has halted: {error}");
        }
    }
}
