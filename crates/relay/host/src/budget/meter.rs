//! The destination's check that a source stays within its budget: one token bucket for bytes, and
//! one for fuel.
//!
//! The buckets refill at the budget's rate, and with the refunds and replies that this ledger's own
//! messages have paid for. They hold more than a full backlog in each direction, so an honest
//! source never empties them, and its backlog is applied at full speed.

use tidewater_protocol::{Budget, canonical};

use super::{BACKLOG_S, Cost, fair_queue::burst};

/// The allowance for clock skew and for an announcement in flight, in seconds of the budget.
const SLACK_S: u64 = 256;
/// An overdrawn lane waits this many extra seconds, so that it does not flap.
const PENALTY_S: u64 = 2;

/// The remaining allowance of one source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Meter {
    budget: Budget,
    /// The tokens, in thousandths. The lane is paused while either count is negative.
    bytes: i128,
    fuel: i128,
}

canonical!(struct Meter { budget, bytes, fuel });

impl Meter {
    /// A meter that starts full, for a lane whose two directions both have `budget`.
    pub fn new(budget: Budget) -> Self {
        let mut meter = Self { budget, bytes: i128::MAX, fuel: i128::MAX };
        meter.refill(0, Cost::default(), budget);
        meter
    }

    /// The budget that this ledger grants the source.
    pub fn budget(&self) -> Budget {
        self.budget
    }

    /// Sets the budget, which must be valid.
    pub fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
    }

    /// Whether the source has exceeded its budget, so that its lane must wait.
    pub fn is_overdrawn(&self) -> bool {
        self.bytes < 0 || self.fuel < 0
    }

    /// Refills the buckets for `ms` of time, and for the `responses` that this ledger has paid for.
    /// `reverse` is the budget that bounds the backlog of the reverse lane.
    pub fn refill(&mut self, ms: u64, responses: Cost, reverse: Budget) {
        let fill = |tokens: &mut i128, per_s: u64, reverse_per_s: u64, paid: u64, largest| {
            let most = per_s * (BACKLOG_S + SLACK_S)
                + reverse_per_s * BACKLOG_S
                + 2 * (burst(per_s, largest) + burst(reverse_per_s, largest));
            let earned = i128::from(per_s) * i128::from(ms) + 1000 * i128::from(paid);
            *tokens = tokens.saturating_add(earned).min(1000 * i128::from(most));
        };
        let (own, largest) = (self.budget, Cost::LARGEST);
        fill(&mut self.bytes, own.bytes_per_s, reverse.bytes_per_s, responses.bytes, largest.bytes);
        fill(&mut self.fuel, own.fuel_per_s, reverse.fuel_per_s, responses.fuel, largest.fuel);
    }

    /// Charges for applied messages: the bytes of their cost, and the fuel that they really burned.
    /// The meter must not be overdrawn.
    pub fn record(&mut self, cost: Cost) {
        let penalty = Cost::of_seconds(self.budget, PENALTY_S);
        let take = |tokens: &mut i128, amount: u64, penalty: u64| {
            *tokens = tokens.saturating_sub(1000 * i128::from(amount));
            if *tokens < 0 {
                *tokens = tokens.saturating_sub(1000 * i128::from(penalty));
            }
        };
        take(&mut self.bytes, cost.bytes, penalty.bytes);
        take(&mut self.fuel, cost.fuel, penalty.fuel);
    }
}
