//! Where transactions come in from the world.
//!
//! Promises that nothing enters the pool from here unchecked. Does not promise that what it takes
//! will be in a block.

use std::sync::Arc;
use std::time::Duration;

use tidewater_books::{Transaction, TurnedAway, budget::OverLimit};
use tidewater_wire::CpuShare;

use crate::Replica;
use crate::pool::{Origin, Pool};
use crate::slots::Slots;
use crate::timing::TIMERS;

/// So few signatures are checked sooner than another thread wakes.
pub const INLINE: usize = 24;

/// The processor time that a connection earns with items that enter the pool: enough that a
/// gateway still has credit when one in five of its users' signatures is bad.
pub(crate) fn credit(items: usize, bytes: usize) -> Duration {
    Duration::from_nanos(150_000 * items as u64 + 10 * bytes as u64)
}

/// Why a transaction was not taken.
#[derive(Debug)]
pub enum Declined {
    /// The pool is full.
    TryLater,
    /// It is not signed by the key that it names.
    BadSignature,
    /// The books would not have it. If it is only over a rate limit, they will later.
    TurnedAway(TurnedAway),
}

/// The threads that checking may take. A turn goes with its work, so hanging up frees none.
pub struct Turns {
    transactions: Arc<Slots>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { transactions: Slots::new(6) }
    }
}

impl Replica {
    /// Takes transactions for a coming block, and returns the positions of those that it declines.
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Vec<(usize, Declined)> {
        let count = transactions.len();
        let admit = |replica: &Self, cpu: &CpuShare| replica.admit(cpu, transactions);
        self.run_admission(&CpuShare::default(), count <= INLINE, admit).await
    }

    /// Runs `work` at the expense of the connection that has this share of the processor.
    /// Unless it `is_small`, it gets one of the threads for checking.
    pub(crate) async fn run_admission<T: Send + 'static>(
        &self,
        cpu: &CpuShare,
        is_small: bool,
        work: impl FnOnce(&Self, &CpuShare) -> T + Send + 'static,
    ) -> T {
        if is_small {
            return work(self, cpu);
        }
        let turn = self.turns.transactions.acquire().await;
        let (replica, cpu) = (self.clone(), cpu.clone());
        self.node.workers.run(move || (cpu.measure(|| work(&replica, &cpu)), turn).0).await
    }

    /// The cheap checks come before the signatures. No lock is held with another, or while those are checked.
    pub(crate) fn admit(
        &self,
        cpu: &CpuShare,
        transactions: Vec<Transaction>,
    ) -> Vec<(usize, Declined)> {
        let (node, mut declined) = (&*self.node, Vec::new());
        let (clock_ms, now_ms) = (node.workers.now().as_millis() as u64, node.time_ms());
        let mut batch = Vec::from_iter(transactions.into_iter().enumerate());
        let mut passes = |position, check: Result<(), Declined>| {
            check.map_err(|why| declined.push((position, why))).is_ok()
        };
        {
            let books = node.books.read();
            batch.retain(|(at, it)| passes(*at, books.admits(it).map_err(Declined::TurnedAway)));
        }
        let over_limit = |over: OverLimit| Declined::TurnedAway(over.into());
        {
            let Pool { transactions: held, rates, .. } = &mut *node.pool.lock();
            let (limiter, mut room) = (rates.admission(clock_ms), 0..held.room(Origin::Client));
            batch.retain(|(at, it)| {
                !held.contains(&it.id())
                    && passes(*at, limiter.check(it).map_err(over_limit))
                    && passes(*at, {
                        let fits = held.has_room_for(Origin::Client, it) && room.next().is_some();
                        fits.then_some(()).ok_or(Declined::TryLater)
                    })
            });
        }
        let (positions, batch): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let verdicts = Transaction::verify_batch(node.genesis().network, &batch);
        let bad = verdicts.iter().filter(|is_signed| !**is_signed).count();

        let mut pool = node.pool.lock();
        let Pool { transactions: held, rates, .. } = &mut *pool;
        let (limiter, before) = (rates.admission(clock_ms), (held.len(), held.bytes()));
        for ((at, transaction), is_signed) in positions.into_iter().zip(batch).zip(verdicts) {
            if passes(at, is_signed.then_some(()).ok_or(Declined::BadSignature))
                && !held.contains(&transaction.id())
                && passes(at, limiter.admit(&transaction).map_err(over_limit))
            {
                let fits = held.insert(transaction, Origin::Client, None, now_ms);
                passes(at, fits.then_some(()).ok_or(Declined::TryLater));
            }
        }
        let (count, bytes) = (held.len() - before.0, held.bytes() - before.1);
        drop(pool);
        cpu.reward(credit(count, bytes));
        cpu.penalize(TIMERS.bad_signature_penalty * bad as u32);
        for (_, why) in &declined {
            if let Declined::TurnedAway(TurnedAway::OverLimit(over)) = why {
                self.rate_limited.count(&over.limit);
            }
        }
        if count > 0 {
            node.on_transactions();
        }
        declined
    }
}
