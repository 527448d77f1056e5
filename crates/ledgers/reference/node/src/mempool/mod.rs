//! What waits for a block: transactions, deliveries, and the rarer submissions.
//!
//! Everything here is bounded, and none of it is promised: whoever handed it in sends it again.
//! An item leaves when a block that holds it has been executed, or when it is of no more use.

pub mod admission;
mod arrival_times;
pub mod block_limits;
#[path = "../pool/claims.rs"]
mod claims;
#[path = "../pool/lane.rs"]
mod lane;
mod rate_forecast;
mod transactions;

use std::collections::{BTreeMap, HashSet};
use std::mem::{Discriminant, discriminant};
use std::ops::Range;
use std::sync::Arc;

use tidewater_connector::InboundLane;
use tidewater_ledger_state::{Block, BlockFuel, Item, LedgerState, RateLimiter};
use tidewater_protocol::{
    Checkpoint, Delivery, Digest, Encode, Header, Height, LedgerId, MessageBatch, ProvenDelivery,
    Sequence, Submission,
};

use arrival_times::{ArrivalTimes, UNKNOWN};
pub use lane::{Lane, Room};
use rate_forecast::RateForecast;
pub use transactions::{Removed, Transactions};

/// How many rare submissions of one [`class`] may wait. The classes share no room, so neither a
/// captured ledger's forks nor a guilty quorum's handovers can keep anything else out.
const RARE_PER_CLASS: usize = 8;
/// The bytes a second that the ends of one source's eras get. A captured ledger can end any number.
const ERA_END_BYTES_PER_S: u64 = 4 << 10;

pub struct Mempool {
    executed: Height,
    is_uncut: bool,
    /// The time of the last executed block that cut.
    cut_ms: u64,
    pub transactions: Transactions,
    pub rates: RateForecast,
    pub waits: ArrivalTimes,
    lanes: Vec<Lane>,
    /// Handovers, evidence and the like, in the order in which they came.
    rare: Vec<Item>,
    /// The sources whose next end of an era must wait, and until which block time.
    era_ends_due_ms: BTreeMap<LedgerId, u64>,
    acknowledgements: BTreeMap<LedgerId, (Height, Item)>,
    /// The governors' next order for each lane. Nothing that another ledger makes can crowd it out.
    limit_orders: BTreeMap<LedgerId, Item>,
}

impl Mempool {
    /// An empty pool for the ledger as `books` has it.
    pub fn new(books: &LedgerState) -> Self {
        let header = books.header();
        Self {
            executed: header.height,
            is_uncut: !header.is_checkpoint,
            cut_ms: header.time_ms,
            transactions: Transactions::default(),
            rates: RateForecast::new(books),
            waits: ArrivalTimes::default(),
            lanes: header.applied.iter().map(|&cursor| Lane::new(Sequence(cursor))).collect(),
            rare: Vec::new(),
            era_ends_due_ms: BTreeMap::new(),
            acknowledgements: BTreeMap::new(),
            limit_orders: BTreeMap::new(),
        }
    }

    /// Learns of the accounts and rates as an executed block has left them.
    pub fn follow_rates(&mut self, limiter: RateLimiter, time_ms: u64) {
        self.transactions.sponsors = limiter.sponsors().clone();
        self.rates.on_executed(limiter, time_ms);
    }

    /// The height that the pool has been brought up to.
    pub fn executed(&self) -> Height {
        self.executed
    }

    pub fn lane(&mut self, source: LedgerId) -> Option<&mut Lane> {
        self.lanes.get_mut(usize::from(source.0))
    }

    /// The size of the messages in all lanes' waiting deliveries.
    pub fn delivery_bytes(&self) -> usize {
        self.lanes.iter().map(Lane::bytes).sum()
    }

    /// The waiting delivery of this id, whose messages need not be hashed again.
    pub fn proven(&self, id: &Digest) -> Option<ProvenDelivery> {
        self.lanes.iter().find_map(|lane| lane.get(id)).cloned()
    }

