//! Where transactions come in from the world.
//!
//! Promises that nothing enters the pool from here unchecked. Does not promise that what it takes
//! will be in a block.

use parking_lot::Mutex;
use tidewater_ledger_state::{InvalidTransaction, Transaction, budget::OverLimit};

use crate::clock::LedgerClock;
use crate::ledger::Ledger;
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

/// Adds valid transactions to the mempool. Returns whether any was new, and the position and error
/// of each that was declined. The cheap checks run before the signature checks, which hold no lock.
pub fn admit(
    ledger: &Ledger,
    mempool: &Mutex<Mempool>,
    clock: &LedgerClock,
    transactions: Vec<Transaction>,
) -> (bool, Vec<(usize, AdmissionError)>) {
    let mut declined = Vec::new();
    let (clock_ms, now_ms) = (clock.now().as_millis() as u64, clock.time_ms());
    let mut batch = Vec::from_iter(transactions.into_iter().enumerate());
    let mut passes = |position, check: Result<(), AdmissionError>| {
        check.map_err(|why| declined.push((position, why))).is_ok()
    };
    {
        let books = ledger.state.read();
        batch.retain(|(at, it)| {
            passes(*at, books.check_transaction(it).map_err(AdmissionError::TurnedAway))
        });
    }
    let over_limit = |over: OverLimit| AdmissionError::TurnedAway(over.into());
    {
        let Mempool { transactions: held, rates, .. } = &mut *mempool.lock();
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
    let verdicts = Transaction::verify_batch(ledger.genesis().network, &batch);

    let mut pool = mempool.lock();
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
    (held.len() > before, declined)
}
