//! The pending transactions by account and nonce. A block that shows a nonce's winner ends its rivals.

use hashbrown::{HashMap, hash_map::Entry};
use tidewater_ledger_state::{AccountId, Transaction};
use tidewater_protocol::Digest;

/// For each nonce, one transaction and its rivals. Nearly always there are none, which allocates nothing.
#[derive(Default)]
pub struct NonceIndex(HashMap<(AccountId, u64), (Digest, Vec<Digest>)>);

impl NonceIndex {
    pub fn insert(&mut self, transaction: &Transaction, id: Digest) {
        let entry = self.0.entry((transaction.account(), transaction.nonce()));
        entry.and_modify(|(_, rivals)| rivals.push(id)).or_insert((id, Vec::new()));
    }

    pub fn remove(&mut self, transaction: &Transaction, id: Digest) {
        let key = (transaction.account(), transaction.nonce());
        let Entry::Occupied(mut entry) = self.0.entry(key) else { return };
        let (first, rivals) = entry.get_mut();
        if *first != id {
            rivals.retain(|it| *it != id);
        } else if let Some(next) = rivals.pop() {
            *first = next;
        } else {
            entry.remove();
        }
    }

    /// Forgets the transactions that have this nonce, and returns them.
    pub fn take(&mut self, account: AccountId, nonce: u64) -> Vec<Digest> {
        let ids = self.0.remove(&(account, nonce));
        ids.into_iter().flat_map(|(first, rivals)| [first].into_iter().chain(rivals)).collect()
    }
}
