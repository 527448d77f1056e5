//! The client sessions through which HTTP requests submit transactions, one for each ledger.
//!
//! A ledger never has two. Each would verify all of its blocks, and a replica serves only 16 streams on a
//! connection. A session forgets the transactions of requests that have gone, and ends a second or two
//! after the last request, so an idle gateway follows nothing.

use std::{
    collections::{BTreeMap, HashSet},
    future::pending,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_ledger_client::{
    Client, Error, Event, Events, Session, SessionOptions, TransactionId,
};
use tidewater_ledger_state::{Receipt, Transaction};
use tidewater_protocol::{Era, LedgerId};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};

use super::{bulkheads::Permits, era_reader::EraReader, problem::Problem};
use crate::{Observer, observer::cache::Cached};

/// Transactions under this size bypass the session's send window, because anybody can fill the
/// window with transactions that never become final. So do repeats, and all those of a light caller.
const PAYMENT_BYTES: usize = 1024;
/// How often a session forgets the requests that have gone, and ends if no other has come. Starting one
/// costs as much as dozens of payments.
const SWEEP: Duration = Duration::from_secs(1);
/// How long a request waits before the ledger is asked whether it refuses this gateway its blocks, and
/// how long all requests then share that answer.
const ACCESS_CHECK: Duration = Duration::from_secs(2);
/// The memory for the recent blocks of all ledgers, of which each gets an equal share.
const RECENT_BYTES: usize = 256 << 20;

/// What a session has learnt of a transaction.
pub enum Verdict {
    /// Nothing. It may still take effect.
    Undecided,
    /// It is final, whatever its outcome. If there is no receipt, that must be looked up.
    Final(Option<Box<Receipt>>),
    /// It is invalid, too old to know, or deferred by a rate limit.
    Problem(Problem),
}

impl Verdict {
    /// What remains of a verdict from memory, given the `era` that a quorum has shown since, if any has.
    pub fn in_era(self, era: Option<Era>) -> Self {
        match (self, era) {
            (Self::Final(_), None) => Self::Undecided,
            (Self::Final(receipt), Some(era)) => {
                Self::Final(receipt.filter(|it| era <= it.signed_header.header.era))
            }
            (verdict, _) => verdict,
        }
    }
}

#[derive(Default)]
pub struct SessionPool(Mutex<BTreeMap<LedgerId, Weak<SharedSession>>>);

pub struct SharedSession {
    client: Client,
    ledger: LedgerId,
    session: Session,
    waiting: Mutex<Waiting>,
    access: Cached<Result<(), Error>>,
    pub era: EraReader,
}

#[derive(Default)]
struct Waiting {
    /// The requests by the tag of their first transaction. A request's tags are consecutive.
    requests: BTreeMap<u64, Request>,
    next_tag: u64,
}

struct Request {
    transactions: Vec<Transaction>,
    verdicts: Vec<Verdict>,
    undecided: usize,
    tell: oneshot::Sender<Vec<Verdict>>,
    /// The session holds the transactions until the next sweep, even if their caller has hung up.
    _permits: Arc<[Permits]>,
}

impl SessionPool {
    pub fn session(
        &self,
        observer: &Observer,
        ledger: LedgerId,
    ) -> Result<Arc<SharedSession>, Error> {
        let mut sessions = self.0.lock();
        if let Some(shared) = sessions.get(&ledger).and_then(Weak::upgrade) {
            return Ok(shared);
        }
        // The session does not resend deferred transactions. The sender is told to retry, so each
        // attempt costs it a request.
        let options = SessionOptions {
            resends_deferred: false,
            recent_bytes: RECENT_BYTES / observer.network.ledgers().len(),
            ..SessionOptions::default()
        };
        let client = &observer.client;
        let (session, events) = client.session_with(ledger, options)?;
        let shared = Arc::new(SharedSession {
            client: client.clone(),
            ledger,
            session,
            waiting: Mutex::default(),
            access: Cached::with_ttl(ACCESS_CHECK),
            era: EraReader::start(client.clone(), ledger),
        });
        tokio::spawn(notify_requests(events, Arc::downgrade(&shared)));
        tokio::spawn(keep(shared.clone()));
        sessions.insert(ledger, Arc::downgrade(&shared));
        Ok(shared)
    }
}

impl SharedSession {
    /// Whether a recent block has these very bytes, whose signature is then valid.
    pub fn is_repeat(&self, transaction: &Transaction) -> bool {
        self.session.has_recent(TransactionId::of(transaction))
    }

