//! A session sends any number of transactions, and reports their outcomes and their messages'
//! receipts.
//!
//! Every outcome is proven by a final block, or confirmed by f + 1 replicas. A session keeps
//! nothing on disk: after a crash, submit the same transactions again.

mod dispatch;
mod driver;
mod event;
mod event_builder;
mod receipt_lookup;
mod receipts;
mod recent_blocks;
mod used_nonce;

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_connector::replicas::Replicas;
use tidewater_ledger_state::{Receipt, Transaction};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::LedgerId;
use tokio::{sync::mpsc, task::JoinSet};

pub use self::event::{Event, Events};
use self::{
    dispatch::{INITIAL_WINDOW, PendingTransaction},
    driver::Driver,
    receipts::Receipts,
    recent_blocks::RecentBlocks,
};
use crate::TransactionId;

/// The most unread batches of events. Beyond that, the session waits for its reader.
const EVENT_QUEUE: usize = 4096;

/// A session's limits.
#[derive(Clone, Copy, Debug)]
pub struct SessionOptions {
    /// How many transactions may await their outcome on each ledger.
    pub max_pending: usize,
    /// Whether a transaction is sent again after [`Event::Deferred`]. If not, that is its last event,
    /// though it may still take effect.
    pub resends_deferred: bool,
    /// How much memory each ledger's blocks of the last minute may take, for [`Session::recent_receipt`]
    /// and [`Session::submit_unqueued`]. With 0, only the last few that gave an event are kept.
    pub recent_bytes: usize,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self { max_pending: 2_000_000, resends_deferred: true, recent_bytes: 0 }
    }
}

/// The error for a transaction that the session did not take. No event follows.
#[derive(Debug, thiserror::Error)]
#[error("ledger {0} is no reference ledger, or too many transactions await it: try later")]
pub struct Busy(pub LedgerId);

enum Command {
    Submit(PendingTransaction),
    Copy(Transaction),
    Abandon(HashSet<u64>),
}

#[derive(Default)]
struct SharedCounters {
    pending: AtomicUsize,
    resent: AtomicU64,
    /// The total weight of all submissions, and the total up to which `try_submit` may add to it.
    submitted_weight: AtomicU64,
    covered_weight: AtomicU64,
    recent_blocks: RecentBlocks,
}

struct LedgerHandle {
    ledger: LedgerId,
    takes_transactions: bool,
    commands: mpsc::Sender<Command>,
    counters: Arc<SharedCounters>,
}

/// The sending half of a session. The session ends when the last clone is dropped.
#[derive(Clone)]
pub struct Session {
    handles: Arc<[LedgerHandle]>,
    options: SessionOptions,
    _drivers: Arc<JoinSet<()>>,
}

impl Session {
    /// Starts a session with every ledger of `network`, but none that joins later.
    /// Call this inside a Tokio runtime, and keep reading the
    /// events.
    pub fn start(
        network: &Network,
        dialer: &Dialer,
        options: SessionOptions,
    ) -> (Self, mpsc::Receiver<Events>) {
        Self::among(&Replicas::of_all(network, dialer, rand::random()), options)
    }

    pub(crate) fn among(
        ledgers: &[Arc<Replicas>],
        options: SessionOptions,
    ) -> (Self, mpsc::Receiver<Events>) {
        let (events, reader) = mpsc::channel(EVENT_QUEUE);
        let receipts = Arc::new(Mutex::new(Receipts::default()));
        let mut drivers = JoinSet::new();
        let open = |replicas: &Arc<Replicas>| {
            let (commands, inbox) = mpsc::channel(options.max_pending.max(1));
            let covered_weight = AtomicU64::new(INITIAL_WINDOW as u64);
            let recent_blocks = RecentBlocks::new(options.recent_bytes);
            let counters = Arc::new(SharedCounters {
                covered_weight,
                recent_blocks,
                ..SharedCounters::default()
            });
            let driver = Driver::new(
                replicas.clone(),
                ledgers,
                receipts.clone(),
                events.clone(),
                counters.clone(),
                options,
            );
            drivers.spawn(driver.run(inbox));
            LedgerHandle {
                ledger: replicas.ledger,
                takes_transactions: replicas.is_reference(),
                commands,
                counters,
            }
        };
        let handles = ledgers.iter().map(open).collect();
        (Self { handles, options, _drivers: Arc::new(drivers) }, reader)
    }

