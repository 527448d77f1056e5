//! Copies of the ledger's rate limiter that run ahead of execution, so that a transaction which is
//! over a limit takes no signature check, no place in the pool and no room in a block.
//!
//! They are advice. Execution decides again, and skips what a faulty leader put in a block regardless.

use std::sync::Arc;

use tidewater_ledger_state::{Block, Item, LedgerState, RateLimiter};
use tidewater_protocol::Digest;

pub struct RateForecast {
    /// As the last executed block left it.
    executed: RateLimiter,
    executed_ms: u64,
    /// Counts what clients hand to this replica, whether or not it has been executed yet.
    admitted: RateLimiter,
    admitted_ms: u64,
    /// As the newest block that a draft has followed will leave it, so that each is counted once.
    ahead: Option<(Arc<Block>, RateLimiter)>,
}

impl RateForecast {
    pub fn new(books: &LedgerState) -> Self {
        let (limiter, executed_ms) = (books.rate_limiter(), books.header().time_ms);
        let (executed, admitted) = (limiter.clone(), limiter);
        Self { executed, executed_ms, admitted, admitted_ms: 0, ahead: None }
    }

    pub fn on_executed(&mut self, limiter: RateLimiter, time_ms: u64) {
        (self.executed, self.executed_ms) = (limiter, time_ms);
        self.admitted.copy_settings(&self.executed);
    }

    /// The limiter for clients' transactions.
    pub fn admission(&mut self, now_ms: u64) -> &mut RateLimiter {
        // Advancing walks over every recent sender, so it is not done for each small batch.
        if now_ms.abs_diff(self.admitted_ms) >= 10 {
            self.admitted.advance(now_ms.saturating_sub(self.admitted_ms));
            self.admitted_ms = now_ms;
        }
        &mut self.admitted
    }

    /// The limiter that a block made at `time_ms` will meet, after the `pending` blocks.
    /// `counts` is asked about each of their transactions, by its id.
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
