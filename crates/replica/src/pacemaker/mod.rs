//! Decides when the ledger changes its leader. No I/O: time is an argument.
//!
//! A replica complains of a leader whose blocks or checkpoints are overdue, who is slower than its
//! peers ([`lateness`]), who equivocates, or who ignores work that the replica passed on.
//! Complaints are amplified as in Bracha's broadcast: a replica joins f + 1 of them, and leaves the term at a quorum. So f
//! replicas depose nobody, one that complains alone goes on voting, and honest ones leave together.
//!
//! Safety does not depend on any of this. See journal/stable-leaders.md.

mod lateness;

use std::time::Duration;

use tidewater_books::Block;
use tidewater_proof::{Height, faults, quorum};

use crate::engine::{Term, View};
use crate::timing::Timing;
use lateness::Lateness;

/// What the replica should do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Actions {
    /// Tell the peers that the leaders up to this term should be deposed.
    pub complain: Option<Term>,
    /// Neither propose nor approve blocks in this term.
    pub leave: Option<Term>,
    /// Make the engine's current view time out.
    pub time_out: bool,
    /// When to poll again, if nothing happens sooner.
    pub poll_at: Duration,
}

/// Why this replica complains of a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Its block or checkpoint is overdue.
    Overdue,
    /// It is slower than its peers.
    Slow,
    /// It ignores forwarded work.
    Ignores,
    /// It proposed two blocks in one view.
    Equivocates,
}

/// A wait that doubles each time it ends a term, and halves again with time.
#[derive(Clone, Copy, Default)]
struct Backoff {
    doublings: u32,
    since: Duration,
}

impl Backoff {
    fn doublings(self, timing: &Timing, now: Duration) -> u32 {
        let undone = now.saturating_sub(self.since).div_duration_f32(timing.doubling_lifetime);
        self.doublings.saturating_sub(undone as u32)
    }

    fn factor(self, timing: &Timing, now: Duration) -> u32 {
        1 << self.doublings(timing, now)
    }

    fn double(&mut self, timing: &Timing, now: Duration) {
        let doublings = (self.doublings(timing, now) + 1).min(timing.max_doublings);
        *self = Self { doublings, since: now };
    }
}

pub struct Pacemaker {
    timing: Timing,
    /// By replica, the term of its newest complaint, and when that stops counting.
    complaints: Vec<Option<(Term, Duration)>>,
    lateness: Lateness,
    view: View,
    /// The newest view that was made to time out.
    timed_out: View,
    /// When the leader's next block should be sealed, on an instant network.
    block_due: Duration,
    /// When the first and the last were sealed of the newest blocks, none of which cut a checkpoint.
    uncut: Option<(Duration, Duration)>,
    grace: Backoff,
    tolerance: Backoff,
    excuse: Backoff,
    /// Before this, the leader is not blamed for work that it leaves out.
    excused_until: Duration,
    /// Whether the leader's block or checkpoint was overdue at the last poll.
    is_overdue: bool,
    has_equivocated: bool,
    /// Whether the leader was known to be slow when its term began.
    began_slow: bool,
    /// Until when we complain because the leader was slow.
    slow_until: Duration,
    /// Until when we complain because the leader ignored work.
    ignored_until: Duration,
    /// Until when we complain because we were told to.
    demanded_until: Duration,
    complained_at: Option<Duration>,
}

impl Pacemaker {
    pub fn new(timing: Timing, me: u16, replicas: usize) -> Self {
        Self {
            timing,
            complaints: vec![None; replicas],
            lateness: Lateness::new(timing, me, replicas),
            view: 1,
            timed_out: 0,
            block_due: Duration::ZERO,
            uncut: None,
            grace: Backoff::default(),
            tolerance: Backoff::default(),
            excuse: Backoff::default(),
            excused_until: Duration::ZERO,
            is_overdue: false,
            has_equivocated: false,
            began_slow: false,
            slow_until: Duration::ZERO,
            ignored_until: Duration::ZERO,
            demanded_until: Duration::ZERO,
            complained_at: None,
        }
    }

    pub fn leader(&self) -> u16 {
        Term::of(self.view).leader(self.complaints.len())
    }

    /// Why this replica itself complains of the leader, if it does.
    pub fn cause(&self, now: Duration) -> Option<Cause> {
        let causes = [
            (Cause::Equivocates, self.has_equivocated),
            (Cause::Overdue, self.is_overdue),
            (Cause::Slow, now < self.slow_until),
            (Cause::Ignores, now < self.ignored_until),
        ];
        causes.into_iter().find_map(|(cause, holds)| holds.then_some(cause))
    }

