//! Decides when a view is given up, and how large this replica's blocks may be. No I/O: time is an argument.
//!
//! Each view has another leader, so whatever a leader omits, delays or misdates costs one view.
//! Nothing here tries to recognise a bad leader, and safety depends on none of it.
//!
//! - The timeout follows how long views take, so it grows until blocks pass. While more than f leaders
//!   are quick it stays under a second, and nothing that an attacker can make a view wait for grows as fast as it does.
//! - A view that f + 1 replicas have given up is given up at once, so no replica's long timeout holds the others.
//! - The last f leaders whose views failed are skipped: their views are given up at once. All replicas
//!   see the same certificates and forget at the same time, so they agree on this without a message.
//!
//! See journal/rotating-leaders.md.

mod block_size;

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_ledger_state::Block;
use tidewater_protocol::faults;

use crate::timing::Timing;
use crate::view::{View, ViewEnd, leader_of};
use block_size::BlockSize;

/// The timeout allows a view to take this many times as long as views lately have.
const TIMEOUT_FACTOR: u32 = 3;

/// The newest block that a quorum voted for.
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
    /// When the leader must propose, whether or not it has work.
    due: Duration,
    /// When to give the view up.
    deadline: Duration,
    has_given_up: bool,
    /// By the engine's number for each replica, the newest view that it voted to give up.
    given_up: Vec<View>,
    /// By leader, how long its last view lasted beyond its due time.
    view_times: Vec<Duration>,
    /// The leaders that are skipped, the oldest failure first.
    skipped: VecDeque<u16>,
    /// The number of the [`Timing::skip_period_ms`] in which they failed.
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
    /// How many views ended without a block, apart from the skipped ones.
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
            has_given_up: false,
            given_up: vec![0; replicas],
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

    /// The leaders whose views are given up at once.
    pub fn skipped(&self) -> &VecDeque<u16> {
        &self.skipped
    }

    /// How long a view may last beyond its due time.
    pub fn timeout(&self) -> Duration {
        let timeout = self.timing.min_view_timeout + TIMEOUT_FACTOR * self.usual_view_time();
        timeout.min(self.timing.max_view_timeout)
    }

    /// How long to wait for a block, or for its messages, before asking a peer for it.
    ///
    /// An attacker can make every view include this wait. So it grows more slowly than the views that
    /// it follows, or each round of views would lengthen the next.
    pub fn fetch_delay(&self) -> Duration {
        (self.timeout() / 2).min(2 * self.timing.min_view_timeout + self.usual_view_time() / 2)
    }

    /// How long views lately took. The f slowest leaders do not count. A faulty leader can also slow
    /// its successor's view, so this stays near the time in which more than f leaders had their blocks pass.
    fn usual_view_time(&self) -> Duration {
        let (mut times, faults) = (self.view_times.clone(), faults(self.view_times.len()));
        times.sort_unstable();
        // A view may seem quicker by this much, because its block was proposed before it was due.
        let earliness = Duration::from_millis(self.timing.idle_heartbeat_ms);
        times[times.len() - 1 - faults].min(times[faults] + earliness)
    }

    /// How large this replica's blocks may be.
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
    fn measure_congestion(&mut self, round_trip: Duration, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.entered_at, now));
        self.base_round_trip = round_trip.min(self.base_round_trip + elapsed / 32);
        let uncongested = self.timing.block_time / 4 + 3 * self.base_round_trip;
        self.congested_time = if self.usual_view_time() > uncongested && !self.parent.is_empty {
            (self.congested_time + elapsed.min(self.timeout())).min(self.timing.overload_window)
        } else {
            self.congested_time.saturating_sub(elapsed)
        };
    }

    /// The latest time at which to propose, in a view that was entered at `entered_ms`.
    pub fn due_ms(&self, entered_ms: u64) -> u64 {
        // A parent from the future must not make us wait.
        let parent_ms = self.parent.time_ms.min(entered_ms);
        parent_ms + self.timing.heartbeat_ms(parent_ms, self.parent.is_empty)
    }

    /// This replica begins to vote. Its peers may be starting too, so they get longer than usual.
    pub fn on_start(&mut self, now: Duration) {
        self.due = now + Duration::from_millis(self.timing.idle_heartbeat_ms);
        (self.deadline, self.block_at) = (self.due + self.timeout(), now);
    }

    /// A quorum has voted for this block.
    pub fn on_notarized(&mut self, block: &Block) {
        if block.view > self.parent.view {
            let (view, time_ms, is_empty) = (block.view, block.time_ms, block.items.is_empty());
            self.parent = Parent { view, time_ms, is_empty };
        }
    }

    /// This replica has proposed a block of so many bytes.
    pub fn on_proposed(&mut self, view: View, bytes: usize, now: Duration) {
        self.block_size.on_proposed(view, bytes, now);
    }

    /// The engine has left `view`. `now_ms` is the ledger's time, and `round_trip` is the last one
    /// measured to the peers. Returns false if the view had ended already.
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
            // A view can outlast its timeout for want of a quorum, which says nothing about the links.
            let taken = now.saturating_sub(self.due).min(self.timeout());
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

        self.view = view + 1;
        self.due = now + Duration::from_millis(self.due_ms(now_ms).saturating_sub(now_ms));
        self.deadline =
            if self.skipped.contains(&self.leader()) { now } else { self.due + self.timeout() };
        self.has_given_up = false;
        self.follow_others(now);
        true
    }

    /// A replica has voted to give `view` up. Says whether we must now do the same.
    pub fn on_given_up(&mut self, voter: usize, view: View, now: Duration) -> bool {
        if let Some(newest) = self.given_up.get_mut(voter) {
            *newest = view.max(*newest);
        }
        self.follow_others(now)
    }

    /// Without the votes of f + 1 replicas the view's block cannot become final, and one of them is honest.
    fn follow_others(&mut self, now: Duration) -> bool {
        let votes = self.given_up.iter().filter(|view| **view == self.view).count();
        let follows = !self.has_given_up && votes > faults(self.given_up.len());
        if follows {
            self.deadline = now;
        }
        follows
    }

    /// Whether to make the engine's view time out now.
    pub fn poll(&mut self, now: Duration) -> bool {
        let is_over = now >= self.deadline;
        if is_over {
            self.has_given_up = true;
            // Again, in case the engine had yet to set its own timer.
            self.deadline = now + self.timeout().max(self.timing.vote_retry);
        }
        is_over
    }

    /// When to poll next.
    pub fn deadline(&self) -> Duration {
        self.deadline
    }
}

#[cfg(test)]
mod tests;
