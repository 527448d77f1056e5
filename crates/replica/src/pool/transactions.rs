//! Transactions that wait for a block, first come first served.
//!
//! Clients and each peer have a share of their own, so that none can crowd out another.
//! What a peer passed on comes with the [`Bundle`] that checks its signature.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use tidewater_books::Transaction;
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

/// How much of the pool one origin fills.
#[derive(Clone, Copy, Default)]
struct Share {
    count: usize,
    bytes: usize,
}

/// Enough to ride out a leader's timeout at the highest rate; a longer queue only adds waiting.
const SHARE: Share = Share { count: 16_384, bytes: 24 << 20 };

struct Waiting {
    transaction: Transaction,
    origin: Origin,
    bundle: Option<Arc<Bundle>>,
    arrived_ms: u64,
}

#[derive(Default)]
pub struct Transactions {
    arrivals: u64,
    queue: BTreeMap<u64, Waiting>,
    places: HashMap<Digest, u64>,
    shares: BTreeMap<Origin, Share>,
}

impl Transactions {
    pub fn len(&self) -> usize {
        self.queue.len()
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

    /// When the one that has waited longest came.
    pub fn oldest_ms(&self) -> Option<u64> {
        self.queue.values().next().map(|waiting| waiting.arrived_ms)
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
        if self.room(origin) == 0 {
            return false;
        }
        let share = self.shares.entry(origin).or_default();
        share.count += 1;
        share.bytes += transaction.bytes().len();
        self.arrivals += 1;
        self.places.insert(transaction.id(), self.arrivals);
        self.queue.insert(self.arrivals, Waiting { transaction, origin, bundle, arrived_ms });
        true
    }

    /// Says when it had arrived, if it was here.
    pub fn remove(&mut self, id: &Digest) -> Option<u64> {
        let held = self.queue.remove(&self.places.remove(id)?)?;
        let share = self.shares.entry(held.origin).or_default();
        share.count -= 1;
        share.bytes -= held.transaction.bytes().len();
        Some(held.arrived_ms)
    }

    /// The oldest that are not `taken`, as many as fit in a block.
    pub fn select(
        &self,
        taken: &HashSet<Digest>,
        most: usize,
    ) -> impl Iterator<Item = Transaction> {
        let mut bytes = 0;
        let waiting = self.queue.values().map(|waiting| &waiting.transaction);
        let fits = move |transaction: &&Transaction| {
            let is_first = bytes == 0;
            bytes += transaction.bytes().len();
            is_first || bytes <= limit::TRANSACTION_BYTES
        };
        waiting.filter(|t| !taken.contains(&t.id())).take(most).take_while(fits).cloned()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_books::{AccountId, Action};
    use tidewater_proof::{LedgerId, NetworkId, SigningKey};

    use super::*;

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
