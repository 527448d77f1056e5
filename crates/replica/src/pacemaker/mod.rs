//! Decides when the ledger changes its leader. No I/O: time is an argument.
//!
//! A replica complains of a leader whose blocks or checkpoints are overdue, whose header signatures keep arriving
//! well after a quorum's, or who ignores work that the replica passed on. Complaints are amplified
//! as in Bracha's broadcast: a replica joins f + 1 of them, and leaves the term at a quorum. So f
//! replicas depose nobody, one that complains alone goes on voting, and honest ones leave together.
//!
//! Safety does not depend on any of this. See journal/stable-leaders.md.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_books::Block;
use tidewater_proof::{Height, faults, quorum};

use crate::engine::{Term, View};
use crate::timing::Timing;

/// What the pacemaker knows of one replica.
#[derive(Clone, Copy, Default)]
struct Record {
    /// The newest header that it signed.
    signed: Height,
    /// How many of the newest headers it signed late or not at all.
    late_blocks: u32,
    /// The term of its newest complaint, and when that stops counting.
    complaint: Option<(Term, Duration)>,
}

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
    me: usize,
    replicas: Vec<Record>,
    view: View,
    /// The newest view that was made to time out.
    timed_out: View,
    /// When the leader's next block should be sealed, on an instant network.
    block_due: Duration,
    /// When the first and the last were sealed of the newest blocks, none of which cut a checkpoint.
    uncut: Option<(Duration, Duration)>,
    /// Sealed heights whose late signers are not known yet, and when each was sealed.
    sealed: VecDeque<(Height, Duration)>,
    grace: Backoff,
    tolerance: Backoff,
    excuse: Backoff,
    /// Before this, the leader is not blamed for work that it leaves out.
    excused_until: Duration,
    /// Whether the leader's block or checkpoint was overdue at the last poll.
    is_overdue: bool,
    /// Whether the leader was known to be slow when its term began.
    began_slow: bool,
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
            me: me.into(),
            replicas: vec![Record::default(); replicas],
            view: 1,
            timed_out: 0,
            block_due: Duration::ZERO,
            uncut: None,
            sealed: VecDeque::new(),
            grace: Backoff::default(),
            tolerance: Backoff::default(),
            excuse: Backoff::default(),
            excused_until: Duration::ZERO,
            is_overdue: false,
            began_slow: false,
            ignored_until: Duration::ZERO,
            demanded_until: Duration::ZERO,
            complained_at: None,
        }
    }

    pub fn leader(&self) -> u16 {
        Term::of(self.view).leader(self.replicas.len())
    }

    /// The engine has entered `view`, or a later one.
    pub fn on_view(&mut self, view: View, now: Duration) {
        let (is_new_term, was_slow) = (Term::of(view) > Term::of(self.view), self.is_leader_slow());
        self.view = self.view.max(view);
        if !is_new_term {
            return;
        }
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
        (self.began_slow, self.uncut) = (self.is_leader_slow(), None);
        (self.block_due, self.demanded_until, self.complained_at) = (now, Duration::ZERO, None);
    }

    /// This replica has yet to vote, or to execute what is final, so it cannot blame the leader.
    pub fn on_own_delay(&mut self, until: Duration) {
        let due = until + Duration::from_millis(self.timing.busy_heartbeat_ms);
        self.block_due = self.block_due.max(due);
    }

    /// A quorum has signed this block's header.
    pub fn on_sealed(&mut self, block: &Block, now: Duration) {
        self.count_late_signers(now);
        self.sealed.push_back((block.height, now));
        self.uncut = (!block.cut).then(|| (self.uncut.map_or(now, |(first, _)| first), now));
        let heartbeat_ms = self.timing.heartbeat_ms(block.items.is_empty());
        self.block_due = now + Duration::from_millis(heartbeat_ms);
    }

    /// A peer has signed the header at `height`.
    pub fn on_signature(&mut self, peer: u16, height: Height, now: Duration) {
        self.count_late_signers(now);
        let signed = &mut self.replicas[usize::from(peer)].signed;
        *signed = height.max(*signed);
    }

    pub fn on_complaint(&mut self, peer: u16, term: Term, now: Duration) {
        let expires = now + self.timing.complaint_lifetime;
        self.replicas[usize::from(peer)].complaint = Some((term, expires));
    }

    /// `leader` has ignored work that it was given.
    pub fn on_ignored(&mut self, leader: u16, now: Duration) {
        if leader == self.leader() && now >= self.excused_until {
            self.ignored_until = now + self.timing.complaint_lifetime;
        }
    }

    /// The replica's owner wants `leader` deposed.
    pub fn on_demand(&mut self, leader: u16, now: Duration) {
        if leader == self.leader() {
            self.demanded_until = now + self.timing.complaint_lifetime;
        }
    }

    /// `round_trip` is the time in which this replica hears from a quorum.
    pub fn poll(&mut self, round_trip: Duration, now: Duration) -> Actions {
        self.count_late_signers(now);
        let term = Term::of(self.view);
        // A term's first block takes five one-way trips from the last vote to its finality proof.
        let grace =
            self.timing.leader_grace * self.grace.factor(&self.timing, now) + 3 * round_trip;
        let deadline = self.block_due + grace;
        let tick = Duration::from_millis(self.timing.tick_ms);
        self.is_overdue =
            now >= deadline || self.uncut.is_some_and(|(first, last)| last > first + tick + grace);
        let has_cause = self.is_overdue
            || self.is_leader_slow()
            || now < self.ignored_until.max(self.demanded_until);

        let peers = self.replicas.iter().filter_map(|replica| replica.complaint);
        let counts = |(of, expires): (Term, _)| (of >= term && now < expires).then_some(of);
        let mut complaints = Vec::from_iter(peers.filter_map(counts));
        complaints.sort_unstable_by(|a, b| b.cmp(a));
        // Of f + 1 peers one is honest. It may be in a later term, where it needs our complaint.
        let joined = complaints.get(faults(self.replicas.len())).copied();
        let ours = joined.or(has_cause.then_some(term));

        let is_deposed = ours.is_some() && complaints.len() + 1 >= quorum(self.replicas.len());
        let time_out = is_deposed && std::mem::replace(&mut self.timed_out, self.view) < self.view;
        let repeat_at = self.complained_at.map_or(now, |at| at + self.timing.complaint_interval);
        let complain = ours.filter(|_| now >= repeat_at);
        if complain.is_some() {
            self.complained_at = Some(now);
        }
        let poll_at = if ours.is_some() { now + self.timing.complaint_interval } else { deadline };
        Actions { complain, leave: is_deposed.then_some(term), time_out, poll_at }
    }

    fn is_leader_slow(&self) -> bool {
        let leader = usize::from(self.leader());
        leader != self.me && self.replicas[leader].late_blocks >= self.timing.late_blocks
    }

    fn count_late_signers(&mut self, now: Duration) {
        let tolerance = self.timing.lag_tolerance * self.tolerance.factor(&self.timing, now);
        while let Some((height, _)) = self.sealed.pop_front_if(|(_, at)| *at + tolerance <= now) {
            // We never hear our own signature. If more than f peers' are missing too, the proof came
            // from the disk or in catching up, and shows nothing. So at most f peers are ever slow.
            let missing = self.replicas.iter().filter(|replica| replica.signed < height).count();
            if missing > 1 + faults(self.replicas.len()) {
                continue;
            }
            for Record { signed, late_blocks, .. } in &mut self.replicas {
                *late_blocks = if *signed >= height { 0 } else { late_blocks.saturating_add(1) };
            }
        }
    }
}

#[cfg(test)]
mod tests;
