//! Copies of the ledger's rate limiter that run ahead of execution. With them, a transaction that
//! exceeds a limit costs no signature check, no mempool space and no block space.
//!
//! They are only a forecast. Execution checks again, and skips what a faulty leader included
//! anyway.

use std::sync::Arc;

use tidewater_ledger_state::{Block, Item, LedgerState, RateLimiter};
use tidewater_protocol::Digest;

pub struct RateForecast {
    /// The rate limiter after the last executed block.
    executed: RateLimiter,
    executed_ms: u64,
    /// The rate limiter that counts every admitted transaction, whether or not it has been
    /// executed.
    admitted: RateLimiter,
    admitted_ms: u64,
    /// The newest pending block that has been counted, and the rate limiter after it.
    ahead: Option<(Arc<Block>, RateLimiter)>,
}

impl RateForecast {
    pub fn new(state: &LedgerState) -> Self {
        let (limiter, executed_ms) = (state.rate_limiter(), state.header().time_ms);
        let (executed, admitted) = (limiter.clone(), limiter);
        Self { executed, executed_ms, admitted, admitted_ms: 0, ahead: None }
    }

    pub fn on_executed(&mut self, limiter: RateLimiter, time_ms: u64) {
        (self.executed, self.executed_ms) = (limiter, time_ms);
        self.admitted.copy_settings(&self.executed);
    }

    /// The rate limiter against which new transactions are admitted.
    pub fn admission(&mut self, now_ms: u64) -> &mut RateLimiter {
        // Advancing visits every recent sender, so it is done at most every 10 ms.
        if now_ms.abs_diff(self.admitted_ms) >= 10 {
            self.admitted.advance(now_ms.saturating_sub(self.admitted_ms));
            self.admitted_ms = now_ms;
        }
        &mut self.admitted
    }

    /// The rate limiter for a block at `time_ms` that follows the `pending` blocks. `counts` says,
    /// by id, which of their transactions to charge.
    pub fn after(
        &mut self,
        pending: &[Arc<Block>],
        time_ms: u64,
        mut counts: impl FnMut(Digest) -> bool,
    ) -> RateLimiter {
        let counted = self.ahead.take().and_then(|(newest, limiter)| {
            let place = pending.iter().position(|block| Arc::ptr_eq(block, &newest))?;
            Some((limiter, newest.time_ms, place + 1))
        });
        let (mut limiter, mut parent_ms, first) =
            counted.unwrap_or_else(|| (self.executed.clone(), self.executed_ms, 0));
        limiter.copy_settings(&self.executed);
        for block in &pending[first..] {
            limiter.begin_block(parent_ms, block.time_ms);
            parent_ms = parent_ms.max(block.time_ms);
            for item in &block.items {
                if let Item::Transaction(transaction) = item
                    && counts(transaction.id())
                {
                    let _ = limiter.admit(transaction);
                }
            }
        }
        self.ahead = pending.last().map(|newest| (newest.clone(), limiter.clone()));
        limiter.begin_block(parent_ms, time_ms);
        limiter
    }
}
