//! How much fuel one block's inbound calls may burn, so that no block takes long to execute.
//!
//! It is no rate: a backlog takes as many blocks as it needs, as fast as they can be made. A leader
//! counts fuel as granted, and proposes only what fits. Execution counts it as burned, so it stops
//! within a delivery only in a faulty leader's block.

use tidewater_protocol::LedgerId;

/// For all sources together. The worst contract burns it in about 0.15 s, and a block that is full
/// of ordinary messages grants less.
const SHARED_FUEL: u64 = 48_000_000;
/// What each source may burn whatever the others have, so that a costly lane holds up no other.
const RESERVED_FUEL: u64 = 4_000_000;

/// The fuel of one block so far.
pub struct BlockFuel {
    by_source: Vec<u64>,
    total: u64,
}

impl BlockFuel {
    /// An empty block, on one of so many ledgers.
    pub fn new(ledgers: usize) -> Self {
        Self { by_source: vec![0; ledgers], total: 0 }
    }

    /// How much more `source` may have. `None` if it has had more than that already.
    #[inline]
    pub fn room(&self, source: LedgerId) -> Option<u64> {
        RESERVED_FUEL
            .checked_sub(self.by_source[source.index()])
            .max(SHARED_FUEL.checked_sub(self.total))
    }

    /// Counts fuel from `source`.
    pub fn add(&mut self, source: LedgerId, fuel: u64) {
        self.by_source[source.index()] += fuel;
        self.total += fuel;
    }

    pub(super) fn of(&self, source: LedgerId) -> u64 {
        self.by_source[source.index()]
    }
}