    /// Sends a transaction until it is final or found invalid. Exactly one event with this
    /// [tag](Event::tag) follows, and then the receipts of its messages. This never blocks.
    pub fn submit(&self, transaction: Transaction, tag: u64) -> Result<(), Busy> {
        self.enqueue(transaction.ledger(), PendingTransaction::of(transaction, tag))
    }

    /// Like [`submit`](Self::submit), but needs no credit, and so waits for no other transaction. This
    /// is for a caller that sends on behalf of unauthenticated clients, and limits them itself.
    /// A transaction that is in a [recent block](Self::has_recent) gets its event from there, and is not sent.
    pub fn submit_unqueued(&self, transaction: Transaction, tag: u64) -> Result<(), Busy> {
        self.enqueue(
            transaction.ledger(),
            PendingTransaction::of(transaction, tag).without_credit(),
        )
    }

    /// Like [`submit`](Self::submit), but does not retry after an overload or a rate limit. It
    /// fails with [`Busy`] if the congestion window is full, and ends with [`Event::Declined`] if
    /// the replicas say "try later". A declined transaction may still take effect, at most once and
    /// not after its [deadline](Transaction::deadline_ms).
    pub fn try_submit(&self, transaction: Transaction, tag: u64) -> Result<(), Busy> {
        self.enqueue(transaction.ledger(), PendingTransaction::of(transaction, tag).giving_up())
    }

    /// Returns whether [`try_submit`](Self::try_submit) would take a transaction for `ledger`.
    pub fn has_credit(&self, ledger: LedgerId) -> bool {
        self.handle(ledger).is_some_and(|LedgerHandle { counters, .. }| {
            counters.submitted_weight.load(Relaxed) < counters.covered_weight.load(Relaxed)
        })
    }

    /// Like [`submit`](Self::submit), for bytes that need not be a transaction of that ledger.
    pub fn submit_raw(&self, ledger: LedgerId, bytes: Bytes, tag: u64) -> Result<(), Busy> {
        self.enqueue(ledger, PendingTransaction::raw(bytes, tag))
    }

    /// Sends one duplicate of a transaction to one replica. No event follows.
    pub fn submit_copy(&self, transaction: Transaction) {
        if let Some(handle) = self.handle(transaction.ledger()) {
            let _ = handle.commands.try_send(Command::Copy(transaction));
        }
    }

    /// Stops waiting for the submissions to `ledger` that have these `tags`. Their transactions may still
    /// take effect. Each call looks at all that is pending, so gather the tags of a second or so.
    pub async fn abandon(&self, ledger: LedgerId, tags: HashSet<u64>) {
        if let Some(handle) = self.handle(ledger) {
            let _ = handle.commands.send(Command::Abandon(tags)).await;
        }
    }

    /// Returns whether the session has a final block with this transaction.
    pub fn has_recent(&self, id: TransactionId) -> bool {
        self.handle(id.ledger).is_some_and(|it| it.counters.recent_blocks.contains(id.hash))
    }

    /// Returns the receipt of a transaction, if the session has its block.
    /// A later restore may lose that block: compare its era with [`Client::era`](crate::Client::era).
    pub fn recent_receipt(&self, id: TransactionId) -> Option<Receipt> {
        self.handle(id.ledger)?.counters.recent_blocks.receipt(id.hash)
    }

    /// Returns how many transactions await their outcome.
    pub fn pending(&self) -> usize {
        self.handles.iter().map(|handle| handle.counters.pending.load(Relaxed)).sum()
    }

    /// Returns the number of retransmissions.
    pub fn resent(&self) -> u64 {
        self.handles.iter().map(|handle| handle.counters.resent.load(Relaxed)).sum()
    }

    fn handle(&self, ledger: LedgerId) -> Option<&LedgerHandle> {
        self.handles.iter().find(|handle| handle.ledger == ledger && handle.takes_transactions)
    }

    fn enqueue(&self, ledger: LedgerId, pending: PendingTransaction) -> Result<(), Busy> {
        let handle = self.handle(ledger).ok_or(Busy(ledger))?;
        let (counters, weight) = (&handle.counters, pending.credit_used() as u64);
        if pending.gives_up && !self.has_credit(ledger) {
            return Err(Busy(ledger));
        }
        let has_room = counters.pending.fetch_add(1, Relaxed) < self.options.max_pending;
        if has_room && handle.commands.try_send(Command::Submit(pending)).is_ok() {
            counters.submitted_weight.fetch_add(weight, Relaxed);
            return Ok(());
        }
        counters.pending.fetch_sub(1, Relaxed);
        Err(Busy(ledger))
    }
}
