//! Concurrency limits, one for each kind of request and each ledger or lane (bulkheads).
//!
//! Requests that wait on a ledger that is down fill only that ledger's budgets, and waiting clients
//! take nothing from ordinary requests or from `/metrics`. A full budget refuses at once, by name.

use std::{collections::HashMap, fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_ledger_client::Error;
use tidewater_net::LedgerError;
use tidewater_protocol::{Lane, LedgerId};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

use super::problem::{Answer, Kind};

/// A waiting transaction takes one more place for each so many bytes.
pub const BYTES_A_PLACE: usize = 16 << 10;
/// A request queues for no longer, which leaves its lookup time before the deadline of every request.
pub const LONGEST_QUEUEING: Duration = Duration::from_secs(32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Budget {
    /// `/metrics` and `/readyz`.
    Monitoring,
    /// Requests about the whole network.
    Network,
    /// The bytes of request bodies that are still arriving.
    Uploads,
    /// Ordinary requests about one ledger.
    Ledger(LedgerId),
    /// Ordinary requests about one lane, which may ask both of its ledgers.
    Lane(Lane),
    /// Long polls and streams that wait for a ledger to apply messages.
    Waiting(LedgerId),
    /// Lookups on behalf of those, once a message has been applied. These queue.
    Wakeups(Lane),
    /// The same for streams, which would otherwise wait behind every long poll for each step.
    Streams(Lane),
    /// Transactions that wait for a block of a ledger.
    Submissions(LedgerId),
    /// Lookups of their receipts. These queue.
    Confirmations(LedgerId),
    /// Requests that wait for the faucet to sign on a ledger.
    Faucet(LedgerId),
}

impl Budget {
    fn places(self) -> usize {
        match self {
            Self::Monitoring | Self::Streams(_) => 32,
            Self::Wakeups(_) | Self::Confirmations(_) => 128,
            Self::Network | Self::Ledger(_) | Self::Lane(_) | Self::Faucet(_) => 256,
            Self::Uploads | Self::Waiting(_) | Self::Submissions(_) => 16_384,
        }
    }

    /// The budget of a `GET`. `None` if it asks no ledger, or its handler takes a budget itself.
    /// A ledger that the network lacks gets no budget of its own, so their number is bounded.
    pub fn of_path(path: &str, ledgers: usize) -> Option<Self> {
        let ledger = |text: &str| text.parse().ok().map(LedgerId).filter(|it| it.index() < ledgers);
        let lane = |from, to| Some(Lane { source: ledger(from)?, destination: ledger(to)? });
        let scoped = match Vec::from_iter(path.split('/').skip(1).take(7))[..] {
            ["metrics" | "readyz"] => Some(Self::Monitoring),
            ["v1", "messages", _, _, _, "receipt"] | ["v1", "network"] => return None,
            ["v1", "messages" | "lanes", from, to, ..] => lane(from, to).map(Self::Lane),
            ["v1", "ledgers" | "transactions", number, ..] => ledger(number).map(Self::Ledger),
            ["v1", ..] => None,
            _ => return None,
        };
        Some(scoped.unwrap_or(Self::Network))
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Monitoring => write!(f, "monitoring requests"),
            Self::Network => write!(f, "requests about the network"),
            Self::Uploads => write!(f, "places for uploads"),
            Self::Ledger(id) | Self::Confirmations(id) => write!(f, "requests about ledger {id}"),
            Self::Lane(lane) | Self::Wakeups(lane) | Self::Streams(lane) => {
                write!(f, "requests about lane {lane}")
            }
            Self::Waiting(id) => write!(f, "clients waiting for ledger {id}"),
            Self::Submissions(id) => write!(f, "places for transactions waiting for ledger {id}"),
            Self::Faucet(id) => write!(f, "faucet requests on ledger {id}"),
        }
    }
}

/// The result of `work`, unless the time `until` comes first.
pub async fn before<T>(until: Option<Instant>, work: impl Future<Output = T>) -> Option<T> {
    match until {
        Some(until) => timeout_at(until, work).await.ok(),
        None => Some(work.await),
    }
}

#[derive(Default)]
pub struct Budgets(Mutex<HashMap<Budget, Arc<Semaphore>>>);

impl Budgets {
    /// Takes places until the permit is dropped, or refuses.
    pub fn take(&self, budget: Budget, places: usize) -> Answer<OwnedSemaphorePermit> {
        let places = places.try_into().unwrap_or(u32::MAX);
        self.semaphore(budget).try_acquire_many_owned(places).map_err(|_| {
            let limit = budget.places();
            Kind::Unavailable.because(format!(
                "the gateway is at its limit of {limit} {budget}: try again in a second"
            ))
        })
    }

    /// Does `work` when a place is free, or refuses if none is by the time `until`. Work that has begun
    /// is finished, or an overloaded queue would do nothing but begin work that is then cut short.
    /// The caller holds another budget, which bounds the queue's length.
    pub async fn queue<T>(
        &self,
        budget: Budget,
        until: Option<Instant>,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let full = || LedgerError::Unavailable(format!("the gateway has too many {budget}"));
        let _place =
            before(until, self.semaphore(budget).acquire_owned()).await.ok_or_else(full)?;
        work.await
    }

    fn semaphore(&self, budget: Budget) -> Arc<Semaphore> {
        let new = || Arc::new(Semaphore::new(budget.places()));
        self.0.lock().entry(budget).or_insert_with(new).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn an_overloaded_queue_finishes_what_it_began_and_refuses_the_rest() {
        let (budgets, budget) = (Budgets::default(), Budget::Confirmations(LedgerId(0)));
        let until = Instant::now() + Duration::from_millis(10);
        let (release, released) = tokio::sync::watch::channel(false);
        let work = async || Ok(released.clone().wait_for(|it| *it).await.is_ok());
        let begun =
            join_all((0..budget.places()).map(|_| budgets.queue(budget, Some(until), work())));
        let late = async {
            let refused = budgets.queue(budget, Some(until), work()).await;
            release.send_replace(true);
            refused
        };
        let (begun, late) = tokio::join!(tokio::task::unconstrained(begun), late);
        assert!(begun.iter().all(|it| *it == Ok(true)) && late.is_err());
    }
}
