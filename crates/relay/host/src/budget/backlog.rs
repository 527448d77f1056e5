//! The backlog of an outbound lane: the cost of the messages that are not yet acknowledged.

use std::collections::VecDeque;

use tidewater_protocol::{Budget, canonical};

use super::{Cost, fair_queue::burst};

/// A lane's backlog holds this many seconds of its budget, so no user can fill it in a shorter
/// outage.
pub const BACKLOG_S: u64 = 2048;
/// Calls may queue for this many seconds of a fuel budget, up to the default one. Payments wait
/// behind them, and a destination burns that much for each of five lanes in 4 to 8 s.
const CALLS_S: u64 = 64;
/// The same for the fuel that governors grant beyond the default, which they do for honest calls. A
/// budget of four times those then holds them for ten minutes, from twice the default on.
const RAISED_CALLS_S: u64 = 320;
/// The backlog is counted in chunks of about this many seconds of the budget.
const CHUNK_S: u64 = 8;
/// Twice the chunks of a full backlog. Further refunds are added to the last chunk.
const MAX_CHUNKS: usize = 2 * (BACKLOG_S / CHUNK_S) as usize;

/// The windows of all lanes into a connector ledger together hold this many seconds of one lane's
/// budget. With the default that is 131,000 messages, which a database applies in about six seconds.
const WINDOW_S: u64 = 12;
/// The least window, so that a lane among very many still moves.
const MIN_WINDOW_BYTES: u64 = 1 << 20;
/// A lane with a window is counted in about this many chunks for each.
const WINDOW_CHUNKS: u64 = 32;

/// The bytes of cost that may be unacknowledged on each of so many `lanes` into a connector ledger.
pub(crate) fn window_bytes(budget: Budget, lanes: usize) -> u64 {
    (budget.bytes_per_s * WINDOW_S / lanes.max(1) as u64).max(MIN_WINDOW_BYTES)
}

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

    /// An upper bound on the bytes of cost of the messages from number `first` on.
    pub(crate) fn bytes_from(&self, first: u64) -> u64 {
        let later = self.chunks.iter().rev().take_while(|(end, _)| *end > first);
        later.fold(0, |total, (_, cost)| total.saturating_add(cost.bytes))
    }

    /// Whether the lane holds so much fuel that further calls must wait, while all else may be sent.
    pub fn is_full_of_calls(&self, budget: Budget) -> bool {
        let usual = budget.fuel_per_s.min(Budget::default().fuel_per_s);
        let most = usual * CALLS_S + (budget.fuel_per_s - usual) * RAISED_CALLS_S;
        // Even the smallest budget admits a burst.
        self.total().fuel > most.max(burst(budget.fuel_per_s, Cost::LARGEST.fuel))
    }

    fn total(&self) -> Cost {
        self.chunks.iter().fold(Cost::default(), |total, (_, cost)| total + *cost)
    }

    /// Records that new messages of this `cost` have brought the lane to `size` messages, of which
    /// `acknowledged` are acknowledged. `window` is the lane's, in bytes, if it has one.
    pub fn update(
        &mut self,
        cost: Cost,
        size: u64,
        acknowledged: u64,
        budget: Budget,
        window: Option<u64>,
    ) {
        if cost != Cost::default() {
            let mut chunk = Cost::of_seconds(budget, CHUNK_S);
            chunk.bytes = window.map_or(chunk.bytes, |it| chunk.bytes.min(it / WINDOW_CHUNKS));
            let is_last = self.chunks.len() >= MAX_CHUNKS;
            match self.chunks.back_mut().filter(|(_, held)| is_last || !held.exceeds(chunk)) {
                Some(last) => *last = (size, last.1 + cost),
                None => self.chunks.push_back((size, cost)),
            }
        }
        while self.chunks.pop_front_if(|(end, _)| *end <= acknowledged).is_some() {}
        self.is_full = self.total().exceeds(Cost::of_seconds(budget, BACKLOG_S));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tiny_budget_and_a_refund_in_every_block_do_not_lengthen_the_count() {
        let (mut backlog, budget) = (Backlog::default(), Budget { bytes_per_s: 1, fuel_per_s: 1 });
        (1..5000)
            .for_each(|size| backlog.update(Cost { bytes: 192, fuel: 0 }, size, 0, budget, None));
        assert!(backlog.is_full() && backlog.chunks.len() <= 1024, "{}", backlog.chunks.len());
        backlog.update(Cost::default(), 4999, 4999, budget, None);
        assert!(!backlog.is_full());
    }
}
