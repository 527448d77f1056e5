//! When to give up on a view before the engine's own timeouts would. No I/O.
//!
//! A leader gets half as long again as the longest of the recent views took, and no time at all if
//! it missed its last turn and has voted for no block since. A view that f + 1 have left is left.
//!
//! Assumes nothing: a vote to skip a view is safe at any time. A wrong guess costs one round of votes,
//! and lengthens the next wait. At most f leaders are hurried at once. See journal/failed-leaders.md.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_proof::faults;

use super::{LEADER_TIMEOUT, View};

/// No view is expected to be shorter than this.
const BEAT_MS: u64 = 76;

/// How many views' lengths are remembered.
const RECENT: usize = 32;

/// What the engine has seen. Replicas go by the engine's numbers for them.
#[derive(Clone, Copy, Debug)]
pub enum Sign {
    /// A replica proposed a view's block, or voted for it.
    Backed(usize, View),
    /// A replica voted to skip a view.
    Left(usize, View),
    /// A quorum voted for a view's block.
    Approved(View),
    /// A view is over, and the next is this replica's turn.
    Ended { view: View, has_block: bool, next_leader: usize },
}

/// The newest view in which a replica did each.
#[derive(Clone, Copy, Default)]
struct Attendance {
    backed: View,
    left: View,
    missed: View,
}

#[derive(Clone, Copy)]
struct Turn {
    view: View,
    leader: usize,
    since: Duration,
}

pub struct Patience {
    me: usize,
    replicas: Vec<Attendance>,
    turn: Option<Turn>,
    approved: View,
    lengths: VecDeque<Duration>,
}

impl Patience {
    pub fn new(me: usize, replicas: usize) -> Self {
        let replicas = vec![Attendance::default(); replicas];
        Self { me, replicas, turn: None, approved: 0, lengths: [LEADER_TIMEOUT; RECENT].into() }
    }

    pub fn on_sign(&mut self, sign: Sign, now: Duration) {
        let raise = |newest: &mut View, view: View| *newest = view.max(*newest);
        match sign {
            Sign::Backed(replica, view) => raise(&mut self.replicas[replica].backed, view),
            Sign::Left(replica, view) => raise(&mut self.replicas[replica].left, view),
            Sign::Approved(view) => raise(&mut self.approved, view),
            Sign::Ended { view, .. } if self.turn.is_some_and(|turn| view < turn.view) => {}
            Sign::Ended { view, has_block, next_leader: leader } => {
                let next = Turn { view: view.saturating_add(1), leader, since: now };
                let Some(last) = self.turn.replace(next) else { return };
                if view == last.view && !has_block && last.leader != self.me {
                    self.replicas[last.leader].missed = view;
                }
                self.lengths.pop_front();
                self.lengths.push_back(now.saturating_sub(last.since));
            }
        }
    }

    /// We vote to skip the current view.
    pub fn on_given_up(&mut self) {
        self.replicas[self.me].left = self.turn.map_or(0, |turn| turn.view);
    }

    /// When to give up on the current view, if sooner than the engine would.
    pub fn ends_at(&self) -> Option<Duration> {
        let Turn { view, leader, since } = self.turn?;
        let faults = faults(self.replicas.len());
        if self.replicas[self.me].left >= view || self.approved >= view {
            return None;
        }
        // The rest are no quorum, and would wait for one much longer than for a leader.
        if self.replicas.iter().filter(|replica| replica.left == view).count() > faults {
            return Some(since);
        }
        if leader == self.me || self.replicas[leader].backed >= view {
            return None;
        }
        // Where every other vote is needed, a lone wrong guess would stall the view.
        let is_absent =
            |replica: usize| self.replicas[replica].missed > self.replicas[replica].backed;
        if (0..self.replicas.len()).filter(|&it| it == leader || is_absent(it)).count() > faults {
            return None;
        }
        if is_absent(leader) {
            return Some(since);
        }
        let longest = self.lengths.iter().copied().fold(Duration::from_millis(BEAT_MS), Ord::max);
        let wait = longest.saturating_mul(3) / 2;
        (wait < LEADER_TIMEOUT).then(|| since + wait)
    }
}

#[cfg(test)]
mod tests;
