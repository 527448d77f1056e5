//! Concurrency limits (bulkheads), one for each kind of request and each ledger or lane.
//!
//! Requests that wait on a ledger that is down fill only that ledger's bulkheads, and long polls
//! take nothing from ordinary requests or from `/metrics`. A full bulkhead refuses at once, with an
//! error that names it.

use std::{collections::HashMap, fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error;
use tidewater_protocol::{Lane, LedgerId, Register};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

use super::problem::{HttpResult, ProblemKind};

/// A waiting transaction takes one more permit for every this many bytes.
pub const BYTES_PER_PERMIT: usize = 16 << 10;
/// The longest that a request queues. It leaves time for the lookup before the request's deadline.
pub const LONGEST_QUEUEING: Duration = Duration::from_secs(32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bulkhead {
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
    /// Receipt lookups for long polls whose message has been applied. They queue when the bulkhead
    /// is full.
    Wakeups(Lane),
    /// Receipt lookups for streams, kept apart so that a stream does not wait behind every long
    /// poll.
    Streams(Lane),
    /// Transactions that wait for a block of a ledger.
    Submissions(LedgerId),
    /// Receipt lookups for transactions that have become final. They queue when the bulkhead is
    /// full.
    Confirmations(LedgerId),
    /// Requests that wait for the faucet to sign on a ledger.
    Faucet(LedgerId),
}

impl Bulkhead {
    fn permits(self) -> usize {
        match self {
            Self::Monitoring | Self::Streams(_) => 32,
            Self::Wakeups(_) | Self::Confirmations(_) => 128,
            Self::Network | Self::Ledger(_) | Self::Lane(_) | Self::Faucet(_) => 256,
            Self::Uploads | Self::Waiting(_) | Self::Submissions(_) => 16_384,
        }
    }

    /// Returns the bulkhead of a `GET`, or `None` if the request asks no ledger or its handler
    /// takes a permit itself. An unknown ledger gets no bulkhead of its own, so their number is
    /// bounded.
    pub fn of_path(path: &str, register: &Register) -> Option<Self> {
        let ledger = |text: &str| register.find_ledger(text);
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

impl fmt::Display for Bulkhead {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Monitoring => write!(f, "monitoring requests"),
            Self::Network => write!(f, "requests about the network"),
            Self::Uploads => write!(f, "permits for uploads"),
            Self::Ledger(id) | Self::Confirmations(id) => write!(f, "requests about ledger {id}"),
            Self::Lane(lane) | Self::Wakeups(lane) | Self::Streams(lane) => {
                write!(f, "requests about lane {lane}")
            }
            Self::Waiting(id) => write!(f, "clients waiting for ledger {id}"),
            Self::Submissions(id) => write!(f, "permits for transactions waiting for ledger {id}"),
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
pub struct Bulkheads(Mutex<HashMap<Bulkhead, Arc<Semaphore>>>);

impl Bulkheads {
    /// Takes permits, or fails at once if too few are free.
    pub fn take(&self, bulkhead: Bulkhead, permits: usize) -> HttpResult<OwnedSemaphorePermit> {
        let permits = permits.try_into().unwrap_or(u32::MAX);
        self.semaphore(bulkhead).try_acquire_many_owned(permits).map_err(|_| {
            let limit = bulkhead.permits();
            ProblemKind::Unavailable.because(format!(
                "the gateway is at its limit of {limit} {bulkhead}: try again in a second"
            ))
        })
    }

    /// Runs `work` once a permit is free, or fails if none is by `until`. Work that has started is
    /// never cancelled, or an overloaded queue would finish nothing. The caller holds a permit of
    /// another bulkhead, which bounds the queue's length.
    pub async fn queue<T>(
        &self,
        bulkhead: Bulkhead,
        until: Option<Instant>,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let full = || LedgerError::Unavailable(format!("the gateway has too many {bulkhead}"));
        let _permit =
            before(until, self.semaphore(bulkhead).acquire_owned()).await.ok_or_else(full)?;
        work.await
    }

    fn semaphore(&self, bulkhead: Bulkhead) -> Arc<Semaphore> {
        let new = || Arc::new(Semaphore::new(bulkhead.permits()));
        self.0.lock().entry(bulkhead).or_insert_with(new).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn an_overloaded_queue_finishes_what_it_began_and_refuses_the_rest() {
        let (bulkheads, bulkhead) = (Bulkheads::default(), Bulkhead::Confirmations(LedgerId(0)));
        let until = Instant::now() + Duration::from_millis(10);
        let (release, released) = tokio::sync::watch::channel(false);
        let work = async || Ok(released.clone().wait_for(|it| *it).await.is_ok());
        let begun = join_all(
            (0..bulkhead.permits()).map(|_| bulkheads.queue(bulkhead, Some(until), work())),
        );
        let late = async {
            let refused = bulkheads.queue(bulkhead, Some(until), work()).await;
            release.send_replace(true);
            refused
        };
        let (begun, late) = tokio::join!(tokio::task::unconstrained(begun), late);
        assert!(begun.iter().all(|it| *it == Ok(true)) && late.is_err());
    }
}
