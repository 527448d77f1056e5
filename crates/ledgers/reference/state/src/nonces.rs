//! The set of nonces that one account has used, stored as ranges.
//!
//! Each nonce is used at most once, in any order. When an account has too many gaps (at most
//! [`MAX_GAPS`]), the lowest is retired: its nonces count as used for ever. The ledger retires only
//! a gap that is at least [`GAP_LIFETIME_MS`] old.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tidewater_protocol::Era;

/// The nonces of the restored eras begin here: above any time in microseconds, and far enough below
/// 2^53 that JavaScript can hold those of 4,095 eras.
pub(crate) const FIRST_NONCE: u64 = 1 << 52;
pub(crate) const NONCES_PER_ERA: u64 = 1 << 40;
/// Later eras share this one's nonces, so that all stay below 2^62.
pub(crate) const LAST_ERA: u64 = 1 << 21;

/// The nonces of the eras that earlier releases' restores began. They stay reserved on every ledger: a
/// receipt does not say whether its ledger was restored, so [`restored_era_of`] reads that from its nonce.
pub(crate) const RESERVED_NONCES: Range<u64> =
    FIRST_NONCE + NONCES_PER_ERA..FIRST_NONCE + (LAST_ERA + 1) * NONCES_PER_ERA;

/// The era of the last restore before a block of `block_era` that used `nonce`, or 0 if there was none.
pub fn restored_era_of(nonce: u64, block_era: Era) -> Era {
    let era = Era(nonce.saturating_sub(FIRST_NONCE) / NONCES_PER_ERA);
    if era <= block_era { era } else { Era(0) }
}

/// The most ranges of unused nonces that an account may have below its greatest used nonce.
pub const MAX_GAPS: usize = 16_384;
/// The minimum age at which a gap is retired. Until then its transactions may only be waiting for a
/// budget.
pub const GAP_LIFETIME_MS: u64 = 600_000;

/// Nonces from here on work, but are never suggested. Otherwise one that a lying gateway had a client
/// sign would leave the account with no next nonce.
const NEXT_NONCE_LIMIT: u64 = 1 << 62;

/// A range of used nonces with a gap below it.
#[derive(Clone, Copy, Debug)]
struct UsedRange {
    end: u64,
    /// The time at which the range's first nonce was used.
    since_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Nonces {
    /// Every nonce below this one is used.
    floor: u64,
    /// The used ranges above the floor, by their start. No two are adjacent. Most accounts have
    /// none.
    ranges: Option<Arc<BTreeMap<u64, UsedRange>>>,
}

impl Nonces {
    /// Whether `nonce` is used. `u64::MAX` always is, so that every range's end fits in 64 bits.
    pub fn is_used(&self, nonce: u64) -> bool {
        let below = self.ranges.as_ref().and_then(|ranges| ranges.range(..=nonce).next_back());
        nonce < self.floor || nonce == u64::MAX || below.is_some_and(|(_, it)| nonce < it.end)
    }

    /// The nonce after the greatest used one, whether or not it may be suggested.
    pub fn end(&self) -> u64 {
        let last = self.ranges.as_ref().and_then(|ranges| ranges.last_key_value());
        last.map_or(self.floor, |(_, it)| it.end)
    }

    /// The nonce after the greatest used one below [`NEXT_NONCE_LIMIT`], on a ledger that was never
    /// restored. It is not among the [`RESERVED_NONCES`], which an earlier release's blocks may have used.
    pub fn next(&self) -> u64 {
        if RESERVED_NONCES.contains(&self.floor) {
            return self.next_within(RESERVED_NONCES.end..NEXT_NONCE_LIMIT);
        }
        let is_usable = |end: &u64| *end < NEXT_NONCE_LIMIT && !RESERVED_NONCES.contains(end);
        let ranges = self.ranges.iter().flat_map(|ranges| ranges.range(..NEXT_NONCE_LIMIT));
        ranges.map(|(_, it)| it.end).rfind(is_usable).unwrap_or(self.floor)
    }

    /// The nonce after the greatest used one among `valid`, or else the first of those.
    pub fn next_within(&self, valid: Range<u64>) -> u64 {
        let ranges = self.ranges.iter().flat_map(|ranges| ranges.range(..valid.end));
        let end = ranges.map(|(_, it)| it.end).rfind(|end| *end < valid.end);
        end.unwrap_or(self.floor).max(valid.start)
    }

