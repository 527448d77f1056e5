//! The mempool: transactions that wait for a block.
//!
//! Clients and each peer have a share of their own, so that none can crowd out another. Within a share,
//! the later parts are kept for sponsors who hold little, so that transactions which wait for a rate limit
//! cannot keep out a payment. Nothing that was taken is evicted.
//! Blocks are filled by fair queuing among the sponsors, by bytes, and in order within each sponsor.
//! Of the transactions that share a nonce only one is proposed, since only one would count against the rates.
//! Each half holds no more than the ledger has recently executed, which bounds the wait in time.
//! Every signature in the pool has been checked.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use tidewater_books::{AccountId, Block, Entry, Item, MAX_DATA, Sponsors, Transaction};
use tidewater_proof::{Digest, Height};
use tidewater_wire::Credit;

use super::limit;
use crate::share::Lease;

/// Who handed a transaction in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// A client.
    Client,
    /// Another replica.
    Peer(u16),
}

/// How much of the pool one origin or sponsor fills.
#[derive(Clone, Copy, Default)]
struct Share {
    count: usize,
    bytes: usize,
}

/// The largest share. One sponsor may fill half of its count and a quarter of its bytes.
const SHARE: Share = Share { count: 262_144, bytes: 96 << 20 };
/// The transactions in the first half of the smallest share.
const LEAST_SHARE: usize = 16_384;
/// A sponsor who holds no more than this may use the last quarter, which takes 128 such sponsors or more to fill.
const LITTLE: Share = Share { count: 64, bytes: 128 << 10 };
/// One who holds as few, but up to a message of the largest size, may fill three quarters.
const MODERATE_BYTES: usize = MAX_DATA + LITTLE.bytes;

/// An account, and one of its nonces.
type Nonce = (AccountId, u64);

fn nonce(transaction: &Transaction) -> Nonce {
    (transaction.account(), transaction.nonce())
}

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
    /// Its nonce and size are repeated here, so that removing it need not read it.
    nonce: Nonce,
    size: usize,
    place: Place,
    sponsor: AccountId,
    origin: Origin,
    /// For the peer's frame that it came in, which lives as long as it does.
    _lease: Option<Arc<Lease>>,
    arrived_ms: u64,
    is_proposed: bool,
}

/// Transactions that have left the pool. Freeing them is slow, so drop this after the pool's lock.
pub struct Removed(Vec<Option<Waiting>>);

impl Removed {
    /// For each id that was asked for, when it had arrived, if it was there.
    pub fn arrivals_ms(&self) -> impl Iterator<Item = Option<u64>> {
        self.0.iter().map(|held| held.as_ref().map(|held| held.arrived_ms))
    }
}

/// A transaction that the leader should have included by now.
pub struct Overdue {
    pub transaction: Transaction,
    pub origin: Origin,
    /// How often it has been overdue before under this leader.
    pub repeats: u32,
}

/// How long a transaction may wait before it is overdue.
#[derive(Clone, Copy)]
pub struct Timeouts {
    pub first_ms: u64,
    pub repeat_ms: u64,
    /// The most that slow execution adds to both, so that a leader gains little by causing it.
    pub most_lag_ms: u64,
}

/// A time, the id and arrival number of a transaction that was here then, and how often it had been overdue.
type Watched = (u64, Digest, u64, u32);

pub struct Transactions {
    credit: Credit,
    /// Those that were never overdue under this leader, and the others. Oldest first, some long gone.
    watched: [VecDeque<Watched>; 2],
    leader: u16,
    /// When each proposed block that is not yet executed was first seen, by height.
    proposals: BTreeMap<Height, u64>,
    arrivals: u64,
    /// The greatest virtual finish time among the transactions that have left.
    virtual_now: u64,
    waiting: HashMap<Digest, Waiting>,
    /// How many of them have each nonce.
    nonces: HashMap<Nonce, u32>,
    /// Those that are in none of the `pending` blocks, which the next draft follows.
    queue: BTreeMap<Place, Transaction>,
    pending: Vec<Arc<Block>>,
    /// As the last executed block left them.
    pub sponsors: Sponsors,
    /// By sponsor.
    senders: HashMap<AccountId, Sender>,
    shares: BTreeMap<Origin, Share>,
}

