//! Between the engine and the books: makes blocks, judges them, and hands the final ones on.
//!
//! Promises that the executor gets each final block once, after its parent; that no vote to
//! finalize is cast before the block is on this replica's disk; and that a replica which is behind
//! casts none at all. Fetches a missing block from the peers, but leaves a long way to
//! [`crate::sync::catch_up`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{Digest, Height, VerifiedHeader};
use tokio::sync::{mpsc, watch};

use super::block_builder::{BlockBuilder, Draft, Turn};
use super::block_tree::{BlockTree, Branch, Missing};
use super::block_writer::Writer;
use super::pacemaker::Pacemaker;
use super::simplex::{Decision, EngineClock, Request};
use crate::clock::LedgerClock;
use crate::execution::candidate::{Candidate, era_after};
use crate::execution::committer::Decided;
use crate::execution::executor::{Basis, Job};
use crate::execution::waste_limit::WasteLimiter;
use crate::ledger::Ledger;
use crate::mempool::{Mempool, block_limits};
use crate::p2p::message::{CompactBlock, Frame};
use crate::p2p::peers::Peers;
use crate::p2p::quota::{Lease, Share};
use crate::progress::{Link, MAX_LAG, Progress, Wakeups};
use crate::runtime::workers::Workers;
use crate::runtime::{Runtime, unix_us};
use crate::timing::Timing;
use crate::view::View;

/// Bytes of final blocks that may wait for the executor.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// How far a block's time may be ahead of the ledger's.
const MAX_SKEW_MS: u64 = 1000;
const TICK_MS: u64 = 200;

/// A block from the network.
pub enum Arrival {
    /// A peer proposed it, or sent it when asked.
    Offered(u16, Arc<Candidate>, Lease),
    /// A peer asks for it.
    Wanted(Arc<Share>, Digest),
}

/// A block that came with its finality proof.
pub type Fetched = (Arc<Candidate>, VerifiedHeader);

/// The parts of the replica that the driver uses.
pub struct Dependencies {
    pub ledger: Arc<Ledger>,
    pub mempool: Arc<Mutex<Mempool>>,
    pub progress: Arc<Progress>,
    pub pacemaker: Arc<Mutex<Pacemaker>>,
    pub waste: Arc<Mutex<WasteLimiter>>,
    pub wakeups: Arc<Wakeups>,
    pub decisions: watch::Receiver<Option<Decision>>,
    pub peers: Peers,
    pub clock: LedgerClock,
    pub engine_clock: EngineClock,
    pub workers: Workers,
    pub timing: Timing,
}

pub struct ConsensusDriver<R> {
    context: R,
    deps: Dependencies,
    jobs: mpsc::Sender<Job>,
    tree: BlockTree,
    writer: Arc<Writer>,
    /// The last block handed to the executor.
    settled: Link,
    requests: Vec<Request>,
    /// When each recent decision was learned, by its view.
    learned_us: BTreeMap<View, u64>,
    /// Blocks whose checks and disk write have begun.
    begun: BTreeSet<(Height, Digest)>,
    /// Missing blocks: when to ask next, and how often we have.
    fetches: BTreeMap<Digest, (u64, usize)>,
    missing: BTreeSet<Digest>,
    wake_ms: u64,
    turn: Turn,
    /// The size of blocks that the pool was last told.
    block_bytes: usize,
    /// It is our turn, and any transaction would get a block at once.
    is_idle: bool,
    /// Something waits for execution or signatures to catch up.
    is_held_up: bool,
}

impl<R: Runtime> ConsensusDriver<R> {
    pub fn new(
        context: R,
        deps: Dependencies,
        jobs: mpsc::Sender<Job>,
        kept: Vec<Candidate>,
    ) -> Self {
        let settled = deps.progress.executed();
        let mut tree = BlockTree::new(settled);
        kept.into_iter().for_each(|candidate| tree.plant(Arc::new(candidate)));
        Self {
            context,
            writer: Arc::new(Writer::new(deps.ledger.clone(), deps.wakeups.clone())),
            deps,
            jobs,
            tree,
            settled,
            requests: Vec::new(),
            learned_us: BTreeMap::new(),
            begun: BTreeSet::new(),
            fetches: BTreeMap::new(),
            missing: BTreeSet::new(),
            wake_ms: 0,
            turn: Turn::default(),
            block_bytes: block_limits::BLOCK_BYTES,
            is_idle: false,
            is_held_up: false,
        }
    }

