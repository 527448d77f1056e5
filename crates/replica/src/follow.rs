//! Watches how far the peers have come, and catches up when this replica has fallen behind.
//!
//! Believes no peer: a block counts only with its finality proof, and a snapshot only if f + 1 vouch
//! for it. A peer that claims more than it can show costs one question now and then.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::Clock;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_books::Block;
use tidewater_proof::{Final, Finality, Height};
use tidewater_store::Scrubber;
use tidewater_store::transfer::{self, Request, Response};
use tokio::sync::{mpsc, oneshot};

use crate::candidate::Candidate;
use crate::clock::RetentionTimer;
use crate::execute::Job;
use crate::frame::{Answer, Question};
use crate::node::Node;
use crate::order::{Arrival, MAX_LAG};
use crate::peers::{Heard, Peers};
use crate::workers::spread;
use crate::{Failure, Runtime, unix_us};

const POLL_WHILE_JOINING: Duration = Duration::from_millis(25);
const POLL: Duration = Duration::from_millis(200);
const STATUS_PATIENCE: Duration = Duration::from_secs(2);
const TRANSFER_PATIENCE: Duration = Duration::from_secs(2);
const TEND: Duration = Duration::from_secs(1);
/// How much is scrubbed in each [`TEND`]: ten minutes at full load are read in about as long.
const SCRUB_BYTES: u64 = 1 << 20;
/// How much longer everything is kept while governors may need it to repair a forged lane.
const DISPUTE_MS: u64 = 24 * 60 * 60 * 1000;
/// Further behind a snapshot than this, fetching it is quicker than executing the blocks.
const FAR_BEHIND: u64 = 1000;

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
                next = context.current() + if node.is_voting() { POLL } else { POLL_WHILE_JOINING };
            }
        }
    }
}

/// When the question was asked, and what came of it.
async fn ask_status(clock: &impl Clock, node: &Node, peer: u16) -> (u64, Option<Heard>) {
    let (question, asked_us) = (Question::Status(node.greeting()), unix_us(clock));
    let Some(Answer::Status(status)) = node.peers.ask(clock, peer, question, STATUS_PATIENCE).await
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

impl<C: Clock> transfer::Peers for Asker<'_, C> {
    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        let question = Question::Transfer(request);
        match self.peers.ask(self.clock, peer, question, TRANSFER_PATIENCE).await? {
            Answer::Transfer(response) => Some(response),
            Answer::Status(_) => None,
        }
    }
}

pub struct Follower<R> {
    pub context: R,
    pub node: Arc<Node>,
    pub orderer: mpsc::Sender<Arrival>,
    pub executor: mpsc::Sender<Job>,
}

impl<R: Runtime> Follower<R> {
    pub async fn run(self) {
        let node = &*self.node;
        let executed = || node.executed.borrow().height;
        let mut turn = 0;
        loop {
            let before = executed();
            self.context.sleep(if node.is_voting() { POLL / 2 } else { POLL_WHILE_JOINING }).await;
            // While blocks keep coming by themselves, a small lead is only the age of our news.
            let lead = if executed() == before { 0 } else { MAX_LAG };
            let salvageable = node.store.salvageable().unwrap_or_default();
            let peers = node.peers.statuses().into_iter().map(|(peer, it)| (peer, it.sealed));
            let mut ahead = Vec::from_iter(peers.chain([(node.peers.me(), salvageable.sealed)]));
            ahead.retain(|(_, sealed)| sealed.0 > executed().0 + lead);
            if ahead.is_empty() {
                continue;
            }
            let snapshot = node.peers.vouched(|status| status.snapshot).unwrap_or_default();
            let snapshot = snapshot.max(salvageable.snapshot);
            let is_far = snapshot.0 > executed().0 + FAR_BEHIND;
            if is_far {
                self.restore().await;
            }
            let mut has_moved = false;
            for _ in 0..ahead.len() {
                turn += 1;
                has_moved = self.fetch_from(ahead[turn % ahead.len()]).await;
                if has_moved {
                    break;
                }
            }
            if !has_moved && !is_far && snapshot > executed() {
                self.restore().await;
            }
        }
    }

    async fn restore(&self) {
        let (done, finished) = oneshot::channel();
        if self.executor.send(Job::Restore { done }).await.is_ok() {
            let _ = finished.await;
        }
    }

    /// Asks a peer, or under our own index the quarantined stores.
    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        if peer == self.node.peers.me() {
            let node = self.node.clone();
            let read = move || transfer::serve_quarantined(&node.store, &request);
            return Some(self.node.workers.run(read).await);
        }
        let asker = Asker { clock: &self.context, peers: &self.node.peers };
        transfer::Peers::ask(&asker, peer, request).await
    }

    /// Fetches final blocks up to `until` and for as long as the peer has many, and says whether there were any.
    async fn fetch_from(&self, (peer, until): (u16, Height)) -> bool {
        let first = self.node.executed.borrow().height.next();
        let mut from = first;
        while let Some(Response::Blocks(blocks)) = self.ask(peer, Request::Blocks { from }).await {
            let node = self.node.clone();
            let checked = self.node.workers.run(move || {
                spread(&blocks, 16, |share| {
                    share.iter().map(|sealed| check(&node, sealed)).collect()
                })
            });
            let asked = from;
            for (candidate, proof) in checked.await.into_iter().map_while(|checked| checked) {
                if candidate.block.height == from {
                    from = from.next();
                    let _ = self.orderer.send(Arrival::Final(Arc::new(candidate), proof)).await;
                }
            }
            // A heavy block comes alone, so a short answer does not show that the peer has no more.
            if from == asked || (from.0 < asked.0 + 2 && from >= until) {
                break;
            }
        }
        from > first
    }
}

/// Looks after the disk: scrubs it, fetches the history from before a snapshot, and drops what is old.
pub async fn tend(context: impl Runtime, node: Arc<Node>) -> Result<(), Failure> {
    let (mut scrubber, mut timer) =
        (Scrubber::default(), RetentionTimer::new(node.store.retention_ms()));
    loop {
        context.sleep(TEND).await;
        scrubber.step(&node.store, SCRUB_BYTES)?;
        node.progress.lock().scrub_passes = scrubber.passes;
        let block_ms = node.executed.borrow().time_ms;
        let ledger_ms = node.time_ms().min(block_ms);
        // A clock that has leapt ahead prunes nothing that this process has not held for long enough.
        let now_ms = ledger_ms.min(timer.latest_present_ms(unix_us(&context) / 1000, block_ms));
        let long_ago_ms = now_ms.saturating_sub(DISPUTE_MS);
        let is_disputed = node.books.read().trust().is_disputed_since(long_ago_ms);
        node.store.prune(if is_disputed { long_ago_ms } else { now_ms })?;
        if node.is_voting() {
            let asker = Asker { clock: &context, peers: &node.peers };
            let (store, genesis, me) = (&node.store, node.genesis(), node.peers.me());
            transfer::backfill(store, &asker, genesis, me, ledger_ms).await?;
            transfer::backfill_archive(store, &asker, genesis, me, ledger_ms).await?;
            if node.store.discard_replaced(ledger_ms)? {
                tracing::info!("the store is repaired, and the damaged files are removed");
            }
        }
    }
}

fn check(node: &Node, (proof, block): &(Finality, Block)) -> Option<(Candidate, Final)> {
    let proof = proof.verify(node.genesis()).ok()?;
    let candidate = Candidate::new(node, block.clone()).ok()?;
    let header = proof.header();
    (header.ledger == node.ledger && header.block == candidate.digest).then_some((candidate, proof))
}
