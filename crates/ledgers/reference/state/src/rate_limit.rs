//! The ledger's [`Limiter`], with each account's sponsor, on block time.
//!
//! Execution holds the one that decides. A replica runs copies ahead of it, to refuse early.

use crate::budget::{Limiter, OverLimit};
use crate::{Transaction, sponsors::Sponsors};

/// One ledger's budgets as a source, and how much of them is in use.
#[derive(Clone)]
pub struct RateLimiter {
    pub(crate) budgets: Limiter,
    pub(crate) sponsors: Sponsors,
}

impl RateLimiter {
    /// See [`Limiter::begin_block`].
    pub fn begin_block(&mut self, parent_time_ms: u64, time_ms: u64) {
        self.budgets.begin_block(parent_time_ms, time_ms);
    }

    /// Lets time pass.
    pub fn advance(&mut self, ms: u64) {
        self.budgets.advance(ms);
    }

    /// Learns of the accounts, budgets and weights that have changed since this copy was made.
    pub fn copy_settings(&mut self, from: &Self) {
        self.sponsors = from.sponsors.clone();
        self.budgets.copy_settings(&from.budgets);
    }

    /// The budgets and weights.
    pub fn budgets(&self) -> &Limiter {
        &self.budgets
    }

    /// Whose share each account uses.
    pub fn sponsors(&self) -> &Sponsors {
        &self.sponsors
    }

    /// Whether the transaction is within its sponsor's shares now. This reads a few numbers and
    /// changes nothing, so it is safe to call before the signature is checked.
    pub fn check(&self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.budgets.check(self.sponsors.of(transaction.account()).0, transaction.costs())
    }

    /// Counts the transaction if it is within them. Assumes that its account has signed it.
    pub fn admit(&mut self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.budgets.admit(self.sponsors.of(transaction.account()).0, transaction.costs())
    }
}
