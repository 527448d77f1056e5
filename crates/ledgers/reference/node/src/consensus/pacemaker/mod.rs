//! The pacemaker: an adaptive view timeout, leader skipping and the block size limit. It does no
//! I/O, and takes the time as an argument.
//!
//! The leader changes with every view, so whatever a leader omits, delays or misdates costs one
//! view. Nothing here tries to recognise a Byzantine leader, and safety does not depend on this
//! module.
//!
//! The timeout follows recent view times, so it grows until blocks are notarized. While more than f
//! leaders are fast it stays under a second, and no wait that an attacker can cause grows as fast.
//!
//! A view gets the whole of a long timeout only while it has a large block to carry, or is notarized.
//! Views that fail for want of a quorum therefore cannot raise the timeout far.
//!
//! Once f + 1 replicas have voted to skip a view, this replica does so too. No replica's long
//! timeout can therefore hold up the others.
//!
//! The views of the last f leaders that failed are skipped at once. All replicas see the same
//! certificates and reset the list at the same ledger time, so they agree on it without messages.
//!
//! See journal/decisions/rotating-leaders.md.

mod block_size;

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_ledger_state::Block;
use tidewater_protocol::{Era, faults};

use crate::timing::Timing;
use crate::view::{View, ViewEnd, leader_of, view_in, voting_era};
use block_size::BlockSize;

/// The timeout allows a view this multiple of the recent view time.
const TIMEOUT_FACTOR: u32 = 3;

/// The newest notarized block.
#[derive(Clone, Copy, Default)]
struct Parent {
    view: View,
    time_ms: u64,
    is_empty: bool,
}

pub struct Pacemaker {
    timing: Timing,
    view: View,
    parent: Parent,
    /// The time by which the leader must propose, even if its block is empty.
    due: Duration,
    /// The time at which the current view times out.
    deadline: Duration,
    has_timed_out: bool,
    /// Whether the current view waits only for small messages.
    is_light: bool,
    /// The round trip to the peers when the current view began.
    round_trip: Duration,
    /// The newest view that each replica has voted to skip, by the engine's participant index.
    skip_votes: Vec<View>,
    /// For each leader, how long its last view lasted beyond the time at which its block was due.
    view_times: Vec<Duration>,
    /// The leaders whose views are skipped, oldest failure first.
    skipped: VecDeque<u16>,
    /// The number of the [`Timing::skip_period_ms`] period to which `skipped` belongs.
    period: u64,
    block_size: BlockSize,
    /// When a view last ended with a block.
    block_at: Duration,
    /// When the current view began.
    entered_at: Duration,
    /// The round trip to the peers without queueing: it falls at once, and rises slowly.
    base_round_trip: Duration,
    /// The recent time in congested views, less that in other views, up to [`Timing::overload_window`].
    congested_time: Duration,
    /// The number of views that ended without a block, not counting those of skipped leaders.
    pub failed_views: u64,
}

impl Pacemaker {
    pub fn new(timing: Timing, replicas: usize) -> Self {
        Self {
            timing,
            view: 1,
            parent: Parent::default(),
            due: Duration::ZERO,
            deadline: Duration::MAX,
            has_timed_out: false,
            is_light: false,
            round_trip: Duration::ZERO,
            skip_votes: vec![0; replicas],
            view_times: vec![Duration::ZERO; replicas],
            skipped: VecDeque::new(),
            period: 0,
            block_size: BlockSize::new(timing),
            block_at: Duration::ZERO,
            entered_at: Duration::ZERO,
            base_round_trip: timing.max_view_timeout,
            congested_time: Duration::ZERO,
            failed_views: 0,
        }
    }

    pub fn view(&self) -> View {
        self.view
    }

    /// The index of the replica that leads the current view.
    pub fn leader(&self) -> u16 {
        leader_of(self.view, self.view_times.len())
    }

    /// The leaders whose views are skipped without waiting for the timeout.
    pub fn skipped(&self) -> &VecDeque<u16> {
        &self.skipped
    }

    /// How long a view may last beyond the time at which its block is due.
    pub fn timeout(&self) -> Duration {
        let timeout = self.timing.min_view_timeout + TIMEOUT_FACTOR * self.recent_view_time();
        timeout.min(self.timing.max_view_timeout)
    }

