//! One block's items, executed in order. Nothing in a block can make execution fail: what is
//! invalid is skipped. The work is bounded by the block's size, [`MAX_SUBMISSIONS`] and fuel.

mod block_fuel;
mod calls;
mod credits;
mod inbox;
mod lasting_state;
mod outbox;
mod transactions;

use tidewater_protocol::{LedgerId, LightClient, MessageBatch, MessageId, Pause, Submission};

use crate::budget::Cost;
use crate::limits::Limits;
use crate::{
    AccountId, Item, LedgerConfig, LedgerEvent, LedgerState, RateLimiter, RelayState, Verifier,
    accounts::Accounts, contracts::Contracts, quotas::Quotas,
};
pub use block_fuel::BlockFuel;
pub(crate) use credits::check_limit_order;
pub(crate) use lasting_state::check_gaps;
use outbox::Outbox;
pub(crate) use transactions::{admit, check_backlogs};

/// How many of a block's submissions are looked at. Each may cost a signature check.
pub const MAX_SUBMISSIONS: usize = 256;

/// How many transactions or messages have their accounts read together, before they are executed.
const LOOK_AHEAD: usize = 64;

/// What a block's items have produced.
#[derive(Default)]
pub(crate) struct Effects {
    pub entries: Vec<LedgerEvent>,
    pub sent: Vec<MessageBatch>,
    pub notices: Vec<(AccountId, MessageId)>,
}

struct Execution<'a> {
    charter: &'a LedgerConfig,
    accounts: &'a mut Accounts,
    contracts: &'a mut Contracts,
    trust: &'a mut RelayState,
    rate_limiter: &'a mut RateLimiter,
    quotas: &'a mut Quotas,
    limits: &'a mut Limits,
    outbox: Outbox<'a>,
    time_ms: u64,
    burned: BlockFuel,
    effects: Effects,
}

pub(crate) fn execute(
    books: &mut LedgerState,
    items: &[Item],
    time_ms: u64,
    verifier: &mut impl Verifier,
) -> Effects {
    let LedgerState { charter, accounts, contracts, trust, limits, frontiers, .. } = books;
    let LedgerState { rate_limiter, quotas, .. } = books;
    let elapsed_ms = RateLimiter::block_duration_ms(books.header.time_ms, time_ms);
    rate_limiter.begin_block(books.header.time_ms, time_ms);
    for source in charter.genesis.ledger_ids() {
        let reverse =
            rate_limiter.budgets.backlog_budget(charter.ledger, source, charter.limits.budget);
        limits.inbound_mut(source).meter.refill(elapsed_ms, Cost::default(), reverse);
    }
    let burned = BlockFuel::new(frontiers.len());
    let outbox = Outbox::open(charter.ledger, frontiers);
    let effects = Effects { entries: Vec::with_capacity(items.len()), ..Effects::default() };
    let mut execution = Execution {
        charter,
        accounts,
        contracts,
        trust,
        limits,
        rate_limiter,
        quotas,
        outbox,
        time_ms,
        burned,
        effects,
    };
    let mut submissions = 0;
    for (index, item) in items.iter().enumerate() {
        if index % LOOK_AHEAD == 0 {
            execution.fetch_senders(&items[index..items.len().min(index + LOOK_AHEAD)]);
        }
        match item {
            Item::Transaction(transaction) => execution.transact(transaction, verifier),
            Item::Submission(submission) if submissions < MAX_SUBMISSIONS => {
                submissions += 1;
                execution.submit(submission, verifier);
            }
            Item::Submission(_) => {}
        }
    }
    execution.count_sent();
    Effects { sent: execution.outbox.close(), ..execution.effects }
}

/// Why the lane of `client` is paused, when `sent` messages have been sent on its reverse lane.
pub(crate) fn pause(
    charter: &LedgerConfig,
    limits: &Limits,
    client: &LightClient,
    sent: u64,
) -> Option<Pause> {
    // Refunds are exempt from the lane limit, so a source could fill the disk with them. Two honest
    // ledgers cannot both reach this bound, and so never wait for each other (docs/limits.md).
    let bound = charter.lane_limit.saturating_mul(2);
    let is_flooded = sent.saturating_sub(client.acknowledged()) > bound;
    let pause = limits.inbound(client.lane().source)?.pause();
    pause.or(is_flooded.then_some(Pause::UnacknowledgedRefunds))
}

impl Execution<'_> {
    fn submit(&mut self, submission: &Submission, verifier: &mut impl Verifier) {
        if self.trust.check_time(submission, self.time_ms).is_err() {
            return;
        }
        match submission {
            Submission::Delivery(delivery) => self.deliver(delivery, verifier),
            Submission::LimitOrder(order) => self.execute_limit_order(order),
            other => _ = self.trust.apply(other, verifier, &mut self.effects.entries),
        }
    }

    /// Adds what the block has sent to each lane's backlog, and allows the answers that it paid for.
    fn count_sent(&mut self) {
        for (client, ledger) in
            self.trust.light_clients().iter().zip(self.charter.genesis.ledger_ids())
        {
            let (sent, budgets) = (self.outbox.cost(ledger), &self.rate_limiter.budgets);
            let budget =
                budgets.backlog_budget(self.charter.ledger, ledger, self.charter.limits.budget);
            let (size, acknowledged) = (self.outbox.next(ledger).0, client.acknowledged());
            self.limits.backlogs[ledger.index()].update(sent.total, size, acknowledged, budget);
            self.limits.inbound_mut(ledger).meter.refill(0, sent.answer, budget);
        }
    }

    fn is_paused(&self, source: LedgerId) -> bool {
        self.trust.light_client(source).is_some_and(|client| {
            pause(self.charter, self.limits, client, self.outbox.next(source).0).is_some()
        })
    }

    /// Whether there is a lane to `destination`, with room for so many more `messages`.
    fn has_room(&self, destination: LedgerId, messages: u64) -> bool {
        self.trust.light_client(destination).is_some_and(|client| {
            let queued = self.outbox.next(destination).0.saturating_sub(client.acknowledged());
            queued + messages <= self.charter.lane_limit
        })
    }
}
