//! Where transactions come in from the world.
//!
//! Promises that nothing enters the pool from here unchecked. Does not promise that what it takes
//! will be in a block.

use tidewater_ledger_state::{InvalidTransaction, Transaction, budget::OverLimit};

use crate::Replica;
use crate::mempool::Mempool;

/// So few signatures are checked sooner than another thread wakes.
pub const INLINE: usize = 24;

/// Why a transaction was not taken.
#[derive(Debug)]
pub enum AdmissionError {
    /// The pool is full.
    TryLater,
    /// It is not signed by the key that it names.
    BadSignature,
    /// The books would not have it. If it is only over a rate limit, they will later.
    TurnedAway(InvalidTransaction),
}

impl Replica {
    /// Takes transactions for a coming block, and returns the positions of those that it declines.
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Vec<(usize, AdmissionError)> {
        if transactions.len() <= INLINE {
            return self.admit(transactions);
        }
        let replica = self.clone();
        self.node.workers.run(move || replica.admit(transactions)).await
    }

    /// The cheap checks come before the signatures. No lock is held with another, or while those are checked.
    pub(crate) fn admit(&self, transactions: Vec<Transaction>) -> Vec<(usize, AdmissionError)> {
        let (node, mut declined) = (&*self.node, Vec::new());
        let (clock_ms, now_ms) = (node.workers.now().as_millis() as u64, node.time_ms());
        let mut batch = Vec::from_iter(transactions.into_iter().enumerate());
        let mut passes = |position, check: Result<(), AdmissionError>| {
            check.map_err(|why| declined.push((position, why))).is_ok()
        };
        {
            let books = node.books.read();
            batch.retain(|(at, it)| {
                passes(*at, books.check_transaction(it).map_err(AdmissionError::TurnedAway))
            });
        }
        let over_limit = |over: OverLimit| AdmissionError::TurnedAway(over.into());
        {
            let Mempool { transactions: held, rates, .. } = &mut *node.pool.lock();
            let (limiter, mut room) = (rates.admission(clock_ms), 0..held.room());
            batch.retain(|(at, it)| {
                !held.contains(&it.id())
                    && passes(*at, limiter.check(it).map_err(over_limit))
                    && passes(*at, {
                        let fits = held.has_room_for(it) && room.next().is_some();
                        fits.then_some(()).ok_or(AdmissionError::TryLater)
                    })
            });
        }
        let (positions, batch): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let verdicts = Transaction::verify_batch(node.genesis().network, &batch);

        let mut pool = node.pool.lock();
        let Mempool { transactions: held, rates, .. } = &mut *pool;
        let (limiter, before) = (rates.admission(clock_ms), held.len());
        for ((at, transaction), is_signed) in positions.into_iter().zip(batch).zip(verdicts) {
            if passes(at, is_signed.then_some(()).ok_or(AdmissionError::BadSignature))
                && !held.contains(&transaction.id())
                && passes(at, limiter.admit(&transaction).map_err(over_limit))
            {
                let fits = held.insert(transaction, now_ms);
                passes(at, fits.then_some(()).ok_or(AdmissionError::TryLater));
            }
        }
        let has_grown = held.len() > before;
        drop(pool);
        for (_, why) in &declined {
            if let AdmissionError::TurnedAway(InvalidTransaction::OverLimit(over)) = why {
                self.rate_limited.count(&over.limit);
            }
        }
        if has_grown {
            node.new_transaction.notify_one();
        }
        declined
    }
}
