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

/// The fuel used so far in one block.
pub struct BlockFuel {
    by_source: Vec<u64>,
    total: u64,
}

impl BlockFuel {
    /// The count for an empty block, in a network of this many ledgers.
    pub fn new(ledgers: usize) -> Self {
        Self { by_source: vec![0; ledgers], total: 0 }
    }

    /// The fuel that `source` may still use. `None` if it has already exceeded its limit.
    #[inline]
    pub fn room(&self, source: LedgerId) -> Option<u64> {
        RESERVED_FUEL
            .checked_sub(self.by_source[source.index()])
            .max(SHARED_FUEL.checked_sub(self.total))
    }

    /// The most that a leader gives any one source, if the sources have these `demands`: the max-min
    /// fair share. Otherwise the last lane would wait until all the others have drained.
    pub fn fair_share(mut demands: Vec<u64>) -> u64 {
        demands.sort_unstable();
        let mut left = SHARED_FUEL;
        for (rivals, demand) in (1..=demands.len() as u64).rev().zip(demands) {
            if demand > left / rivals {
                return RESERVED_FUEL.max(left / rivals);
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
