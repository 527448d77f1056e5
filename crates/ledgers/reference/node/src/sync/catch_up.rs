//! Watches how far the peers have come, and catches up when this replica has fallen behind.
//!
//! Believes no peer: a block counts only with its finality proof, and a snapshot only if f + 1 vouch
//! for it. A peer that claims more than it can show costs one question now and then.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::Clock;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidewater_ledger_state::events_head;
use tidewater_ledger_store::Scrubber;
use tidewater_ledger_store::state_sync::{self, HistoricBlock, Request, Response};
use tidewater_protocol::Height;
use tokio::sync::{mpsc, oneshot};

use crate::consensus::candidate::Candidate;
use crate::consensus::driver::{Fetched, MAX_LAG};
use crate::execution::executor::Job;
use crate::ledger_time::RetentionTimer;
use crate::node::Node;
use crate::p2p::message::{Answer, Question};
use crate::p2p::peers::{Heard, Peers};
use crate::sync::download::Download;
use crate::timing::TIMERS;
use crate::{FatalError, Runtime, unix_us};

/// How much is scrubbed in each `TIMERS.maintenance_interval`: ten minutes at full load are read in about as long.
const SCRUB_BYTES: u64 = 1 << 20;
/// The same in the first pass. Damage is likeliest after a crash, and a repair that begins while
/// another replica is down stops the ledger.
const FIRST_SCRUB_BYTES: u64 = 16 << 20;
/// How much longer everything is kept while governors may need it to repair a forged lane.
const DISPUTE_MS: u64 = 24 * 60 * 60 * 1000;
/// Further behind a snapshot than either of these, fetching it is quicker than executing the blocks.
const FAR_BEHIND_BLOCKS: u64 = 1000;
const FAR_BEHIND_BYTES: u64 = 256 << 20;

/// Asks one peer for its status, for ever. An unanswered question does not hold up the next.
pub async fn poll(context: impl Runtime, node: Arc<Node>, peer: u16) {
    let mut asked = FuturesUnordered::new();
    let (mut next, mut newest_us) = (context.current(), 0);
    loop {
        tokio::select! {
            biased;
            Some((asked_us, heard)) = asked.next() => {
                if asked_us >= newest_us {
                    newest_us = asked_us;
                    node.peers.note(peer, heard);
                }
            }
            () = context.sleep_until(next) => {
                asked.push(ask_status(&context, &node, peer));
                next = context.current() + if node.is_voting() { TIMERS.status_poll } else { TIMERS.joining_status_poll };
            }
        }
    }
}

/// When the question was asked, and what came of it.
async fn ask_status(clock: &impl Clock, node: &Node, peer: u16) -> (u64, Option<Heard>) {
    let (question, asked_us) = (Question::Status(node.greeting()), unix_us(clock));
    let Some(Answer::Status(status)) =
        node.peers.ask(clock, peer, question, TIMERS.status_timeout).await
    else {
        return (asked_us, None);
    };
    let answered_us = unix_us(clock);
    let then_ms = asked_us.midpoint(answered_us) / 1000;
    let ahead_ms = status.clock_ms.wrapping_sub(then_ms).cast_signed();
    let round_trip = Duration::from_micros(answered_us.saturating_sub(asked_us));
    (asked_us, Some(Heard { status, ahead_ms, round_trip }))
}

/// The peers, as the store's transfers see them.
pub struct Asker<'a, C> {
    pub clock: &'a C,
    pub peers: &'a Peers,
}

impl<C: Clock> state_sync::Peers for Asker<'_, C> {
    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        let question = Question::Transfer(request);
        match self.peers.ask(self.clock, peer, question, TIMERS.transfer_timeout).await? {
            Answer::Transfer(response) => Some(response),
            Answer::Status(_) => None,
        }
    }

    fn now(&self) -> Duration {
        Duration::from_micros(unix_us(self.clock))
    }
}

/// By peer, how long a request for blocks may take: twice as long as its last one took, within bounds.
/// An answer that comes too late is lost whole, so on a narrow link a fixed timeout would admit none.
#[derive(Default)]
struct Timeouts(Mutex<BTreeMap<u16, Duration>>);

