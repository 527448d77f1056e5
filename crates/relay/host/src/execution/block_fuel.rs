//! The limit on the fuel that one block's inbound calls may burn, which bounds the block's
//! execution time.
//!
//! This is not a rate limit: a backlog takes as many blocks as it needs, as fast as they can be
//! made. A leader counts the fuel granted, and proposes only what fits. Execution counts the fuel
//! burned, so it stops within a delivery only in a faulty leader's block.

use tidewater_protocol::LedgerId;

/// The fuel for all sources together. The worst contract burns it in about 0.15 s, and a block full
/// of ordinary messages grants less.
const SHARED_FUEL: u64 = 48_000_000;
/// The fuel that each source may burn regardless of the others, so that a costly lane delays no
/// other.
const RESERVED_FUEL: u64 = 4_000_000;
/// The fuel of all sources at which their reserves end too, so that a faulty leader cannot spend one for
/// each of a hundred. An honest leader grants no more: the shared fuel once to the sources that are
/// within their fair share, and once to the others.
const MOST_FUEL: u64 = 2 * SHARED_FUEL;

/// The fuel used so far in one block.
pub struct BlockFuel {
    by_source: Vec<u64>,
    total: u64,
    most: u64,
}

impl BlockFuel {
    /// The fuel from which a block counts as part of a backlog. Fair shares are rounded down to whole
    /// calls, so a full block grants less than all the shared fuel.
    pub const BACKLOG: u64 = SHARED_FUEL / 2;

    /// The count for an empty block, in a network of this many ledgers.
    pub fn new(ledgers: usize) -> Self {
        Self { by_source: vec![0; ledgers], total: 0, most: MOST_FUEL }
    }

    /// The same for a block of an earlier release, in which the reserves never ended.
    pub(crate) fn of_earlier_release(ledgers: usize) -> Self {
        Self { most: u64::MAX, ..Self::new(ledgers) }
    }

    /// The fuel that `source` may still use. `None` if it has already exceeded its limit.
    #[inline]
    pub fn room(&self, source: LedgerId) -> Option<u64> {
        RESERVED_FUEL
            .checked_sub(self.by_source[source.index()])
            .filter(|_| self.total <= self.most)
            .max(SHARED_FUEL.checked_sub(self.total))
    }

    /// The fuel that a leader still gives `source`, which has this `demand`. Without the fair `share`,
    /// the last lane would wait until all the others have drained.
    ///
    /// Among many sources a share may be too small for one call. Those that want more then get
    /// the reserved fuel each while the shared fuel lasts, so a block's time does not grow with their number.
    pub fn fair_room(&self, source: LedgerId, demand: u64, share: u64) -> Option<u64> {
        let left = if demand > share { SHARED_FUEL.saturating_sub(self.total) } else { u64::MAX };
        self.room(source).min(share.max(RESERVED_FUEL).checked_sub(self.of(source))).min(Some(left))
    }

    /// The max-min fair share of the fuel, if the sources have these `demands`.
    pub fn fair_share(mut demands: Vec<u64>) -> u64 {
        demands.sort_unstable();
        let mut left = SHARED_FUEL;
        for (rivals, demand) in (1..=demands.len() as u64).rev().zip(demands) {
            if demand > left / rivals {
                return left / rivals;
            }
            left -= demand;
        }
        SHARED_FUEL
    }

    /// Records fuel used by `source`.
    pub fn add(&mut self, source: LedgerId, fuel: u64) {
        self.by_source[source.index()] += fuel;
        self.total += fuel;
    }

    /// The fuel that all sources have used.
    pub fn total(&self) -> u64 {
        self.total
    }

    /// The fuel that `source` has used.
    pub fn of(&self, source: LedgerId) -> u64 {
        self.by_source[source.index()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: u64 = crate::body::MAX_FUEL as u64;

    fn sources() -> impl Iterator<Item = LedgerId> {
        (0..128).map(LedgerId)
    }

    #[test]
    fn a_faulty_leader_cannot_spend_a_reserve_for_each_of_many_sources() {
        let mut fuel = BlockFuel::new(128);
        for source in sources() {
            while fuel.room(source).is_some() {
                fuel.add(source, CALL);
            }
        }
        assert_eq!(fuel.total(), MOST_FUEL + CALL);
    }

    #[test]
    fn an_honest_leader_serves_every_modest_source_after_the_greedy_ones() {
        let demands =
            Vec::from_iter(sources().map(|it| if it.0 < 16 { 100 * CALL } else { CALL / 3 }));
        let (share, mut fuel) = (BlockFuel::fair_share(demands.clone()), BlockFuel::new(128));
        for (source, demand) in sources().zip(demands) {
            let granted = fuel.fair_room(source, demand, share).unwrap().min(demand);
            assert!(granted == demand || demand > share);
            fuel.add(source, granted);
        }
        assert!((SHARED_FUEL + 1..=MOST_FUEL).contains(&fuel.total()));
    }
}
