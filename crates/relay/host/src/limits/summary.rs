//! A summary of one lane's limits, as a ledger reports it to clients.

use tidewater_protocol::{Budget, Era, LedgerId, Pause, canonical};

use super::AssetLimits;
use crate::Loss;

/// The state of the limits on one inbound lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneSummary {
    /// The lane's source.
    pub source: LedgerId,
    /// Why the lane is paused, if it is.
    pub pause: Option<Pause>,
    /// The number that the governors' next order must have.
    pub next_order: u64,
    /// The budget that the ledger grants the source.
    pub budget: Budget,
    /// The limits by asset. Empty if the source is the ledger itself.
    pub assets: Vec<AssetLimits>,
    /// What the reverse lane has lost, while both lanes wait for their reconciliation.
    pub loss: Option<Loss>,
}

canonical!(struct LaneSummary { source, pause, next_order, budget, assets, loss });

impl LaneSummary {
    /// The era that the destination's last restore began, or 0. Its orders' numbers show that.
    pub fn restored_era(&self) -> Era {
        Era(self.next_order / super::inbound::ORDERS_PER_ERA)
    }
}
