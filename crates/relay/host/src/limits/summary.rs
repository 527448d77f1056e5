//! One lane's limits as a ledger reports them.

use tidewater_protocol::{Budget, LedgerId, Pause, canonical};

use super::AssetLimits;

/// The state of the limits on one inbound lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneSummary {
    /// The ledger that sends on it.
    pub source: LedgerId,
    /// Why it is paused, if it is.
    pub pause: Option<Pause>,
    /// The number that the governors' next order must have.
    pub next_order: u64,
    /// What the ledger takes from that source.
    pub budget: Budget,
    /// By asset. There are none if the source is the ledger itself.
    pub assets: Vec<AssetLimits>,
}

canonical!(struct LaneSummary { source, pause, next_order, budget, assets });
