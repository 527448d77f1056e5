//! Executes final blocks, one after another, and puts what they did on disk.
//!
//! Promises that nothing which a block did leaves this module before it is durable, and that after a
//! restart the books are what they were: the newest snapshot, and the blocks since executed again.
//! A failed write or sync stops the replica.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_books::{Books, Charter, Entry, Executed, ScheduledRecovery};
use tidewater_proof::{Era, Final, Height, LedgerId, LightClient};
use tidewater_store::{Held, Store, transfer};
use tidewater_wire::InboundLane;
use tokio::sync::{mpsc, oneshot};

use crate::candidate::Candidate;
use crate::engine::{Decision, Seats, View};
use crate::follow::Asker;
use crate::frame::Frame;
use crate::node::Node;
use crate::order::Link;
use crate::pool::Pool;
use crate::seal::{Durable, Input};
use crate::workers::spread;
use crate::{Failure, Runtime, unix_us};

/// Blocks whose signatures are checked side by side during a replay.
const REPLAYED_AT_ONCE: usize = 32;
/// How many final blocks may wait for the executor, which commits those that do with one sync.
pub const MAX_BATCH: usize = 64;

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
    Proof(Final),
}

/// A decision, and the unexecuted blocks that lead to the one that it names.
#[derive(Default)]
pub struct Decided {
    pub decision: Bytes,
    pub blocks: Vec<Arc<Candidate>>,
}

/// The decision that was committed with the newest block, unless the block that it names is not here.
///
/// A replica may have signed headers for which it holds no finality proof. Only this shows peers
/// that have lost their data that those blocks are final, so that they make no others in their place.
pub fn stored_decision(
    store: &Store,
    seats: &Seats,
    rng: &mut impl Runtime,
) -> Result<Option<Decision>, Failure> {
    let bytes = store.decision(store.committed())?.here();
    let Some(decision) = bytes.and_then(|bytes| seats.read_decision(rng, bytes)) else {
        return Ok(None);
    };
    Ok(store.block(&decision.block())?.map(|_| decision))
}

/// The books as of the newest snapshot on disk.
pub fn open_books(charter: &Charter, store: &Store) -> Result<Books, Failure> {
    Ok(match store.latest_snapshot()? {
        Some((_, snapshot)) => Books::restore(charter.clone(), snapshot)?,
        None => Books::new(charter.clone()),
    })
}

/// The view of the block that a snapshot ends with, which is kept as long as the snapshot is.
/// Genesis has no block. A height is the least that its view can be.
pub fn view_at(store: &Store, height: Height) -> Result<View, Failure> {
    Ok(store.block_at(height)?.here().map_or(height.0, |block| block.view))
}

pub struct Executor<R> {
    pub context: R,
    pub node: Arc<Node>,
    pub sealer: mpsc::Sender<Input>,
}

impl<R: Runtime> Executor<R> {
    /// Executes again the blocks that were committed after the snapshot.
    pub async fn replay(&self) -> Result<(), Failure> {
        let (node, committed) = (&*self.node, self.node.store.committed());
        let first = node.executed.borrow().height.next();
        for heights in (first.0..=committed.0).collect::<Vec<_>>().chunks(REPLAYED_AT_ONCE) {
            let load = |&height: &u64| {
                let Held::Here(block) = node.store.block_at(Height(height))? else {
                    return Err(Failure::MissingBlock(Height(height)));
                };
                let candidate = Candidate::new(node, block)?;
                drop(candidate.check(node));
                Ok(candidate)
            };
            for candidate in spread(heights, 4, |share| share.iter().map(load).collect()) {
                let candidate = candidate?;
                let proof = node.stored_proof(candidate.block.height)?;
                let durable = self.execute(&candidate, proof)?;
                node.store.commit(&durable.executed)?;
                self.hand_on(durable).await;
            }
        }
        Ok(())
    }

    pub async fn run(self, mut jobs: mpsc::Receiver<Job>) -> Result<(), Failure> {
        let (mut waiting, mut batch, mut decided) =
            (Vec::new(), Vec::new(), Arc::<Decided>::default());
        while jobs.recv_many(&mut waiting, MAX_BATCH).await > 0 {
            let mut began = self.context.current();
            for job in waiting.drain(..) {
                match job {
                    Job::Block { candidate, basis, final_us } => {
                        let proof = match basis {
                            Basis::Decision(newest) => {
                                decided = newest;
                                None
                            }
                            Basis::Proof(proof) => Some(proof),
                        };
                        let tip = Link::of_header(self.node.books.read().header());
                        if tip.is_parent_of(&candidate.block) {
                            batch.push((self.execute(&candidate, proof)?, candidate, final_us));
                        }
                    }
                    Job::Restore { done } => {
                        self.commit(std::mem::take(&mut batch), &decided).await?;
                        self.restore().await?;
                        let _ = done.send(());
                    }
                }
                if self.context.current() >= began + self.node.timing.commit_window {
                    self.commit(std::mem::take(&mut batch), &decided).await?;
                    began = self.context.current();
                }
            }
            self.commit(std::mem::take(&mut batch), &decided).await?;
        }
        Ok(())
    }

