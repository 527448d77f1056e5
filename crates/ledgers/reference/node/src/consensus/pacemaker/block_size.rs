//! Congestion control for a leader: its blocks shrink to what its links, and its peers' disks and
//! processors, have lately carried in [`Timing::block_time`], and double while there is time to spare.
//!
//! As in TCP's slow start, a block is also no more than twice as large as its recent ones, so that
//! links which have just become narrow are not first tried with the whole backlog.
//!
//! Only its own blocks count, so a faulty leader can shrink only its successor's, by slowing that view.
//! The time that a small block takes is left out, because distance and slow syncs cost a smaller
//! block just as much.

use std::time::Duration;

use crate::mempool::block_limits;
use crate::timing::Timing;
use crate::view::{View, ViewEnd};

/// Blocks shrink no further, though a single item may be larger.
const MIN_BYTES: usize = 64 << 10;
/// So large a block may follow any other.
const INITIAL_BYTES: usize = 256 << 10;

pub struct BlockSize {
    timing: Timing,
    limit: usize,
    /// The size of our recent blocks: the last one's, or three quarters of this before it.
    recent: usize,
    /// The view of our newest block, its size, and when it was proposed.
    proposed: Option<(View, usize, Duration)>,
    /// How long our last small block took.
    latency: Duration,
}

impl BlockSize {
    pub fn new(timing: Timing) -> Self {
        let (proposed, latency) = Default::default();
        Self { timing, limit: block_limits::BLOCK_BYTES, recent: 0, proposed, latency }
    }

    /// The size that the ledger is believed to carry in time.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// The most bytes of transactions, and of deliveries, in our next block.
    pub fn next(&self) -> usize {
        self.limit.min((2 * self.recent).max(INITIAL_BYTES))
    }

    pub fn on_proposed(&mut self, view: View, bytes: usize, now: Duration) {
        (self.proposed, self.recent) = (Some((view, bytes, now)), bytes.max(self.recent / 4 * 3));
    }

    pub fn on_view_end(&mut self, view: View, end: ViewEnd, now: Duration) {
        let Some((ours, bytes, at)) = self.proposed.take_if(|(ours, ..)| *ours <= view) else {
            return;
        };
        let (taken, has_passed) = (now.saturating_sub(at), ours == view && end == ViewEnd::Block);
        // A block at the least limit is a little larger than that, for its header.
        if has_passed && bytes <= MIN_BYTES + MIN_BYTES / 8 {
            self.latency = taken;
        }
        let (excess, target) =
            (taken.saturating_sub(self.latency), self.timing.block_time.max(self.latency));
        if excess > target {
            let carried = (bytes as f64 * target.div_duration_f64(excess)) as usize;
            // A block that was given up would have taken longer still.
            self.limit = self.limit.min(if has_passed { carried } else { carried / 2 });
        } else if has_passed && excess <= target / 2 {
            self.limit *= 2;
        }
        self.limit = self.limit.clamp(MIN_BYTES, block_limits::BLOCK_BYTES);
    }
}