    /// Whether every gap below `nonce` is closed.
    pub fn has_retired(&self, nonce: u64) -> bool {
        self.floor >= nonce
    }

    /// The number of ranges of unused nonces below the greatest used one.
    pub fn gaps(&self) -> usize {
        self.ranges.as_ref().map_or(0, |ranges| ranges.len())
    }

    /// Whether using `nonce`, which is unused, would leave one more gap.
    pub fn opens_gap(&self, nonce: u64) -> bool {
        let precedes_range =
            || self.ranges.as_ref().is_some_and(|it| it.contains_key(&(nonce + 1)));
        nonce > self.floor && !self.is_used(nonce - 1) && !precedes_range()
    }

    /// The time at which each gap was opened, lowest gap first.
    pub fn gap_times_ms(&self) -> impl Iterator<Item = u64> {
        self.ranges.iter().flat_map(|ranges| ranges.values()).map(|it| it.since_ms)
    }

    /// Marks `unused`, which overlaps nothing that is used, as used at `time_ms`.
    pub fn mark(&mut self, unused: Range<u64>, max_gaps: usize, time_ms: u64) {
        if self.ranges.is_none() && unused.start == self.floor {
            self.floor = unused.end;
            return;
        }
        let ranges = Arc::make_mut(self.ranges.get_or_insert_default());
        let end = ranges.remove(&unused.end).map_or(unused.end, |it| it.end);
        match ranges.range_mut(..unused.start).next_back() {
            Some((_, before)) if before.end == unused.start => before.end = end,
            _ if unused.start == self.floor => self.floor = end,
            _ => _ = ranges.insert(unused.start, UsedRange { end, since_ms: time_ms }),
        }
        if ranges.len() > max_gaps.min(MAX_GAPS) {
            self.floor = ranges.pop_first().map_or(self.floor, |(_, it)| it.end);
        }
        if ranges.is_empty() {
            self.ranges = None;
        }
    }

    /// The used nonces, in order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let ranges = self.ranges.iter().flat_map(|ranges| ranges.iter());
        let floor = (self.floor > 0).then_some(0..self.floor);
        floor.into_iter().chain(ranges.map(|(start, it)| *start..it.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn ranges_behave_like_a_plain_set(arrivals in prop::collection::vec(0..48u64, 0..120)) {
            let (mut nonces, mut used) = (Nonces::default(), BTreeSet::new());
            for nonce in arrivals {
                prop_assert_eq!(nonces.is_used(nonce), !used.insert(nonce));
                if !nonces.is_used(nonce) {
                    let (opens_gap, before) = (nonces.opens_gap(nonce), nonces.gaps());
                    nonces.mark(nonce..nonce + 1, MAX_GAPS, 0);
                    prop_assert_eq!(opens_gap, nonces.gaps() > before);
                }
                prop_assert!(nonces.ranges().flatten().eq(used.iter().copied()));
                prop_assert_eq!(Some(nonces.next() - 1), used.last().copied());
            }
        }
    }

    #[test]
    fn no_nonce_leaves_an_account_without_a_next_one() {
        let mut nonces = Nonces::default();
        for nonce in [0, 5, NEXT_NONCE_LIMIT - 1, u64::MAX - 1] {
            nonces.mark(nonce..nonce + 1, MAX_GAPS, 0);
        }
        assert_eq!(nonces.next(), 6);
    }

    #[test]
    fn no_reserved_nonce_is_suggested_even_after_one_was_used() {
        let (mut nonces, used) = (Nonces::default(), RESERVED_NONCES.start);
        nonces.mark(used..used + 1, MAX_GAPS, 0);
        assert_eq!(nonces.next(), 0);
        nonces.mark(used + 2..used + 3, 1, 0);
        assert_eq!(nonces.next(), RESERVED_NONCES.end);
    }

    #[test]
    fn too_many_gaps_retire_the_lowest_and_free_no_used_nonce() {
        let mut nonces = Nonces::default();
        let odd = || (0..=MAX_GAPS as u64).map(|i| 2 * i + 1);
        odd().for_each(|nonce| nonces.mark(nonce..nonce + 1, MAX_GAPS, 0));
        assert!(nonces.is_used(0) && !nonces.is_used(2));
        assert!(odd().all(|nonce| nonces.is_used(nonce)));
        assert_eq!(nonces.ranges().count(), MAX_GAPS + 1);
    }
}
