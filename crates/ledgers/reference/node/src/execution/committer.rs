//! Writes executed blocks to disk, on its own thread, while the executor goes on with the next.
//!
//! All blocks that have queued share one sync (group commit). Nothing that a block did leaves this
//! module before it is durable. A failed write or sync stops the replica.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ledger_state::{ExecutedBlock, Item, LedgerEvent, RateLimiter};
use tokio::sync::{mpsc, oneshot};

use crate::FatalError;
use crate::consensus::candidate::Candidate;
use crate::consensus::driver::Link;
use crate::consensus::waste_limit::wasted_bytes;
use crate::execution::executor::{Decided, MAX_BATCH};
use crate::execution::finality::{Durable, Input};
use crate::node::Node;
use crate::p2p::message::Frame;

/// A block that has been executed, and is not yet on disk.
pub struct Uncommitted {
    pub block: Durable,
    pub candidate: Arc<Candidate>,
    /// The newest decision when it was executed.
    pub decided: Arc<Decided>,
    /// The rate limits after it.
    pub rate_limiter: RateLimiter,
    /// When it was known to be final.
    pub final_us: u64,
}

pub enum Commit {
    Block(Box<Uncommitted>),
    /// Answered once all blocks before it have been handed on.
    Barrier(oneshot::Sender<()>),
}

#[derive(Clone)]
pub struct Committer {
    pub node: Arc<Node>,
    pub sealer: mpsc::Sender<Input>,
}

impl Committer {
    pub async fn run(self, mut commits: mpsc::Receiver<Commit>) -> Result<(), FatalError> {
        let mut queued = Vec::new();
        while commits.recv_many(&mut queued, MAX_BATCH).await > 0 {
            let (mut batch, mut barriers) = (Vec::new(), Vec::new());
            for commit in queued.drain(..) {
                match commit {
                    Commit::Block(block) => batch.push(*block),
                    Commit::Barrier(passed) => barriers.push(passed),
                }
            }
            self.commit(batch).await?;
            barriers.into_iter().for_each(|passed| _ = passed.send(()));
        }
        Ok(())
    }

    /// Makes executed blocks durable together, and hands them on.
    async fn commit(&self, batch: Vec<Uncommitted>) -> Result<(), FatalError> {
        let (node, Some(last)) = (&*self.node, batch.last()) else { return Ok(()) };
        // A decision proves nothing about the batch without the blocks between them.
        let (height, Decided { decision, blocks }) = (last.candidate.block.height, &*last.decided);
        let later = blocks.iter().filter(|it| it.block.height > height);
        let candidates = batch.iter().map(|it| &it.candidate).chain(later);
        node.store.keep_blocks(candidates.filter(|it| !it.is_kept()).map(|it| &*it.block))?;
        node.store.commit_all(batch.iter().map(|it| &it.block.executed), decision)?;
        for Uncommitted { block, candidate, rate_limiter, final_us, .. } in batch {
            announce_freezes(&block.executed);
            self.hand_on(block, rate_limiter).await;
            (node.timings)(candidate.block.height, final_us, node.workers.now().as_micros() as u64);
        }
        Ok(())
    }

    /// Signs the header of a block that is on disk, takes the block out of the pool, and passes it
    /// to the sealer.
    pub async fn hand_on(&self, mut durable: Durable, rate_limiter: RateLimiter) {
        let (node, header) = (&self.node, &durable.executed.header);
        if durable.proof.is_none() {
            let signature = *durable.signature.insert(header.sign(&node.key));
            let height = header.height;
            node.peers.broadcast(&Frame::Signature { height, signature, again: false });
        }
        let queue = Duration::from_millis(node.timing.queue_ms) + 10 * node.peers.round_trip();
        let budget = rate_limiter.budgets().budget(node.ledger);
        let ids = Vec::from_iter(durable.block.items.iter().map(Item::id));
        let _removed = {
            let mut pool = node.pool.lock();
            pool.follow_rates(rate_limiter, header.time_ms);
            pool.transactions.on_drained(durable.block.items.len(), queue, node.workers.now());
            let removed = pool.on_executed(&durable.block, &ids, header, &durable.inbound);
            pool.transactions.remove_rivals(&durable.executed.events);
            removed
        };
        node.on_executed(Link::of_header(header), &durable.block);
        // Blocks that are fetched or replayed come faster than they were made.
        if durable.proof.is_none() && node.is_voting() {
            let (block, is_valid) = (&durable.block, |it: &_| node.certificates.has_verified(it));
            let bytes = wasted_bytes(node.ledger, block, &durable.executed.events, is_valid);
            node.waste.lock().charge(block.view, bytes, budget.bytes_per_s, node.workers.now());
        }
        let _ = self.sealer.send(Input::Durable(Box::new(durable))).await;
    }
}

fn announce_freezes(executed: &ExecutedBlock) {
    for entry in &executed.events {
        if let LedgerEvent::LimitsChanged { source, number, change } = entry {
            tracing::info!(%source, number, ?change, "the governors have changed a lane's limits");
        }
        if let LedgerEvent::Frozen { source } = entry {
            tracing::warn!(%source, height = %executed.header.height, "evidence has frozen a lane");
        }
    }
}
