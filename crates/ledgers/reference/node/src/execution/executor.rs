//! Executes final blocks, one after another, and passes what they did to [`crate::execution::committer`].
//!
//! Promises that after a restart the books are what they were: the newest snapshot, and the blocks
//! since executed again.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_connector::InboundLane;
use tidewater_ledger_state::{
    ExecutedBlock, LedgerConfig, LedgerState, RateLimiter, ScheduledRecovery,
};
use tidewater_ledger_store::{Lookup, Store, state_sync};
use tidewater_protocol::{Era, Height, LedgerId, LightClient, VerifiedHeader};
use tokio::sync::{mpsc, oneshot};

use crate::error::FatalError;
use crate::execution::candidate::Candidate;
use crate::execution::committer::{Commit, Committer, Decided, Uncommitted};
use crate::execution::finality::{Durable, Input};
use crate::ledger::Ledger;
use crate::mempool::Mempool;
use crate::p2p::peers::{Asker, Peers};
use crate::progress::{Link, Progress};
use crate::runtime::Runtime;
use crate::runtime::workers::spread;
use crate::view::View;

/// Blocks that are read and checked side by side during a replay.
const REPLAYED_AT_ONCE: usize = 32;

pub enum Job {
    /// The next final block.
    Block { candidate: Arc<Candidate>, basis: Basis, final_us: u64 },
    /// Jump to the peers' snapshot: the blocks between are gone, or too many.
    Restore { done: oneshot::Sender<()> },
}

/// How a block is known to be final.
pub enum Basis {
    /// The engine decided it or a descendant.
    Decision(Arc<Decided>),
    /// A peer sent it with its finality proof.
    Proof(VerifiedHeader),
}

/// The books as of the newest snapshot on disk.
pub fn open_books(charter: &LedgerConfig, store: &Store) -> Result<LedgerState, FatalError> {
    Ok(match store.latest_snapshot()? {
        Some((_, snapshot)) => LedgerState::restore(charter.clone(), snapshot)?,
        None => LedgerState::new(charter.clone()),
    })
}

/// The view of the block that a snapshot ends with, which is kept as long as the snapshot is.
/// Genesis has no block. A height is the least that its view can be.
pub fn view_at(store: &Store, height: Height) -> Result<View, FatalError> {
    Ok(store.block_at(height)?.here().map_or(height.0, |block| block.view))
}

pub struct Executor {
    pub ledger: Arc<Ledger>,
    pub mempool: Arc<Mutex<Mempool>>,
    pub progress: Arc<Progress>,
    pub peers: Peers,
    /// A replay commits on the executor's own thread.
    pub committer: Arc<Committer>,
    pub commits: mpsc::Sender<Commit>,
}

impl Executor {
    /// Executes again the blocks that were committed after the snapshot.
    pub async fn replay(&self) -> Result<(), FatalError> {
        let committed = self.ledger.store.committed();
        let first = self.progress.executed().height.next();
        for heights in (first.0..=committed.0).collect::<Vec<_>>().chunks(REPLAYED_AT_ONCE) {
            let load = |&height: &u64| {
                let height = Height(height);
                let (Lookup::Found(block), Lookup::Found(record)) =
                    (self.ledger.store.block_at(height)?, self.ledger.store.record(height)?)
                else {
                    return Err(FatalError::MissingBlock(height));
                };
                let candidate = Candidate::new(&self.mempool, block)?.with_entries(&record.entries);
                drop(candidate.check(&self.ledger, &self.mempool));
                Ok((
                    candidate,
                    record.finality.and_then(|it| it.verify(self.ledger.genesis()).ok()),
                ))
            };
            for loaded in spread(heights, 4, |share| share.iter().map(load).collect()) {
                let (candidate, proof) = loaded?;
                let (durable, rate_limiter) = self.execute(&candidate, proof)?;
                self.ledger.store.commit(&durable.executed)?;
                self.committer.hand_on(durable, rate_limiter).await;
            }
        }
        Ok(())
    }

