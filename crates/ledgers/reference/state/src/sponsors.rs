//! Sponsors: the genesis account from which each account and contract descends.
//!
//! Budget shares and state quotas belong to the sponsor, so opening more accounts gains neither.

use crate::{AccountId, accounts::NUMBERS_PER_ERA, paged::Paged};

/// Every account's sponsor. Cloning is cheap.
#[derive(Clone)]
pub struct Sponsors {
    genesis_accounts: usize,
    /// The sponsors of the accounts created since genesis, in order.
    created: Paged<AccountId>,
}

impl Default for Sponsors {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Sponsors {
    /// The sponsors of a ledger that has only its genesis accounts.
    pub fn new(genesis_accounts: usize) -> Self {
        Self { genesis_accounts, created: Paged::filled(AccountId(0), 0) }
    }

    /// The sponsor of `account`. A genesis account, or a number whose slot is not in use, is its own
    /// sponsor.
    pub fn of(&self, account: AccountId) -> AccountId {
        let index = ((account.0 % NUMBERS_PER_ERA) as usize).checked_sub(self.genesis_accounts);
        index.and_then(|index| self.created.get(index)).copied().unwrap_or(account)
    }

    /// Records that `creator` has created the next account.
    pub fn push(&mut self, creator: AccountId) {
        self.created.push(self.of(creator));
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &AccountId> {
        self.created.iter()
    }
}