    pub async fn run(
        mut self,
        mut requests: mpsc::Receiver<Request>,
        mut arrivals: mpsc::Receiver<Arrival>,
        mut fetched: mpsc::Receiver<Fetched>,
    ) {
        let (wakeups, mut decisions) = (self.deps.wakeups.clone(), self.deps.decisions.clone());
        // The store may have held one.
        decisions.mark_changed();
        loop {
            let pause = Duration::from_millis(self.step());
            tokio::select! {
                biased;
                Ok(()) = decisions.changed() => {
                    if let Some(decision) = &*decisions.borrow_and_update() {
                        self.learned_us.entry(decision.view()).or_insert(unix_us(&self.context));
                    }
                }
                Some(request) = requests.recv() => self.requests.push(request),
                Some(arrival) = arrivals.recv(), if self.has_room() => self.on_arrival(arrival),
                Some((candidate, proof)) = fetched.recv(), if self.has_room() => {
                    // It may follow a snapshot that was restored just now.
                    self.follow_executor();
                    self.settle(&candidate, Basis::Proof(proof));
                }
                () = wakeups.work.notified() => {}
                () = wakeups.progress.notified(), if self.is_held_up => {}
                () = wakeups.transaction.notified(), if self.is_idle => {}
                () = self.context.sleep(pause) => {}
            }
        }
    }

