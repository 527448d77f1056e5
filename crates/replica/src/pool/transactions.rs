//! The mempool: transactions that wait for a block.
//!
//! Clients and each peer have a share of their own, so that none can crowd out another. Within a share,
//! an account may hold no more than is still free (dynamic thresholds: Choudhury and Hahne, 1998), so any
//! number of accounts leave room for one more. Nothing that was taken is evicted.
//! Blocks are filled by fair queuing among the accounts, by bytes, and in order within each account.
//! What a peer passed on comes with the [`Bundle`] that checks its signature.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use tidewater_books::{AccountId, Transaction};
use tidewater_proof::Digest;

use super::limit;
use crate::gossip::Bundle;

/// Who handed a transaction in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// A client. We checked the signature.
    Client,
    /// Another replica, which says that it did.
    Peer(u16),
}

/// How much of the pool one origin or account fills.
#[derive(Clone, Copy, Default)]
struct Share {
    count: usize,
    bytes: usize,
}

/// Half of it is enough to ride out a leader's timeout at the highest rate, and one account may fill half.
const SHARE: Share = Share { count: 32_768, bytes: 32 << 20 };

/// A place in the queue: the virtual finish time, in bytes, and the order of arrival.
type Place = (u64, u64);

#[derive(Default)]
struct Sender {
    held: Share,
    /// The virtual finish time of its newest transaction.
    finish: u64,
}

struct Waiting {
    transaction: Transaction,
    origin: Origin,
    bundle: Option<Arc<Bundle>>,
    arrived_ms: u64,
}

#[derive(Default)]
pub struct Transactions {
    arrivals: u64,
    /// The greatest virtual finish time among the transactions that have left.
    virtual_now: u64,
    queue: BTreeMap<Place, Waiting>,
    places: HashMap<Digest, Place>,
    senders: HashMap<AccountId, Sender>,
    shares: BTreeMap<Origin, Share>,
}

impl Transactions {
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn bytes(&self) -> usize {
        self.shares.values().map(|share| share.bytes).sum()
    }

    pub fn contains(&self, id: &Digest) -> bool {
        self.places.contains_key(id)
    }

    /// If it is here, the bundle that says whether it is well signed, unless a client brought it.
    pub fn bundle(&self, id: &Digest) -> Option<Option<&Arc<Bundle>>> {
        self.queue.get(self.places.get(id)?).map(|waiting| waiting.bundle.as_ref())
    }

    pub fn arrived_ms(&self, id: &Digest) -> Option<u64> {
        self.queue.get(self.places.get(id)?).map(|waiting| waiting.arrived_ms)
    }

    /// Those of `offered` that would each take a place of `origin`'s. A copy takes none, and in a
    /// [`Bundle`] it would be work that no share bounds.
    pub fn news(&self, origin: Origin, offered: Vec<Transaction>) -> Vec<Transaction> {
        let mut met = HashSet::new();
        let is_new = |it: &Transaction| !self.contains(&it.id()) && met.insert(it.id());
        offered.into_iter().filter(is_new).take(self.room(origin)).collect()
    }

    /// How many more transactions `origin` may hand in.
    pub fn room(&self, origin: Origin) -> usize {
        let share = self.shares.get(&origin).copied().unwrap_or_default();
        if share.bytes < SHARE.bytes { SHARE.count.saturating_sub(share.count) } else { 0 }
    }

    /// Whether the account of `transaction` would then hold no more than is free of `origin`'s share.
    pub fn has_room_for(&self, origin: Origin, transaction: &Transaction) -> bool {
        let used = self.shares.get(&origin).copied().unwrap_or_default();
        let held = self.senders.get(&transaction.account()).map(|it| it.held).unwrap_or_default();
        used.count + held.count < SHARE.count
            && used.bytes + held.bytes + transaction.bytes().len() <= SHARE.bytes
    }