    /// The part of [`Self::timeout`] that the current view gets.
    fn allowance(&self) -> Duration {
        let light = self.timing.light_view_timeout + TIMEOUT_FACTOR * self.round_trip;
        if self.is_light { self.timeout().min(light) } else { self.timeout() }
    }

    /// Records whether the current view waits only for small messages, and moves its deadline unless
    /// the view is to be skipped.
    pub fn set_light(&mut self, is_light: bool) {
        self.change_allowance(|it| it.is_light = is_light);
    }

    /// Shortens a view that began on very slow links, if they have healed. Otherwise a silent leader
    /// could hold the healed ledger for the longest timeout.
    pub fn notice_heal(&mut self, round_trip: impl FnOnce() -> Duration) {
        let very_slow = self.timing.light_view_timeout;
        if self.round_trip > very_slow
            && let Some(round_trip) = Some(round_trip()).filter(|it| *it <= very_slow)
        {
            self.change_allowance(|it| it.round_trip = round_trip);
        }
    }

    fn change_allowance(&mut self, change: impl FnOnce(&mut Self)) {
        let is_running = !self.has_timed_out && self.deadline == self.due + self.allowance();
        change(self);
        if is_running {
            self.deadline = self.due + self.allowance();
        }
    }

    /// How long to wait for a block, or for a compact block's messages, before requesting it.
    ///
    /// An attacker can add this wait to every view. It therefore grows more slowly than the view
    /// time on which it is based, or each round of views would lengthen the next.
    pub fn fetch_delay(&self) -> Duration {
        (self.timeout() / 2).min(2 * self.timing.min_view_timeout + self.recent_view_time() / 2)
    }

    /// The recent view time, ignoring the f slowest leaders. A faulty leader can also slow its
    /// successor's view, so the result is capped near the view time of the f + 1 fastest leaders.
    fn recent_view_time(&self) -> Duration {
        let (mut times, faults) = (self.view_times.clone(), faults(self.view_times.len()));
        times.sort_unstable();
        // A view can appear shorter by this much, if its block was proposed before it was due.
        let earliness = Duration::from_millis(self.timing.idle_heartbeat_ms);
        times[times.len() - 1 - faults].min(times[faults] + earliness)
    }

    /// The size limit for this replica's blocks.
    pub fn block_size(&self) -> &BlockSize {
        &self.block_size
    }

    /// Whether the ledger has stopped making blocks, or most of its recent views were congested.
    pub fn is_overloaded(&self, now: Duration) -> bool {
        let window = self.timing.overload_window;
        now > self.block_at + window || self.congested_time > window / 2
    }

