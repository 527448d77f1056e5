//! The network file's `[parameters]`, and their defaults.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use tidewater_protocol::Budget;

/// The rules that every ledger of a network follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Parameters {
    /// What each genesis account holds of each asset.
    pub opening_balance: u64,
    /// How many unacknowledged messages a lane may hold.
    pub lane_limit: u64,
    /// The time between a busy ledger's checkpoints. A shorter one costs more processor time.
    /// No rule depends on it, so replicas may differ in it.
    pub checkpoint_ms: NonZeroU64,
    /// The least block time from one snapshot to the next.
    pub snapshot_ms: u64,
    /// The bytes of lasting state that each ledger holds beyond its genesis.
    pub state_bytes: u64,
    /// The most of them that a genesis account and all that it creates may hold without a grant.
    pub state_quota: u64,
    /// How far a source's clock may be ahead of a destination's before deliveries have to wait,
    /// unless the source's entry gives its own value.
    pub max_clock_skew_ms: u64,
    /// How long a recovery is pending on a ledger that no evidence has frozen, in milliseconds.
    pub recovery_delay_ms: u64,
    /// The limits with which every lane and asset starts.
    pub limits: InitialLimits,
    /// The fewest validators in a committee. The default is 3f + 1, for the genesis committee's f.
    pub min_committee: Option<u16>,
    /// How long a validator that has left the committee keeps its key for ledgers that have not
    /// handed over.
    pub handover_deadline_ms: u64,
}

/// The limits with which every lane and asset starts (docs/operating/limits.md).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct InitialLimits {
    /// The cap: the highest position with one source that a credit may lead to.
    pub cap: u64,
    /// The bytes a second that a ledger accepts from each source, and from its own users.
    pub bytes_per_s: u64,
    /// The fuel a second that a ledger accepts from each source, and from its own users.
    pub fuel_per_s: u64,
}

impl Default for InitialLimits {
    fn default() -> Self {
        let Budget { bytes_per_s, fuel_per_s } = Budget::default();
        Self { cap: 1_000_000_000_000, bytes_per_s, fuel_per_s }
    }
}

impl InitialLimits {
    /// Returns the two rates as a budget.
    pub fn budget(&self) -> Budget {
        Budget { bytes_per_s: self.bytes_per_s, fuel_per_s: self.fuel_per_s }
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            opening_balance: 1_000_000_000_000,
            lane_limit: 32_000_000,
            checkpoint_ms: NonZeroU64::new(40).expect("it is not zero"),
            snapshot_ms: 20_000,
            state_bytes: 2 << 30,
            state_quota: 4 << 20,
            max_clock_skew_ms: 2000,
            recovery_delay_ms: 24 * 3_600_000,
            limits: InitialLimits::default(),
            min_committee: None,
            handover_deadline_ms: 7 * 24 * 3_600_000,
        }
    }
}
