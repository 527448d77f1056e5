//! The consensus driver, which connects the Simplex engine to the ledger. It builds proposals,
//! validates the peers' proposals, and dispatches decided blocks to the executor.
//!
//! The executor gets each decided block once, after its parent. The replica casts no finalize vote
//! before the block is on its disk, and no vote at all while execution lags. The driver fetches
//! single missing blocks, and leaves longer gaps to [`crate::sync::catch_up`].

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

/// The most bytes of decided blocks that may wait for the executor.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// How far a block's timestamp may be ahead of the ledger's time.
const MAX_SKEW_MS: u64 = 1000;
const TICK_MS: u64 = 200;

/// A message about a block, from the router.
pub enum Arrival {
    /// A peer has proposed this block, or has sent it on request.
    Offered(u16, Arc<Candidate>, Lease),
    /// A peer requests the block with this digest.
    Wanted(Arc<Share>, Digest),
}

/// A block that catch-up has downloaded, with its finality proof.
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
    /// The last block that was dispatched to the executor.
    settled: Link,
    requests: Vec<Request>,
    /// The time at which each recent decision arrived, by view.
    learned_us: BTreeMap<View, u64>,
    /// The blocks whose signature checks and disk write have started.
    begun: BTreeSet<(Height, Digest)>,
    /// For each missing block, the time of the next request and the number of requests so far.
    fetches: BTreeMap<Digest, (u64, usize)>,
    missing: BTreeSet<Digest>,
    wake_ms: u64,
    turn: Turn,
    /// The block size limit that was last passed to the mempool.
    block_bytes: usize,
    /// Whether this replica leads the view, and would propose at once if a transaction arrived.
    is_idle: bool,
    /// Whether the driver is waiting for execution or sealing to catch up.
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
        // A decision may have been loaded from the store.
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
                    // The block may follow a snapshot that has just been restored.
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
                    // Encoding a large block is slow, and a peer can request it repeatedly.
                    let (peer, block) = (share.peer, Frame::Block(candidate.block.clone()));
                    let peers = self.deps.peers.clone();
                    share.chores.start(&self.deps.workers, move || peers.send([peer], &block));
                }
            }
        }
    }

    /// Does all work that is possible now, and returns the milliseconds until the next step.
    fn step(&mut self) -> u64 {
        let now_ms = self.deps.clock.time_ms();
        (self.wake_ms, self.is_idle) = (now_ms + TICK_MS, false);
        // A leader proposes more of a backlog only as its earlier proposals are executed.
        let has_backlog = self.tree.bytes_through(Height(u64::MAX))
            >= tidewater_server::pool::limits::BLOCK_WEIGHT;
        let was_held_up = has_backlog || self.is_behind() || !self.has_room();
        self.follow_executor();
        self.follow_engine();
        self.poll_pacemaker(now_ms);
        for request in std::mem::take(&mut self.requests) {
            let unanswered = self.answer(request, now_ms);
            self.requests.extend(unanswered);
        }
        self.fetch(now_ms);
        // Downloaded blocks are written by the committer, which signals only through
        // `Wakeups::progress`.
        let awaits_disk = self.requests.iter().any(|it| matches!(it, Request::Keep { .. }));
        self.is_held_up = was_held_up || awaits_disk || self.is_behind() || !self.has_room();
        self.wake_ms.saturating_sub(now_ms).max(1)
    }

    /// Whether so many decided blocks await execution and sealing that this replica stops voting.
    fn is_behind(&self) -> bool {
        self.settled.height.0 > self.deps.progress.sealed_height().0 + MAX_LAG
    }

    /// Whether the next blocks are left to [`crate::sync::catch_up`], which downloads them with
    /// their finality proofs. The peers signed them long ago, so each proof would otherwise need
    /// its own request.
    fn is_far_behind(&self) -> bool {
        let ahead = self.deps.peers.vouched(|status| status.sealed).unwrap_or(Height(0));
        ahead.0 > self.settled.height.0 + 4 * MAX_LAG
    }

    /// Whether the executor's queue has room for another block, both in number and in bytes.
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
        // Dropping a time makes its block appear to have been decided later. The newest times
        // matter least: a replica with so many is far behind, so its peers were first.
        while self.learned_us.len() > 1024 {
            self.learned_us.pop_last();
        }
    }

    /// Dispatches a decided block to the executor, if it is the next one and the queue has room.
    fn settle(&mut self, candidate: &Arc<Candidate>, basis: Basis) {
        if !self.settled.is_parent_of(&candidate.block) || !self.has_room() {
            return;
        }
        self.learned_us = self.learned_us.split_off(&candidate.block.view);
        let learned_us = self.learned_us.values().next().copied();
        let final_us = learned_us.unwrap_or_else(|| unix_us(&self.context));
        // Downloaded blocks are not written here, because the committer writes many with one sync.
        self.begin(candidate, matches!(basis, Basis::Decision(_)));
        if self.jobs.try_send(Job::Block { candidate: candidate.clone(), basis, final_us }).is_ok()
        {
            self.settled = candidate.link();
            self.deps.pacemaker.lock().on_notarized(&candidate.block);
            self.deps.progress.on_dispatched(self.settled.height);
        }
    }

    /// Starts the signature checks of a block, and its disk write if `writes`. Both overlap with
    /// voting.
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

    /// Answers a request from the engine, or returns it to be retried in a later step.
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
            // Dropping the reply makes the engine skip the view.
            Request::Propose { view, .. } if view <= abstains_through || self.is_skipped() => None,
            // A `Certify` request is still answered while abstaining: only one block of a view can
            // be notarized, so a second finalize vote can only repeat the first.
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
            // After a restart the engine may be behind the executed blocks. Its block was then
            // either executed or can never be decided, and the engine cannot continue without an
            // answer.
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

    /// Whether to vote for a proposal, or `None` if that cannot be decided yet.
    fn verify(&mut self, view: View, parent: Digest, digest: Digest, now_ms: u64) -> Option<bool> {
        // A missing proposal is not requested. Either it arrives, or its view times out.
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
        // A block from the future must wait. The parent's time is always allowed, so that the
        // ledger continues after clocks that ran fast have been corrected.
        if block.time_ms > parent.time_ms.max(now_ms + MAX_SKEW_MS) {
            return None;
        }
        self.begin(&candidate, true);
        Some(true)
    }

    /// Whether a block is in an era that this replica may vote in. After the ledger has lost
    /// blocks, a header of the old era could conflict with a lost one (protocol.md, section 6,
    /// "Recovery").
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

    /// Requests each missing notarized block from one peer after another. The block is usually in
    /// flight already, and a second copy would delay it, so the delays scale with the recent view
    /// time.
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