    /// The engine has entered `view`, or a later one.
    pub fn on_view(&mut self, view: View, now: Duration) {
        let is_new_term = Term::of(view) > Term::of(self.view);
        self.view = self.view.max(view);
        if !is_new_term {
            return;
        }
        let was_slow = now < std::mem::take(&mut self.slow_until);
        if std::mem::take(&mut self.is_overdue) {
            self.grace.double(&self.timing, now);
        } else if was_slow && !self.began_slow {
            self.tolerance.double(&self.timing, now);
        }
        // An overloaded ledger leaves work out under every leader, and each change adds to the load.
        if now < std::mem::take(&mut self.ignored_until) {
            self.excuse.double(&self.timing, now);
        }
        let factor = self.excuse.factor(&self.timing, now);
        self.excused_until = now + self.timing.complaint_lifetime * (factor - 1);
        self.has_equivocated = false;
        self.lateness.on_new_term(now);
        (self.began_slow, self.uncut) = (self.lateness.is_slow(self.leader()), None);
        (self.block_due, self.demanded_until, self.complained_at) = (now, Duration::ZERO, None);
    }

    /// This replica has yet to vote, or to execute what is final, so it cannot blame the leader.
    pub fn on_own_delay(&mut self, until: Duration) {
        let heartbeat_ms = self.timing.heartbeat_ms(0, false);
        self.block_due = self.block_due.max(until + Duration::from_millis(heartbeat_ms));
    }

    /// The current leader has proposed a valid block at `height`.
    pub fn on_proposal(&mut self, height: Height, now: Duration) {
        self.lateness.on_proposal(height, now);
    }

    /// A quorum has signed this block's header.
    pub fn on_sealed(&mut self, block: &Block, now: Duration) {
        self.uncut = (!block.cut).then(|| (self.uncut.map_or(now, |(first, _)| first), now));
        let heartbeat_ms = self.timing.heartbeat_ms(block.time_ms, block.items.is_empty());
        self.block_due = now + Duration::from_millis(heartbeat_ms);
        self.lateness.on_sealed(block.height, self.leader(), self.block_due, now);
    }

    /// A peer has signed the header at `height`.
    pub fn on_signature(&mut self, peer: u16, height: Height, now: Duration) {
        self.lateness.on_signature(peer, height, now);
    }

    pub fn on_complaint(&mut self, peer: u16, term: Term, now: Duration) {
        let expires = now + self.timing.complaint_lifetime;
        self.complaints[usize::from(peer)] = Some((term, expires));
    }

    /// `leader` has ignored work that it was given.
    pub fn on_ignored(&mut self, leader: u16, now: Duration) {
        if leader == self.leader() && now >= self.excused_until {
            self.ignored_until = now + self.timing.complaint_lifetime;
        }
    }

    /// The leader of `view` has proposed two blocks in it.
    pub fn on_equivocation(&mut self, view: View) {
        self.has_equivocated |= Term::of(view) == Term::of(self.view);
    }

    /// The replica's owner wants `leader` deposed.
    pub fn on_demand(&mut self, leader: u16, now: Duration) {
        if leader == self.leader() {
            self.demanded_until = now + self.timing.complaint_lifetime;
        }
    }

    /// `round_trip` is the time in which this replica hears from a quorum.
    pub fn poll(&mut self, round_trip: Duration, now: Duration) -> Actions {
        let (term, leader, replicas) = (Term::of(self.view), self.leader(), self.complaints.len());
        self.lateness.update(round_trip, self.tolerance.factor(&self.timing, now), now);
        if self.lateness.is_slow(leader) {
            self.slow_until = now + self.timing.complaint_lifetime;
        }
        // A term's first block takes five one-way trips from the last vote to its finality proof.
        let grace = self.timing.leader_grace * self.grace.factor(&self.timing, now)
            + 3 * round_trip
            + self.lateness.congestion_allowance();
        let deadline = self.block_due + grace;
        let tick = Duration::from_millis(self.timing.tick_ms);
        self.is_overdue =
            now >= deadline || self.uncut.is_some_and(|(first, last)| last > first + tick + grace);
        let has_cause = self.cause(now).is_some() || now < self.demanded_until;

        let peers = self.complaints.iter().flatten().copied();
        let counts = |(of, expires): (Term, _)| (of >= term && now < expires).then_some(of);
        let mut complaints = Vec::from_iter(peers.filter_map(counts));
        complaints.sort_unstable_by(|a, b| b.cmp(a));
        // Of f + 1 peers one is honest. It may be in a later term, where it needs our complaint.
        let joined = complaints.get(faults(replicas)).copied();
        let ours = joined.or(has_cause.then_some(term));

        let is_deposed = ours.is_some() && complaints.len() + 1 >= quorum(replicas);
        let time_out = is_deposed && std::mem::replace(&mut self.timed_out, self.view) < self.view;
        let repeat_at = self.complained_at.map_or(now, |at| at + self.timing.complaint_interval);
        let complain = ours.filter(|_| now >= repeat_at);
        if complain.is_some() {
            self.complained_at = Some(now);
        }
        let poll_at = match ours {
            Some(_) => now + self.timing.complaint_interval,
            None => self.lateness.slow_at(leader).map_or(deadline, |at| at.min(deadline)),
        };
        Actions { complain, leave: is_deposed.then_some(term), time_out, poll_at }
    }
}

#[cfg(test)]
mod tests;
