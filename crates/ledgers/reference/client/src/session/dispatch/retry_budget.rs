//! A retry budget, as in Finagle and gRPC: repeats are earned by the answers that a ledger gives.
//!
//! A ledger that answers nothing gets four repeats a second, and one that says that it is full gets
//! one more for every sixteen answers. Otherwise each answer earns two, so that what was lost is sent
//! again in a number of round trips that grows with the logarithm of its size.

use std::time::Instant;

/// The repeats that each second earns, and the most that are saved while nothing is overdue.
const PROBES_PER_S: f64 = 4.0;
/// What an answer earns.
const PER_ANSWER: f64 = 2.0;
/// What it earns while the ledger is overloaded.
const PER_ANSWER_IN_OVERLOAD: f64 = 1.0 / 16.0;

/// How many transactions may be sent again now.
pub struct RetryBudget {
    repeats: f64,
    updated: Instant,
    overloaded_until: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { repeats: PROBES_PER_S, updated: now, overloaded_until: now }
    }

    /// A transaction became final, or proved invalid.
    pub fn on_answer(&mut self, now: Instant) {
        let is_overloaded = now < self.overloaded_until;
        self.repeats += if is_overloaded { PER_ANSWER_IN_OVERLOAD } else { PER_ANSWER };
    }

    /// An honest replica has no room, and is taken to have none `until` then.
    pub fn on_overload(&mut self, until: Instant) {
        self.overloaded_until = until;
    }

    /// Time alone never saves more than a second's probes. Answers do only while repeats are needed.
    pub fn on_tick(&mut self, now: Instant, is_needed: bool) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let refilled = (self.repeats + PROBES_PER_S * elapsed.as_secs_f64()).min(PROBES_PER_S);
        self.repeats = if is_needed { refilled.max(self.repeats) } else { refilled };
    }

    /// Takes one repeat, if there is one.
    pub fn try_spend(&mut self) -> bool {
        let has_one = self.repeats >= 1.0;
        self.repeats -= f64::from(u8::from(has_one));
        has_one
    }
}
