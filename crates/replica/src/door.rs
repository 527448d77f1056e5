//! Where transactions come in from the world.
//!
//! Promises that nothing enters the pool from here unchecked. Does not promise that what it takes
//! will be in a block.

use std::sync::Arc;
use std::time::Duration;

use tidewater_books::{Transaction, TurnedAway};
use tidewater_wire::CpuShare;
use tokio::sync::Semaphore;

use crate::Replica;
use crate::order::pace;
use crate::pool::Origin;

/// So few signatures are checked sooner than another thread wakes.
const INLINE: usize = 24;

/// What a bad signature costs its connection: ten times what it costs to find.
const BAD_SIGNATURE_PENALTY: Duration = Duration::from_micros(500);

/// The processor time that a connection earns with items that enter the pool: about twice what they take.
pub(crate) fn credit(items: usize, bytes: usize) -> Duration {
    Duration::from_nanos(100_000 * items as u64 + 10 * bytes as u64)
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
    transactions: Arc<Semaphore>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { transactions: Arc::new(Semaphore::new(4)) }
    }
}

impl Replica {
    /// Waits for as long as costs a transaction nothing, so that more can be checked together.
    pub(crate) async fn wait_for_company(&self) {
        let tip_ms = self.node.executed.borrow().time_ms;
        let pause_ms =
            pace::door_pause_ms(self.node.charter.checkpoint_ms, tip_ms, self.node.time_ms());
        if pause_ms > 0 {
            self.node.workers.sleep(Duration::from_millis(pause_ms)).await;
        }
    }

    /// Takes transactions for a coming block, and returns the positions of those that it declines.
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Vec<(usize, Declined)> {
        self.submit_from(&CpuShare::default(), transactions).await
    }

    /// The same, at the expense of the connection that has this share of the processor.
    pub(crate) async fn submit_from(
        &self,
        cpu: &CpuShare,
        transactions: Vec<Transaction>,
    ) -> Vec<(usize, Declined)> {
        let (mut declined, clock_ms) = (Vec::new(), self.node.workers.now().as_millis() as u64);
        let (positions, admitted) = {
            let books = self.node.books.read();
            let (room, fit) = {
                let pool = &self.node.pool.lock().transactions;
                let fit = transactions.iter().map(|it| pool.has_room_for(Origin::Client, it));
                (pool.room(Origin::Client), Vec::from_iter(fit))
            };
            let within_rates = {
                let mut pool = self.node.pool.lock();
                let limiter = pool.rates.admission(clock_ms);
                Vec::from_iter(transactions.iter().map(|it| limiter.check(it)))
            };
            let (mut positions, mut admitted) = (Vec::new(), Vec::new());
            for (position, transaction) in transactions.into_iter().enumerate() {
                match books.admits(&transaction).and_then(|()| Ok(within_rates[position]?)) {
                    Err(reason) => declined.push((position, Declined::TurnedAway(reason))),
                    Ok(()) if admitted.len() >= room || !fit[position] => {
                        declined.push((position, Declined::TryLater))
                    }
                    Ok(()) => {
                        positions.push(position);
                        admitted.push(transaction);
                    }
                }
            }
            (positions, admitted)
        };
        let (network, is_few) = (self.node.genesis().network, admitted.len() <= INLINE);
        let verify = move || (Transaction::verify_batch(network, &admitted), admitted);
        let (verdicts, admitted) = if is_few {
            verify()
        } else {
            let turn = self.turns.transactions.clone().acquire_owned().await;
            let cpu = cpu.clone();
            self.node.workers.run(move || (cpu.measure(verify), turn).0).await
        };
        let (mut taken, now_ms) = (Vec::new(), self.node.time_ms());
        let mut pool = self.node.pool.lock();
        let (count, bytes) = (pool.transactions.len(), pool.transactions.bytes());
        for ((position, transaction), is_signed) in
            positions.into_iter().zip(admitted).zip(verdicts)
        {
            if !is_signed {
                declined.push((position, Declined::BadSignature));
            } else if !pool.transactions.contains(&transaction.id())
                && let Err(over) = pool.rates.admission(clock_ms).admit(&transaction)
            {
                declined.push((position, Declined::TurnedAway(over.into())));
            } else if pool.transactions.insert(transaction.clone(), Origin::Client, None, now_ms) {
                taken.push(transaction);
            } else {
                declined.push((position, Declined::TryLater));
            }
        }
        cpu.reward(credit(pool.transactions.len() - count, pool.transactions.bytes() - bytes));
        let bad = declined.iter().filter(|(_, why)| matches!(why, Declined::BadSignature));
        cpu.penalize(BAD_SIGNATURE_PENALTY * bad.count() as u32);
        for (_, why) in &declined {
            if let Declined::TurnedAway(TurnedAway::OverLimit(over)) = why {
                self.rate_limited.count(&over.limit);
            }
        }
        if !taken.is_empty() {
            let _ = self.gossip.try_send(taken);
            self.node.fed.notify_one();
        }
        declined
    }
}
