//! The limits on one inbound lane: each asset's cap, the budget and the governors' pause.

use tidewater_protocol::{Budget, Digest, LimitChange, Pause, canonical};

use super::{AssetLimits, LimitsConfig};
use crate::budget::Meter;

/// The limits on the lane from one source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboundLimits {
    pub(super) assets: Vec<AssetLimits>,
    /// Whether the governors have paused the lane.
    is_paused: bool,
    pub(crate) meter: Meter,
    next_order: u64,
    last_order: Digest,
}

canonical!(struct InboundLimits { assets, is_paused, meter, next_order, last_order });

impl InboundLimits {
    pub(super) fn new(config: LimitsConfig, assets: usize) -> Self {
        Self {
            assets: vec![AssetLimits::new(config.cap); assets],
            is_paused: false,
            meter: Meter::new(config.budget),
            next_order: 0,
            last_order: Digest::default(),
        }
    }

    /// The limits on a lane that begins with a join.
    pub(super) fn closed(budget: Budget) -> Self {
        Self { is_paused: true, ..Self::new(LimitsConfig { cap: 0, budget }, 0) }
    }

    /// Each asset's position and limits.
    pub fn assets(&self) -> &[AssetLimits] {
        &self.assets
    }

    /// Why the lane is paused, if it is. The ledger applies none of its messages meanwhile.
    pub fn pause(&self) -> Option<Pause> {
        let is_flooded = self.meter.is_overdrawn().then_some(Pause::OverBudget);
        self.is_paused.then_some(Pause::Governors).or(is_flooded)
    }

    /// The number that the governors' next order must have.
    pub fn next_order(&self) -> u64 {
        self.next_order
    }

    /// The digest of the governors' last order, or zeros if there was none.
    pub fn last_order(&self) -> Digest {
        self.last_order
    }

    /// Executes an order that has been checked. `order` is its digest.
    pub(super) fn execute(&mut self, change: &LimitChange, order: Digest) {
        (self.next_order, self.last_order) = (self.next_order + 1, order);
        match *change {
            LimitChange::SetCap { asset, cap } => self.assets[asset.index()].cap = cap,
            LimitChange::SetBudget(budget) => self.meter.set_budget(budget),
            LimitChange::SetShares { .. } => {}
            LimitChange::Pause => self.is_paused = true,
            LimitChange::Resume => self.is_paused = false,
            // limits.md, "Position": a pay-out is a credit. Otherwise the source could credit the
            // same value again.
            LimitChange::PayOut { asset, amount, .. } => {
                let limits = &mut self.assets[asset.index()];
                limits.suspense -= amount;
                limits.record_credit(amount);
            }
        }
    }
}
