//! How much fuel inbound calls may burn in a block: token buckets that fill with block time.
//!
//! Each source has a bucket of its own, so a costly lane cannot take another's share. What a full
//! bucket cannot hold goes to a spare one, on which any source may draw. Sources limit what they send
//! to far less than this. The budget matters when a backlog drains or a source is dishonest.
//!
//! Each message also brings a little fuel of its own, for its block only. So a backlog of ordinary
//! traffic drains as fast as it can be delivered, and only a lane that is mostly calls waits for fuel.

use tidewater_proof::{LedgerId, canonical};

/// For all sources together. A plain loop burns this in under half a millisecond.
const FUEL_PER_MS: u64 = 200_000;
/// What the sources' own buckets hold together.
const OWN_CAPACITY: u64 = 4_000_000;
/// What the spare bucket holds. With the above, about 20 ms of a plain loop.
const SPARE_CAPACITY: u64 = 6_000_000;
/// What each message brings: enough if one in fourteen is a call to the example contract.
const FUEL_PER_MESSAGE: u64 = 256;
/// What one source's messages can bring in a block.
const MOST_FROM_MESSAGES: u64 = 16_000_000;

/// What one source has done in the block that is executing.
#[derive(Clone, Copy, Default)]
pub(crate) struct SourceUsage {
    pub messages: u64,
    /// How much of the fuel that they brought is burned.
    spent: u64,
    has_called: bool,
}

impl SourceUsage {
    fn credit(&self) -> u64 {
        (self.messages * FUEL_PER_MESSAGE).min(MOST_FROM_MESSAGES) - self.spent
    }
}

#[derive(Clone)]
pub(crate) struct FuelBudget {
    /// By source. The ledger's own is never drawn on, so its share becomes spare.
    own: Vec<u64>,
    spare: u64,
}

canonical!(struct FuelBudget { own, spare });

impl FuelBudget {
    pub fn new(ledgers: usize) -> Self {
        Self { own: vec![0; ledgers], spare: 0 }
    }

    pub fn ledgers(&self) -> usize {
        self.own.len()
    }

    /// Lets `ms` of block time pass.
    pub fn refill(&mut self, ms: u64) {
        let sources = self.own.len() as u64;
        let (share, capacity) = (ms.min(1000) * FUEL_PER_MS / sources, OWN_CAPACITY / sources);
        for own in &mut self.own {
            let filled = own.saturating_add(share);
            *own = filled.min(capacity);
            self.spare = self.spare.saturating_add(filled - *own).min(SPARE_CAPACITY);
        }
    }

    /// Whether the source's next message may be applied. Its first call in a block always may.
    pub fn allows(&self, source: LedgerId, usage: &SourceUsage) -> bool {
        !usage.has_called || usage.credit() > 0 || self.own[source.index()] > 0 || self.spare > 0
    }

    /// A call that has begun runs to its end, so it may burn more than is left.
    pub fn burn(&mut self, source: LedgerId, usage: &mut SourceUsage, fuel: u64) {
        let covered = fuel.min(usage.credit());
        (usage.spent, usage.has_called) = (usage.spent + covered, true);
        let fuel = fuel - covered;
        let own = &mut self.own[source.index()];
        self.spare = self.spare.saturating_sub(fuel.saturating_sub(*own));
        *own = own.saturating_sub(fuel);
    }
}