    /// Holds a submission other than a delivery, which the books want. False if there is no room.
    pub fn hold(&mut self, submission: Submission) -> bool {
        if let Submission::LimitOrder(order) = &submission {
            self.limit_orders.insert(order.lane.source, submission.into());
            return true;
        }
        if let Submission::Acknowledgement(certificate) = &submission {
            let (source, height) = (certificate.checkpoint.source, certificate.checkpoint.height);
            if self.acknowledgements.get(&source).is_none_or(|(held, _)| *held < height) {
                self.acknowledgements.insert(source, (height, submission.into()));
            }
            return true;
        }
        let is_held = self.holds_twin_of(&submission);
        let item = Item::from(submission);
        let is_held = is_held || self.rare.iter().any(|held| held.id() == item.id());
        let rivals = self.rare.iter().filter(|held| class(held) == class(&item));
        let has_room = match era_ended_by(&item) {
            Some(source) => rivals.count() == 0 && !self.era_ends_due_ms.contains_key(&source),
            None => rivals.count() < RARE_PER_CLASS,
        };
        if !is_held && has_room {
            self.rare.push(item);
        }
        is_held || has_room
    }

    /// Whether this is a handover that waits already. Every collector makes its own certificate for
    /// one, and a block with dozens of them takes longer to decode than a view lasts.
    pub fn holds_twin_of(&self, submission: &Submission) -> bool {
        let ending = ending_of(submission);
        ending.is_some() && self.rare.iter().any(|held| ending_in(held) == ending)
    }

    /// The governance recoveries that wait for a block.
    pub fn recoveries(&self) -> Vec<Item> {
        let is_recovery = |item: &&Item| matches!(item, Item::Submission(it) if matches!(**it, Submission::Recovery { .. }));
        self.rare.iter().filter(is_recovery).cloned().collect()
    }

    /// Whether the last executed block left its changes for a later checkpoint.
    pub fn is_uncut(&self) -> bool {
        self.is_uncut
    }

    /// The time of the last block that cut, among the executed ones and `pending`.
    pub fn cut_ms(&self, pending: &[Arc<Block>]) -> u64 {
        pending
            .iter()
            .rfind(|block| block.checkpoint_requested)
            .map_or(self.cut_ms, |block| block.time_ms)
    }

    /// The submissions of a block that follows `pending`, the blocks not yet executed, oldest first.
    /// Its backlog gets `most_bytes` at most. Of their deliveries only the `delivered` messages count,
    /// which the caller has verified: a faulty leader's block may hold anything.
    pub fn select_submissions(
        &self,
        pending: &[Arc<Block>],
        delivered: &[&MessageBatch],
        most_bytes: usize,
    ) -> Vec<Item> {
        let pending_items = || pending.iter().flat_map(|block| &block.items);
        let acknowledgements = self.acknowledgements.values().map(|(_, item)| item);
        let is_free = |item: &&Item| pending_items().all(|taken| taken != *item);
        let rare =
            block_limits::rare_prefix(self.limit_orders.values().chain(&self.rare).filter(is_free));
        let others = rare.chain(acknowledgements.filter(is_free));
        let mut items: Vec<Item> = others.take(block_limits::SUBMISSIONS / 2).cloned().collect();

        let mut cursors: Vec<Sequence> = self.lanes.iter().map(Lane::cursor).collect();
        let mut pending_bytes = 0;
        for run in delivered {
            if let Some(cursor) = cursors.get_mut(usize::from(run.lane().source.0))
                && run.range().contains(cursor)
            {
                pending_bytes += block_limits::weight(run);
                *cursor = run.end();
            }
        }
        let room = block_limits::PENDING_DELIVERY_BYTES.saturating_sub(pending_bytes);
        self.select_deliveries(
            cursors,
            room.min(block_limits::DELIVERY_BYTES).min(most_bytes),
            &mut items,
        );
        items
    }

