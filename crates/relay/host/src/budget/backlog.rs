//! The backlog of an outbound lane: the cost of the messages that its destination has not confirmed,
//! and that the source's disk must therefore keep (ledger.md, "Outages").

use std::collections::VecDeque;

use tidewater_protocol::{Budget, Decode, DecodeError, Encode, Reader};

use super::{Cost, Window, fair_queue::burst};

/// Until governors set a lane's share of disk, that is this many seconds of its budget.
pub const BACKLOG_S: u64 = 2048;
/// Calls may queue for this many seconds of a fuel budget, up to [`USUAL_CALLS`].
const CALLS_S: u64 = 64;
/// Payments wait behind calls, and a destination burns this much for each of five lanes in 1.3 to 2.6 s
/// of processor time. The rest of the promised ten seconds is slack for a slow or busy machine.
const USUAL_CALLS: u64 = 160_000_000;
/// The seconds for the fuel that governors grant beyond the default, which they do for honest calls.
const RAISED_CALLS_S: u64 = 600;
/// A full backlog is counted in about this many chunks.
pub(crate) const BACKLOG_CHUNKS: u64 = 256;
/// Further refunds are added to the last chunk.
const MAX_CHUNKS: usize = 2 * BACKLOG_CHUNKS as usize;
/// The first tag of the current layout. An earlier release stored only `is_full` in that byte.
const LAYOUT: u8 = 2;

/// An upper bound on a lane's backlog, accurate to within one chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The lane's size at the end of each chunk, and the chunk's cost. Oldest first.
    chunks: VecDeque<(u64, Cost)>,
    is_full: bool,
    /// The share of disk that the governors have set, in bytes of cost. In the ledger's own entry, it
    /// is that of every lane which has none.
    pub(crate) share: Option<u64>,
    pub(crate) window: Window,
}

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
        let raised = budget.fuel_per_s.saturating_sub(Budget::default().fuel_per_s);
        let most = USUAL_CALLS.min(budget.fuel_per_s * CALLS_S) + raised * RAISED_CALLS_S;
        // Each byte that waits makes room for one unit of fuel, which is more than ordinary traffic has.
        let Cost { bytes, fuel } = self.window.used();
        // Even the smallest budget admits a burst.
        fuel.saturating_sub(bytes) > most.max(burst(budget.fuel_per_s, Cost::LARGEST.fuel))
    }

    /// [`Self::is_full_of_calls`] as earlier releases decided it. Only the replay of their blocks needs this.
    pub(crate) fn was_full_of_calls(&self, budget: Budget) -> bool {
        let (default_per_s, raised_s) = (8_000_000, 320);
        let usual = budget.fuel_per_s.min(default_per_s);
        let most = usual * CALLS_S + (budget.fuel_per_s - usual) * raised_s;
        self.total().fuel > most.max(burst(budget.fuel_per_s, Cost::LARGEST.fuel))
    }

    pub(crate) fn total(&self) -> Cost {
        self.chunks.iter().fold(Cost::default(), |total, (_, cost)| total + *cost)
    }

    /// Records that messages of this `cost` have brought the lane to `size`. They join the last chunk
    /// unless that exceeds `chunk`.
    pub(crate) fn on_sent(&mut self, cost: Cost, size: u64, chunk: Cost) {
        if cost != Cost::default() {
            let is_last = self.chunks.len() >= MAX_CHUNKS;
            match self.chunks.back_mut().filter(|(_, held)| is_last || !held.exceeds(chunk)) {
                Some(last) => *last = (size, last.1 + cost),
                None => self.chunks.push_back((size, cost)),
            }
        }
    }

    /// Records that the first `count` messages are confirmed, and compares the rest with `share`.
    pub(crate) fn on_confirmed(&mut self, count: u64, share: Cost) {
        while self.chunks.pop_front_if(|(end, _)| *end <= count).is_some() {}
        self.is_full = self.total().exceeds(share);
    }
}

impl Encode for Backlog {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.chunks, LAYOUT + u8::from(self.is_full), self.share, &self.window).encode(out);
    }
}

impl Decode for Backlog {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (chunks, tag): (_, u8) = reader.read()?;
        let (share, window) = match tag {
            ..LAYOUT => Default::default(),
            LAYOUT..=3 => reader.read()?,
            _ => return Err(DecodeError::UnknownTag(tag)),
        };
        Ok(Self { chunks, is_full: tag % 2 == 1, share, window })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_calls_of_ordinary_traffic_queue_for_hours_and_calls_alone_for_fifteen_seconds() {
        let seconds_until_full = |each: Cost| {
            let mut backlog = Backlog::default();
            (1..36_000).find(|second| {
                backlog.window.on_sent(each, *second, each);
                backlog.is_full_of_calls(Budget::default())
            })
        };
        assert_eq!(seconds_until_full(Cost { bytes: 10_900_000, fuel: 10_000_000 }), None);
        assert_eq!(seconds_until_full(Cost { bytes: 750_000, fuel: 12_000_000 }), Some(15));
    }

    #[test]
    fn a_tiny_budget_and_a_refund_in_every_block_do_not_lengthen_the_count() {
        let (mut backlog, share) = (Backlog::default(), Cost { bytes: BACKLOG_S, fuel: BACKLOG_S });
        for size in 1..5000 {
            backlog.on_sent(Cost { bytes: 192, fuel: 0 }, size, share.scaled(1, BACKLOG_CHUNKS));
            backlog.on_confirmed(0, share);
        }
        assert!(backlog.is_full() && backlog.chunks.len() <= 1024, "{}", backlog.chunks.len());
        backlog.on_confirmed(4999, share);
        assert!(!backlog.is_full());
    }
}