    /// False if there is no room. A transaction that is already here keeps its place.
    pub fn insert(
        &mut self,
        transaction: Transaction,
        origin: Origin,
        bundle: Option<Arc<Bundle>>,
        arrived_ms: u64,
    ) -> bool {
        if self.places.contains_key(&transaction.id()) {
            return true;
        }
        if !self.has_room_for(origin, &transaction) {
            return false;
        }
        let (size, sender) =
            (transaction.bytes().len(), self.senders.entry(transaction.account()).or_default());
        for share in [self.shares.entry(origin).or_default(), &mut sender.held] {
            share.count += 1;
            share.bytes += size;
        }
        sender.finish = sender.finish.max(self.virtual_now) + size as u64;
        self.arrivals += 1;
        let place = (sender.finish, self.arrivals);
        self.places.insert(transaction.id(), place);
        self.queue.insert(place, Waiting { transaction, origin, bundle, arrived_ms });
        true
    }

    /// Says when it had arrived, if it was here.
    pub fn remove(&mut self, id: &Digest) -> Option<u64> {
        let place = self.places.remove(id)?;
        let held = self.queue.remove(&place)?;
        let account = held.transaction.account();
        let sender = self.senders.entry(account).or_default();
        for share in [self.shares.entry(held.origin).or_default(), &mut sender.held] {
            share.count -= 1;
            share.bytes -= held.transaction.bytes().len();
        }
        if sender.held.count == 0 {
            self.senders.remove(&account);
        }
        self.virtual_now = self.virtual_now.max(place.0);
        Some(held.arrived_ms)
    }

    /// The first in the queue that are not `taken` and that pass `admit`, as many as fit in a block.
    pub fn select(
        &self,
        taken: &HashSet<Digest>,
        mut admit: impl FnMut(&Transaction) -> bool,
        most: usize,
    ) -> impl Iterator<Item = Transaction> {
        let mut bytes = 0;
        let waiting = self.queue.values().map(|waiting| &waiting.transaction);
        let fits = move |transaction: &&Transaction| {
            let is_first = bytes == 0;
            bytes += transaction.bytes().len();
            is_first || bytes <= limit::TRANSACTION_BYTES
        };
        let is_due = move |it: &&Transaction| !taken.contains(&it.id()) && admit(it);
        waiting.filter(is_due).take(most).take_while(fits).cloned()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_books::Action;
    use tidewater_proof::{LedgerId, NetworkId, SigningKey};

    use super::*;

    fn deploy(account: u64, nonce: u64, size: usize) -> Transaction {
        let (key, action) =
            (SigningKey::from_seed([1; 32]), Action::Deploy { code: vec![0; size].into() });
        Transaction::sign(
            NetworkId::default(),
            LedgerId(0),
            AccountId(account),
            nonce,
            action,
            &key,
        )
        .unwrap()
    }

    #[test]
    fn fifty_accounts_that_send_all_they_can_leave_room_and_the_next_block_to_another() {
        let mut pool = Transactions::default();
        for (nonce, size) in (0..40).map(|nonce| (nonce, 200_000 >> (nonce / 10))) {
            (0..50).for_each(|account| {
                _ = pool.insert(deploy(account, nonce, size), Origin::Client, None, 0)
            });
        }
        assert!(pool.bytes() > SHARE.bytes * 9 / 10);
        let honest = deploy(50, 0, 200);
        assert!(pool.insert(honest.clone(), Origin::Client, None, 0));
        assert_eq!(pool.select(&HashSet::new(), |_| true, 1).next(), Some(honest));
    }

    #[test]
    fn copies_of_one_transaction_cost_one_check() {
        let key = SigningKey::from_seed([1; 32]);
        let [known, new] = [1, 2].map(|nonce| {
            let (network, action) =
                (NetworkId::default(), Action::Open { key: key.verifying_key() });
            Transaction::sign(network, LedgerId(0), AccountId(0), nonce, action, &key).unwrap()
        });
        let mut pool = Transactions::default();
        pool.insert(known.clone(), Origin::Client, None, 0);
        let offered = [vec![known], vec![new.clone(); 200]].concat();
        assert_eq!(pool.news(Origin::Peer(1), offered), [new]);
    }
}
