//! A retry budget, as in Finagle and gRPC: the ledger's answers earn retries.
//!
//! A ledger that answers nothing gets four retries a second. One that reports a full mempool gets
//! one more for every sixteen answers. Otherwise each answer earns two, so resending n lost
//! transactions takes O(log n) round trips.

use std::time::Instant;

/// The retries that each second earns, which is also the most that are saved while nothing is
/// overdue.
const PROBES_PER_S: f64 = 4.0;
/// The retries that an answer earns.
const PER_ANSWER: f64 = 2.0;
/// The retries that an answer earns while the ledger is overloaded.
const PER_ANSWER_IN_OVERLOAD: f64 = 1.0 / 16.0;

/// The number of retries that are allowed now.
pub struct RetryBudget {
    retries: f64,
    updated: Instant,
    overloaded_until: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { retries: PROBES_PER_S, updated: now, overloaded_until: now }
    }

    /// Records that a transaction became final or was found invalid.
    pub fn on_answer(&mut self, now: Instant) {
        let is_overloaded = now < self.overloaded_until;
        self.retries += if is_overloaded { PER_ANSWER_IN_OVERLOAD } else { PER_ANSWER };
    }

    /// Records that an honest replica is full. The ledger counts as overloaded `until` then.
    pub fn on_overload(&mut self, until: Instant) {
        self.overloaded_until = until;
    }

    /// Adds the retries that time has earned. Those from answers are kept only while retries are
    /// needed.
    pub fn on_tick(&mut self, now: Instant, is_needed: bool) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let refilled = (self.retries + PROBES_PER_S * elapsed.as_secs_f64()).min(PROBES_PER_S);
        self.retries = if is_needed { refilled.max(self.retries) } else { refilled };
    }

    /// Spends one retry, and returns false if there is none.
    pub fn try_spend(&mut self) -> bool {
        let has_one = self.retries >= 1.0;
        self.retries -= f64::from(u8::from(has_one));
        has_one
    }
}
