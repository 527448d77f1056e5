//! A summary of one lane's limits, as a ledger reports it to clients.

use tidewater_protocol::{Budget, Era, LedgerId, Pause, canonical};

use super::AssetLimits;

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
    /// Whether the governors have ordered that no outage lifts the lane's window.
    pub always_binds: bool,
    /// What waits here for the source. If the source is the ledger itself, it has the default share.
    pub reverse_queue: QueueSummary,
    /// The limits by asset. Empty if the source is the ledger itself.
    pub assets: Vec<AssetLimits>,
}

canonical!(struct LaneSummary {
    source, pause, next_order, budget, always_binds, reverse_queue, assets
});

/// An outbound lane's use of its share of disk, in bytes of cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueSummary {
    /// The messages that the destination has not acknowledged.
    pub queued_bytes: u64,
    /// The most that may wait.
    pub share_bytes: u64,
}

canonical!(struct QueueSummary { queued_bytes, share_bytes });

impl LaneSummary {
    /// The era that the destination's last restore began, or 0. Its orders' numbers show that.
    pub fn restored_era(&self) -> Era {
        Era(self.next_order / super::inbound::ORDERS_PER_ERA)
    }
}
