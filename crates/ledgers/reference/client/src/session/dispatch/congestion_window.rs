//! Congestion control for the transactions that give up on "try later".
//!
//! The window bounds their weight in flight. It shrinks by more than the weight of each transaction
//! that a full mempool refuses, as in Relentless TCP, and grows slowly with time and with each final
//! transaction. So a refusal never makes room for another transaction, and the windows of all clients
//! together settle at what the mempools hold. See journal/decisions/congestion-window.md.

use std::time::Duration;

use tidewater_net::QueueLimit;

/// The window of a new session, in bytes: about 1,000 small transactions. Only refusals make it smaller.
pub const INITIAL_WINDOW: usize = 512 << 10;
/// The additive increase in each tick: one small transaction. It reopens a closed window.
const INCREASE_PER_TICK: usize = 512;
/// A transaction that becomes final adds its weight, divided by this.
const INCREASE_DIVISOR: usize = 8;
/// A refused transaction takes away its weight, multiplied by this.
const DECREASE_FACTOR: usize = 4;

/// How much weight may be in flight.
pub struct CongestionWindow {
    /// The bound that follows refusals. It has no effect before the first.
    loss_limit: usize,
    /// The bound that follows delay: what became final within the target delay.
    delay_limit: QueueLimit,
}

impl CongestionWindow {
    pub fn new() -> Self {
        Self { loss_limit: usize::MAX, delay_limit: QueueLimit::new(INITIAL_WINDOW) }
    }

    pub fn limit(&self) -> usize {
        self.loss_limit.min(self.delay_limit.limit())
    }

    /// Records a final transaction. `now` counts from any fixed instant.
    pub fn on_final(&mut self, weight: usize, now: Duration) {
        self.loss_limit = self.loss_limit.saturating_add(weight / INCREASE_DIVISOR);
        self.delay_limit.earn(weight, now);
    }

    /// Records that an honest replica had no room for a transaction.
    pub fn on_refusal(&mut self, weight: usize) {
        self.loss_limit = self.limit().saturating_sub(DECREASE_FACTOR * weight);
    }

    pub fn on_tick(&mut self, target_delay: Duration, now: Duration) {
        self.loss_limit = self.loss_limit.saturating_add(INCREASE_PER_TICK);
        self.delay_limit.expire(target_delay, now);
    }
}
