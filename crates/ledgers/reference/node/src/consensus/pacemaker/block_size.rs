//! Congestion control for block size. A leader's limit shrinks to what the links, disks and
//! processors have recently carried in [`Timing::block_time`], and doubles while there is time to
//! spare.
//!
//! As in TCP's slow start, a block is also at most twice as large as the leader's recent ones.
//! Links that have just become slow are therefore not first tried with the whole backlog.
//!
//! A leader measures only its own blocks, so a faulty leader can shrink only its successor's limit,
//! by slowing that view. The latency of a small block is subtracted, because shrinking cannot
//! reduce it.

use std::time::Duration;

use crate::mempool::block_limits;
use crate::timing::Timing;
use crate::view::{View, ViewEnd};

/// The lowest limit. A block's last transaction, or a lane's first delivery, may exceed it.
const MIN_BYTES: usize = 64 << 10;
/// A block of this size is allowed however small the recent ones were.
const INITIAL_BYTES: usize = 256 << 10;

pub struct BlockSize {
    timing: Timing,
    limit: usize,
    /// The size of this leader's recent blocks: a maximum that decays by a quarter with each
    /// proposal.
    recent: usize,
    /// The view, size and time of this leader's outstanding proposal.
    proposed: Option<(View, usize, Duration)>,
    /// How long this leader's last small block took to be notarized.
    latency: Duration,
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        let (proposed, latency) = Default::default();
        Self { timing, limit: block_limits::BLOCK_BYTES, recent: 0, proposed, latency }
    }

    /// The block size that the ledger is estimated to carry within [`Timing::block_time`].
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// The limit on transaction bytes, and on delivery bytes, for the next block.
    pub fn next(&self) -> usize {
        self.limit.min((2 * self.recent).max(INITIAL_BYTES))
    }

    pub fn on_proposed(&mut self, view: View, bytes: usize, now: Duration) {
        (self.proposed, self.recent) = (Some((view, bytes, now)), bytes.max(self.recent / 4 * 3));
    }

    pub fn on_view_end(&mut self, view: View, end: ViewEnd, now: Duration) {
        let Some((proposed_view, bytes, at)) =
            self.proposed.take_if(|(proposed_view, ..)| *proposed_view <= view)
        else {
            return;
        };
        let (taken, has_passed) =
            (now.saturating_sub(at), proposed_view == view && end == ViewEnd::Block);
        // A block that is built to the lowest limit slightly exceeds it, because of its header.
        if has_passed && bytes <= MIN_BYTES + MIN_BYTES / 8 {
            self.latency = taken;
        }
        let (excess, target) =
            (taken.saturating_sub(self.latency), self.timing.block_time.max(self.latency));
        if excess > target {
            let carried = (bytes as f64 * target.div_duration_f64(excess)) as usize;
            // The view timed out, so the block would have taken even longer than was measured.
            self.limit = self.limit.min(if has_passed { carried } else { carried / 2 });
        } else if has_passed && excess <= target / 2 {
            self.limit *= 2;
        }
        self.limit = self.limit.clamp(MIN_BYTES, block_limits::BLOCK_BYTES);
    }
}
