//! A sparse index from a lane's cursor to heights, which narrows the binary search for a receipt. It
//! holds what earlier searches have read.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tidewater_protocol::{Era, Height, LedgerId};

const MAX_ENTRIES: usize = 1 << 16;

/// The adopted era and the cursor of a lane. The pair never falls from one header to the next.
pub type LanePosition = (Option<Era>, u64);

#[derive(Default)]
pub struct CursorIndex(BTreeSet<(LedgerId, LanePosition, Height)>);

impl CursorIndex {
    /// When the index is full, it first drops every second entry.
    pub fn insert(&mut self, source: LedgerId, position: LanePosition, height: Height) {
        if self.0.len() >= MAX_ENTRIES {
            self.0 = self.0.iter().copied().step_by(2).collect();
        }
        self.0.insert((source, position, height));
    }

    /// The heights among which a lane first passed a position, given that it has at `tip`.
    pub fn heights(
        &self,
        source: LedgerId,
        position: LanePosition,
        tip: Height,
    ) -> RangeInclusive<u64> {
        let key = (source, position, Height(u64::MAX));
        let height = |it: &(LedgerId, _, Height)| (it.0 == source).then_some(it.2.0);
        let below = self.0.range(..key).next_back().and_then(height);
        let above = self.0.range(key..).next().and_then(height);
        below.unwrap_or(0) + 1..=above.map_or(tip.0, |it| it.min(tip.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_is_narrowed_only_by_its_own_lane_and_in_the_order_of_eras() {
        let (mut index, at) = (CursorIndex::default(), |era, cursor| (Some(Era(era)), cursor));
        for (era, cursor, height) in [(0, 5, 10), (0, 5, 20), (0, 9, 30), (1, 2, 40)] {
            index.insert(LedgerId(1), at(era, cursor), Height(height));
        }
        let heights = |source, it, tip| index.heights(LedgerId(source), it, Height(tip));
        assert_eq!(heights(1, at(0, 4), 99), 1..=10);
        assert_eq!(heights(1, at(0, 5), 99), 21..=30);
        assert_eq!(heights(1, at(0, 5), 25), 21..=25);
        assert_eq!(heights(1, at(1, 1), 99), 31..=40);
        assert_eq!(heights(1, at(1, 5), 99), 41..=99);
        assert_eq!([0, 2].map(|it| heights(it, at(0, 5), 99)), [1..=99, 1..=99]);
    }
}
