//! How much fuel inbound calls may burn in a block: token buckets that fill with block time.
//!
//! Each source has a bucket of its own, so a costly lane cannot take another's share. What a full
//! bucket cannot hold goes to a spare one, on which any source may draw. Sources limit what they send
//! to far less than this. The budget matters when a backlog drains or a source is dishonest.
//!
//! Each message also brings a little fuel of its own, for its block only. So a backlog of ordinary
//! traffic drains as fast as it can be delivered, and only a lane that is mostly calls waits for fuel.
//!
//! A contract can pass a call's fuel on to a third ledger while it burns almost none. Another bucket
//! keeps each source to little more than an honest one can let out, or a captured source could
//! fill the lane between two others with calls that take hours to run.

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
/// How much of one source's fuel may be passed on ahead of the rate.
const FORWARDING_BURST: u64 = 16_000_000;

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
    /// By source: the fuel of calls that were passed on, which the rate has yet to pay for.
    forwarded: Vec<u64>,
}

canonical!(struct FuelBudget { own, spare, forwarded });

impl FuelBudget {
    pub fn new(ledgers: usize) -> Self {
        Self { own: vec![0; ledgers], spare: 0, forwarded: vec![0; ledgers] }
    }

    /// Whether a decoded budget is for so many ledgers.
    pub fn is_for(&self, ledgers: usize) -> bool {
        [self.own.len(), self.forwarded.len()] == [ledgers; 2]
    }

    /// Lets `ms` of block time pass. Each source may pass on `forwarded_per_s`.
    pub fn refill(&mut self, ms: u64, forwarded_per_s: u64) {
        let paid = forwarded_per_s.saturating_mul(ms) / 1000;
        self.forwarded.iter_mut().for_each(|owed| *owed = owed.saturating_sub(paid));
        let sources = self.own.len() as u64;
        let (share, capacity) = (ms.min(1000) * FUEL_PER_MS / sources, OWN_CAPACITY / sources);
        for own in &mut self.own {
            let filled = own.saturating_add(share);
            *own = filled.min(capacity);
            self.spare = self.spare.saturating_add(filled - *own).min(SPARE_CAPACITY);
        }
    }

    /// Whether the source's next message may be applied. Its first call in a block may even if there is
    /// no fuel, unless the source has passed on twice its burst.
    pub fn allows(&self, source: LedgerId, usage: &SourceUsage) -> bool {
        let forwarded = self.forwarded[source.index()];
        if !usage.has_called {
            return forwarded <= 2 * FORWARDING_BURST;
        }
        let has_fuel = usage.credit() > 0 || self.own[source.index()] > 0 || self.spare > 0;
        has_fuel && forwarded <= FORWARDING_BURST
    }

    /// Whether so much more of the source's fuel can be passed on without making its lane wait.
    pub fn may_forward(&self, source: LedgerId, fuel: u64) -> bool {
        self.forwarded[source.index()] + fuel <= FORWARDING_BURST
    }

    /// Records that a call from `source`, which was granted `fuel`, sent a message to a third ledger.
    pub fn forward(&mut self, source: LedgerId, fuel: u64) {
        self.forwarded[source.index()] += fuel;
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
