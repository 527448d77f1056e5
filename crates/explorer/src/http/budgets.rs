//! Concurrency limits, one for each kind of request and each ledger or lane (bulkheads).
//!
//! Requests that wait on a ledger that is down fill only that ledger's budgets, and waiting clients
//! take nothing from ordinary requests or from `/metrics`. A full budget refuses at once, by name.

use std::{collections::HashMap, fmt, sync::Arc};

use parking_lot::Mutex;
use tidewater_proof::{Lane, LedgerId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::problem::{Answer, Kind};

/// A waiting transaction takes one more place for each so many bytes.
pub const BYTES_A_PLACE: usize = 16 << 10;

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
            Self::Monitoring | Self::Wakeups(_) | Self::Streams(_) | Self::Confirmations(_) => 32,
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

    /// Does `work` when a place is free. The caller holds another budget, which bounds the queue.
    pub async fn queue<T>(&self, budget: Budget, work: impl Future<Output = T>) -> T {
        let _place = self.semaphore(budget).acquire_owned().await;
        work.await
    }

    fn semaphore(&self, budget: Budget) -> Arc<Semaphore> {
        let new = || Arc::new(Semaphore::new(budget.places()));
        self.0.lock().entry(budget).or_insert_with(new).clone()
    }
}
