//! The executor, which applies decided blocks to the ledger state in order, and passes the results
//! to [`crate::execution::committer`].
//!
//! After a restart it rebuilds the state from the newest snapshot by replaying the later blocks.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger_state::{
    ExecutedBlock, LedgerConfig, LedgerState, RateLimiter, ScheduledRecovery,
};
use tidewater_ledger_store::{Lookup, Store, state_sync};
use tidewater_protocol::{Era, Height, VerifiedHeader};
use tidewater_server::inbound_lanes;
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

/// The number of blocks that are loaded and checked in parallel during a replay.
const REPLAYED_AT_ONCE: usize = 32;

pub enum Job {
    /// Executes the next decided block.
    Block { candidate: Arc<Candidate>, basis: Basis, final_us: u64 },
    /// Runs a state sync, because the missing blocks are pruned or too many.
    Restore { done: oneshot::Sender<()> },
}

/// The proof that a block is final.
pub enum Basis {
    /// Consensus decided the block or a descendant of it.
    Decision(Arc<Decided>),
    /// A peer sent the block with its finality proof.
    Proof(VerifiedHeader),
}

/// Loads the ledger state from the newest snapshot, or from genesis if there is none.
pub fn open_books(charter: &LedgerConfig, store: &Store) -> Result<LedgerState, FatalError> {
    Ok(match store.latest_snapshot()? {
        Some((_, snapshot)) => LedgerState::restore(charter.clone(), snapshot)?,
        None => LedgerState::new(charter.clone()),
    })
}

/// The view of the block at a snapshot's height, which is stored as long as the snapshot is.
/// Genesis has no block, so the height is used, which is a lower bound on the view.
pub fn view_at(store: &Store, height: Height) -> Result<View, FatalError> {
    Ok(store.block_at(height)?.here().map_or(height.0, |block| block.view))
}

pub struct Executor {
    pub ledger: Arc<Ledger>,
    pub mempool: Arc<Mutex<Mempool>>,
    pub progress: Arc<Progress>,
    pub peers: Peers,
    /// The committer, which a replay calls directly on the executor's thread.
    pub committer: Arc<Committer>,
    pub commits: mpsc::Sender<Commit>,
}

impl Executor {
    /// Replays the blocks that were committed after the snapshot.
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

    /// Queues work for the committer. If that has failed, the replica stops with the committer's
    /// error.
    async fn send(&self, commit: Commit) {
        let _ = self.commits.send(commit).await;
    }

    /// Executes one block, and returns its results and the rate limiter after it.
    fn execute(
        &self,
        candidate: &Candidate,
        proof: Option<VerifiedHeader>,
    ) -> Result<(Durable, RateLimiter), FatalError> {
        let mut verifier = candidate.check(&self.ledger, &self.mempool);
        let mut books = self.ledger.state.write();
        // Admission reads this copy while a large block holds the state lock. Otherwise it would
        // stall, and the next blocks of a backlog would not be filled.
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
            (inbound_lanes(books.host()), books.relay_state().scheduled_recovery());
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

/// Logs changes to the ledger's era and to its scheduled governance recovery.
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
