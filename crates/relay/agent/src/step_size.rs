//! The limit on a lane's messages in one step, which adapts to the connector's speed.
//!
//! It falls after a step that failed or was slow, so that no step is repeated at a size that can never
//! end, and it doubles after each full step that was quick. It outlasts sessions. A step's input
//! records its size, so a replay does not depend on it.
//!
//! While a backlog fills steps that are still short, it grows beyond the usual share. A larger step
//! spreads its fixed costs over more messages, and lets the ledger sum more credits to one account.

use std::time::Duration;

/// A step that takes this long is too large. The limit on a call is three times as much.
pub const SLOW: Duration = Duration::from_secs(10);
/// A step that takes less than this could be twice as large.
const QUICK: Duration = Duration::from_secs(4);
/// A step beyond the usual share should take about this long at most, since other lanes wait for it.
const SHORT: Duration = Duration::from_millis(800);
/// The largest multiple of the usual share.
const MAX_FACTOR: usize = 16;

pub struct StepSize {
    limit: usize,
    factor: usize,
}

impl Default for StepSize {
    fn default() -> Self {
        Self { limit: usize::MAX, factor: 1 }
    }
}

impl StepSize {
    /// Returns a lane's share of the next step, which is at least 1.
    pub fn limit(&self, usual_share: usize) -> usize {
        (usual_share * self.factor).min(self.limit)
    }

    /// Returns how many shares of `share` messages give one lane what it would get alone, which is `usual_most`.
    pub fn max_shares(&self, share: usize, usual_most: usize) -> usize {
        self.limit(usual_most).div_ceil(share)
    }

    /// Returns the most bytes of deliveries in the next step.
    pub fn bytes(&self, usual_bytes: usize) -> usize {
        usual_bytes * self.factor.div_ceil(3).min(3)
    }

    pub fn on_failure(&mut self, share: usize, took: Duration) {
        *self = Self { limit: (share / if took >= SLOW { 8 } else { 2 }).max(1), factor: 1 };
    }

    /// The ledger could apply only the first `before` messages of a lane in one step.
    pub fn on_conflict(&mut self, before: usize) {
        self.limit = before;
    }

    /// A lane has filled its share, if only with bytes. The limit on messages also limits its spare shares.
    pub fn on_full_share(&mut self, took: Duration) {
        if took < QUICK {
            self.limit = self.limit.saturating_mul(2);
        }
    }

    pub fn on_success(&mut self, share: usize, was_full: bool, took: Duration) {
        if !was_full || took >= SHORT {
            self.factor = (self.factor / 2).max(1);
        } else if took < SHORT / 2 && share < self.limit {
            self.factor = (self.factor * 2).min(MAX_FACTOR);
        }
        if took >= SLOW {
            self.limit = (share / 2).max(1);
        } else if was_full {
            self.on_full_share(took);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A lane's share after a long backlog, if each of its messages takes so long.
    fn settled_share(size: &mut StepSize, message_us: u64) -> usize {
        for _ in 0..20 {
            let share = size.limit(2000);
            size.on_success(share, true, Duration::from_micros(message_us * share as u64));
        }
        size.limit(2000)
    }

    #[test]
    fn a_slow_store_gets_no_spare_shares_until_a_full_share_is_quick_again() {
        let mut size = StepSize::default();
        let shares = |size: &StepSize| (size.limit(64), size.max_shares(size.limit(64), 2048));
        assert_eq!(shares(&size), (64, 32));
        size.on_failure(64, SLOW);
        size.on_full_share(QUICK);
        assert_eq!(shares(&size), (8, 1));
        (0..8).for_each(|_| size.on_full_share(Duration::ZERO));
        assert_eq!(shares(&size), (64, 32));
    }

    #[test]
    fn only_a_backlog_into_a_quick_ledger_gets_more_than_the_usual_share() {
        let mut size = StepSize::default();
        let shares = [10, 80, 1000, 10].map(|it| settled_share(&mut size, it));
        assert_eq!(shares, [32_000, 8000, 2000, 32_000]);
        (0..MAX_FACTOR.ilog2())
            .for_each(|_| size.on_success(size.limit(2000), false, Duration::ZERO));
        assert_eq!(size.limit(2000), 2000);
        let share = settled_share(&mut size, 10);
        size.on_failure(share, Duration::ZERO);
        assert_eq!(size.limit(2000), 2000);
    }
}
