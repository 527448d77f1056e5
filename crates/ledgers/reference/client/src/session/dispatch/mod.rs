//! Decides when each transaction is sent to one ledger's replicas. No I/O: time is an argument.
//!
//! A transaction goes to every replica that can be reached. Whoever leads next has it, so the client
//! never has to know who that is, or who censors. An invalid transaction needs f + 1 refusals.
//!
//! No more is in flight than the [`QueueLimit`] allows. The rest waits here. A transaction that gives up
//! must also fit in the [`CongestionWindow`], or it is refused at once.
//! Repeats for want of an answer are bounded by a [`RetryBudget`]. See journal/submitting.md.

mod congestion_window;
mod retry_budget;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use hashbrown::HashMap;
use tidewater_connector::replicas::Quorums;
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::Transaction;
use tidewater_net::QueueLimit;
use tidewater_protocol::{Decode, Digest};

use congestion_window::CongestionWindow;
pub use congestion_window::INITIAL_WINDOW;
use retry_budget::RetryBudget;

/// What a transaction counts for against the credit, besides its bytes.
const OVERHEAD: usize = 256;
/// The least credit, in bytes: about 8,000 small transactions.
const MIN_CREDIT: usize = 4 << 20;
/// Transactions that give up are refused beyond one part in so many of the credit, since their
/// senders prefer a quick answer.
const WINDOW_DIVISOR: usize = 2;

/// A session's timings on one ledger.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// After a batch, the next is gathered for this long, since a frame costs more than a transaction.
    pub batching_delay: Duration,
    /// The credit keeps the time from sending to finality below this.
    pub window: Duration,
    /// The pause before a transaction is sent again to replicas that were busy, and the time in
    /// which one replica's refusal should be confirmed by others or disproved by a block.
    pub short_timeout: Duration,
    /// How long a transaction may go unanswered before it is sent again. It doubles each time.
    pub timeout: Duration,
    /// The longest wait before a transaction is sent again, whatever a replica advises.
    pub longest_timeout: Duration,
}

impl Timing {
    /// For a ledger with this checkpoint interval, whose replicas are a `round_trip` away.
    pub fn new(tick: Duration, round_trip: Duration) -> Self {
        let ms = Duration::from_millis;
        let slow = ms(120) + 2 * tick + 5 * round_trip;
        Self {
            batching_delay: (tick / 12).clamp(ms(1), ms(7)),
            window: slow * 3 / 2,
            short_timeout: slow * 2 / 3,
            timeout: slow * 4,
            longest_timeout: ms(3000).max(slow * 4),
        }
    }
}

/// Bytes on their way into a ledger.
pub struct PendingTransaction {
    id: Digest,
    /// The transaction, or else bytes that are not one.
    content: Result<Transaction, Bytes>,
    tag: u64,
    /// The tags of further submissions of the same bytes.
    more_tags: Vec<u64>,
    /// Whether "try later" ends it.
    pub gives_up: bool,
    /// When it was last sent, or since then refused in a way that calls for the short timeout.
    waits_since: Option<Instant>,
    is_urgent: bool,
    /// How often it has been sent again for want of an answer.
    timeouts: u32,
    /// Whether a copy goes to one replica when it is first sent.
    has_copy: bool,
    /// The final refusals, and "try later" since it was last sent: at most one from each replica.
    declines: Vec<Decline>,
}

/// One replica's refusal.
#[derive(Clone, Copy)]
pub struct Decline {
    pub replica: usize,
    pub reason: Declined,
    /// Zero unless the transaction is over a rate limit.
    pub retry_after: Duration,
}

impl PendingTransaction {
    pub fn of(transaction: Transaction, tag: u64) -> Self {
        Self::new(Ok(transaction), tag)
    }

    pub fn raw(bytes: Bytes, tag: u64) -> Self {
        Self::new(Transaction::from_bytes(bytes.clone()).or(Err(bytes)), tag)
    }

    fn new(content: Result<Transaction, Bytes>, tag: u64) -> Self {
        Self {
            id: content.as_ref().map_or_else(|bytes| Digest::of(bytes), Transaction::id),
            content,
            tag,
            more_tags: Vec::new(),
            gives_up: false,
            waits_since: None,
            is_urgent: false,
            timeouts: 0,
            has_copy: false,
            declines: Vec::new(),
        }
    }

    pub fn giving_up(self) -> Self {
        Self { gives_up: true, ..self }
    }

    pub fn transaction(&self) -> Option<&Transaction> {
        self.content.as_ref().ok()
    }