    pub async fn run(
        self,
        context: impl Runtime,
        mut jobs: mpsc::Receiver<Job>,
    ) -> Result<(), FatalError> {
        let mut decided = Arc::<Decided>::default();
        while let Some(job) = jobs.recv().await {
            match job {
                Job::Block { candidate, basis, final_us } => {
                    let proof = match basis {
                        Basis::Decision(newest) => {
                            decided = newest;
                            None
                        }
                        Basis::Proof(proof) => Some(proof),
                    };
                    let tip = Link::of_header(self.ledger.state.read().header());
                    if tip.is_parent_of(&candidate.block) {
                        let (block, rate_limiter) = self.execute(&candidate, proof)?;
                        let decided = decided.clone();
                        let it = Uncommitted { block, candidate, decided, rate_limiter, final_us };
                        self.send(Commit::Block(Box::new(it))).await;
                    }
                }
                Job::Restore { done } => {
                    let (barrier, passed) = oneshot::channel();
                    self.send(Commit::Barrier(barrier)).await;
                    if passed.await.is_ok() {
                        self.restore(&context).await?;
                    }
                    let _ = done.send(());
                }
            }
        }
        Ok(())
    }

    /// If the committer has failed, the replica stops with that failure.
    async fn send(&self, commit: Commit) {
        let _ = self.commits.send(commit).await;
    }

    /// Returns what the block did, and the rate limits after it.
    fn execute(
        &self,
        candidate: &Candidate,
        proof: Option<VerifiedHeader>,
    ) -> Result<(Durable, RateLimiter), FatalError> {
        let mut verifier = candidate.check(&self.ledger, &self.mempool);
        let mut books = self.ledger.state.write();
        // Or the door would stand still, and a backlog's next blocks be short of what waits there.
        let is_heavy = Candidate::is_heavy(&candidate.block);
        *self.ledger.relay_state_snapshot.lock() = is_heavy.then(|| books.relay_state().clone());
        let before = (books.relay_state().era(), books.relay_state().scheduled_recovery());
        let executed: ExecutedBlock = books.execute(&candidate.block, &mut verifier);
        *self.ledger.relay_state_snapshot.lock() = None;
        let books = parking_lot::RwLockWriteGuard::downgrade(books);
        if proof.as_ref().is_some_and(|proof| *proof.header() != executed.header) {
            return Err(FatalError::Diverged(candidate.block.height));
        }
        let (inbound, scheduled_recovery) =
            (inbound(&books), books.relay_state().scheduled_recovery());
        announce_recovery(before, (executed.header.era, scheduled_recovery));
        let snapshot = executed.snapshot_due.then(|| books.clone());
        let block = candidate.block.clone();
        let durable = Durable {
            block,
            executed,
            inbound,
            scheduled_recovery,
            snapshot,
            proof,
            signature: None,
        };
        Ok((durable, books.rate_limiter()))
    }

    async fn restore(&self, clock: &impl Runtime) -> Result<(), FatalError> {
        let asker = Asker { clock, peers: &self.peers };
        if state_sync::restore(&self.ledger.store, &asker, self.ledger.genesis(), self.peers.me())
            .await?
            .is_some()
        {
            let books = open_books(&self.ledger.config, &self.ledger.store)?;
            let header = books.header().clone();
            tracing::info!(height = %header.height, "restored from the peers' snapshot");
            let pool = Mempool::new(&books);
            *self.ledger.state.write() = books;
            *self.mempool.lock() = pool;
            self.progress.on_snapshot_loaded(&header, view_at(&self.ledger.store, header.height)?);
            let _ = self.committer.sealer.send(Input::Restored(header.height)).await;
        }
        Ok(())
    }
}

/// Takes the ledger's era and pending recovery, before and after a block.
fn announce_recovery(
    before: (Era, Option<ScheduledRecovery>),
    (era, scheduled): (Era, Option<ScheduledRecovery>),
) {
    if era != before.0 {
        tracing::warn!(%era, "the governors' recovery has begun a new era, which other ledgers must adopt");
    }
    if let Some(ScheduledRecovery { era, committee, due_ms, .. }) =
        scheduled.filter(|_| scheduled != before.1)
    {
        tracing::warn!(%era, %committee, due_ms, "the governors have ordered a recovery, which is pending");
    }
}

fn inbound(books: &LedgerState) -> Vec<InboundLane> {
    let lane = |(source, client): (u16, &LightClient)| InboundLane {
        source: LedgerId(source),
        cursor: client.cursor(),
        era: client.era(),
        epoch: client.epoch(),
        acknowledged: client.acknowledged(),
        frozen: client.is_frozen(),
        paused: books.pause(LedgerId(source)),
    };
    (0..).zip(books.light_clients()).map(lane).collect()
}