    /// A view is congested if blocks hold work and take much longer than distance explains. That
    /// remains so when clients hold their surplus back, since they do that only once a queue has formed.
    ///
    /// Each faulty leader can slow its own view and the next, so only the f + 1 fastest leaders count.
    fn measure_congestion(&mut self, round_trip: Duration, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.entered_at, now));
        self.base_round_trip = round_trip.min(self.base_round_trip + elapsed / 32);
        let uncongested = self.timing.block_time / 4 + 3 * self.base_round_trip;
        let fast = self.view_times.iter().filter(|it| **it <= uncongested).count();
        self.congested_time = if fast <= faults(self.view_times.len()) && !self.parent.is_empty {
            (self.congested_time + elapsed.min(self.timeout())).min(self.timing.overload_window)
        } else {
            self.congested_time.saturating_sub(elapsed)
        };
    }

    /// The latest time at which to propose, in a view that was entered at `entered_ms`.
    pub fn due_ms(&self, entered_ms: u64) -> u64 {
        // A parent with a timestamp in the future must not delay the proposal.
        let parent_ms = self.parent.time_ms.min(entered_ms);
        if self.parent.is_empty && self.view_times.len() == 1 {
            return parent_ms + self.timing.lone_heartbeat_ms;
        }
        parent_ms + self.timing.heartbeat_ms(parent_ms, self.parent.is_empty)
    }

    /// Starts afresh at the first view of `era`, unless the current view is of that voting era.
    pub fn enter(&mut self, era: Era) {
        if voting_era(self.view) != era {
            *self = Self { view: view_in(era, 1), ..Self::new(self.timing, self.view_times.len()) };
        }
    }

    /// Records that this replica begins to vote. The first deadline is longer than usual, because
    /// the peers may be starting too.
    pub fn on_start(&mut self, now: Duration) {
        self.due = now + Duration::from_millis(self.timing.idle_heartbeat_ms);
        (self.deadline, self.block_at) = (self.due + self.timeout(), now);
    }

    /// Records that a quorum has voted for `block`.
    pub fn on_notarized(&mut self, block: &Block) {
        if block.view > self.parent.view {
            let (view, time_ms, is_empty) = (block.view, block.time_ms, block.items.is_empty());
            self.parent = Parent { view, time_ms, is_empty };
        }
    }

    /// Records that this replica has proposed a block of `bytes` bytes.
    pub fn on_proposed(&mut self, view: View, bytes: usize, now: Duration) {
        self.block_size.on_proposed(view, bytes, now);
    }

    /// Records that the engine has left `view`, and returns whether that was not yet known.
    /// `now_ms` is the ledger's time.
    pub fn on_view_end(
        &mut self,
        view: View,
        end: ViewEnd,
        round_trip: Duration,
        now: Duration,
        now_ms: u64,
    ) -> bool {
        if view < self.view {
            return false;
        }
        let leader = leader_of(view, self.view_times.len());
        let was_skipped = self.skipped.contains(&leader);
        if view == self.view && !was_skipped {
            // A view outlasts its timeout only for lack of a quorum, which says nothing about the
            // links.
            let mut taken = now.saturating_sub(self.due).min(self.allowance());
            // Nor does a light view that fails say anything of large blocks. It raises the timeout
            // only to what a light view may get.
            if self.is_light && end == ViewEnd::NoBlock {
                taken =
                    taken.min(self.timing.light_view_timeout / TIMEOUT_FACTOR + self.round_trip);
            }
            self.view_times[usize::from(leader)] = taken;
        }
        self.block_size.on_view_end(view, end, now);
        self.measure_congestion(round_trip, now);

        self.skipped.retain(|it| *it != leader);
        match end {
            ViewEnd::Block => self.block_at = now,
            ViewEnd::NoBlock => {
                self.failed_views += u64::from(!was_skipped);
                self.skipped.push_back(leader);
            }
        }
        if self.skipped.len() > faults(self.view_times.len()) {
            self.skipped.pop_front();
        }
        let period = now_ms / self.timing.skip_period_ms;
        if std::mem::replace(&mut self.period, period) != period {
            self.skipped.clear();
        }

        (self.view, self.is_light, self.round_trip) = (view + 1, false, round_trip);
        self.due = now + Duration::from_millis(self.due_ms(now_ms).saturating_sub(now_ms));
        self.deadline =
            if self.skipped.contains(&self.leader()) { now } else { self.due + self.timeout() };
        self.has_timed_out = false;
        self.join_skip_votes(now);
        true
    }

    /// Records a vote to skip `view`, and returns whether this replica must now skip it too.
    pub fn on_skip_vote(&mut self, voter: usize, view: View, now: Duration) -> bool {
        if let Some(newest) = self.skip_votes.get_mut(voter) {
            *newest = view.max(*newest);
        }
        self.join_skip_votes(now)
    }

    /// Times the view out if f + 1 replicas have voted to skip it. Its block cannot be finalized
    /// without them, and at least one of them is honest.
    fn join_skip_votes(&mut self, now: Duration) -> bool {
        let votes = self.skip_votes.iter().filter(|view| **view == self.view).count();
        let follows = !self.has_timed_out && votes > faults(self.skip_votes.len());
        if follows {
            self.deadline = now;
        }
        follows
    }

    /// Returns whether the engine's current view must be timed out now.
    pub fn poll(&mut self, now: Duration) -> bool {
        let is_over = now >= self.deadline;
        if is_over {
            self.has_timed_out = true;
            // The timeout is repeated later, in case the engine had not yet set its own timer.
            self.deadline = now + self.allowance().max(self.timing.vote_retry);
        }
        is_over
    }

    /// The time at which [`Self::poll`] must next be called.
    pub fn deadline(&self) -> Duration {
        self.deadline
    }
}

#[cfg(test)]
mod tests;
