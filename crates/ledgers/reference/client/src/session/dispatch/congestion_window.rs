//! Congestion control for the transactions that give up on "try later".
//!
//! The window bounds their weight in flight. It grows as transactions become final, and shrinks by
//! more than the weight of each one that a full mempool refuses, as in Relentless TCP. So a refusal
//! never makes room for another transaction, and the windows of any number of clients together settle
//! at what the mempools hold. See journal/congestion-window.md.

/// The first window, in bytes: about 1,000 small transactions. Delay alone shrinks it no further.
pub const INITIAL_WINDOW: usize = 512 << 10;
/// A window that refusals have closed reopens by one small transaction in each tick, up to this size.
const PROBE_WINDOW: usize = 8 << 10;
const PROBE_STEP: usize = 512;
/// A transaction that becomes final adds its weight, divided by this.
const INCREASE_DIVISOR: usize = 8;
/// A refused transaction takes away its weight, multiplied by this.
const DECREASE_FACTOR: usize = 4;

/// How much weight may be in flight.
pub struct CongestionWindow(usize);

impl CongestionWindow {
    pub fn new() -> Self {
        Self(INITIAL_WINDOW)
    }

    pub fn limit(&self) -> usize {
        self.0
    }

    /// A transaction became final. If it was late, it waited in a queue that should not grow.
    pub fn on_final(&mut self, weight: usize, is_late: bool) {
        if is_late && self.0 >= INITIAL_WINDOW {
            self.0 -= (weight / 2).min(self.0 - INITIAL_WINDOW);
        } else {
            self.0 += weight / INCREASE_DIVISOR;
        }
    }

    /// An honest replica had no room for a transaction.
    pub fn on_refusal(&mut self, weight: usize) {
        self.0 = self.0.saturating_sub(DECREASE_FACTOR * weight);
    }

    /// Reopens a closed window a little, and keeps an unused one from growing beyond `ceiling`.
    pub fn on_tick(&mut self, ceiling: usize) {
        self.0 = self.0.max((self.0 + PROBE_STEP).min(PROBE_WINDOW)).min(ceiling);
    }
}
