//! The actions that add to the ledger's state: nonce gaps, new accounts and contracts. All of it
//! counts against the sponsor's quota (ledger.md, "Lasting state").

use super::Application;
use crate::accounts::Created;
use crate::budget::{Limit, OverLimit};
use crate::contracts::Program;
use crate::quotas::{ACCOUNT_BYTES, FREE_GAPS, GAP_BYTES};
use crate::{AccountId, ExecutionError, GAP_LIFETIME_MS, MAX_GAPS, Transaction};

const NONCE_GAPS: Limit =
    Limit::Ledger("the gaps that its sender may leave in its nonces, until lower nonces are used");

impl Application {
    /// The most gaps that an account of `sponsor` may have, if it has this many `gaps` now.
    pub(super) fn most_gaps(&self, sponsor: AccountId, gaps: usize) -> usize {
        let affordable = (self.quotas.free(sponsor) / GAP_BYTES).min(MAX_GAPS as u64) as usize;
        (gaps.max(FREE_GAPS) + affordable).min(MAX_GAPS)
    }

    /// Whether an account of `sponsor` that has this many `gaps` may have one more.
    fn has_room_for_gap(&self, sponsor: AccountId, gaps: usize) -> bool {
        gaps < FREE_GAPS || gaps < self.most_gaps(sponsor, gaps)
    }

    /// Checks that using the transaction's nonce, which is unused, would retire no recent gap.
    pub fn check_gaps(&self, transaction: &Transaction, time_ms: u64) -> Result<(), OverLimit> {
        let account = transaction.account();
        let must_wait = self.accounts.nonces(account).is_some_and(|nonces| {
            nonces.opens_gap(transaction.nonce())
                && !self.has_room_for_gap(self.sponsors.of(account), nonces.gaps())
                && nonces.gap_times_ms().next() > time_ms.checked_sub(GAP_LIFETIME_MS)
        });
        if must_wait { Err(OverLimit::indefinitely(NONCE_GAPS)) } else { Ok(()) }
    }

    /// Uses a nonce that has passed [`check_gaps`](Self::check_gaps). If that leaves a gap which
    /// the quota cannot hold, the lowest gap is retired.
    pub(super) fn use_nonce(&mut self, account: AccountId, nonce: u64, time_ms: u64) {
        let (sponsor, before) = (self.sponsors.of(account), self.accounts.gaps(account));
        let may_grow = self.has_room_for_gap(sponsor, before);
        self.accounts.use_nonce(account, nonce, before + usize::from(may_grow), time_ms);
        let bytes = |gaps: usize| gaps.saturating_sub(FREE_GAPS) as u64 * GAP_BYTES;
        self.quotas.resize(sponsor, bytes(before), bytes(self.accounts.gaps(account)));
    }

    /// Allocates the next account number, for an account or for a contract of `code_bytes`.
    pub(super) fn create(
        &mut self,
        creator: AccountId,
        created: Created,
        code_bytes: u64,
    ) -> Result<AccountId, ExecutionError> {
        let (sponsor, bytes) = (self.sponsors.of(creator), ACCOUNT_BYTES + code_bytes);
        self.quotas.check(sponsor, bytes)?;
        let account = self.accounts.create(created);
        self.sponsors.push(creator);
        self.quotas.resize(sponsor, 0, bytes);
        Ok(account)
    }

    pub(super) fn deploy(
        &mut self,
        owner: AccountId,
        code: &[u8],
    ) -> Result<AccountId, ExecutionError> {
        let program = Program::compile(code).map_err(|_| ExecutionError::InvalidContract)?;
        let contract = self.create(owner, Created::Contract, program.memory_bytes)?;
        self.contracts.install(contract, owner, program);
        Ok(contract)
    }

    pub(super) fn remove(
        &mut self,
        owner: AccountId,
        contract: AccountId,
    ) -> Result<AccountId, ExecutionError> {
        let removed = self.contracts.remove(contract, owner).ok_or(ExecutionError::NotOwner)?;
        self.quotas.resize(self.sponsors.of(owner), removed.state_bytes(), 0);
        Ok(contract)
    }
}