impl Default for Transactions {
    fn default() -> Self {
        Self {
            credit: Credit::new(LEAST_SHARE),
            watched: Default::default(),
            leader: 0,
            proposals: BTreeMap::new(),
            arrivals: 0,
            virtual_now: 0,
            waiting: HashMap::new(),
            nonces: HashMap::new(),
            queue: BTreeMap::new(),
            pending: Vec::new(),
            senders: HashMap::new(),
            sponsors: Sponsors::default(),
            shares: BTreeMap::new(),
        }
    }
}

impl Transactions {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn contains(&self, id: &Digest) -> bool {
        self.waiting.contains_key(id)
    }

    /// A leader has proposed this transaction. Says whether it is here, and so is well signed.
    pub fn on_proposed(&mut self, id: &Digest) -> bool {
        self.waiting.get_mut(id).map(|waiting| waiting.is_proposed = true).is_some()
    }

    /// A leader has proposed a block at this height.
    pub fn on_proposal(&mut self, height: Height, now_ms: u64) {
        self.proposals.entry(height).or_insert(now_ms);
    }

    /// So many items were executed. A transaction should wait for no longer than `window`.
    pub fn on_drained(&mut self, count: usize, window: Duration, now: Duration) {
        self.credit.expire(window, now);
        self.credit.earn(count, now);
    }

    fn capacity(&self) -> usize {
        (2 * self.credit.limit()).min(SHARE.count)
    }

    /// Whether [`Self::overdue`] has nothing to look at.
    pub fn is_unwatched(&self) -> bool {
        self.watched.iter().all(VecDeque::is_empty)
    }

    /// Those that were not proposed within `first_ms`, and those that still wait after each further
    /// `repeat_ms`. A new leader starts afresh, but is given at once what the last one left out.
    ///
    /// The time for which the oldest proposal has awaited its execution does not count, since an
    /// overloaded ledger is slow under any leader.
    pub fn overdue(&mut self, leader: u16, timeouts: Timeouts, now_ms: u64) -> Vec<Overdue> {
        let Timeouts { first_ms, repeat_ms, most_lag_ms } = timeouts;
        let oldest_ms = self.proposals.values().next().copied().unwrap_or(now_ms);
        let lag_ms = now_ms.saturating_sub(oldest_ms).min(most_lag_ms);
        let [new, old] = &mut self.watched;
        if std::mem::replace(&mut self.leader, leader) != leader {
            old.drain(..).rev().for_each(|(_, id, arrival, _)| new.push_front((0, id, arrival, 0)));
            self.waiting.values_mut().for_each(|waiting| waiting.is_proposed = false);
        }
        // The ledger's time can leap back, and that must not hold anything up.
        let pop = |from: &mut VecDeque<Watched>, wait_ms| {
            from.pop_front_if(|(since_ms, ..)| since_ms.abs_diff(now_ms) >= wait_ms + lag_ms)
        };
        let mut overdue = Vec::new();
        while let Some((_, id, arrival, repeats)) =
            pop(old, repeat_ms).or_else(|| pop(new, first_ms))
        {
            let Some(waiting) = self.waiting.get(&id).filter(|it| it.place.1 == arrival) else {
                continue;
            };
            old.push_back((now_ms, id, arrival, repeats + 1));
            if repeats > 0 || !waiting.is_proposed {
                let (transaction, origin) = (waiting.transaction.clone(), waiting.origin);
                overdue.push(Overdue { transaction, origin, repeats });
            }
        }
        overdue
    }

    pub fn arrived_ms(&self, id: &Digest) -> Option<u64> {
        self.waiting.get(id).map(|waiting| waiting.arrived_ms)
    }

    /// How many more transactions `origin` may hand in.
    pub fn room(&self, origin: Origin) -> usize {
        let share = self.shares.get(&origin).copied().unwrap_or_default();
        if share.bytes < SHARE.bytes { self.capacity().saturating_sub(share.count) } else { 0 }
    }

    /// One copy of each of the `offered` that is not here, as many as `origin` has room for.
    pub fn worth_checking(
        &self,
        origin: Origin,
        mut offered: Vec<Transaction>,
    ) -> Vec<Transaction> {
        let mut met = HashSet::new();
        offered.retain(|it| !self.contains(&it.id()) && met.insert(it.id()));
        offered.truncate(self.room(origin));
        offered
    }