    /// Makes executed blocks durable together, and hands them on. Each has the time it was final.
    async fn commit(
        &self,
        batch: Vec<(Durable, Arc<Candidate>, u64)>,
        decided: &Decided,
    ) -> Result<(), Failure> {
        // A decision proves nothing about the batch without the blocks between them.
        let Some((_, last, _)) = batch.last() else { return Ok(()) };
        let later = decided.blocks.iter().filter(|it| it.block.height > last.block.height);
        let candidates = batch.iter().map(|(_, candidate, _)| candidate).chain(later);
        self.node.store.keep_blocks(candidates.filter(|it| !it.is_kept()).map(|it| &*it.block))?;
        self.node.store.commit_all(batch.iter().map(|(it, ..)| &it.executed), &decided.decision)?;
        for (durable, candidate, final_us) in batch {
            announce_freezes(&durable.executed);
            self.hand_on(durable).await;
            (self.node.timings)(candidate.block.height, final_us, unix_us(&self.context));
        }
        Ok(())
    }

    fn execute(&self, candidate: &Candidate, proof: Option<Final>) -> Result<Durable, Failure> {
        let node = &*self.node;
        let mut verifier = candidate.check(node);
        let mut books = node.books.write();
        // Or the door would stand still, and a backlog's next blocks be short of what waits there.
        let is_heavy = Candidate::is_heavy(&candidate.block);
        *node.trust_meanwhile.lock() = is_heavy.then(|| books.trust().clone());
        let before = (books.trust().era(), books.trust().scheduled_recovery());
        let executed: Executed = books.execute(&candidate.block, &mut verifier);
        *node.trust_meanwhile.lock() = None;
        let books = parking_lot::RwLockWriteGuard::downgrade(books);
        if proof.as_ref().is_some_and(|proof| *proof.header() != executed.header) {
            return Err(Failure::Diverged(candidate.block.height));
        }
        let (inbound, scheduled_recovery) = (inbound(&books), books.trust().scheduled_recovery());
        announce_recovery(before, (executed.header.era, scheduled_recovery));
        let snapshot = executed.snapshot_due.then(|| books.clone());
        node.pool.lock().follow_books(&books);
        let queue = Duration::from_millis(node.timing.queue_ms) + 10 * node.peers.round_trip();
        let (count, now) = (candidate.block.items.len(), node.workers.now());
        node.pool.lock().transactions.on_drained(count, queue, now);
        node.pool.lock().on_executed(&candidate.block, &executed.header, &inbound);
        drop(books);
        Ok(Durable {
            block: candidate.block.clone(),
            executed,
            inbound,
            scheduled_recovery,
            snapshot,
            proof,
            signature: None,
        })
    }

    /// Signs the header of a block that is on disk, and passes the block to the sealer.
    async fn hand_on(&self, mut durable: Durable) {
        if durable.proof.is_none() {
            let (header, again) = (&durable.executed.header, false);
            let signature = *durable.signature.insert(header.sign(&self.node.key));
            self.node.peers.broadcast(&Frame::Signature {
                height: header.height,
                signature,
                again,
            });
        }
        self.node.on_executed(Link::of_header(&durable.executed.header), &durable.block);
        crate::relay::forwarding::on_executed(&self.node, &durable.block, &durable.executed.header);
        let _ = self.sealer.send(Input::Durable(Box::new(durable))).await;
    }

    async fn restore(&self) -> Result<(), Failure> {
        let node = &*self.node;
        let asker = Asker { clock: &self.context, peers: &node.peers };
        if transfer::restore(&node.store, &asker, node.genesis(), node.peers.me()).await?.is_some()
        {
            let books = open_books(&node.charter, &node.store)?;
            let header = books.header().clone();
            tracing::info!(height = %header.height, "restored from the peers' snapshot");
            let pool = Pool::new(&books);
            *node.books.write() = books;
            *node.pool.lock() = pool;
            node.progress.lock().executed_in = view_at(&node.store, header.height)?;
            node.executed.send_replace(Link::of_header(&header));
            let _ = self.sealer.send(Input::Restored(header.height)).await;
        }
        Ok(())
    }
}

fn announce_freezes(executed: &Executed) {
    for entry in &executed.entries {
        if let Entry::LimitsChanged { source, number, change } = entry {
            tracing::info!(%source, number, ?change, "the governors have changed a lane's limits");
        }
        if let Entry::Frozen { source } = entry {
            tracing::warn!(%source, height = %executed.header.height, "evidence has frozen a lane");
        }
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

fn inbound(books: &Books) -> Vec<InboundLane> {
    let lane = |(source, client): (u16, &LightClient)| InboundLane {
        source: LedgerId(source),
        cursor: client.cursor(),
        era: client.era(),
        epoch: client.epoch(),
        acknowledged: client.acknowledged(),
        frozen: client.is_frozen(),
        paused: books.pause(LedgerId(source)),
        held: books.limits().inbound(LedgerId(source)).map_or(0, |lane| lane.held() as u32),
    };
    (0..).zip(books.light_clients()).map(lane).collect()
}
