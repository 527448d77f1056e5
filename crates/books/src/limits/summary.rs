//! One lane's limits as a ledger reports them, without the held transfers themselves.

use tidewater_proof::{LedgerId, Pause, Rate, canonical};

use super::AssetLimits;

/// The state of the limits on one inbound lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneSummary {
    /// The ledger that sends on it.
    pub source: LedgerId,
    /// Why it is paused, if it is.
    pub pause: Option<Pause>,
    /// How many transfers may be held.
    pub max_held: u32,
    /// The number that the governors' next order must have.
    pub next_order: u64,
    /// By asset.
    pub assets: Vec<AssetSummary>,
}

canonical!(struct LaneSummary { source, pause, max_held, next_order, assets });

/// The state of the limits on one asset of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssetSummary {
    /// All that was credited from the source, less all that was debited here and sent to it.
    pub position: i128,
    /// The highest position that a credit may lead to.
    pub cap: u128,
    /// The rate limit.
    pub rate: Rate,
    /// What the rate limit allows now.
    pub available: u128,
    /// How many transfers are held.
    pub held: u32,
    /// Their total amount.
    pub held_amount: u128,
}

canonical!(struct AssetSummary { position, cap, rate, available, held, held_amount });

impl From<&AssetLimits> for AssetSummary {
    fn from(asset: &AssetLimits) -> Self {
        Self {
            position: asset.position(),
            cap: asset.cap(),
            rate: asset.rate(),
            available: asset.available(),
            held: asset.held().len() as u32,
            held_amount: asset.held().iter().map(|held| held.amount).fold(0, u128::saturating_add),
        }
    }
}
