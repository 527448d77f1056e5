//! What a transaction leaves in the state. All of it counts against its sponsor's quota.

use tidewater_protocol::VerifyingKey;

use super::Execution;
use super::transactions::RETRY_MS;
use crate::accounts::Accounts;
use crate::budget::{Limit, OverLimit};
use crate::contracts::Program;
use crate::quotas::{ACCOUNT_BYTES, FREE_GAPS, GAP_BYTES, Quotas};
use crate::{AccountId, ExecutionError, GAP_LIFETIME_MS, MAX_GAPS, Sponsors, Transaction};

/// Whether an account of `sponsor` that has so many `gaps` may have one more.
fn has_room_for_gap(quotas: &Quotas, sponsor: AccountId, gaps: usize) -> bool {
    gaps < FREE_GAPS || gaps < MAX_GAPS && quotas.free(sponsor) >= GAP_BYTES
}

/// Whether the transaction's nonce can be used at `time_ms` without retiring a gap that is still young.
/// Assumes that the nonce is unused.
pub(crate) fn check_gaps(
    accounts: &Accounts,
    quotas: &Quotas,
    sponsors: &Sponsors,
    transaction: &Transaction,
    time_ms: u64,
) -> Result<(), OverLimit> {
    let account = transaction.account();
    let must_wait = accounts.nonces(account).is_some_and(|nonces| {
        nonces.opens_gap(transaction.nonce())
            && !has_room_for_gap(quotas, sponsors.of(account), nonces.gaps())
            && nonces.gap_times_ms().next() > time_ms.checked_sub(GAP_LIFETIME_MS)
    });
    if must_wait {
        Err(OverLimit { limit: Limit::NonceGaps, retry_after_ms: RETRY_MS })
    } else {
        Ok(())
    }
}

impl Execution<'_> {
    fn sponsor(&self, account: AccountId) -> AccountId {
        self.rate_limiter.sponsors.of(account)
    }

    /// Uses a nonce. If that leaves a gap which the quota cannot hold, the lowest gap counts as used.
    /// Assumes that [`check_gaps`] has passed.
    pub(super) fn use_nonce(&mut self, account: AccountId, nonce: u64) {
        let (sponsor, before) = (self.sponsor(account), self.accounts.gaps(account));
        let may_grow = has_room_for_gap(self.quotas, sponsor, before);
        self.accounts.use_nonce(account, nonce, before + usize::from(may_grow), self.time_ms);
        let bytes = |gaps: usize| gaps.saturating_sub(FREE_GAPS) as u64 * GAP_BYTES;
        self.quotas.resize(sponsor, bytes(before), bytes(self.accounts.gaps(account)));
    }

    /// Gives out the next number, to an account with `key` or to a contract of `code_bytes`.
    pub(super) fn create(
        &mut self,
        creator: AccountId,
        key: Option<VerifyingKey>,
        code_bytes: u64,
    ) -> Result<AccountId, ExecutionError> {
        let (sponsor, bytes) = (self.sponsor(creator), ACCOUNT_BYTES + code_bytes);
        self.quotas.check(sponsor, bytes)?;
        let account = self.accounts.create(key);
        self.rate_limiter.sponsors.push(creator);
        self.quotas.resize(sponsor, 0, bytes);
        Ok(account)
    }

    pub(super) fn deploy(
        &mut self,
        owner: AccountId,
        code: &[u8],
    ) -> Result<AccountId, ExecutionError> {
        let program = Program::compile(code).map_err(|_| ExecutionError::InvalidContract)?;
        let contract = self.create(owner, None, program.memory_bytes)?;
        self.contracts.install(contract, owner, program);
        Ok(contract)
    }

    pub(super) fn remove(
        &mut self,
        owner: AccountId,
        contract: AccountId,
    ) -> Result<AccountId, ExecutionError> {
        let removed = self.contracts.remove(contract, owner).ok_or(ExecutionError::NotOwner)?;
        self.quotas.resize(self.sponsor(owner), removed.state_bytes(), 0);
        Ok(contract)
    }
}