    /// One for each time that the bytes were submitted.
    pub fn tags(&self) -> impl Iterator<Item = u64> {
        [self.tag].into_iter().chain(self.more_tags.iter().copied())
    }

    /// How many replicas gave this reason.
    pub fn declined(&self, reason: Declined) -> usize {
        self.declines.iter().filter(|it| it.reason == reason).count()
    }

    /// How many replicas said that it can never be valid.
    fn declined_as_invalid(&self) -> usize {
        self.declines.len() - self.declined(Declined::TryLater) - self.declined(Declined::NonceUsed)
    }

    pub fn bytes(&self) -> &Bytes {
        self.content.as_ref().map_or_else(|bytes| bytes, Transaction::bytes)
    }

    pub fn weight(&self) -> usize {
        self.bytes().len() + OVERHEAD
    }

    /// Queues it for those of `replicas` whose refusal does not stand.
    fn send(&self, replicas: &[usize], outbox: &mut [Vec<Bytes>]) {
        for &replica in replicas {
            if self.declines.iter().all(|it| it.replica != replica) {
                outbox[replica].push(self.bytes().clone());
            }
        }
    }
}

pub struct Dispatch {
    pub timing: Timing,
    quorums: Quorums,
    started: Instant,
    /// The replicas that can be reached.
    targets: Vec<usize>,
    /// Those that wait for credit.
    queued: VecDeque<PendingTransaction>,
    /// Those that wait only for a link.
    unqueued: VecDeque<PendingTransaction>,
    /// The total weight that has left those two.
    dequeued_weight: u64,
    in_flight: HashMap<Digest, PendingTransaction>,
    in_flight_weight: usize,
    /// Those over a rate limit. They use no credit, so that they hold up no other sender's.
    deferred: HashMap<Digest, PendingTransaction>,
    deferred_until: BinaryHeap<Reverse<(Instant, Digest)>>,
    /// Those whose nonce is said to be used, though no block has shown by what.
    needs_lookup: VecDeque<Digest>,
    credit: QueueLimit,
    congestion_window: CongestionWindow,
    /// The longest that a transaction has lately taken to become final, or that the ledger has been
    /// silent. Each tick shortens it.
    slowest: Duration,
    /// When the newest block was read.
    block_at: Option<Instant>,
    /// Nothing in flight is overdue before this, so until then it need not be searched.
    search_at: Instant,
    /// By replica.
    outbox: Vec<Vec<Bytes>>,
    retries: RetryBudget,
    /// How often a transaction was sent again.
    pub resent: u64,
}

impl Dispatch {
    pub fn new(replicas: usize, timing: Timing, now: Instant) -> Self {
        Self {
            timing,
            quorums: Quorums::of(replicas),
            started: now,
            targets: Vec::new(),
            queued: VecDeque::new(),
            unqueued: VecDeque::new(),
            dequeued_weight: 0,
            in_flight: HashMap::new(),
            in_flight_weight: 0,
            deferred: HashMap::new(),
            deferred_until: BinaryHeap::new(),
            needs_lookup: VecDeque::new(),
            credit: QueueLimit::new(MIN_CREDIT),
            congestion_window: CongestionWindow::new(),
            slowest: Duration::ZERO,
            block_at: None,
            search_at: now,
            outbox: vec![Vec::new(); replicas],
            retries: RetryBudget::new(now),
            resent: 0,
        }
    }

    pub fn submit(&mut self, pending: PendingTransaction) {
        self.queued.push_back(pending);
    }

    /// The same for one that is to be sent with or without credit.
    pub fn submit_unqueued(&mut self, pending: PendingTransaction) {
        self.unqueued.push_back(pending);
    }

    /// The total weight of all submissions so far that the credit covers. It is cumulative, like a
    /// window in TCP, so a submitter on another thread can hold its own total against it.
    pub fn covered_weight(&self) -> u64 {
        let window = self.congestion_window.limit().min(self.credit.limit() / WINDOW_DIVISOR);
        self.dequeued_weight - self.in_flight_weight as u64 + window as u64
    }

    /// Sends a transaction once more, to one replica. A copy of the newest submission
    /// waits for that, or its block would be read before anything awaits it.
    pub fn send_copy(&mut self, transaction: &Transaction) {
        match self.queued.back_mut() {
            Some(newest) if newest.id == transaction.id() => newest.has_copy = true,
            _ => self.send_to_last(transaction.bytes()),
        }
    }