impl Timeouts {
    fn of(&self, peer: u16) -> Duration {
        let last = self.0.lock().get(&peer).copied().unwrap_or_default();
        (2 * last).clamp(TIMERS.transfer_timeout, TIMERS.longest_download_timeout)
    }

    fn on_request_ended(&self, peer: u16, took: Duration) {
        self.0.lock().insert(peer, took);
    }
}

pub struct CatchUp<R> {
    pub context: R,
    pub node: Arc<Node>,
    pub orderer: mpsc::Sender<Fetched>,
    pub executor: mpsc::Sender<Job>,
}

impl<R: Runtime> CatchUp<R> {
    pub async fn run(self) {
        let timeouts = &Timeouts::default();
        loop {
            let before = self.settled();
            self.context.sleep(self.poll_interval()).await;
            // While blocks keep coming by themselves, a small lead is only the age of our news.
            let lead = if self.settled() == before { 0 } else { MAX_LAG };
            let is_behind = self.suppliers().any(|(_, sealed)| sealed.0 > self.settled().0 + lead);
            // The blocks up to the snapshot may be too many, or pruned.
            if is_behind && self.download(true, timeouts).await < self.snapshot() {
                self.restore().await;
                self.download(false, timeouts).await;
            }
        }
    }

    fn poll_interval(&self) -> Duration {
        if self.node.is_voting() { TIMERS.status_poll / 2 } else { TIMERS.joining_status_poll }
    }

    /// The newest block that needs no fetching.
    fn settled(&self) -> Height {
        let executed = self.node.executed.borrow().height;
        executed.max(self.node.progress.lock().settled)
    }

    /// Each peer with the newest block that it claims, and under our own index the quarantined stores.
    fn suppliers(&self) -> impl Iterator<Item = (u16, Height)> {
        let (peers, salvageable) = (&self.node.peers, self.node.store.salvageable());
        let own = salvageable.map(|it| (peers.me(), it.sealed));
        own.into_iter().chain(peers.statuses().into_iter().map(|(peer, it)| (peer, it.sealed)))
    }

    /// The newest snapshot that could be restored.
    fn snapshot(&self) -> Height {
        let vouched = self.node.peers.vouched(|status| status.snapshot).unwrap_or_default();
        vouched.max(self.node.store.salvageable().unwrap_or_default().snapshot)
    }

    async fn restore(&self) {
        let (done, finished) = oneshot::channel();
        if self.executor.send(Job::Restore { done }).await.is_ok() {
            let _ = finished.await;
        }
    }

    /// Fetches final blocks from all suppliers at once and hands them on in order, until none has the
    /// next, or until a snapshot would be quicker if it `may_skip`. Returns the height that it reached.
    async fn download(&self, may_skip: bool, timeouts: &Timeouts) -> Height {
        let mut download = Download::new(self.settled().next().0, self.node.peers.faults());
        let mut answers = FuturesUnordered::new();
        loop {
            download.skip_to(self.settled().next().0);
            let snapshot = self.snapshot().0;
            let is_far = snapshot > download.next() + FAR_BEHIND_BLOCKS
                || download.bytes_below(snapshot) > FAR_BEHIND_BYTES;
            if may_skip && is_far {
                break;
            }
            for (peer, sealed) in self.suppliers() {
                if let Some(heights) = download.request(peer, sealed.0) {
                    answers.push(
                        self.fetch(peer, heights, timeouts).map(move |blocks| (peer, blocks)),
                    );
                }
            }
            if download.is_over() {
                break;
            }
            tokio::select! {
                biased;
                Some((peer, blocks)) = answers.next() => download.on_answer(peer, blocks),
                Ok(room) = self.orderer.reserve(), if download.is_ready() => {
                    room.send(download.pop().expect("the next block has arrived"));
                }
                () = self.context.sleep(self.poll_interval()) => {}
            }
        }
        Height(download.next() - 1)
    }