    fn on_arrival(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Offered(peer, candidate, _lease) => self.tree.offer(peer, candidate),
            Arrival::Wanted(share, digest) => {
                if let Some(candidate) = self.tree.get(&digest) {
                    // A large block is slow to encode, and a peer can ask for it again and again.
                    let (peer, block) = (share.peer, Frame::Block(candidate.block.clone()));
                    let peers = self.deps.peers.clone();
                    share.chores.start(&self.deps.workers, move || peers.send([peer], &block));
                }
            }
        }
    }

    /// Does all that can be done now, and says in how many milliseconds to look again.
    fn step(&mut self) -> u64 {
        let now_ms = self.deps.clock.time_ms();
        (self.wake_ms, self.is_idle) = (now_ms + TICK_MS, false);
        // A leader proposes more of a backlog as it executes what it has proposed.
        let has_backlog = self.tree.bytes_through(Height(u64::MAX)) >= block_limits::DELIVERY_BYTES;
        let was_held_up = has_backlog || self.is_behind() || !self.has_room();
        self.follow_executor();
        self.follow_engine();
        self.poll_pacemaker(now_ms);
        for request in std::mem::take(&mut self.requests) {
            let unanswered = self.answer(request, now_ms);
            self.requests.extend(unanswered);
        }
        self.fetch(now_ms);
        // Blocks that came with their proofs are written by the executor.
        let awaits_disk = self.requests.iter().any(|it| matches!(it, Request::Keep { .. }));
        self.is_held_up = was_held_up || awaits_disk || self.is_behind() || !self.has_room();
        self.wake_ms.saturating_sub(now_ms).max(1)
    }

    /// Whether so many final blocks await execution and signatures that we stop voting.
    fn is_behind(&self) -> bool {
        self.settled.height.0 > self.deps.progress.sealed_height().0 + MAX_LAG
    }

    /// Whether the next blocks are left to [`crate::sync::catch_up`], which brings their finality proofs. The
    /// peers signed them long ago, so after a decision each proof would have to be asked for singly.
    fn is_far_behind(&self) -> bool {
        let ahead = self.deps.peers.vouched(|status| status.sealed).unwrap_or(Height(0));
        ahead.0 > self.settled.height.0 + 4 * MAX_LAG
    }

    /// Whether the executor may be given another block. Heavy ones are bounded by their bytes.
    fn has_room(&self) -> bool {
        self.jobs.capacity() > 0 && self.tree.bytes_through(self.settled.height) < MAX_QUEUED_BYTES
    }

    fn poll_pacemaker(&mut self, now_ms: u64) {
        let now = self.deps.clock.now();
        let mut pacemaker = self.deps.pacemaker.lock();
        if pacemaker.poll(now) {
            self.deps.engine_clock.skip(self.deps.timing.engine_timeout());
        }
        let wait = pacemaker.deadline().saturating_sub(now).min(Duration::from_millis(TICK_MS));
        self.wake_ms = self.wake_ms.min(now_ms + wait.as_millis() as u64 + 1);
        let block_bytes = pacemaker.block_size().limit();
        drop(pacemaker);
        if std::mem::replace(&mut self.block_bytes, block_bytes) != block_bytes {
            self.deps.mempool.lock().transactions.block_bytes = block_bytes;
        }
    }

    fn is_skipped(&self) -> bool {
        self.deps.pacemaker.lock().skipped().contains(&self.deps.peers.me())
    }

    fn follow_executor(&mut self) {
        let executed = self.deps.progress.executed();
        self.tree.advance(executed);
        self.begun.retain(|(height, _)| *height > executed.height);
        if executed.height > self.settled.height {
            self.settled = executed;
        }
    }

    fn follow_engine(&mut self) {
        if self.learned_us.is_empty() {
            return;
        }
        let Some(decision) = self.deps.decisions.borrow().clone() else { return };
        self.learned_us.entry(decision.view()).or_insert(unix_us(&self.context));
        let branch = if self.is_far_behind() { None } else { self.branch(decision.block()) };
        let blocks = branch.map_or_else(Vec::new, |branch| branch.blocks);
        let decided = Arc::new(Decided { decision: decision.to_bytes(), blocks });
        for candidate in &decided.blocks {
            self.settle(candidate, Basis::Decision(decided.clone()));
        }
        if self.settled.digest == decision.block() {
            self.learned_us.clear();
        }
        // Forgetting a time makes a block look as if it had been final later, so forget the ones
        // that no peer can have needed: by then we are far behind, and others were first.
        while self.learned_us.len() > 1024 {
            self.learned_us.pop_last();
        }
    }

    /// Hands a final block to the executor, if it is the next and there is room.
    fn settle(&mut self, candidate: &Arc<Candidate>, basis: Basis) {
        if !self.settled.is_parent_of(&candidate.block) || !self.has_room() {
            return;
        }
        self.learned_us = self.learned_us.split_off(&candidate.block.view);
        let learned_us = self.learned_us.values().next().copied();
        let final_us = learned_us.unwrap_or_else(|| unix_us(&self.context));
        // In catching up, the executor writes many blocks with one sync.
        self.begin(candidate, matches!(basis, Basis::Decision(_)));
        if self.jobs.try_send(Job::Block { candidate: candidate.clone(), basis, final_us }).is_ok()
        {
            self.settled = candidate.link();
            self.deps.pacemaker.lock().on_notarized(&candidate.block);
            self.deps.progress.on_dispatched(self.settled.height);
        }
    }

    /// Starts writing a block and checking its signatures, both while the vote goes on.
    fn begin(&mut self, candidate: &Arc<Candidate>, writes: bool) {
        self.tree.plant(candidate.clone());
        if !self.begun.insert((candidate.block.height, candidate.digest)) {
            return;
        }
        if writes {
            self.writer.write(&self.deps.workers, candidate.clone());
        }
        if !candidate.block.items.is_empty() {
            let (ledger, mempool) = (self.deps.ledger.clone(), self.deps.mempool.clone());
            let candidate = candidate.clone();
            self.deps.workers.start(move || drop(candidate.check(&ledger, &mempool)));
        }
    }

    fn branch(&mut self, end: Digest) -> Option<Branch> {
        self.tree.branch(end).map_err(|Missing(digest)| self.missing.insert(digest)).ok()
    }

    /// Answers the engine, or gives the request back to be tried again.
    fn answer(&mut self, request: Request, now_ms: u64) -> Option<Request> {
        let abstains_through = self.deps.progress.voting_limits().abstains_through;
        let executed_in = self.deps.progress.executed_view();
        match request {
            Request::Propose { ref reply, .. } if reply.is_closed() => None,
            Request::Verify { ref reply, .. } | Request::Keep { ref reply, .. }
                if reply.is_closed() =>
            {
                None
            }
            // Dropping the reply gives the view up.
            Request::Propose { view, .. } if view <= abstains_through || self.is_skipped() => None,
            // `Keep` is still answered: only one block of a view can get that far, so a second
            // vote to finalize repeats the first.
            Request::Verify { view, .. } if view <= abstains_through => Some(request),
            _ if self.is_behind() => Some(request),
            Request::Propose { view, parent, reply } => match self.propose(view, parent, now_ms) {
                Some(block) => reply.send(block).ok().and(None),
                None => Some(Request::Propose { view, parent, reply }),
            },
            Request::Verify { view, parent, block, reply } => {
                match self.verify(view, parent, block, now_ms) {
                    Some(verdict) => reply.send(verdict).ok().and(None),
                    None => Some(Request::Verify { view, parent, block, reply }),
                }
            }
            // After a restart the engine may be behind what was executed. Such a block was either
            // executed or can never be final, and the engine cannot go on until it has an answer.
            Request::Keep { view, block, reply } => {
                match view <= executed_in || self.is_kept(block) {
                    true => reply.send(true).ok().and(None),
                    false => Some(Request::Keep { view, block, reply }),
                }
            }
        }
    }

    fn propose(&mut self, view: View, parent: Digest, now_ms: u64) -> Option<Digest> {
        if self.turn.view != view {
            self.turn = Turn { view, since_ms: now_ms };
        }
        let branch = self.branch(parent)?;
        let Dependencies { ledger, mempool, pacemaker, clock, timing, .. } = &self.deps;
        let builder = BlockBuilder { ledger: ledger.id(), mempool, pacemaker, clock, timing };
        let nonces = self.deps.progress.pending_nonces(self.deps.peers.others().count());
        let mut block = match builder.build(&branch, nonces, self.turn, now_ms) {
            Draft::Ready(block) => block,
            Draft::NotBefore { due_ms, is_idle } => {
                (self.wake_ms, self.is_idle) = (self.wake_ms.min(due_ms), is_idle);
                return None;
            }
        };
        self.deps.peers.before_proposing(&mut block, branch.end.time_ms);
        let candidate = Arc::new(Candidate::new(&self.deps.mempool, block).ok()?);
        if !self.is_in_a_safe_era(&branch, &candidate) {
            return None;
        }
        self.deps.peers.broadcast_proposal(&match CompactBlock::of(&candidate.block) {
            Some(outline) => Frame::Outline(candidate.digest, outline.into()),
            None => Frame::Block(candidate.block.clone()),
        });
        self.deps.pacemaker.lock().on_proposed(view, candidate.bytes, self.deps.clock.now());
        self.begin(&candidate, true);
        Some(candidate.digest)
    }

    /// Whether a block may be voted for, once that can be told.
    fn verify(&mut self, view: View, parent: Digest, digest: Digest, now_ms: u64) -> Option<bool> {
        // A proposal is never asked for. It is on its way, or else its view fails.
        let candidate = self.tree.get(&digest)?.clone();
        let block = &candidate.block;
        let fits = block_limits::fits(block)
            && block.recovery_nonces.len() <= self.deps.peers.others().count();
        let is_admitted = self.deps.waste.lock().admits(view, self.deps.clock.now());
        if !(fits && is_admitted && block.view == view) {
            return Some(false);
        }
        let branch = self.branch(parent)?;
        let parent = branch.end;
        if !parent.is_parent_of(block) || !self.is_in_a_safe_era(&branch, &candidate) {
            return Some(false);
        }
        // After fast clocks were put right, the ledger's time stands still, but the ledger must not.
        if block.time_ms > parent.time_ms.max(now_ms + MAX_SKEW_MS) {
            return None;
        }
        self.begin(&candidate, true);
        Some(true)
    }

    /// After a loss of blocks, a header of the old era might conflict with a lost one.
    fn is_in_a_safe_era(&self, branch: &Branch, candidate: &Candidate) -> bool {
        let blocks = branch.blocks.iter().map(|it| &**it).chain([candidate]);
        let Dependencies { ledger, mempool, progress, .. } = &self.deps;
        !progress.awaits_recovery()
            || era_after(ledger, mempool, blocks) >= Some(progress.voting_limits().min_era)
    }

    fn is_kept(&mut self, digest: Digest) -> bool {
        let Some(branch) = self.branch(digest) else { return false };
        branch.blocks.iter().for_each(|candidate| self.begin(candidate, true));
        branch.blocks.last().inspect(|it| self.deps.pacemaker.lock().on_notarized(&it.block));
        branch.blocks.iter().all(|candidate| candidate.is_kept())
    }

    /// Asks one peer after another for each block that a quorum voted for and that is still missing.
    /// It is most often on its way, and a second copy would delay it. So the waits follow how long views take.
    fn fetch(&mut self, now_ms: u64) {
        let missing = std::mem::take(&mut self.missing);
        self.fetches.retain(|digest, _| missing.contains(digest));
        if self.is_far_behind() {
            return;
        }
        for digest in missing {
            let wait_ms = self.deps.pacemaker.lock().fetch_delay().as_millis() as u64;
            let (due_ms, asked) = self.fetches.entry(digest).or_insert((now_ms + wait_ms, 0));
            if now_ms >= *due_ms {
                let peer = self.deps.peers.others().cycle().nth(*asked % 64);
                self.deps.peers.send(peer, &Frame::Wanted(digest));
                (*due_ms, *asked) = (now_ms + wait_ms * (2 + *asked as u64).min(16), *asked + 1);
            }
            self.wake_ms = self.wake_ms.min(*due_ms);
        }
    }
}