    fn send_to_last(&mut self, bytes: &Bytes) {
        if let Some(&replica) = self.targets.last() {
            self.outbox[replica].push(bytes.clone());
        }
    }

    pub fn get(&self, id: &Digest) -> Option<&PendingTransaction> {
        self.in_flight.get(id).or_else(|| self.deferred.get(id))
    }

    /// By replica, all that is to be sent now.
    pub fn flush(&mut self, now: Instant) -> Vec<Vec<Bytes>> {
        while !self.targets.is_empty()
            && (self.in_flight_weight < self.credit.limit() || !self.unqueued.is_empty())
            && let Some(mut pending) = self.next_to_send(now)
        {
            if let Some(known) =
                self.in_flight.get_mut(&pending.id).or_else(|| self.deferred.get_mut(&pending.id))
            {
                known.more_tags.extend(pending.tags());
                known.gives_up &= pending.gives_up;
                continue;
            }
            (pending.waits_since, pending.is_urgent) = (Some(now), false);
            pending.send(&self.targets, &mut self.outbox);
            if std::mem::take(&mut pending.has_copy) {
                self.send_to_last(pending.bytes());
            }
            self.in_flight_weight += pending.weight();
            self.in_flight.insert(pending.id, pending);
        }
        self.outbox.iter_mut().map(std::mem::take).collect()
    }

    fn next_to_send(&mut self, now: Instant) -> Option<PendingTransaction> {
        while self.unqueued.is_empty()
            && let Some(&Reverse((_, id))) = self.deferred_until.peek().filter(|it| it.0.0 <= now)
        {
            self.deferred_until.pop();
            if let Some(mut pending) = self.deferred.remove(&id) {
                pending.declines.retain(|it| it.reason != Declined::TryLater);
                self.resent += 1;
                return Some(pending);
            }
        }
        let next = self.unqueued.pop_front().or_else(|| self.queued.pop_front());
        next.inspect(|pending| self.dequeued_weight += pending.weight() as u64)
    }

    /// What is in flight is sent again only if fewer than 2f + 1 replicas are left that have it.
    pub fn on_link(&mut self, replica: usize, is_up: bool) {
        self.targets.retain(|it| *it != replica);
        if !is_up {
            return;
        }
        if !self.quorums.is_quorum(self.targets.len()) {
            self.in_flight.values().for_each(|it| it.send(&[replica], &mut self.outbox));
            self.resent += self.in_flight.len() as u64;
        }
        self.targets.push(replica);
    }

    pub fn on_block(&mut self, now: Instant) {
        self.block_at = Some(now);
    }

    /// A block holds this transaction. Returns it, if it is ours.
    pub fn on_final(&mut self, id: &Digest, now: Instant) -> Option<PendingTransaction> {
        let pending = self.remove(id)?;
        let latency = now - pending.waits_since.unwrap_or(now);
        self.slowest = self.slowest.max(latency);
        self.retries.on_answer(now);
        self.credit.earn(pending.weight(), now - self.started);
        self.congestion_window.on_final(pending.weight(), now - self.started);
        Some(pending)
    }

    /// The transaction, if it waits for a limit to pass.
    pub fn deferred(&self, id: &Digest) -> Option<&PendingTransaction> {
        self.deferred.get(id)
    }

    /// Forgets all that wait for a limit, and returns how many submissions they were.
    pub fn drop_deferred(&mut self) -> usize {
        self.deferred_until.clear();
        self.deferred.drain().map(|(_, pending)| pending.tags().count()).sum()
    }

    /// Stops sending a transaction.
    pub fn remove(&mut self, id: &Digest) -> Option<PendingTransaction> {
        let in_flight = self.in_flight.remove(id);
        self.in_flight_weight -= in_flight.as_ref().map_or(0, PendingTransaction::weight);
        in_flight.or_else(|| self.deferred.remove(id))
    }