    /// Submits `transactions` in order, and returns their verdicts once each has one or the time
    /// `until` has come. It returns sooner, with that refusal, if the gateway may not read the ledger.
    pub async fn submit(
        &self,
        transactions: &[Transaction],
        permits: Arc<[Permits]>,
        until: Instant,
    ) -> (Vec<Verdict>, Option<Error>) {
        if transactions.is_empty() {
            return (Vec::new(), None);
        }
        let ((tell, mut told), count) = (oneshot::channel(), transactions.len());
        let first = self.waiting.lock().add(Request {
            transactions: transactions.to_vec(),
            verdicts: (0..count).map(|_| Verdict::Undecided).collect(),
            undecided: count,
            tell,
            _permits: permits.clone(),
        });
        let is_light = permits.iter().all(|it| it.is_light);
        for (tag, transaction) in (first..).zip(transactions) {
            let is_unqueued = is_light
                || transaction.bytes().len() < PAYMENT_BYTES
                || self.is_repeat(transaction);
            let submit = if is_unqueued { Session::submit_unqueued } else { Session::submit };
            if submit(&self.session, transaction.clone(), tag).is_err() {
                self.waiting.lock().decide(tag, |_| Verdict::Problem(Problem::full()));
            }
        }
        let refusal = tokio::select! {
            Ok(verdicts) = &mut told => return (verdicts, None),
            refusal = self.refusal() => Some(refusal),
            () = sleep_until(until) => None,
        };
        // The request stays for the next sweep, unless its last verdict has just come.
        let verdicts = match self.waiting.lock().requests.get_mut(&first) {
            Some(request) => std::mem::take(&mut request.verdicts),
            None => told.try_recv().unwrap_or_default(),
        };
        (verdicts, refusal)
    }

    /// Completes only if the ledger refuses this gateway its blocks, which a stream of blocks does not say.
    /// In an overload every request is slow, so a question for each would add to the load.
    async fn refusal(&self) -> Error {
        sleep(ACCESS_CHECK).await;
        match Box::pin(self.access.or(self.client.check_readable(self.ledger))).await {
            Err(refusal) => refusal,
            Ok(()) => pending().await,
        }
    }

    /// The verdict that `event` gives on `transaction`. `era` is its ledger's, if a quorum has shown it.
    fn verdict(&self, transaction: &Transaction, event: Event, era: Option<Era>) -> Verdict {
        Verdict::Problem(match event {
            Event::Declined { reason, detail, .. } => Error::Invalid(reason, detail).into(),
            Event::TooOld { .. } => Error::TooOld(transaction.nonce()).into(),
            Event::Deferred { detail, retry_after, .. } => Problem::limited(detail, retry_after),
            _ => {
                let receipt = self.session.recent_receipt(TransactionId::of(transaction));
                let is_current =
                    |it: &Receipt| era.is_some_and(|era| era <= it.signed_header.header.era);
                return Verdict::Final(receipt.filter(is_current).map(Box::new));
            }
        })
    }
}

impl Waiting {
    /// Returns the tag of the request's first transaction.
    fn add(&mut self, request: Request) -> u64 {
        let first = self.next_tag;
        self.next_tag += request.transactions.len() as u64;
        self.requests.insert(first, request);
        first
    }

    /// Records the `verdict` on the transaction with this `tag`, and answers its request after the last.
    fn decide(&mut self, tag: u64, verdict: impl FnOnce(&Transaction) -> Verdict) {
        let Some((&first, request)) = self.requests.range_mut(..=tag).next_back() else { return };
        let index = (tag - first) as usize;
        let Some(place @ Verdict::Undecided) = request.verdicts.get_mut(index) else { return };
        *place = verdict(&request.transactions[index]);
        request.undecided -= 1;
        if request.undecided == 0
            && let Some(Request { verdicts, tell, .. }) = self.requests.remove(&first)
        {
            tell.send(verdicts).ok();
        }
    }

    /// Removes the requests that have gone, and returns their tags.
    fn sweep(&mut self) -> HashSet<u64> {
        let gone = self.requests.extract_if(.., |_, request| request.tell.is_closed());
        gone.flat_map(|(first, request)| (first..).take(request.transactions.len())).collect()
    }
}

/// Sweeps a session, and keeps it while requests use it.
async fn keep(mut shared: Arc<SharedSession>) {
    let mut seen = None;
    loop {
        sleep(SWEEP).await;
        let (gone, next_tag) = {
            let mut waiting = shared.waiting.lock();
            (waiting.sweep(), waiting.next_tag)
        };
        if !gone.is_empty() {
            shared.session.abandon(shared.ledger, gone).await;
        }
        if seen.replace(next_tag) == Some(next_tag) {
            // This fails while a request has the session, so none is ever left without sweeps.
            let Err(in_use) = Arc::try_unwrap(shared) else { return };
            shared = in_use;
        }
    }
}

async fn notify_requests(mut events: mpsc::Receiver<Events>, shared: Weak<SharedSession>) {
    let mut batches = Vec::new();
    while events.recv_many(&mut batches, usize::MAX).await > 0 {
        let Some(shared) = shared.upgrade() else { return };
        // A receipt needs a quorum's word that no restore has undone it.
        let is_final = |it: &Event| matches!(it, Event::Accepted { .. } | Event::Failed { .. });
        let needs_era = batches.iter().flat_map(|it| &it.events).any(is_final);
        let era = if needs_era { shared.client.era(shared.ledger).await.ok() } else { None };
        for event in batches.drain(..).flat_map(|it| it.events) {
            let tag = if let Event::Deferred { tag, .. } = event { Some(tag) } else { event.tag() };
            if let Some(tag) = tag {
                shared.waiting.lock().decide(tag, |it| shared.verdict(it, event, era));
            }
        }
    }
}