    /// As many of the first of these blocks as a supplier gives and proves, each with its size.
    async fn fetch(
        &self,
        peer: u16,
        heights: Range<u64>,
        timeouts: &Timeouts,
    ) -> Vec<(Fetched, usize)> {
        let request = Request::Blocks { heights: Height(heights.start)..Height(heights.end) };
        let (node, workers) = (self.node.clone(), &self.node.workers);
        let response = if peer == node.peers.me() {
            let node = node.clone();
            Some(workers.run(move || state_sync::serve_quarantined(&node.store, &request)).await)
        } else {
            let (question, asked_at) = (Question::Transfer(request), self.context.current());
            let answer = node.peers.ask(&self.context, peer, question, timeouts.of(peer)).await;
            let took = self.context.current().duration_since(asked_at).unwrap_or_default();
            timeouts.on_request_ended(peer, took);
            match answer {
                Some(Answer::Transfer(response)) => Some(response),
                _ => None,
            }
        };
        let Some(Response::Blocks(blocks)) = response else { return Vec::new() };
        let verify = move || {
            heights.zip(blocks).map_while(|(height, it)| check(&node, Height(height), it)).collect()
        };
        workers.run(verify).await
    }
}

/// Looks after the disk: scrubs it, fetches the history from before a snapshot, and drops what is old.
pub async fn tend(context: impl Runtime, node: Arc<Node>) -> Result<(), FatalError> {
    let (mut scrubber, mut timer) =
        (Scrubber::default(), RetentionTimer::new(node.store.retention_ms()));
    loop {
        context.sleep(TIMERS.maintenance_interval).await;
        let budget = if scrubber.passes == 0 { FIRST_SCRUB_BYTES } else { SCRUB_BYTES };
        scrubber.step(&node.store, budget)?;
        node.progress.lock().scrub_passes = scrubber.passes;
        drop_refused(&node);
        let block_ms = node.executed.borrow().time_ms;
        let ledger_ms = node.time_ms().min(block_ms);
        // A clock that has leapt ahead prunes nothing that this process has not held for long enough.
        let now_ms = ledger_ms.min(timer.latest_present_ms(unix_us(&context) / 1000, block_ms));
        let long_ago_ms = now_ms.saturating_sub(DISPUTE_MS);
        let is_disputed = node.books.read().relay_state().is_disputed_since(long_ago_ms);
        node.store.prune(if is_disputed { long_ago_ms } else { now_ms })?;
        if node.is_voting() {
            let asker = Asker { clock: &context, peers: &node.peers };
            let (store, genesis, me) = (&node.store, node.genesis(), node.peers.me());
            state_sync::backfill(store, &asker, genesis, me, ledger_ms).await?;
            state_sync::backfill_archive(store, &asker, genesis, me, ledger_ms).await?;
            if node.store.discard_replaced(ledger_ms)? {
                tracing::info!("the store is repaired, and the damaged files are removed");
            }
        }
    }
}

/// Drops the transactions that have waited long, if the books would no longer take them.
/// A client that still wants one sends it again, and is told why.
fn drop_refused(node: &Node) {
    let long_ago_ms = node.time_ms().saturating_sub(node.timing.queue_ms);
    let old = node.pool.lock().transactions.older_than(long_ago_ms);
    let refused = old.iter().filter(|it| node.books.read().check_transaction(it).is_err());
    let refused = Vec::from_iter(refused.map(|it| it.id()));
    let _removed = node.pool.lock().transactions.remove(&refused);
}

/// The block and its size, if its proof shows that it is this ledger's final one at `height`.
fn check(node: &Node, height: Height, past: HistoricBlock) -> Option<(Fetched, usize)> {
    let proof = past.finality.verify(node.genesis()).ok()?;
    let mut candidate = Candidate::new(node, past.block).ok()?;
    let (header, bytes) = (proof.header(), candidate.bytes);
    if header.entries == events_head(&past.entries) {
        candidate = candidate.with_entries(&past.entries);
    }
    let is_named =
        (header.ledger, header.height, header.block) == (node.ledger, height, candidate.digest);
    is_named.then(|| ((Arc::new(candidate), proof), bytes))
}