    /// The messages of a lane, if one waiting delivery has them all.
    pub fn run(&self, source: LedgerId, range: &Range<Sequence>) -> Option<MessageBatch> {
        let run = self.lanes.get(source.index())?.next(range.start)?.messages();
        (run.end() >= range.end).then(|| run.skip_to(range.start).split_at(range.end).0)
    }

    /// Fills the rest of such a block with transactions. Those over a rate limit at `time_ms` wait.
    pub fn select_transactions(
        &mut self,
        pending: &[Arc<Block>],
        time_ms: u64,
        most_bytes: usize,
        items: &mut Vec<Item>,
    ) {
        self.transactions.set_pending(pending);
        // Only what this pool has checked counts against a sponsor, and only once.
        let mut counted = HashSet::new();
        let counts = |id| self.transactions.contains(&id) && counted.insert(id);
        let mut limiter = self.rates.after(pending, time_ms, counts);
        let admit = move |transaction: &_| limiter.admit(transaction).is_ok();
        let chosen = self.transactions.select(most_bytes, admit);
        items.extend(chosen.map(Item::Transaction));
    }

    /// Lanes take turns, so that one lane's backlog does not hold up another's live traffic.
    /// A lane's first delivery may exceed `room` if it is live, or if the lane has none pending.
    fn select_deliveries(&self, mut cursors: Vec<Sequence>, room: usize, items: &mut Vec<Item>) {
        let (mut bytes, mut fuel) = (0, BlockFuel::new(self.lanes.len()));
        for turn in 0.. {
            let before = items.len();
            for (lane, cursor) in self.lanes.iter().zip(&mut cursors) {
                let Some(proven) = lane.next(*cursor) else { continue };
                let (run, source) = (proven.messages(), proven.messages().lane().source);
                let is_exempt = proven.delivery().is_complete() || *cursor == lane.cursor();
                let fits = bytes + block_limits::weight(run) <= room
                    || (turn == 0 && is_exempt && bytes <= block_limits::DELIVERY_BYTES);
                if fits
                    && items.len() < block_limits::SUBMISSIONS
                    && let Some(fuel_room) = fuel.room(source)
                    && let Some((delivery, granted)) = lane.next_to_propose(*cursor, fuel_room)
                {
                    bytes += block_limits::weight(&delivery.batch.messages);
                    fuel.add(source, granted);
                    *cursor = delivery.range().end;
                    items.push(Submission::Delivery(delivery).into());
                }
            }
            if items.len() == before {
                break;
            }
        }
    }

    /// Charges each source for the ends of its eras in an executed block.
    fn pace_era_ends(&mut self, block: &Block, time_ms: u64) {
        self.era_ends_due_ms.retain(|_, due_ms| *due_ms > time_ms);
        for item in &block.items {
            let Some(source) = era_ended_by(item) else { continue };
            let pause_ms = item.to_bytes().len() as u64 * 1000 / ERA_END_BYTES_PER_S;
            let due_ms = self.era_ends_due_ms.entry(source).or_insert(time_ms);
            *due_ms = due_ms.saturating_add(pause_ms);
        }
    }

