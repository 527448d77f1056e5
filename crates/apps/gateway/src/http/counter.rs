//! Where requests hand in their transactions.
//!
//! Those that wait on one ledger share a session, since each session follows all of its blocks.
//! A session ends with the last request that waits on it, so an idle gateway follows nothing.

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

use super::problem::{Answer, Problem};

/// A session takes no more than this, which bounds what it holds for requests that have left.
const TRANSACTIONS_A_SHIFT: usize = 16_384;
const BYTES_A_SHIFT: usize = 64 << 20;
/// A smaller transaction is sent at once, since anybody can use up a session's credit with
/// transactions that never become final.
const PAYMENT_BYTES: usize = 1024;

#[derive(Default)]
pub struct Counter(Mutex<BTreeMap<LedgerId, Weak<Shift>>>);

struct Shift {
    session: Session,
    bytes: AtomicUsize,
    /// By tag.
    waiting: Mutex<Vec<Option<Waiter>>>,
}

struct Waiter {
    nonce: u64,
    tell: oneshot::Sender<Answer<()>>,
}

impl Counter {
    /// Waits until `transaction` is final, whatever its outcome, or is turned away, or meets a limit.
    pub async fn hand_in(&self, client: &Client, transaction: Transaction) -> Answer<()> {
        let shift = self.shift(client, transaction.ledger())?;
        shift.bytes.fetch_add(transaction.bytes().len(), Relaxed);
        let (tell, verdict) = oneshot::channel();
        let tag = {
            let mut waiting = shift.waiting.lock();
            waiting.push(Some(Waiter { nonce: transaction.nonce(), tell }));
            waiting.len() - 1
        };
        shift.session.submit(transaction, tag as u64).map_err(|_| Problem::full())?;
        verdict.await.map_err(|_| Problem::full())?
    }

    fn shift(&self, client: &Client, ledger: LedgerId) -> Result<Arc<Shift>, Error> {
        let mut shifts = self.0.lock();
        let current = shifts.get(&ledger).and_then(Weak::upgrade);
        let has_room = |it: &Arc<Shift>| {
            it.waiting.lock().len() < TRANSACTIONS_A_SHIFT && it.bytes.load(Relaxed) < BYTES_A_SHIFT
        };
        if let Some(shift) = current.filter(has_room) {
            return Ok(shift);
        }
        // The sender is told to try again, and so pays for each attempt with a request.
        let options = SessionOptions {
            resends_deferred: false,
            unqueued_bytes: PAYMENT_BYTES,
            ..SessionOptions::default()
        };
        let (session, events) = client.session_with(ledger, options)?;
        let shift =
            Arc::new(Shift { session, bytes: AtomicUsize::new(0), waiting: Mutex::default() });
        tokio::spawn(announce(events, Arc::downgrade(&shift)));
        shifts.insert(ledger, Arc::downgrade(&shift));
        Ok(shift)
    }
}

async fn announce(mut events: mpsc::Receiver<Events>, shift: Weak<Shift>) {
    while let Some((batch, shift)) = events.recv().await.zip(shift.upgrade()) {
        for event in batch.events {
            let tag = if let Event::Deferred { tag, .. } = event { Some(tag) } else { event.tag() };
            let waiter = tag.and_then(|tag| shift.waiting.lock().get_mut(tag as usize)?.take());
            let Some(Waiter { nonce, tell }) = waiter else { continue };
            let verdict = match event {
                Event::TurnedAway { reason, detail, .. } => {
                    Err(Error::TurnedAway(reason, detail).into())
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