    /// Returns the transaction once f + 1 replicas have found it invalid, or have said "try later"
    /// and it gives up. A used nonce is never the last word, since the transaction itself may have
    /// used it: see [`next_to_look_up`](Self::next_to_look_up).
    pub fn on_decline(
        &mut self,
        id: &Digest,
        mut decline: Decline,
        now: Instant,
    ) -> Option<PendingTransaction> {
        let lacks_room = decline.reason == Declined::TryLater;
        // A Byzantine replica and a stale one may both miss a new account.
        if decline.reason == Declined::UnknownAccount {
            decline.reason = Declined::TryLater;
        }
        let (quorums, timing) = (self.quorums, self.timing);
        let pending = self.in_flight.get_mut(id)?;
        if pending.declines.iter().any(|it| it.replica == decline.replica) {
            return None;
        }
        pending.declines.push(decline);
        let refusals = pending.declined(Declined::TryLater);
        let must_wait = quorums.confirms(refusals);
        // The least of f + 1 is no more than an honest replica advised.
        let waits = pending.declines.iter().filter(|it| it.reason == Declined::TryLater);
        let retry_after = waits.map(|it| it.retry_after).min().unwrap_or_default();
        let is_full = lacks_room && retry_after.is_zero();
        if is_full && quorums.newly_confirms(refusals) {
            self.congestion_window.on_refusal(pending.weight());
        }
        if quorums.confirms(pending.declined_as_invalid()) {
            self.retries.on_answer(now);
            return self.remove(id);
        } else if must_wait && pending.gives_up {
            // Until a quorum has refused it, an honest replica may hold it and will propose it.
            let may_be_held =
                is_full && !quorums.is_quorum(refusals) && refusals < self.targets.len();
            return if may_be_held { None } else { self.remove(id) };
        }
        if must_wait && !retry_after.is_zero() {
            let pending = self.remove(id)?;
            self.deferred.insert(*id, pending);
            let wait = retry_after.clamp(timing.short_timeout, timing.longest_timeout);
            self.deferred_until.push(Reverse((now + wait, *id)));
            return None;
        } else if must_wait {
            self.retries.on_overload(now + timing.timeout);
        }
        if !pending.is_urgent
            && (must_wait || decline.reason != Declined::TryLater && pending.timeouts == 0)
        {
            (pending.waits_since, pending.is_urgent) = (Some(now), true);
            self.search_at = self.search_at.min(now + timing.short_timeout);
        }
        None
    }

    /// Lets time pass, and sends again what is overdue.
    pub fn on_tick(&mut self, now: Instant) {
        self.credit.expire(self.timing.window, now - self.started);
        self.congestion_window.on_tick(2 * self.timing.window, now - self.started);
        // A ledger that is slow, or our own delay in reading its blocks, is no reason to send more.
        let silence = self.block_at.map(|at| now - at).filter(|it| *it > self.timing.window);
        self.slowest = (self.slowest * 15 / 16).max(silence.unwrap_or_default());
        self.retries.on_tick(now, now >= self.search_at);
        if now >= self.search_at {
            self.send_overdue(now);
        }
    }

    fn send_overdue(&mut self, now: Instant) {
        let (quorums, timing) = (self.quorums, self.timing);
        let is_looking_up = !self.needs_lookup.is_empty();
        let (short, usual) =
            (timing.short_timeout.max(self.slowest), timing.timeout.max(2 * self.slowest));
        let due = |it: &PendingTransaction| {
            let timeout = if it.is_urgent { short } else { usual * (1 << it.timeouts.min(8)) };
            it.waits_since.unwrap_or(now) + timeout.min(timing.longest_timeout)
        };
        self.search_at = now + timing.timeout;
        let mut overdue = Vec::new();
        for pending in self.in_flight.values_mut() {
            if due(pending) <= now {
                overdue.push(pending);
            } else {
                self.search_at = self.search_at.min(due(pending));
            }
        }
        overdue.sort_unstable_by_key(|it| it.waits_since);
        for pending in overdue {
            let were_busy = quorums.confirms(pending.declined(Declined::TryLater));
            // Asking the others to confirm a refusal is free. It happens once for each transaction.
            let confirms = pending.is_urgent && !were_busy;
            if !confirms && !self.retries.try_spend() {
                self.search_at = now;
                continue;
            }
            if pending.declined(Declined::NonceUsed) > 0 && !is_looking_up {
                self.needs_lookup.push_back(pending.id);
            }
            pending.declines.retain(|it| it.reason != Declined::TryLater);
            pending.send(&self.targets, &mut self.outbox);
            (pending.waits_since, pending.is_urgent) = (Some(now), false);
            pending.timeouts += u32::from(!were_busy);
            self.resent += 1;
            self.search_at = self.search_at.min(due(pending));
        }
    }

    /// An overdue transaction whose nonce is said to be used, which should be looked up.
    pub fn next_to_look_up(&mut self) -> Option<Transaction> {
        std::iter::from_fn(|| self.needs_lookup.pop_front())
            .find_map(|id| self.in_flight.get(&id)?.transaction().cloned())
    }
}

#[cfg(test)]
mod tests;