    /// Drops what an executed block held, and what it overtook. `ids` are those of its items.
    pub fn on_executed(
        &mut self,
        block: &Block,
        ids: &[Digest],
        header: &Header,
        inbound: &[InboundLane],
    ) -> Removed {
        (self.executed, self.is_uncut) = (header.height, !block.checkpoint_requested);
        if block.checkpoint_requested {
            self.cut_ms = header.time_ms;
        }
        self.transactions.on_executed(block);
        let removed = self.transactions.remove(ids);
        let wait_ms =
            |arrived_ms: Option<u64>| header.time_ms.checked_sub(arrived_ms?)?.try_into().ok();
        let waits = removed.arrivals_ms().map(|it| wait_ms(it).unwrap_or(UNKNOWN));
        self.waits.record(header.height, waits.collect());
        let submissions =
            block.items.iter().zip(ids).filter(|(item, _)| matches!(item, Item::Submission(_)));
        let submissions: HashSet<Digest> = submissions.map(|(_, id)| *id).collect();
        self.rare.retain(|item| !submissions.contains(&item.id()));
        self.pace_era_ends(block, header.time_ms);
        self.limit_orders.retain(|_, item| !submissions.contains(&item.id()));
        for (lane, standing) in self.lanes.iter_mut().zip(inbound) {
            lane.set_paused(standing.paused.is_some());
        }
        self.acknowledgements.retain(|_, (_, item)| !submissions.contains(&item.id()));
        for (lane, &cursor) in self.lanes.iter_mut().zip(&header.applied) {
            let was_tried = |held: &Delivery| {
                block.deliveries().any(|it| {
                    it.range().contains(&Sequence(cursor))
                        && (it.lane(), &it.certificate) == (held.lane(), &held.certificate)
                })
            };
            lane.advance(Sequence(cursor), was_tried);
        }
        removed
    }
}

/// A submission's kind, and the source that it is about if others than this ledger can make it.
fn class(item: &Item) -> Option<(Discriminant<Submission>, Option<LedgerId>)> {
    let Item::Submission(submission) = item else { return None };
    let source = match &**submission {
        Submission::Handover(handover) => Some(handover.source()),
        Submission::Evidence(evidence) => Some(evidence.source()),
        Submission::EraEnded(proof) => Some(proof.recovery.source),
        _ => None,
    };
    Some((discriminant(&**submission), source))
}

/// The source, if this item says that one of its eras has ended.
fn era_ended_by(item: &Item) -> Option<LedgerId> {
    let Item::Submission(submission) = item else { return None };
    let Submission::EraEnded(proof) = &**submission else { return None };
    Some(proof.recovery.source)
}

/// The checkpoint at which a handover ends its epoch.
fn ending_of(submission: &Submission) -> Option<Checkpoint> {
    let Submission::Handover(handover) = submission else { return None };
    Some(handover.checkpoint())
}

fn ending_in(item: &Item) -> Option<Checkpoint> {
    let Item::Submission(submission) = item else { return None };
    ending_of(submission)
}

#[cfg(test)]
mod tests {
    use tidewater_ledger_state::LedgerConfig;
    use tidewater_protocol::testing::{Testnet, finalize};
    use tidewater_protocol::{Bytes, ConflictKind, Evidence};

    use super::*;

    fn pool(net: &Testnet) -> Mempool {
        let accounts = Bytes::from(net.genesis.ledgers[0].replicas[0].0.to_vec());
        Mempool::new(&LedgerState::new(LedgerConfig::new(
            net.genesis.clone(),
            LedgerId(0),
            accounts,
        )))
    }

    fn select(pool: &Mempool, pending: &[Arc<Block>]) -> Vec<Item> {
        let runs = pending.iter().flat_map(|block| block.deliveries()).map(|it| &it.batch.messages);
        pool.select_submissions(pending, &Vec::from_iter(runs), usize::MAX)
    }

    fn fork(net: &Testnet, source: u16, time_ms: u64) -> Submission {
        let header = net.source(LedgerId(source)).cut();
        let (first, second) = (finalize(&header), finalize(&Header { time_ms, ..header }));
        let (first, second, clash) = (first.into(), second.into(), ConflictKind::SameHeight);
        Submission::Evidence(Evidence { first, second, conflict: clash, committee: None })
    }

    fn handover(net: &Testnet, source: u16, time_ms: u64) -> Submission {
        let mut source = net.source(LedgerId(source));
        source.header.time_ms = time_ms;
        Submission::Handover(source.hand_over(&net.genesis.committee))
    }

