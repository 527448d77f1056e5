//! The limit on the returns that one step credits, which adapts to the speed of the owner's function.
//!
//! The agent cannot make a step smaller by leaving out a return, since a replay would then report it
//! again or never. So the database records them all, and those over this limit wait in `pending_returns`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// About the most sends that the agent takes in a step, and so the most that it returns in one.
const MAX: u32 = 8192;
/// A step that takes this long is too large. The agent gives up after three times as much.
const SLOW: Duration = Duration::from_secs(10);
/// A step that takes less than this could be twice as large.
const QUICK: Duration = Duration::from_secs(4);

pub(crate) struct ReturnLimit(AtomicU32);

impl Default for ReturnLimit {
    fn default() -> Self {
        Self(MAX.into())
    }
}

impl ReturnLimit {
    /// Returns the limit of a step that begins, which may be 0. The step counts as failed until
    /// [`Self::on_answer`], because the agent drops a call that takes too long.
    pub fn begin_step(&self) -> u32 {
        let limit = self.0.load(Relaxed);
        self.0.store(limit / 8, Relaxed);
        limit
    }

    /// Records that the step with `limit` was committed, or named a lane to hold, after `took`.
    pub fn on_answer(&self, limit: u32, took: Duration) {
        let next = if took >= SLOW {
            limit / 2
        } else if took < QUICK {
            limit * 2
        } else {
            limit
        };
        self.0.store(next.clamp(1, MAX), Relaxed);
    }
}
