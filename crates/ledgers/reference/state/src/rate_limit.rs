//! A copy of the host's [`Limiter`] that checks whole transactions, by their accounts' sponsors.
//!
//! The mempool runs such copies ahead of execution, to reject transactions early. They are
//! advisory: the host's own limiter decides.

use crate::budget::{Limiter, OverLimit};
use crate::{Transaction, sponsors::Sponsors};

/// A copy of a ledger's budgets, their use, and its accounts' sponsors.
#[derive(Clone)]
pub struct RateLimiter {
    pub(crate) budgets: Limiter,
    pub(crate) sponsors: Sponsors,
    /// The newest block's time, which decides whether a transaction is late.
    pub(crate) time_ms: u64,
}

impl RateLimiter {
    /// See [`Limiter::begin_block`].
    pub fn begin_block(&mut self, parent_time_ms: u64, time_ms: u64) {
        self.budgets.begin_block(parent_time_ms, time_ms);
        self.time_ms = parent_time_ms.max(time_ms);
    }

    /// Advances the time by `ms`.
    pub fn advance(&mut self, ms: u64) {
        self.budgets.advance(ms);
    }

    /// Copies the time, sponsors, budgets and weights of `from`, and keeps its own record of use.
    pub fn copy_settings(&mut self, from: &Self) {
        self.sponsors = from.sponsors.clone();
        self.time_ms = from.time_ms;
        self.budgets.copy_settings(&from.budgets);
    }

    /// The budgets and weights.
    pub fn budgets(&self) -> &Limiter {
        &self.budgets
    }

    /// Each account's sponsor.
    pub fn sponsors(&self) -> &Sponsors {
        &self.sponsors
    }

    /// Checks that the transaction is within its sponsor's shares. This is cheap and changes
    /// nothing, so it is safe to call before the signature is verified.
    pub fn check(&self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.budgets
            .check(self.sponsors.of(transaction.account()).0, transaction.costs_at(self.time_ms))
    }

    /// Like [`check`](Self::check), for a transaction that [will fail](crate::LedgerState::would_fail_on_full_lane).
    pub fn check_failing(&self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.budgets.check(self.sponsors.of(transaction.account()).0, transaction.local_costs())
    }

    /// Like [`admit`](Self::admit), for a transaction that will fail, and so costs no lane anything.
    pub fn admit_failing(&mut self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.budgets.admit(self.sponsors.of(transaction.account()).0, transaction.local_costs())
    }

    /// Charges the transaction if it is within its sponsor's shares. Its signature must have been
    /// verified.
    pub fn admit(&mut self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.budgets
            .admit(self.sponsors.of(transaction.account()).0, transaction.costs_at(self.time_ms))
    }
}
