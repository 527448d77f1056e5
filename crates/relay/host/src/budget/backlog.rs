//! The backlog of an outbound lane: the cost of the messages that are not yet acknowledged.

use std::collections::VecDeque;

use tidewater_protocol::{Budget, canonical};

use super::Cost;

/// A lane's backlog holds this many seconds of its budget, so no user can fill it in a shorter
/// outage.
pub const BACKLOG_S: u64 = 2048;
/// The backlog is counted in chunks of about this many seconds of the budget.
const CHUNK_S: u64 = 8;
/// Twice the chunks of a full backlog. Further refunds are added to the last chunk.
const MAX_CHUNKS: usize = 2 * (BACKLOG_S / CHUNK_S) as usize;

/// An upper bound on a lane's backlog, accurate to within one chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The lane's size at the end of each chunk, and the chunk's cost. Oldest first.
    chunks: VecDeque<(u64, Cost)>,
    is_full: bool,
}

canonical!(struct Backlog { chunks, is_full });

impl Backlog {
    /// Whether the source may currently send only refunds and announcements.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Records that new messages of this `cost` have brought the lane to `size` messages, of which
    /// `acknowledged` are acknowledged.
    pub fn update(&mut self, cost: Cost, size: u64, acknowledged: u64, budget: Budget) {
        if cost != Cost::default() {
            let chunk = Cost::of_seconds(budget, CHUNK_S);
            let is_last = self.chunks.len() >= MAX_CHUNKS;
            match self.chunks.back_mut().filter(|(_, held)| is_last || !held.exceeds(chunk)) {
                Some(last) => *last = (size, last.1 + cost),
                None => self.chunks.push_back((size, cost)),
            }
        }
        while self.chunks.pop_front_if(|(end, _)| *end <= acknowledged).is_some() {}
        let total = self.chunks.iter().fold(Cost::default(), |total, (_, cost)| total + *cost);
        self.is_full = total.exceeds(Cost::of_seconds(budget, BACKLOG_S));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tiny_budget_and_a_refund_in_every_block_do_not_lengthen_the_count() {
        let (mut backlog, budget) = (Backlog::default(), Budget { bytes_per_s: 1, fuel_per_s: 1 });
        (1..5000).for_each(|size| backlog.update(Cost { bytes: 192, fuel: 0 }, size, 0, budget));
        assert!(backlog.is_full() && backlog.chunks.len() <= 1024, "{}", backlog.chunks.len());
        backlog.update(Cost::default(), 4999, 4999, budget);
        assert!(!backlog.is_full());
    }
}
