//! A pool of client sessions through which HTTP requests submit transactions.
//!
//! Requests for one ledger share a session, because each session follows all of that ledger's
//! blocks. A session ends with the last request that waits on it, so an idle gateway follows
//! nothing.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tidewater_ledger_client::{Client, Error, Event, Events, Session, SessionOptions};
use tidewater_ledger_state::Transaction;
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
    tell: oneshot::Sender<HttpResult<()>>,
}

impl SessionPool {
    /// Submits `transaction`, and waits until it is final (whatever its outcome), found invalid, or
    /// deferred by a rate limit.
    pub async fn submit(
        &self,
        client: &Client,
        transaction: Transaction,
        is_light: bool,
    ) -> HttpResult<()> {
        let shared = self.shared(client, transaction.ledger())?;
        shared.bytes.fetch_add(transaction.bytes().len(), Relaxed);
        let (tell, verdict) = oneshot::channel();
        let tag = {
            let mut waiting = shared.waiting.lock();
            waiting.push(Some(Waiter { nonce: transaction.nonce(), tell }));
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
        tokio::spawn(notify_waiters(events, Arc::downgrade(&shared)));
        sessions.insert(ledger, Arc::downgrade(&shared));
        Ok(shared)
    }
}

async fn notify_waiters(mut events: mpsc::Receiver<Events>, shared: Weak<SharedSession>) {
    while let Some((batch, shared)) = events.recv().await.zip(shared.upgrade()) {
        for event in batch.events {
            let tag = if let Event::Deferred { tag, .. } = event { Some(tag) } else { event.tag() };
            let waiter = tag.and_then(|tag| shared.waiting.lock().get_mut(tag as usize)?.take());
            let Some(Waiter { nonce, tell }) = waiter else { continue };
            let verdict = match event {
                Event::Declined { reason, detail, .. } => {
                    Err(Error::Invalid(reason, detail).into())
                }
                Event::TooOld { .. } => Err(Error::TooOld(nonce).into()),
                Event::Deferred { detail, retry_after, .. } => {
                    Err(Problem::limited(detail, retry_after))
                }
                _ => Ok(()),
            };
            tell.send(verdict).ok();
        }
    }
}