    #[test]
    fn a_backlog_leaves_a_live_lane_only_a_few_blocks_to_wait_behind() {
        let net = Testnet::new(4, 3);
        let mut pool = pool(&net);
        let hold = |pool: &mut Mempool, id, chunks, body: &[u8]| {
            let mut source = net.source(LedgerId(id));
            (0..16 * chunks).for_each(|_| _ = source.send(LedgerId(0), body));
            let checkpoint = source.cut().checkpoint();
            for first in (0..chunks).map(|chunk| 16 * chunk) {
                let delivery = source.delivery(&checkpoint, LedgerId(0), first..first + 16);
                pool.lane(LedgerId(id)).unwrap().hold(delivery.prove().unwrap());
            }
        };
        hold(&mut pool, 1, 50, &[0; 65_000]);
        let mut pending = Vec::new();
        for _ in 0..8 {
            let items = select(&pool, &pending);
            pending.push(Arc::new(Block { items, ..Block::default() }));
        }
        let sizes = Vec::from_iter(pending.iter().map(|block| block.items.len()));
        assert_eq!(sizes, [12, 12, 12, 0, 0, 0, 0, 0]);
        hold(&mut pool, 2, 1, &[0; 65_000]);
        assert_eq!(select(&pool, &pending).len(), 1);
    }

    #[test]
    fn a_delivery_of_costly_calls_is_stored_once_and_every_block_is_applied_whole() {
        use tidewater_ledger_state::{
            AccountId, Body, Content, LedgerEvent, MAX_FUEL, UncachedVerifier,
        };
        use tidewater_protocol::Encode;

        let net = Testnet::new(4, 3);
        let mut charter = LedgerConfig::new(net.genesis.clone(), LedgerId(0), Bytes::new());
        charter.contracts = vec![costly_modules::plain_loop().code];
        let mut books = LedgerState::new(charter);
        let mut pool = Mempool::new(&books);
        let content = Content::Call { fuel: MAX_FUEL, hops: 0, input: &[] };
        let call = Body { from: AccountId(0), to: AccountId(0), expires_ms: None, content };
        for (id, calls) in [(LedgerId(1), 150), (LedgerId(2), 10)] {
            let mut source = net.source(id);
            (0..calls).for_each(|_| _ = source.send(LedgerId(0), &call.to_bytes()));
            let checkpoint = source.cut().checkpoint();
            let delivery = source.delivery(&checkpoint, LedgerId(0), 0..calls);
            pool.lane(id).unwrap().hold(delivery.prove().unwrap());
        }
        let mut stored = Vec::new();
        for _ in 0..5 {
            let block = Block { items: select(&pool, &[]), time_ms: 1000, ..Block::default() };
            let executed = books.execute(&block, &mut UncachedVerifier);
            let applied = executed.events.iter().filter_map(|entry| match entry {
                LedgerEvent::Applied(applied) => Some(applied.sequences.clone()),
                _ => None,
            });
            assert!(applied.eq(block.deliveries().map(Delivery::range)));
            stored.push(Vec::from_iter(block.deliveries().map(|it| it.batch.messages.len())));
            pool.on_executed(&block, &[], &executed.header, &[]);
        }
        assert_eq!(stored, [&[48, 4][..], &[48, 4], &[48, 2], &[6], &[]]);
    }

    #[test]
    fn a_captured_ledgers_forks_do_not_keep_out_what_concerns_another_ledger() {
        let net = Testnet::new(4, 3);
        let mut pool = pool(&net);
        assert!((1..100).any(|time_ms| !pool.hold(fork(&net, 1, time_ms))));
        assert!(pool.hold(handover(&net, 2, 1)) && pool.hold(fork(&net, 2, 1)));
    }

    #[test]
    fn a_guilty_quorums_handovers_do_not_keep_out_the_evidence_that_would_stop_them() {
        let net = Testnet::new(4, 3);
        let mut pool = pool(&net);
        assert!((1..100).any(|time_ms| !pool.hold(handover(&net, 1, time_ms))));
        assert!(pool.hold(fork(&net, 1, 1)));
    }
}
