//! The transactions whose used nonce must be looked up, served round robin by account. So one
//! account's burst of lost races delays another account by one lookup each round.

use std::collections::{BTreeMap, VecDeque};

use tidewater_ledger_state::AccountId;
use tidewater_protocol::Digest;

#[derive(Default)]
pub struct LookupQueue {
    waiting: BTreeMap<AccountId, VecDeque<Digest>>,
    /// The keys of `waiting`, in the order in which they are served.
    accounts: VecDeque<AccountId>,
}

impl LookupQueue {
    pub fn push(&mut self, account: AccountId, id: Digest) {
        let ids = self.waiting.entry(account).or_default();
        if ids.is_empty() {
            self.accounts.push_back(account);
        }
        ids.push_back(id);
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub fn pop(&mut self) -> Option<Digest> {
        let account = self.accounts.pop_front()?;
        let mut ids = self.waiting.remove(&account)?;
        let id = ids.pop_front();
        if !ids.is_empty() {
            self.waiting.insert(account, ids);
            self.accounts.push_back(account);
        }
        id
    }
}
