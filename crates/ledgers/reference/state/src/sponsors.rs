//! Which genesis account each account and contract descends from.
//!
//! Shares of the budgets and quotas of state belong to that sponsor, so opening accounts gains none of either.

use crate::{AccountId, paged::Paged};

/// Every account's sponsor. Cloning is cheap.
#[derive(Clone)]
pub struct Sponsors {
    genesis_accounts: usize,
    /// The sponsors of the accounts after those, in order.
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

    /// A genesis account is its own sponsor, and so is a number that is not in use yet.
    pub fn of(&self, account: AccountId) -> AccountId {
        let index = account.index().checked_sub(self.genesis_accounts);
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