    /// Whether `transaction` fits in the part of `origin`'s share that its sponsor may use.
    pub fn has_room_for(&self, origin: Origin, transaction: &Transaction) -> bool {
        let used = self.shares.get(&origin).copied().unwrap_or_default();
        let size = transaction.bytes().len();
        let fits = |held: Share| {
            // In quarters of the share.
            let (count, bytes) = match (held.count < LITTLE.count, held.bytes + size) {
                (true, bytes) if bytes <= LITTLE.bytes => (4, 4),
                (true, ..=MODERATE_BYTES) => (3, 3),
                _ => (2, 1),
            };
            used.count < self.capacity() * count / 4 && used.bytes + size <= SHARE.bytes * bytes / 4
        };
        let sender = || self.senders.get(&self.sponsors.of(transaction.account()));
        // While anybody would fit, the sponsor need not be looked up.
        fits(SHARE) || fits(sender().map(|it| it.held).unwrap_or_default())
    }

    /// False if there is no room. A transaction that is already here keeps its place.
    pub fn insert(
        &mut self,
        transaction: Transaction,
        origin: Origin,
        lease: Option<Arc<Lease>>,
        arrived_ms: u64,
    ) -> bool {
        if self.waiting.contains_key(&transaction.id()) {
            return true;
        }
        if !self.has_room_for(origin, &transaction) {
            return false;
        }
        let (sponsor, size) = (self.sponsors.of(transaction.account()), transaction.bytes().len());
        let sender = self.senders.entry(sponsor).or_default();
        for share in [self.shares.entry(origin).or_default(), &mut sender.held] {
            share.count += 1;
            share.bytes += size;
        }
        sender.finish = sender.finish.max(self.virtual_now) + size as u64;
        self.arrivals += 1;
        *self.nonces.entry(nonce(&transaction)).or_default() += 1;
        let (id, place) = (transaction.id(), (sender.finish, self.arrivals));
        self.queue.insert(place, transaction.clone());
        let waiting = Waiting {
            nonce: nonce(&transaction),
            size,
            transaction,
            place,
            sponsor,
            origin,
            _lease: lease,
            arrived_ms,
            is_proposed: false,
        };
        self.waiting.insert(id, waiting);
        self.watched[0].push_back((arrived_ms, id, self.arrivals, 0));
        true
    }

    /// Removes those of `ids` that are here. Each table gets a short loop, in which cache misses overlap.
    pub fn remove(&mut self, ids: &[Digest]) -> Removed {
        let removed = Vec::from_iter(ids.iter().map(|id| self.waiting.remove(id)));
        for held in removed.iter().flatten() {
            if let Some(count @ 2..) = self.nonces.remove(&held.nonce) {
                self.nonces.insert(held.nonce, count - 1);
            }
        }
        for held in removed.iter().flatten() {
            let sender = self.senders.entry(held.sponsor).or_default();
            for share in [self.shares.entry(held.origin).or_default(), &mut sender.held] {
                share.count -= 1;
                share.bytes -= held.size;
            }
            if sender.held.count == 0 {
                self.senders.remove(&held.sponsor);
            }
            self.virtual_now = self.virtual_now.max(held.place.0);
        }
        removed.iter().flatten().for_each(|held| _ = self.queue.remove(&held.place));
        Removed(removed)
    }

    /// Drops what is still here with a nonce that an executed block's `entries` have used.
    pub fn remove_rivals(&mut self, entries: &[Entry]) {
        let used = entries.iter().filter_map(|entry| match entry {
            Entry::Transaction { account, nonce, .. } => Some((*account, *nonce)),
            _ => None,
        });
        let used: HashSet<Nonce> = used.filter(|it| self.nonces.contains_key(it)).collect();
        if !used.is_empty() {
            let rivals = self.waiting.iter().filter(|(_, it)| used.contains(&it.nonce));
            self.remove(&Vec::from_iter(rivals.map(|(id, _)| *id)));
        }
    }

    /// The next draft follows these blocks, which are not yet executed. Each is walked once.
    pub fn set_pending(&mut self, pending: &[Arc<Block>]) {
        let before = std::mem::replace(&mut self.pending, pending.to_vec());
        let lacks = |all: &[Arc<Block>], block| all.iter().all(|it| !Arc::ptr_eq(it, block));
        let held = |item: &Item| self.waiting.get(&item.id());
        let abandoned = before.iter().filter(|block| lacks(pending, block));
        for waiting in abandoned.flat_map(|block| &block.items).filter_map(held) {
            self.queue.insert(waiting.place, waiting.transaction.clone());
        }
        let added = pending.iter().filter(|block| lacks(&before, block));
        let ids = Vec::from_iter(added.flat_map(|block| &block.items).map(Item::id));
        let places = Vec::from_iter(ids.iter().filter_map(|id| Some(self.waiting.get(id)?.place)));
        places.iter().for_each(|place| _ = self.queue.remove(place));
    }

