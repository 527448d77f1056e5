//! A pool of client sessions through which HTTP requests submit transactions.
//!
//! Requests for one ledger share a session, because each session follows all of that ledger's
//! blocks. A session ends a second or two after the last request that waits on it, so an idle
//! gateway follows nothing.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_ledger_client::{
    Client, Error, Event, Events, Session, SessionOptions, TransactionId,
};
use tidewater_ledger_state::{Receipt, Transaction};
use tidewater_protocol::LedgerId;
use tokio::sync::{mpsc, oneshot};

use super::problem::{HttpResult, Problem};

/// The most that one session accepts in its life. This bounds what it holds for requests that have
/// gone away.
const SESSION_TRANSACTIONS: usize = 16_384;
const SESSION_BYTES: usize = 64 << 20;
/// Transactions under this size bypass the session's send window, because anybody can fill the
/// window with transactions that never become final. So do all those of a light caller.
const PAYMENT_BYTES: usize = 1024;
/// How long a session waits for another request. Starting one costs as much as dozens of payments.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SessionPool(Mutex<BTreeMap<LedgerId, Weak<SharedSession>>>);

struct SharedSession {
    session: Session,
    bytes: AtomicUsize,
    /// The waiting requests, indexed by the tag of their transaction.
    waiting: Mutex<Vec<Option<Waiter>>>,
}

struct Waiter {
    nonce: u64,
    id: TransactionId,
    tell: oneshot::Sender<HttpResult<Option<Box<Receipt>>>>,
}

impl SessionPool {
    /// Submits `transaction`, and waits until it is final (whatever its outcome), found invalid, or
    /// deferred by a rate limit. Returns its receipt, unless that must be looked up.
    pub async fn submit(
        &self,
        client: &Client,
        transaction: Transaction,
        is_light: bool,
    ) -> HttpResult<Option<Box<Receipt>>> {
        let id = TransactionId::of(&transaction);
        let shared = self.shared(client, transaction.ledger())?;
        shared.bytes.fetch_add(transaction.bytes().len(), Relaxed);
        let (tell, verdict) = oneshot::channel();
        let tag = {
            let mut waiting = shared.waiting.lock();
            waiting.push(Some(Waiter { nonce: transaction.nonce(), id, tell }));
            waiting.len() - 1
        };
        let is_unqueued = is_light || transaction.bytes().len() < PAYMENT_BYTES;
        let submit = if is_unqueued { Session::submit_unqueued } else { Session::submit };
        submit(&shared.session, transaction, tag as u64).map_err(|_| Problem::full())?;
        verdict.await.map_err(|_| Problem::full())?
    }

    fn shared(&self, client: &Client, ledger: LedgerId) -> Result<Arc<SharedSession>, Error> {
        let mut sessions = self.0.lock();
        let current = sessions.get(&ledger).and_then(Weak::upgrade);
        let has_room = |it: &Arc<SharedSession>| {
            it.waiting.lock().len() < SESSION_TRANSACTIONS && it.bytes.load(Relaxed) < SESSION_BYTES
        };
        if let Some(shared) = current.filter(has_room) {
            return Ok(shared);
        }
        // The session does not resend deferred transactions. The sender is told to retry, so each
        // attempt costs it a request.
        let options = SessionOptions { resends_deferred: false, ..SessionOptions::default() };
        let (session, events) = client.session_with(ledger, options)?;
        let shared = Arc::new(SharedSession {
            session,
            bytes: AtomicUsize::new(0),
            waiting: Mutex::default(),
        });
        tokio::spawn(notify_waiters((client.clone(), ledger), events, Arc::downgrade(&shared)));
        tokio::spawn(linger(shared.clone()));
        sessions.insert(ledger, Arc::downgrade(&shared));
        Ok(shared)
    }
}

/// Keeps a session while requests keep coming.
async fn linger(shared: Arc<SharedSession>) {
    let (count, mut seen) = (|| Some(shared.waiting.lock().len()), None);
    while seen != count() {
        seen = count();
        tokio::time::sleep(LINGER).await;
    }
}

async fn notify_waiters(
    (client, ledger): (Client, LedgerId),
    mut events: mpsc::Receiver<Events>,
    shared: Weak<SharedSession>,
) {
    let mut batches = Vec::new();
    while events.recv_many(&mut batches, usize::MAX).await > 0 {
        // A receipt needs a quorum's word that no restore has undone it.
        let is_final = |it: &Event| matches!(it, Event::Accepted { .. } | Event::Failed { .. });
        let needs_era = batches.iter().flat_map(|it| &it.events).any(is_final);
        let era = if needs_era { client.era(ledger).await.ok() } else { None };
        let is_current = |it: &Receipt| era.is_some_and(|era| era <= it.signed_header.header.era);
        let Some(shared) = shared.upgrade() else { return };
        for event in batches.drain(..).flat_map(|it| it.events) {
            let tag = if let Event::Deferred { tag, .. } = event { Some(tag) } else { event.tag() };
            let waiter = tag.and_then(|tag| shared.waiting.lock().get_mut(tag as usize)?.take());
            let Some(Waiter { nonce, id, tell }) = waiter else { continue };
            let verdict = match event {
                Event::Declined { reason, detail, .. } => {
                    Err(Error::Invalid(reason, detail).into())
                }
                Event::TooOld { .. } => Err(Error::TooOld(nonce).into()),
                Event::Deferred { detail, retry_after, .. } => {
                    Err(Problem::limited(detail, retry_after))
                }
                _ => Ok(shared.session.recent_receipt(id).filter(is_current).map(Box::new)),
            };
            tell.send(verdict).ok();
        }
    }
}
