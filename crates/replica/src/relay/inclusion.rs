//! Censorship detection: which of a follower's submissions the leader has left out for too long.
//!
//! A wait is measured by the times of executed blocks, so a follower that is slow to execute does not
//! blame the leader. A lane's cursor must reach the end of a delivery, not merely move, or a leader
//! could hold it to one message a block.

use std::collections::BTreeMap;

use tidewater_books::{Block, Item};
use tidewater_proof::{Delivery, Digest, Height, LedgerId, Sequence};

use crate::outline::is_large;

/// A leader may hold its blocks' time still. After so many blocks, the follower's clock counts instead.
const MAX_BLOCKS: u64 = 32;
/// Large deliveries take longer to arrive and to check, and forwarding them in vain is costly.
const LARGE_FACTOR: u64 = 4;
/// But a live delivery up to this size is forwarded as soon as a small one. A leader that takes only
/// what is forwarded is never deposed, so a busy lane would pay the longer wait in every round.
const PROMPT_BYTES: usize = 1 << 20;

/// How long a submission may be left out before each step.
#[derive(Clone, Copy)]
pub struct Patience {
    pub forward_ms: u64,
    pub complain_ms: u64,
}

impl Patience {
    fn with(self, delivery: &Delivery) -> Self {
        let is_prompt =
            delivery.is_complete() && delivery.excerpt.run.packed().len() <= PROMPT_BYTES;
        let factor = if is_large(delivery) { LARGE_FACTOR } else { 1 };
        Self {
            forward_ms: self.forward_ms * if is_prompt { 1 } else { factor },
            complain_ms: self.complain_ms * factor,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Lane(LedgerId),
    Other(Digest),
}

#[derive(Clone, Copy)]
struct Wait {
    /// For a lane, the cursor that ends the wait.
    goal: Sequence,
    patience: Patience,
    since_ms: u64,
    since_height: Height,
    was_forwarded: bool,
}

#[derive(Default)]
pub struct InclusionMonitor {
    leader: u16,
    /// The height, time and cursors of the newest executed block.
    height: Height,
    time_ms: u64,
    cursors: Vec<u64>,
    waits: BTreeMap<Subject, Wait>,
}

impl InclusionMonitor {
    /// `block` was executed, and left these cursors.
    pub fn on_block(&mut self, leader: u16, block: &Block, cursors: &[u64]) {
        let is_same_leader = std::mem::replace(&mut self.leader, leader) == leader;
        self.waits.retain(|subject, wait| {
            let Subject::Lane(source) = *subject else { return is_same_leader };
            let cursor = cursors.get(source.index());
            let ends_here =
                |it: &Delivery| it.lane().source == source && Some(&it.range().end.0) == cursor;
            // Execution stops within a delivery only when the lane is out of fuel or paused.
            let is_throttled =
                cursor != self.cursors.get(source.index()) && !block.deliveries().any(ends_here);
            is_same_leader && !is_throttled && cursor < Some(&wait.goal.0)
        });
        (self.height, self.time_ms, self.cursors) = (block.height, block.time_ms, cursors.to_vec());
    }

    /// Those of `proposable` that are overdue, each with whether it was overdue before.
    /// `proposable` is what this replica would put in the next block if it led.
    pub fn overdue(
        &mut self,
        proposable: Vec<Item>,
        patience: Patience,
        now_ms: u64,
    ) -> Vec<(Item, bool)> {
        let (before, mut overdue) = (std::mem::take(&mut self.waits), Vec::new());
        for item in proposable {
            let (subject, goal) = match item.delivery() {
                Some(delivery) => (Subject::Lane(delivery.lane().source), delivery.range().end),
                None => (Subject::Other(item.id()), Sequence(0)),
            };
            let fresh = Wait {
                goal,
                patience: item.delivery().map_or(patience, |it| patience.with(it)),
                since_ms: now_ms,
                since_height: self.height,
                was_forwarded: false,
            };
            let mut wait = before.get(&subject).copied().unwrap_or(fresh);
            let Patience { forward_ms, complain_ms } = wait.patience;
            let allowed_ms = if wait.was_forwarded { complain_ms } else { forward_ms };
            let many_blocks = self.height.0 >= wait.since_height.0 + MAX_BLOCKS;
            if (if many_blocks { now_ms } else { self.time_ms }) >= wait.since_ms + allowed_ms {
                overdue.push((item, wait.was_forwarded));
                wait = Wait {
                    since_ms: now_ms,
                    since_height: self.height,
                    was_forwarded: true,
                    ..wait
                };
            }
            self.waits.entry(subject).or_insert(wait);
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidewater_proof::{Submission, testing::Testnet};

    use super::*;

    /// The first two steps against a leader whose blocks come 20 ms apart, while the follower holds
    /// messages 0 to 100. `block` gives each one's time, its delivery and the cursor after it.
    fn steps(block: fn(u64) -> (u64, Range<u64>, u64)) -> Vec<(u64, bool)> {
        let mut source = Testnet::new(4, 2).source(LedgerId(1));
        (0..100).for_each(|_| _ = source.send(LedgerId(0), b""));
        let checkpoint = source.cut().checkpoint();
        let held = source.delivery(&checkpoint, LedgerId(0), 0..100);
        let item = |range| {
            let excerpt = source.excerpt(LedgerId(0), range, 100);
            Item::from(Submission::Delivery(tidewater_proof::Delivery { excerpt, ..held.clone() }))
        };
        let (mut monitor, mut steps) = (InclusionMonitor::default(), Vec::new());
        for height in 1..90 {
            let (time_ms, range, cursor) = block(height);
            let items = vec![item(range)];
            let block = Block { height: Height(height), time_ms, items, ..Block::default() };
            monitor.on_block(0, &block, &[0, cursor]);
            let patience = Patience { forward_ms: 50, complain_ms: 100 };
            let overdue = monitor.overdue(vec![item(0..100)], patience, 20 * height);
            steps.extend(overdue.into_iter().map(|(_, again)| (height, again)));
        }
        steps.into_iter().take(2).collect()
    }

    #[test]
    fn a_leader_that_applies_one_message_a_block_is_sent_the_delivery_and_then_blamed() {
        assert_eq!(steps(|height| (20 * height, 0..height, height)), [(4, false), (9, true)]);
    }

    #[test]
    fn a_leader_is_not_blamed_for_a_lane_that_is_short_of_fuel() {
        assert_eq!(steps(|height| (20 * height, 0..100, height)), []);
    }

    #[test]
    fn a_leader_cannot_escape_blame_by_holding_its_time_still() {
        assert_eq!(steps(|_| (0, 50..51, 0)), [(33, false), (65, true)]);
    }
}
