//! When each transaction is due, and from whom: a pure function of the scenario and the seed.
//!
//! Arrivals are Poisson and take no notice of how the network is doing. What a transaction says is
//! left to the composer, which needs only its [`PlannedTransaction`] and so can run on any thread.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;

use super::{Options, compose::batch, traffic_matrix::TrafficMatrix};
use crate::{
    record::Intent,
    scenario::{Phase, Scenario},
    seed::Stream,
};

/// Transactions that are meant to fail take their nonces from here up, far from the valid ones.
const SPOILED_NONCES: u64 = 1 << 62;

/// A transaction that is planned but not yet written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedTransaction {
    /// When it is due, from the start of the first phase.
    pub due: Duration,
    /// The index of its phase.
    pub phase: usize,
    /// The sender's ledger.
    pub source: u16,
    /// The sender.
    pub account: u64,
    /// A nonce that the sender has not used.
    pub nonce: u64,
    /// Whether it is valid, or how it is not.
    pub intent: Intent,
    /// Whether it is sent a second time.
    pub resubmitted: bool,
    /// Whether it is dropped if it is told "try later".
    pub gives_up: bool,
    /// Decides all the rest.
    pub seed: u64,
}

/// All the drafts of a load, in the order of their times.
pub struct Schedule {
    phases: Vec<(Phase, TrafficMatrix)>,
    draws: Stream,
    phase: usize,
    phase_start: Duration,
    /// How many arrivals the phase was expected to have had by the latest one.
    expected: f64,
    nonces_used: Vec<Vec<u64>>,
    spoiled: u64,
    /// An invalid transaction that goes with the valid one just drawn.
    extra: Option<PlannedTransaction>,
}

impl Schedule {
    /// The schedule of this load's share of `scenario`.
    pub fn new(scenario: &Scenario, options: &Options) -> Self {
        let matrices = TrafficMatrix::by_phase(scenario, options);
        let accounts = scenario.accounts_per_ledger() as usize;
        let part = |phase: &Phase| {
            let shares = f64::from(options.share.of);
            Phase { rate: phase.rate / shares, ramp_to: phase.ramp_to / shares, ..phase.clone() }
        };
        Self {
            phases: scenario.phases.iter().map(part).zip(matrices).collect(),
            draws: options.seed.stream("schedule", options.share.index.into()),
            phase: 0,
            phase_start: Duration::ZERO,
            expected: 0.0,
            nonces_used: (0..scenario.ledgers()).map(|_| vec![0; accounts]).collect(),
            spoiled: 0,
            extra: None,
        }
    }

    /// Begins each account at this nonce, by ledger and account, and not at 0.
    #[must_use]
    pub fn after(mut self, next_nonces: Vec<Vec<u64>>) -> Self {
        for (used, next) in self.nonces_used.iter_mut().zip(next_nonces) {
            used.iter_mut().zip(next).for_each(|(used, next)| *used = next);
        }
        self
    }

    fn next_arrival(&mut self) -> Option<Duration> {
        loop {
            let (phase, _) = self.phases.get(self.phase)?;
            self.expected += self.draws.sample::<f64, _>(Exp1);
            if let Some(offset) = time_of(phase, self.expected * f64::from(batch(&phase.traffic))) {
                return Some(self.phase_start + offset);
            }
            self.phase_start += phase.length;
            self.phase += 1;
            self.expected = 0.0;
        }
    }
}

/// When `messages` are expected to have been sent in `phase`, if that is before its end.
fn time_of(phase: &Phase, messages: f64) -> Option<Duration> {
    // The root of rate·t + slope·t²/2 = messages, in the form that also holds for a slope of 0.
    let slope = (phase.ramp_to - phase.rate) / phase.length.as_secs_f64();
    let root = (phase.rate.powi(2) + 2.0 * slope * messages).sqrt();
    let time = Duration::try_from_secs_f64(2.0 * messages / (phase.rate + root)).ok()?;
    (time < phase.length).then_some(time)
}

impl Iterator for Schedule {
    type Item = PlannedTransaction;

    fn next(&mut self) -> Option<PlannedTransaction> {
        if let Some(extra) = self.extra.take() {
            return Some(extra);
        }
        let due = self.next_arrival()?;
        let (Phase { traffic, .. }, matrix) = &self.phases[self.phase];
        let source = matrix.source(&mut self.draws);
        let account = matrix.sender(&mut self.draws);
        let used = &mut self.nonces_used[usize::from(source)][account as usize];
        let draft = PlannedTransaction {
            due,
            phase: self.phase,
            source,
            account,
            nonce: *used,
            intent: Intent::Valid,
            resubmitted: self.draws.random_bool(traffic.resubmitted),
            gives_up: traffic.give_up,
            seed: self.draws.random(),
        };
        *used += 1;
        if self.draws.random_bool(traffic.invalid) {
            let flaws = [Intent::BadSignature, Intent::Overdraft, Intent::Malformed];
            let intent = flaws[self.spoiled as usize % flaws.len()];
            // Overdrafts use their nonces up, so theirs come from the account's own count.
            let nonce = if intent == Intent::Overdraft {
                *used += 1;
                draft.nonce + 1
            } else {
                SPOILED_NONCES + self.spoiled
            };
            self.spoiled += 1;
            self.extra = Some(PlannedTransaction {
                nonce,
                intent,
                resubmitted: false,
                gives_up: false,
                ..draft
            });
        }
        Some(draft)
    }
}