    /// This block's transactions are about to be removed, so they need never return to the queue.
    pub fn on_executed(&mut self, block: &Block) {
        self.pending.retain(|it| !std::ptr::eq(&**it, block));
        self.proposals = self.proposals.split_off(&block.height.next());
    }

    /// The first in the queue that pass `admit`, as many as fit in a block.
    pub fn select(
        &self,
        mut admit: impl FnMut(&Transaction) -> bool,
    ) -> impl Iterator<Item = Transaction> {
        let mut bytes = 0;
        let fits = move |transaction: &&Transaction| {
            let is_first = bytes == 0;
            bytes += transaction.bytes().len();
            is_first || bytes <= limit::TRANSACTION_BYTES
        };
        // Gathered only if some transaction has a rival, which is rare.
        let mut taken = None;
        let is_chosen = move |transaction: &&Transaction| {
            let nonce = nonce(transaction);
            if self.nonces.len() == self.waiting.len() || self.nonces.get(&nonce) == Some(&1) {
                return admit(transaction);
            }
            let taken = taken.get_or_insert_with(|| self.pending_nonces());
            !taken.contains(&nonce) && admit(transaction) && taken.insert(nonce)
        };
        self.queue.values().filter(is_chosen).take_while(fits).cloned()
    }

    fn pending_nonces(&self) -> HashSet<Nonce> {
        let items = self.pending.iter().flat_map(|block| &block.items);
        let held = items.filter_map(|item| self.waiting.get(&item.id()));
        held.map(|waiting| waiting.nonce).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_books::{Action, Verdict};
    use tidewater_proof::{LedgerId, NetworkId, SigningKey};

    use super::*;

    const TIMEOUTS: Timeouts = Timeouts { first_ms: 40, repeat_ms: 200, most_lag_ms: 500 };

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
    fn copies_of_one_transaction_cost_one_check() {
        let (mut pool, [known, new]) = (Transactions::default(), [1, 2].map(|it| deploy(0, it, 1)));
        pool.insert(known.clone(), Origin::Client, None, 0);
        let offered = [vec![known], vec![new.clone(); 200]].concat();
        assert_eq!(pool.worth_checking(Origin::Peer(1), offered), [new]);
    }

    #[test]
    fn fifty_accounts_that_send_all_they_can_leave_room_and_the_next_block_to_another() {
        let mut pool = Transactions::default();
        for (nonce, size) in (0..40).map(|nonce| (nonce, 200_000 >> (nonce / 10))) {
            (0..50).for_each(|account| {
                _ = pool.insert(deploy(account, nonce, size), Origin::Client, None, 0)
            });
        }
        assert!(
            pool.shares.values().map(|share| share.bytes).sum::<usize>() > SHARE.bytes * 9 / 20
        );
        let honest = deploy(50, 0, 200);
        assert!(pool.insert(honest.clone(), Origin::Client, None, 0));
        assert_eq!(pool.select(|_| true).next(), Some(honest));
    }

    #[test]
    fn accounts_that_each_take_what_is_left_leave_room_for_a_payment() {
        let (mut pool, overhead) = (Transactions::default(), deploy(0, 0, 0).bytes().len());
        let sizes = [1 << 20; (SHARE.bytes >> 20) - 1]
            .into_iter()
            .chain((8..20).rev().map(|power| 1 << power));
        for (account, size) in (0..).zip(sizes) {
            pool.insert(deploy(account, 0, size - overhead), Origin::Client, None, 0);
        }
        assert!(pool.insert(deploy(500, 0, 200), Origin::Client, None, 0));
    }

    #[test]
    fn a_few_sponsors_who_fill_all_they_can_leave_room_for_a_message_of_the_largest_size() {
        let mut pool = Transactions::default();
        for (nonce, size) in (0..).zip([MAX_DATA; 4].into_iter().chain([100_000, 100_000, 10_000]))
        {
            for account in 0..20 {
                pool.insert(deploy(account, nonce, size), Origin::Client, None, 0);
            }
        }
        assert!(pool.insert(deploy(50, 0, MAX_DATA), Origin::Client, None, 0));
    }

    #[test]
    fn of_the_transactions_that_share_a_nonce_only_one_gets_into_a_block() {
        let mut pool = Transactions::default();
        (1..=3).for_each(|size| _ = pool.insert(deploy(0, 0, size), Origin::Client, None, 0));
        let [chosen] = &Vec::from_iter(pool.select(|_| true))[..] else { panic!() };
        let block = Block { items: vec![chosen.clone().into()], ..Block::default() };
        pool.set_pending(&[Arc::new(block)]);
        assert_eq!(pool.select(|_| true).count(), 0);
        let (id, verdict) = (chosen.id(), Verdict::Deployed(AccountId(1)));
        pool.remove(&[id]);
        pool.remove_rivals(&[Entry::Transaction { account: AccountId(0), nonce: 0, id, verdict }]);
        assert_eq!(pool.len(), 0);
    }

    #[test]
    fn the_accounts_that_one_sponsor_opens_share_its_place() {
        let mut pool = Transactions { sponsors: Sponsors::new(2), ..Transactions::default() };
        for account in 2..400 {
            pool.sponsors.push(AccountId(0));
            pool.insert(deploy(account, 0, 0), Origin::Client, None, 0);
            pool.insert(deploy(account, 1, 100_000), Origin::Client, None, 0);
        }
        let honest = deploy(1, 0, 100_000);
        assert!(pool.insert(honest.clone(), Origin::Client, None, 0));
        assert!(pool.select(|_| true).take(3).any(|it| it == honest));
    }

    #[test]
    fn a_draft_leaves_out_what_pending_blocks_hold_until_they_are_abandoned() {
        let (mut pool, all) = (Transactions::default(), [0, 1, 2].map(|it| deploy(0, it, 1)));
        all.iter().for_each(|it| _ = pool.insert(it.clone(), Origin::Client, None, 0));
        let block =
            |it: Transaction| Arc::new(Block { items: vec![it.into()], ..Block::default() });
        let blocks = all.map(block);
        let mut selected = |pending| {
            pool.set_pending(pending);
            Vec::from_iter(pool.select(|_| true).map(|it| it.nonce()))
        };
        assert_eq!(selected(&blocks[..1]), [1, 2]);
        assert_eq!(selected(&blocks[..2]), [2]);
        assert_eq!(selected(&blocks[2..]), [0, 1]);
    }

    #[test]
    fn each_half_of_a_share_takes_no_more_than_the_ledger_has_recently_executed() {
        let (mut pool, ms) = (Transactions::default(), Duration::from_millis);
        (0..10).for_each(|block| pool.on_drained(5000, ms(200), ms(50 * block)));
        assert_eq!(pool.room(Origin::Client), 50_000);
        pool.on_drained(0, ms(200), ms(1000));
        assert_eq!(pool.room(Origin::Client), 2 * LEAST_SHARE);
    }

    #[test]
    fn a_leader_is_not_blamed_for_the_time_that_its_blocks_await_execution_up_to_a_limit() {
        let overdue = |executed, now_ms| {
            let mut pool = Transactions::default();
            pool.insert(deploy(0, 0, 1), Origin::Client, None, 1000);
            pool.on_proposal(Height(1), 1010);
            pool.on_proposal(Height(2), 1040);
            pool.on_executed(&Block { height: Height(executed), ..Block::default() });
            pool.overdue(0, TIMEOUTS, now_ms).len()
        };
        assert_eq!([overdue(0, 1539), overdue(0, 1540), overdue(1, 1100)], [0, 1, 1]);
    }

    #[test]
    fn a_proposal_puts_forwarding_off_once_and_a_new_leader_starts_afresh() {
        let mut pool = Transactions::default();
        for nonce in 0..2 {
            pool.insert(deploy(0, nonce, 1), Origin::Client, None, 1000);
        }
        assert!(pool.on_proposed(&deploy(0, 1, 1).id()));
        let mut overdue = |leader, now_ms| {
            let all = pool.overdue(leader, TIMEOUTS, now_ms);
            Vec::from_iter(all.iter().map(|it| (it.transaction.nonce(), it.repeats)))
        };
        assert_eq!(overdue(0, 1039), []);
        assert_eq!(overdue(0, 1040), [(0, 0)]);
        assert_eq!(overdue(0, 1240), [(0, 1), (1, 1)]);
        assert_eq!(overdue(1, 1241), [(0, 0), (1, 0)]);
    }
}
