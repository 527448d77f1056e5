//! Flow control and retransmission for one ledger's transactions. No I/O: time is an argument.
//!
//! A transaction goes to every reachable replica, so the client need not know which one leads or
//! censors. It is invalid only if f + 1 replicas say so. One of them is honest, and says so only
//! of what no later state can lift, so it does not matter how far behind that one is.
//!
//! The credit, a [`QueueLimit`], bounds the weight in flight, and the rest is queued here. A transaction that
//! gives up must also fit in the [`CongestionWindow`], or it is refused at once. A [`RetryBudget`]
//! bounds retransmissions, and the accounts take turns at it. See journal/decisions/submitting.md.

mod congestion_window;
mod deferral_queue;
mod lookup_queue;
mod nonce_index;
mod retry_budget;

use std::{
    collections::{HashSet, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use hashbrown::HashMap;
use tidewater_connector::replicas::Quorums;
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{AccountId, Transaction};
use tidewater_net::QueueLimit;
use tidewater_protocol::{Decode, Digest};

use congestion_window::CongestionWindow;
pub use congestion_window::INITIAL_WINDOW;
use deferral_queue::DeferralQueue;
use lookup_queue::LookupQueue;
use nonce_index::NonceIndex;
use retry_budget::RetryBudget;

/// A transaction's weight is its size plus this many bytes.
const OVERHEAD: usize = 256;
/// The minimum credit, in bytes: about 8,000 small transactions.
const MIN_CREDIT: usize = 4 << 20;
/// Transactions that give up may use the credit divided by this, since their senders prefer a quick
/// answer.
const WINDOW_DIVISOR: usize = 2;

/// A session's timings on one ledger.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The minimum time between two batches. Batching pays, since a frame costs more than a
    /// transaction.
    pub batching_delay: Duration,
    /// The target time from sending to finality, which the credit maintains.
    pub window: Duration,
    /// The retry timeout after a refusal. In this time a full mempool should have room, and a
    /// single replica's refusal should be confirmed by others or disproved by a block.
    pub short_timeout: Duration,
    /// The retry timeout for an unanswered transaction. It doubles with each retry.
    pub timeout: Duration,
    /// The maximum retry timeout, whatever a replica advises.
    pub max_timeout: Duration,
}

impl Timing {
    /// Derives the timings from a ledger's checkpoint interval and the round trip to its replicas.
    pub fn new(tick: Duration, round_trip: Duration) -> Self {
        let ms = Duration::from_millis;
        let slow = ms(120) + 2 * tick + 5 * round_trip;
        Self {
            batching_delay: (tick / 12).clamp(ms(1), ms(7)),
            window: slow * 3 / 2,
            short_timeout: slow * 2 / 3,
            timeout: slow * 4,
            max_timeout: ms(3000).max(slow * 4),
        }
    }
}

/// A submitted transaction that has no outcome yet.
pub struct PendingTransaction {
    id: Digest,
    /// The transaction, or the submitted bytes if they do not decode.
    content: Result<Transaction, Bytes>,
    tag: u64,
    /// The tags of further submissions of the same bytes.
    more_tags: Vec<u64>,
    /// Whether the transaction is abandoned, and not retried, when the replicas say "try later".
    pub gives_up: bool,
    /// Whether the transaction waits for credit before it is first sent, and then uses some.
    pub needs_credit: bool,
    /// When the retry timer started: at the last sending, or at a refusal that shortened the
    /// timeout.
    timer_started_at: Option<Instant>,
    has_short_timeout: bool,
    /// How many times the transaction was resent after a timeout.
    timeouts: u32,
    /// Whether one replica gets a duplicate when the transaction is first sent.
    has_copy: bool,
    /// Whether the transaction is in the [`LookupQueue`].
    awaits_lookup: bool,
    /// At most one refusal from each replica. Resending clears those that say "try later".
    declines: Vec<Decline>,
}

/// One replica's refusal.
#[derive(Clone, Copy)]
pub struct Decline {
    pub replica: usize,
    pub reason: Declined,
    /// The advised wait, which is zero unless the transaction is over a rate limit.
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
            needs_credit: true,
            timer_started_at: None,
            has_short_timeout: false,
            timeouts: 0,
            has_copy: false,
            awaits_lookup: false,
            declines: Vec::new(),
        }
    }

    pub fn giving_up(self) -> Self {
        Self { gives_up: true, ..self }
    }

    pub fn without_credit(self) -> Self {
        Self { needs_credit: false, ..self }
    }

    pub fn transaction(&self) -> Option<&Transaction> {
        self.content.as_ref().ok()
    }

    fn account(&self) -> Option<AccountId> {
        self.transaction().map(Transaction::account)
    }

    /// Returns one tag for each submission of these bytes.
    pub fn tags(&self) -> impl Iterator<Item = u64> {
        [self.tag].into_iter().chain(self.more_tags.iter().copied())
    }

    /// Counts the replicas that gave this reason.
    pub fn declined(&self, reason: Declined) -> usize {
        self.declines.iter().filter(|it| it.reason == reason).count()
    }

    /// Counts the replicas that said that the transaction can never be valid.
    fn declined_as_invalid(&self) -> usize {
        let others = [Declined::TryLater, Declined::NonceUsed, Declined::NonceInDoubt];
        self.declines.iter().filter(|it| !others.contains(&it.reason)).count()
    }

    pub fn bytes(&self) -> &Bytes {
        self.content.as_ref().map_or_else(|bytes| bytes, Transaction::bytes)
    }

    pub fn weight(&self) -> usize {
        self.bytes().len() + OVERHEAD
    }

    /// The credit that the transaction uses. One that needs none uses none, or a steady flow of those
    /// would keep the others waiting for ever.
    pub fn credit_used(&self) -> usize {
        if self.needs_credit { self.weight() } else { 0 }
    }

    /// Forgets the submissions that have these `tags`. Returns how many that was, and whether any is left.
    fn drop_tags(&mut self, tags: &HashSet<u64>) -> (usize, bool) {
        if !self.tags().any(|it| tags.contains(&it)) {
            return (0, true);
        }
        let before = self.tags().count();
        self.more_tags = self.tags().filter(|it| !tags.contains(it)).collect();
        let (dropped, left) = (before - self.more_tags.len(), self.more_tags.pop());
        self.tag = left.unwrap_or(self.tag);
        (dropped, left.is_some())
    }

    /// Queues the transaction for each of `replicas` that has not refused it.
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
    /// The reachable replicas.
    targets: Vec<usize>,
    /// The transactions that wait for credit.
    queued: VecDeque<PendingTransaction>,
    /// The transactions that need no credit, and wait only for a connection.
    unqueued: VecDeque<PendingTransaction>,
    /// The total weight that has left `queued`.
    dequeued_weight: u64,
    in_flight: HashMap<Digest, PendingTransaction>,
    in_flight_weight: usize,
    /// The transactions that wait for a rate limit. They use no credit, so they delay no other
    /// sender.
    deferred: HashMap<Digest, PendingTransaction>,
    deferrals: DeferralQueue,
    /// The transactions of `in_flight` and `deferred`.
    by_nonce: NonceIndex,
    /// The transactions whose nonce is reported as used, though no block has shown which
    /// transaction used it.
    needs_lookup: LookupQueue,
    credit: QueueLimit,
    congestion_window: CongestionWindow,
    /// A decaying maximum of the time to finality, and of the time without a block.
    slowest: Duration,
    /// When the newest block was read.
    block_at: Option<Instant>,
    /// The earliest time at which a transaction in flight can be overdue.
    next_overdue_at: Instant,
    /// The transactions to send next, indexed by replica.
    outbox: Vec<Vec<Bytes>>,
    retries: RetryBudget,
    /// When each account that has overdue transactions last spent a retry.
    retried_at: HashMap<Option<AccountId>, Instant>,
    /// The number of retransmissions.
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
            deferrals: DeferralQueue::default(),
            by_nonce: NonceIndex::default(),
            needs_lookup: LookupQueue::default(),
            credit: QueueLimit::new(MIN_CREDIT),
            congestion_window: CongestionWindow::new(),
            slowest: Duration::ZERO,
            block_at: None,
            next_overdue_at: now,
            outbox: vec![Vec::new(); replicas],
            retries: RetryBudget::new(now),
            retried_at: HashMap::new(),
            resent: 0,
        }
    }

    pub fn submit(&mut self, pending: PendingTransaction) {
        self.queued.push_back(pending);
    }

    /// Submits a transaction that needs no credit.
    pub fn submit_unqueued(&mut self, pending: PendingTransaction) {
        self.unqueued.push_back(pending);
    }

    /// Returns the total weight up to which transactions that give up may be submitted. It is
    /// cumulative, like the edge of a window in TCP, so a submitter on another thread can compare
    /// its own total with it.
    pub fn covered_weight(&self) -> u64 {
        let window = self.congestion_window.limit().min(self.credit.limit() / WINDOW_DIVISOR);
        self.dequeued_weight - self.in_flight_weight as u64 + window as u64
    }

    /// Sends a duplicate of a transaction to one replica. A duplicate of the newest queued
    /// transaction waits for the original, or its block could be read before the session expects
    /// it.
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

    /// Returns the transactions to send now, indexed by replica.
    pub fn flush(&mut self, now: Instant) -> Vec<Vec<Bytes>> {
        self.deferrals.advance(now);
        while !self.targets.is_empty()
            && (self.in_flight_weight < self.credit.limit() || !self.unqueued.is_empty())
            && let Some(mut pending) = self.next_to_send()
        {
            if let Some(known) =
                self.in_flight.get_mut(&pending.id).or_else(|| self.deferred.get_mut(&pending.id))
            {
                known.more_tags.extend(pending.tags());
                known.gives_up &= pending.gives_up;
                continue;
            }
            (pending.timer_started_at, pending.has_short_timeout) = (Some(now), false);
            pending.send(&self.targets, &mut self.outbox);
            if std::mem::take(&mut pending.has_copy) {
                self.send_to_last(pending.bytes());
            }
            self.in_flight_weight += pending.credit_used();
            pending.transaction().inspect(|it| self.by_nonce.insert(it, pending.id));
            self.in_flight.insert(pending.id, pending);
        }
        self.outbox.iter_mut().map(std::mem::take).collect()
    }

    fn next_to_send(&mut self) -> Option<PendingTransaction> {
        while self.unqueued.is_empty()
            && let Some(id) = self.deferrals.pop()
        {
            if self.deferred.contains_key(&id)
                && let Some(mut pending) = self.remove(&id)
            {
                pending.declines.retain(|it| it.reason != Declined::TryLater);
                self.resent += 1;
                return Some(pending);
            }
        }
        let next = self.unqueued.pop_front().or_else(|| self.queued.pop_front());
        next.inspect(|pending| self.dequeued_weight += pending.credit_used() as u64)
    }

    /// Records that a replica connected or disconnected. A replica that connects gets the
    /// transactions in flight only if the others are fewer than a quorum.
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

    /// Records that a final block holds a transaction, and returns it if it was pending here.
    pub fn on_final(&mut self, id: &Digest, now: Instant) -> Option<PendingTransaction> {
        let pending = self.remove(id)?;
        let latency = now - pending.timer_started_at.unwrap_or(now);
        self.slowest = self.slowest.max(latency);
        self.retries.on_answer(now);
        pending.transaction().inspect(|it| self.deferrals.on_final(it));
        self.credit.earn(pending.weight(), now - self.started);
        self.congestion_window.on_final(pending.weight(), now - self.started);
        Some(pending)
    }

    /// Returns the transactions that have lost their race for a nonce, which a final block has used.
    /// Call [`on_final`](Self::on_final) for the winner first.
    pub fn on_nonce_used(&mut self, account: AccountId, nonce: u64) -> Vec<PendingTransaction> {
        self.by_nonce.take(account, nonce).iter().filter_map(|id| self.remove(id)).collect()
    }

    /// Returns the transaction if it waits for a rate limit.
    pub fn deferred(&self, id: &Digest) -> Option<&PendingTransaction> {
        self.deferred.get(id)
    }

    /// Drops the transactions that wait for a rate limit, and returns how many submissions they
    /// had.
    pub fn drop_deferred(&mut self) -> usize {
        self.deferrals = DeferralQueue::default();
        let ids = Vec::from_iter(self.deferred.keys().copied());
        ids.iter().filter_map(|id| self.remove(id)).map(|pending| pending.tags().count()).sum()
    }

    /// Forgets the submissions that have these `tags`, and stops sending the transactions that have no
    /// other. Returns how many submissions that was.
    pub fn abandon(&mut self, tags: &HashSet<u64>) -> usize {
        let (mut count, mut unwanted) = (0, Vec::new());
        let mut is_wanted = |pending: &mut PendingTransaction| {
            let (dropped, is_wanted) = pending.drop_tags(tags);
            count += dropped;
            is_wanted
        };
        for queue in [&mut self.queued, &mut self.unqueued] {
            queue.retain_mut(|pending| {
                let stays = is_wanted(pending);
                self.dequeued_weight += if stays { 0 } else { pending.credit_used() as u64 };
                stays
            });
        }
        for pending in self.in_flight.values_mut().chain(self.deferred.values_mut()) {
            if !is_wanted(pending) {
                unwanted.push(pending.id);
            }
        }
        unwanted.iter().for_each(|id| _ = self.remove(id));
        count
    }

    /// Stops sending a transaction.
    pub fn remove(&mut self, id: &Digest) -> Option<PendingTransaction> {
        let in_flight = self.in_flight.remove(id);
        self.in_flight_weight -= in_flight.as_ref().map_or(0, PendingTransaction::credit_used);
        let pending = in_flight.or_else(|| self.deferred.remove(id))?;
        pending.transaction().inspect(|it| self.by_nonce.remove(it, *id));
        Some(pending)
    }

    /// Records a refusal. Returns the transaction if it ends for this refusal's reason:
    /// f + 1 replicas have found it
    /// invalid, or it gives up and enough replicas have said "try later". A used nonce never ends
    /// it, since the transaction itself may have used the nonce: see
    /// [`next_to_look_up`](Self::next_to_look_up).
    pub fn on_decline(
        &mut self,
        id: &Digest,
        decline: Decline,
        now: Instant,
    ) -> Option<PendingTransaction> {
        let lacks_room = decline.reason == Declined::TryLater;
        let (quorums, timing) = (self.quorums, self.timing);
        let pending = self.in_flight.get_mut(id)?;
        if pending.declines.iter().any(|it| it.replica == decline.replica) {
            return None;
        }
        pending.declines.push(decline);
        let refusals = pending.declined(Declined::TryLater);
        let must_wait = quorums.confirms(refusals);
        // The shortest of f + 1 advised waits is no longer than an honest replica's.
        let waits = pending.declines.iter().filter(|it| it.reason == Declined::TryLater);
        let retry_after = waits.map(|it| it.retry_after).min().unwrap_or_default();
        let is_full = lacks_room && retry_after.is_zero();
        if is_full && quorums.newly_confirms(refusals) {
            self.congestion_window.on_refusal(pending.weight());
        }
        // These are counted apart, so that a liar cannot turn "cannot tell" into "invalid".
        if quorums.confirms(pending.declined_as_invalid())
            || quorums.confirms(pending.declined(Declined::NonceInDoubt))
        {
            self.retries.on_answer(now);
            return self.remove(id);
        } else if must_wait && pending.gives_up && decline.reason == Declined::TryLater {
            // Until a quorum has refused it, an honest replica may hold it and will propose it.
            let may_be_held =
                is_full && !quorums.is_quorum(refusals) && refusals < self.targets.len();
            return if may_be_held { None } else { self.remove(id) };
        }
        if must_wait && !retry_after.is_zero() {
            let pending = self.remove(id)?;
            let wait = retry_after.clamp(timing.short_timeout, timing.max_timeout);
            self.deferrals.push(*id, pending.transaction(), now + wait);
            pending.transaction().inspect(|it| self.by_nonce.insert(it, *id));
            self.deferred.insert(*id, pending);
            return None;
        } else if must_wait {
            self.retries.on_overload(now + timing.timeout);
        }
        if !pending.has_short_timeout
            && (must_wait || decline.reason != Declined::TryLater && pending.timeouts == 0)
        {
            (pending.timer_started_at, pending.has_short_timeout) = (Some(now), true);
            self.next_overdue_at = self.next_overdue_at.min(now + timing.short_timeout);
        }
        None
    }

    /// Advances the timers, and resends the overdue transactions.
    pub fn on_tick(&mut self, now: Instant) {
        self.credit.expire(self.timing.window, now - self.started);
        self.congestion_window.on_tick(2 * self.timing.window, now - self.started);
        // A pause between blocks lengthens the timeouts, because retries would not end it.
        let silence = self.block_at.map(|at| now - at).filter(|it| *it > self.timing.window);
        self.slowest = (self.slowest * 15 / 16).max(silence.unwrap_or_default());
        self.retries.on_tick(now, now >= self.next_overdue_at);
        if now >= self.next_overdue_at {
            self.send_overdue(now);
        }
    }

    fn send_overdue(&mut self, now: Instant) {
        let (quorums, timing) = (self.quorums, self.timing);
        let (short, usual) =
            (timing.short_timeout.max(self.slowest), timing.timeout.max(2 * self.slowest));
        let due = |it: &PendingTransaction| {
            let timeout =
                if it.has_short_timeout { short } else { usual * (1 << it.timeouts.min(8)) };
            it.timer_started_at.unwrap_or(now) + timeout.min(timing.max_timeout)
        };
        self.next_overdue_at = now + timing.timeout;
        let mut overdue = Vec::new();
        for pending in self.in_flight.values_mut() {
            if due(pending) <= now {
                overdue.push(pending);
            } else {
                self.next_overdue_at = self.next_overdue_at.min(due(pending));
            }
        }
        overdue.sort_unstable_by_key(|it| it.timer_started_at);
        // Round robin: each account's oldest first, and of those the one that has longest had no turn.
        let mut counts = HashMap::new();
        let mut turns = Vec::from_iter(overdue.into_iter().map(|it| {
            let round =
                *counts.entry(it.account()).and_modify(|count| *count += 1).or_insert(0usize);
            ((round, it.timer_started_at.max(self.retried_at.get(&it.account()).copied())), it)
        }));
        turns.sort_by_key(|(turn, _)| *turn);
        self.retried_at.retain(|account, _| counts.contains_key(account));
        for (_, pending) in turns {
            let were_busy = quorums.confirms(pending.declined(Declined::TryLater));
            // A retry that only confirms a refusal costs no budget. It happens once for each
            // transaction.
            let confirms = pending.has_short_timeout && !were_busy;
            // Nor does it cost any once an honest replica has seen the nonce used. Only a lookup can end
            // that transaction, and nothing earns it a retry.
            let is_used = quorums.confirms(pending.declined(Declined::NonceUsed));
            // Until that lookup has had its turn, copies would only take the replicas' time from it.
            if is_used && pending.awaits_lookup {
                pending.timer_started_at = Some(now);
                continue;
            }
            if !confirms && !is_used {
                if !self.retries.try_spend() {
                    self.next_overdue_at = now;
                    continue;
                }
                self.retried_at.insert(pending.account(), now);
            }
            if let Some(account) = pending.account()
                && pending.declined(Declined::NonceUsed) > 0
                && !std::mem::replace(&mut pending.awaits_lookup, true)
            {
                self.needs_lookup.push(account, pending.id);
            }
            pending.declines.retain(|it| it.reason != Declined::TryLater);
            pending.send(&self.targets, &mut self.outbox);
            (pending.timer_started_at, pending.has_short_timeout) = (Some(now), false);
            pending.timeouts += u32::from(!were_busy);
            self.resent += 1;
            self.next_overdue_at = self.next_overdue_at.min(due(pending));
        }
    }

    /// Returns an overdue transaction whose nonce is reported as used, for the caller to look up.
    pub fn next_to_look_up(&mut self) -> Option<Transaction> {
        std::iter::from_fn(|| self.needs_lookup.pop()).find_map(|id| {
            let pending = self.in_flight.get_mut(&id).or_else(|| self.deferred.get_mut(&id))?;
            pending.awaits_lookup = false;
            pending.transaction().cloned()
        })
    }
}

#[cfg(test)]
mod tests;
