//! Limits on the value that each other ledger can create here (docs/limits.md).
//!
//! For each source and asset there is a position with a cap, and a rate limit. A credit that would
//! exceed either is held, and released first in, first out. The ledger that embeds this module moves
//! the balances: the module knows no accounts, does no I/O and reads no clock.

mod asset;
mod inbound;
mod outbound;
mod summary;
mod traffic;
mod unacknowledged;

use tidewater_proof::{Genesis, Lane, LedgerId, LimitChange, LimitOrder, Rate, Refusal, canonical};

pub use asset::{AssetLimits, HeldTransfer};
pub use inbound::InboundLimits;
pub use outbound::OutboundRate;
pub use summary::{AssetSummary, LaneSummary};
pub(crate) use unacknowledged::UnacknowledgedBytes;

/// The limits with which every lane and asset starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LimitsConfig {
    /// The highest position that a credit may lead to.
    pub cap: u128,
    /// How fast value may be credited.
    pub rate: Rate,
    /// How many transfers from one source may be held before its lane pauses.
    pub max_held: u32,
    /// How many bytes of messages a second one source may have applied, in the long run.
    pub bytes_per_s: u64,
}

impl Default for LimitsConfig {
    fn default() -> Self {
        let rate = Rate { amount: 250_000_000_000, period_ms: 600_000 };
        Self { cap: 1_000_000_000_000, rate, max_held: 10_000, bytes_per_s: 32 << 20 }
    }
}

/// One ledger's limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    ledger: LedgerId,
    time_ms: u64,
    /// By source. The ledger's own place is never used.
    inbound: Vec<InboundLimits>,
    /// By destination, and then by asset.
    outbound: Vec<Vec<OutboundRate>>,
    /// What contracts have sent, by destination.
    pub(crate) unacknowledged: Vec<UnacknowledgedBytes>,
}

canonical!(struct Limits { ledger, time_ms, inbound, outbound, unacknowledged });

impl Limits {
    /// The limits at genesis of `ledger`, one of `ledgers`.
    pub fn new(config: LimitsConfig, ledger: LedgerId, ledgers: usize, assets: u16) -> Self {
        Self {
            ledger,
            time_ms: 0,
            inbound: vec![InboundLimits::new(config, assets); ledgers],
            outbound: vec![vec![OutboundRate::new(config.rate); assets.into()]; ledgers],
            unacknowledged: vec![UnacknowledgedBytes::default(); ledgers],
        }
    }

    /// Whether decoded limits are for so many ledgers and assets, with rates that are valid.
    pub fn is_well_formed(&self, ledgers: usize, assets: u16) -> bool {
        let inbound = |lane: &InboundLimits| {
            lane.assets().len() == assets.into() && lane.assets().iter().all(AssetLimits::is_valid)
        };
        let outbound = |lane: &Vec<OutboundRate>| {
            lane.len() == assets.into() && lane.iter().all(|asset| asset.rate().is_valid())
        };
        [self.inbound.len(), self.outbound.len(), self.unacknowledged.len()] == [ledgers; 3]
            && self.inbound.iter().all(inbound)
            && self.outbound.iter().all(outbound)
    }

    /// The limits on the lane from `source`, if there is such a lane.
    pub fn inbound(&self, source: LedgerId) -> Option<&InboundLimits> {
        self.inbound.get(source.index()).filter(|_| source != self.ledger)
    }

    /// The same, to change them.
    ///
    /// # Panics
    /// If there is no such ledger.
    #[inline]
    pub fn inbound_mut(&mut self, source: LedgerId) -> &mut InboundLimits {
        &mut self.inbound[source.index()]
    }

    /// How this ledger keeps its accounts within the rate that `destination` allows for `asset`.
    pub fn outbound(&self, destination: LedgerId, asset: u16) -> Option<&OutboundRate> {
        self.outbound.get(destination.index())?.get(usize::from(asset))
    }

    /// Takes note of the rate that `destination` has announced. `None` if it cannot be one.
    pub fn set_outbound(&mut self, destination: LedgerId, asset: u16, rate: Rate) -> Option<()> {
        let outbound = self.outbound.get_mut(destination.index())?.get_mut(usize::from(asset))?;
        rate.is_valid().then(|| outbound.set_rate(rate))
    }

    /// Moves to the time of a new block, which replenishes the rate limits.
    pub fn advance(&mut self, time_ms: u64) {
        let elapsed_ms = time_ms.saturating_sub(self.time_ms);
        self.time_ms += elapsed_ms;
        self.inbound.iter_mut().for_each(|lane| lane.replenish(elapsed_ms));
        self.outbound.iter_mut().flatten().for_each(|asset| asset.advance(self.time_ms));
    }

    /// Records that `amount` was debited from `sender` and sent to `destination`. Nothing else
    /// lowers a position: in particular, returning a refused or cancelled transfer does not.
    ///
    /// # Panics
    /// If there is no such ledger or asset.
    pub fn record_debit(&mut self, destination: LedgerId, asset: u16, sender: u64, amount: u128) {
        self.outbound[destination.index()][usize::from(asset)].record(sender, amount);
        self.inbound[destination.index()].record_debit(asset, amount);
    }

    /// Whether `order` is the next for its lane, and valid. False if it is the one last executed.
    pub fn check_order(&self, order: &LimitOrder, genesis: &Genesis) -> Result<bool, Refusal> {
        let Lane { source, destination } = order.lane;
        let lane = self.inbound(source).filter(|_| destination == self.ledger);
        let lane = lane.ok_or(Refusal::WrongLane { found: order.lane })?;
        if lane.last_order() == order.digest(genesis.network) {
            return Ok(false);
        }
        // An order works only under the lane's next number, so none can be replayed.
        if order.number != lane.next_order() {
            return Err(Refusal::OrderNumber { found: order.number, expected: lane.next_order() });
        }
        if let LimitChange::Set { asset, cap, rate } = order.change
            && !(usize::from(asset) < lane.assets().len() && AssetLimits::new(cap, rate).is_valid())
        {
            return Err(Refusal::InvalidLimit);
        }
        order.verify(genesis).map(|()| true)
    }

    /// Executes `order` if [`check_order`](Self::check_order) allows it, and returns the held
    /// transfers that it cancelled or discarded.
    pub fn execute_order(
        &mut self,
        order: &LimitOrder,
        genesis: &Genesis,
    ) -> Option<Vec<HeldTransfer>> {
        (self.check_order(order, genesis) == Ok(true)).then(|| {
            let digest = order.digest(genesis.network);
            self.inbound_mut(order.lane.source).execute(&order.change, digest)
        })
    }
}
