//! The ledger's [`Limiter`], with each account's sponsor, on block time.
//!
//! Execution holds the one that decides. A replica runs copies ahead of it, to refuse early.

use tidewater_protocol::{DecodeError, Encode, Reader};

use crate::budget::{Limiter, OverLimit};
use crate::{LedgerConfig, Transaction, cost::LARGEST_AT_HOME, sponsors::Sponsors};

/// The most time that is paid back after block time has stood still. No leader can date a block so
/// far ahead, and a ledger whose clocks were corrected by hours does not wait for as long again.
const MOST_BORROWED_MS: u64 = 2000;

/// One ledger's budgets as a source, and how much of them is in use.
#[derive(Clone)]
pub struct RateLimiter {
    pub(crate) budgets: Limiter,
    pub(crate) sponsors: Sponsors,
    /// The time that blocks have counted for while block time stood still.
    borrowed_ms: u64,
}

impl RateLimiter {
    pub(crate) fn new(charter: &LedgerConfig, sponsors: Sponsors) -> Self {
        let (ledgers, budget) = (charter.genesis.ledgers.len(), charter.limits.budget);
        Self {
            budgets: Limiter::new(charter.ledger, ledgers, budget, LARGEST_AT_HOME),
            sponsors,
            borrowed_ms: 0,
        }
    }

    /// The time that a block counts for. While the ledger's time stands still, as it does after fast
    /// clocks were corrected, blocks still count for something, so that the ledger goes on.
    pub fn block_duration_ms(parent_time_ms: u64, time_ms: u64) -> u64 {
        if time_ms > parent_time_ms { time_ms - parent_time_ms } else { 10 }
    }

    /// Lets a block's time pass. What a block counts for while time stands still is taken from the
    /// next advance, or a leader who dates its blocks ahead would have the same time counted twice.
    pub fn begin_block(&mut self, parent_time_ms: u64, time_ms: u64) {
        let ms = Self::block_duration_ms(parent_time_ms, time_ms);
        if time_ms > parent_time_ms {
            self.advance(ms.saturating_sub(self.borrowed_ms));
            self.borrowed_ms = self.borrowed_ms.saturating_sub(ms);
        } else {
            self.advance(ms);
            self.borrowed_ms = self.borrowed_ms.saturating_add(ms).min(MOST_BORROWED_MS);
        }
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

    /// The same, with the wait in block time, which must first pay back what was borrowed.
    pub(crate) fn check_in_block_time(&self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.check(transaction).map_err(|over| OverLimit {
            retry_after_ms: over.retry_after_ms.saturating_add(self.borrowed_ms),
            ..over
        })
    }

    /// Counts the transaction if it is within them. Assumes that its account has signed it.
    pub fn admit(&mut self, transaction: &Transaction) -> Result<(), OverLimit> {
        self.budgets.admit(self.sponsors.of(transaction.account()).0, transaction.costs())
    }

    pub(crate) fn save(&self, out: &mut Vec<u8>) {
        (&self.budgets, self.borrowed_ms, Vec::from_iter(self.sponsors.iter())).encode(out);
    }

    pub(crate) fn load(charter: &LedgerConfig, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (budgets, borrowed_ms, created): (Limiter, _, Vec<_>) = reader.read()?;
        if budgets.ledgers() != charter.genesis.ledgers.len() {
            return Err(DecodeError::Invalid("budgets"));
        }
        let mut sponsors = Sponsors::new(charter.accounts() as usize);
        created.into_iter().for_each(|sponsor| sponsors.push(sponsor));
        Ok(Self { budgets, sponsors, borrowed_ms })
    }
}
