//! The budgets and shares that governors would set who expect a scenario's honest load.
//! They are never below the product's defaults.

use tidewater_ledger_state::budget::{MessageCost, Response};
use tidewater_ledger_state::local_cost;
use tidewater_net::Parameters;
use tidewater_protocol::{Budget, MAX_SHARES, Share};

use super::compose::{ORDER_OVERHEAD, batch, mean_fuel, mean_size};
use super::{Options, traffic_matrix::TrafficMatrix};
use crate::scenario::{Scenario, Traffic};

/// A budget is so many times the honest peak, so that a lane soon catches up after a fault.
const HEADROOM: f64 = 4.0;
/// Hostile users take all that is left over, so governors who expect them leave less.
const HEADROOM_UNDER_ABUSE: f64 = 1.5;
/// A lane holds so many times all that the load is expected to send on the busiest.
const LANE_HEADROOM: f64 = 1.1;
/// A transaction's length without its orders.
const ENVELOPE_BYTES: f64 = 120.0;
/// The quota for gaps in nonces that the weighted senders have together.
const QUOTA_BYTES: f64 = (128 << 20) as f64;

/// What the governors of every ledger set before the load starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GovernorSettings {
    /// The budget of every source.
    pub budget: Budget,
    /// The most messages that may wait on a lane.
    pub lane_limit: u64,
    /// The busiest senders' weights and quotas, by their load. None unless there are hostile users.
    pub shares: Vec<Share>,
}

impl Default for GovernorSettings {
    fn default() -> Self {
        let Parameters { limits, lane_limit, .. } = Parameters::default();
        Self { budget: limits.budget(), lane_limit, shares: Vec::new() }
    }
}

impl GovernorSettings {
    /// The provisions for `scenario`.
    pub fn of(scenario: &Scenario, options: &Options) -> Self {
        if scenario.default_limits {
            return Self::default();
        }
        let is_abused = !scenario.hostile_accounts().is_empty();
        let headroom = if is_abused { HEADROOM_UNDER_ABUSE } else { HEADROOM };
        let Self { mut budget, lane_limit, .. } = Self::default();
        let mut longest_lane = 0.0;
        for (phase, matrix) in
            scenario.phases.iter().zip(TrafficMatrix::by_phase(scenario, options))
        {
            let (rate, traffic) = (headroom * phase.rate.max(phase.ramp_to), &phase.traffic);
            let (source, lane) = matrix.busiest();
            let bytes = f64::max(source * bytes_at_home(traffic), lane * bytes_on_lane(traffic));
            budget.bytes_per_s = budget.bytes_per_s.max((rate * bytes) as u64);
            budget.fuel_per_s = budget.fuel_per_s.max((rate * lane * mean_fuel(traffic)) as u64);
            longest_lane += lane * phase.rate.max(phase.ramp_to) * phase.length.as_secs_f64();
        }
        let lane_limit = lane_limit.max((LANE_HEADROOM * longest_lane) as u64);
        Self { budget, lane_limit, shares: if is_abused { shares(scenario) } else { Vec::new() } }
    }

    /// How they differ from the product's defaults, in sentences.
    pub fn changes(&self) -> Vec<String> {
        let Budget { bytes_per_s, fuel_per_s } = self.budget;
        let raised = (self.budget != Budget::default()).then(|| {
            format!("Budgets were raised for the honest load, to {bytes_per_s} bytes and {fuel_per_s} fuel a second.")
        });
        let weighted = (!self.shares.is_empty()).then(|| {
            let count = self.shares.len();
            format!("Each ledger's {count} busiest honest senders were given weights and quotas by their load.")
        });
        let lengthened = (self.lane_limit != Self::default().lane_limit)
            .then(|| format!("The lane limit was raised to {} messages.", self.lane_limit));
        raised.into_iter().chain(lengthened).chain(weighted).collect()
    }
}

fn bytes_at_home(traffic: &Traffic) -> f64 {
    let envelope = ENVELOPE_BYTES + local_cost(0).bytes as f64;
    // An ordinary order has no expiry, and takes half of the most.
    mean_size(traffic.payload)
        + (ORDER_OVERHEAD / 2) as f64
        + envelope / f64::from(batch(traffic).max(1))
}

fn bytes_on_lane(traffic: &Traffic) -> f64 {
    let (size, mix) = (mean_size(traffic.payload) as u64, traffic.mix);
    let call_fuel = tidewater_ledger_state::netting::FUEL.into();
    let kinds = [
        (mix.transfer, 0, Response::Refusal),
        (mix.notice, 0, Response::Refusal),
        (mix.call, call_fuel, Response::Reply),
    ];
    let bytes =
        |(part, fuel, answer)| part * MessageCost::new(size, fuel, answer).total.bytes as f64;
    kinds.into_iter().map(bytes).sum()
}

fn shares(scenario: &Scenario) -> Vec<Share> {
    let accounts = scenario.accounts_per_ledger();
    let mut parts = vec![0f64; MAX_SHARES.min(accounts as usize)];
    for phase in &scenario.phases {
        let zipf = |rank: u64| (rank as f64).powf(-phase.traffic.account_skew);
        let all: f64 = (1..=accounts).map(zipf).sum();
        (1..).zip(&mut parts).for_each(|(rank, part)| *part = part.max(zipf(rank) / all));
    }
    let share = |(sponsor, part): (u64, f64)| {
        let weight = (part * f64::from(u16::MAX)).ceil() as u16;
        Share { sponsor, weight: weight.max(1), quota: (part * QUOTA_BYTES) as u64 }
    };
    (0..).zip(parts).map(share).collect()
}
