//! The limit on a lane's messages in one step, which adapts to the connector's speed.
//!
//! It falls after a step that failed or was slow, so that no step is repeated at a size that can never
//! end, and it doubles after each full step that was quick. It outlasts sessions. A step's input
//! records its size, so a replay does not depend on it.

use std::time::Duration;

/// A step that takes this long is too large. The limit on a call is three times as much.
pub const SLOW: Duration = Duration::from_secs(10);
/// A step that takes less than this could be twice as large.
const QUICK: Duration = Duration::from_secs(4);

pub struct StepSize(usize);

impl Default for StepSize {
    fn default() -> Self {
        Self(usize::MAX)
    }
}

impl StepSize {
    /// Returns a lane's share of the next step, which is at least 1.
    pub fn limit(&self, share: usize) -> usize {
        share.min(self.0)
    }

    pub fn on_failure(&mut self, share: usize, took: Duration) {
        self.0 = (share / if took >= SLOW { 8 } else { 2 }).max(1);
    }

    /// The ledger could apply only the first `before` messages of a lane in one step.
    pub fn on_conflict(&mut self, before: usize) {
        self.0 = before;
    }

    pub fn on_success(&mut self, share: usize, was_full: bool, took: Duration) {
        if took >= SLOW {
            self.0 = (share / 2).max(1);
        } else if was_full && took < QUICK {
            self.0 = self.0.saturating_mul(2);
        }
    }
}
