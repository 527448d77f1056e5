//! The generic cell rate algorithm (GCRA): a token bucket that is stored as one point in time.
//!
//! Costs are durations, and the bucket refills by one second each second. The caller supplies the
//! time, so a simulated clock works too. Unlike the `governor` crate, it can charge for work that
//! has already been done, and so go into debt.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A rate limiter over a time type `T`, such as an `Instant` or a `Duration` since some start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gcra<T> {
    paid_until: T,
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Duration, Output = T>> Gcra<T> {
    /// A limiter that has no debt at `now`.
    pub fn new(now: T) -> Self {
        Self { paid_until: now }
    }

    /// The time at which the debt will have been repaid.
    pub fn paid_until(&self) -> T {
        self.paid_until
    }

    /// Adds `cost` to the debt, however large that becomes.
    pub fn charge(&mut self, now: T, cost: Duration) {
        self.paid_until = self.paid_until.max(now) + cost;
    }

    /// Adds `cost` to the debt only if that stays within `burst`. Returns whether it did.
    pub fn try_charge(&mut self, now: T, cost: Duration, burst: Duration) -> bool {
        let mut charged = *self;
        charged.charge(now, cost);
        let is_allowed = charged.blocked_until(now, burst).is_none();
        if is_allowed {
            *self = charged;
        }
        is_allowed
    }

    /// The time at which the debt will be within `burst` again. `None` if it is now.
    pub fn blocked_until(&self, now: T, burst: Duration) -> Option<T> {
        (self.paid_until > now + burst).then(|| self.paid_until - burst)
    }
}
