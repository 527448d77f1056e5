//! Fails the transactions that wait for a full lane, once their account is running out of nonce gaps
//! (ledger.md, "Nonces").
//!
//! Each of them holds a gap open below its account's later transactions. Without this rule the gaps
//! would run out, and the account's transactions for healthy lanes would wait too.

use super::{Application, transactions::Execution};
use crate::{
    ExecutionError, Transaction, TransactionEvent, TransactionResult, TransactionVerifier,
};

/// A block fails such a transaction once its account has this percentage of the gaps that it may have.
const EXECUTED_FROM_PERCENT: usize = 50;
/// A replica admits it only from this percentage. The margin covers those that are in flight, each of
/// which closes a gap.
const ADMITTED_FROM_PERCENT: usize = 75;

impl Application {
    /// Whether a replica should admit `transaction` only to have it fail, if its lane is full.
    pub fn needs_gap_of(&self, transaction: &Transaction) -> bool {
        self.holds_scarce_gap(transaction, ADMITTED_FROM_PERCENT)
    }

    /// Whether the transaction's nonce is at the edge of a gap, in an account that has at least this
    /// `percent` of the gaps that it may have.
    fn holds_scarce_gap(&self, transaction: &Transaction, percent: usize) -> bool {
        let (account, nonce) = (transaction.account(), transaction.nonce());
        self.accounts.nonces(account).is_some_and(|it| {
            nonce < it.end()
                && 100 * it.gaps() >= percent * self.most_gaps(self.sponsors.of(account), it.gaps())
                && !it.is_used(nonce)
                && !it.opens_gap(nonce)
        })
    }

    /// Fails `transaction` if this rule applies to it, and returns whether it did.
    pub(super) fn fail_on_full_lane(
        &mut self,
        transaction: &Transaction,
        block: &mut Execution,
        verifier: &mut impl TransactionVerifier,
    ) -> bool {
        let (account, nonce) = (transaction.account(), transaction.nonce());
        if !self.holds_scarce_gap(transaction, EXECUTED_FROM_PERCENT)
            || transaction.is_late(block.time_ms())
            || self.validate(transaction, block.config()).is_err()
        {
            return false;
        }
        let sponsor = self.sponsors.of(account);
        let full = block.full_lane(sponsor, transaction.requests(), transaction.costs());
        let Some(destination) = full else { return false };
        if !verifier.is_signed(transaction, self.config.genesis.network)
            || block.charge(sponsor, transaction.local_costs()).is_err()
        {
            return false;
        }
        self.use_nonce(account, nonce, block.time_ms());
        let result = TransactionResult::Failed(ExecutionError::LaneFull { destination });
        block.record_transaction(TransactionEvent { account, nonce, id: transaction.id(), result });
        true
    }
}
