//! Limits on the value that each other ledger can create here (docs/limits.md).
//!
//! For each source and asset there is a position with a cap. A transfer that would exceed it is
//! refused, and such a refund goes to a suspense account. The ledger that embeds this module moves
//! the balances: the module knows no accounts, does no I/O and reads no clock.

mod asset;
mod inbound;
mod summary;
mod traffic;
mod unacknowledged;

use tidewater_proof::{
    Announcement, Genesis, Lane, LedgerId, LimitChange, LimitOrder, MAX_CAP, Refusal, canonical,
};

pub use asset::AssetLimits;
pub use inbound::InboundLimits;
pub use summary::LaneSummary;
pub(crate) use unacknowledged::UnacknowledgedBytes;

/// The limits with which every lane and asset starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LimitsConfig {
    /// The highest position that a credit may lead to.
    pub cap: u128,
    /// How many bytes of messages a second one source may have applied, in the long run.
    pub bytes_per_s: u64,
}

impl Default for LimitsConfig {
    fn default() -> Self {
        Self { cap: 1_000_000_000_000, bytes_per_s: 32 << 20 }
    }
}

/// One ledger's limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    ledger: LedgerId,
    time_ms: u64,
    /// By source. The ledger's own place is never used.
    inbound: Vec<InboundLimits>,
    /// What contracts have sent, by destination.
    pub(crate) unacknowledged: Vec<UnacknowledgedBytes>,
}

canonical!(struct Limits { ledger, time_ms, inbound, unacknowledged });

impl Limits {
    /// The limits at genesis of `ledger`, one of `ledgers`.
    pub fn new(config: LimitsConfig, ledger: LedgerId, ledgers: usize, assets: u16) -> Self {
        Self {
            ledger,
            time_ms: 0,
            inbound: vec![InboundLimits::new(config, assets); ledgers],
            unacknowledged: vec![UnacknowledgedBytes::default(); ledgers],
        }
    }

    /// Whether decoded limits are for so many ledgers and assets, with caps that are valid.
    pub fn is_well_formed(&self, ledgers: usize, assets: u16) -> bool {
        let inbound = |lane: &InboundLimits| {
            lane.assets().len() == assets.into() && lane.assets().iter().all(AssetLimits::is_valid)
        };
        [self.inbound.len(), self.unacknowledged.len()] == [ledgers; 2]
            && self.inbound.iter().all(inbound)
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

    /// What is at stake with the ledger `other` in `asset`.
    ///
    /// # Panics
    /// If there is no such ledger or asset.
    #[inline]
    pub fn asset_mut(&mut self, other: LedgerId, asset: u16) -> &mut AssetLimits {
        &mut self.inbound[other.index()].assets[usize::from(asset)]
    }

    /// Takes note of a limit that `destination` has announced. `None` if it cannot be one.
    pub fn on_announcement(
        &mut self,
        destination: LedgerId,
        announcement: Announcement,
    ) -> Option<()> {
        match announcement {
            Announcement::Cap { asset, cap } => {
                let limits = self.inbound_mut(destination).assets.get_mut(usize::from(asset))?;
                (cap <= MAX_CAP).then(|| limits.announced_cap = cap)
            }
        }
    }

    /// Moves to the time of a new block, which replenishes the traffic limits.
    pub fn advance(&mut self, time_ms: u64) {
        let elapsed_ms = time_ms.saturating_sub(self.time_ms);
        self.time_ms += elapsed_ms;
        self.inbound.iter_mut().for_each(|lane| lane.replenish(elapsed_ms));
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
        let limits = |asset| lane.assets().get(usize::from(asset)).ok_or(Refusal::InvalidLimit);
        match order.change {
            LimitChange::SetCap { asset, cap } => {
                if cap > MAX_CAP || limits(asset).is_err() {
                    return Err(Refusal::InvalidLimit);
                }
            }
            // Governors can pay out only what refunds have put in.
            LimitChange::PayOut { asset, amount, .. } => {
                let suspense = limits(asset)?.suspense;
                if suspense < amount.into() {
                    return Err(Refusal::SuspenseTooLow { amount, suspense });
                }
            }
            LimitChange::Pause | LimitChange::Resume => {}
        }
        order.verify(genesis).map(|()| true)
    }

    /// Executes an order that [`check_order`](Self::check_order) has just allowed. The ledger
    /// credits a pay-out's account, and sends the change's announcement.
    pub fn execute_order(&mut self, order: &LimitOrder, genesis: &Genesis) {
        self.inbound_mut(order.lane.source).execute(&order.change, order.digest(genesis.network));
    }
}
