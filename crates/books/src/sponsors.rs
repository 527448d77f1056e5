//! Which genesis account each account and contract descends from.
//!
//! Rate allowances and state quotas belong to that sponsor, so opening accounts gains none of either.

use crate::{AccountId, paged::Paged};

#[derive(Clone)]
pub(crate) struct Sponsors {
    genesis_accounts: usize,
    /// The sponsors of the accounts after those, in order.
    created: Paged<AccountId>,
}

impl Sponsors {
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

    pub fn iter(&self) -> impl Iterator<Item = &AccountId> {
        self.created.iter()
    }
}
