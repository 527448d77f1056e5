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
use tidewater_books::Transaction;
use tidewater_client::{Client, Error, Event, Events, Session};
use tidewater_proof::LedgerId;
use tidewater_wire::Unanswered;
use tokio::sync::{mpsc, oneshot};

use super::problem::{Answer, Problem};

/// A session takes no more than this, which bounds what it holds for requests that have left.
const TRANSACTIONS_A_SHIFT: usize = 16_384;
const BYTES_A_SHIFT: usize = 64 << 20;

#[derive(Default)]
pub struct Counter(Mutex<BTreeMap<LedgerId, Weak<Shift>>>);

type Verdict = Result<(), Error>;

struct Shift {
    session: Session,
    bytes: AtomicUsize,
    /// By tag.
    waiting: Mutex<Vec<Option<oneshot::Sender<Verdict>>>>,
}

impl Counter {
    /// Waits until `transaction` is final, whatever its outcome, or is turned away.
    pub async fn hand_in(&self, client: &Client, transaction: Transaction) -> Answer<()> {
        let shift = self.shift(client, transaction.ledger())?;
        shift.bytes.fetch_add(transaction.bytes().len(), Relaxed);
        let (tell, verdict) = oneshot::channel();
        let tag = {
            let mut waiting = shift.waiting.lock();
            waiting.push(Some(tell));
            waiting.len() - 1
        };
        let nonce = transaction.nonce();
        shift.session.submit(transaction, tag as u64).map_err(|_| Problem::full())?;
        match verdict.await.map_err(|_| Problem::full())? {
            Err(Error::Unanswered(Unanswered::Pruned)) => Err(Error::TooOld(nonce).into()),
            verdict => Ok(verdict?),
        }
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
        let (session, events) = client.session(ledger)?;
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
            let Some(tag) = event.tag() else { continue };
            let verdict = match event {
                Event::TurnedAway { reason, detail, .. } => Err(Error::TurnedAway(reason, detail)),
                Event::TooOld { .. } => Err(Unanswered::Pruned.into()),
                _ => Ok(()),
            };
            if let Some(tell) = shift.waiting.lock().get_mut(tag as usize).and_then(Option::take) {
                tell.send(verdict).ok();
            }
        }
    }
}
