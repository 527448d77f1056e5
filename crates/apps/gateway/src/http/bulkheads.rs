//! Concurrency limits (bulkheads), one for each kind of request and each ledger or lane.
//!
//! Requests that wait on a ledger that is down fill only that ledger's bulkheads, and long polls
//! take nothing from ordinary requests or from `/metrics`. A full bulkhead refuses at once, with an
//! error that names it. It has a reserve beyond its limit for light callers, who hold few of its
//! permits, so one caller cannot shut the others out.
//!
//! The bulkheads that hold what callers have posted also share one pool of memory, by dynamic thresholds
//! (Choudhury and Hahne): none may hold more than is still free. So however many ledgers are down, the
//! pool is never overdrawn for them, and some of it is left for the others.

use std::{
    collections::HashMap,
    fmt,
    net::{IpAddr, Ipv4Addr},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error;
use tidewater_protocol::{Lane, LedgerId, Register};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

use super::{
    problem::{HttpResult, ProblemKind},
    weak_map::WeakMap,
};

/// A waiting transaction takes one more permit for every this many bytes.
pub const BYTES_PER_PERMIT: usize = 16 << 10;
/// The permits that all bulkheads for posted bytes share: 1 GiB.
const POOL: usize = (1 << 30) / BYTES_PER_PERMIT;
/// The longest that a request queues. It leaves time for the lookup before the request's deadline.
pub const LONGEST_QUEUEING: Duration = Duration::from_secs(32);
/// A bulkhead's reserve is its limit divided by this.
const RESERVE_DIVISOR: usize = 2;
/// A caller is light while it holds less than the limit divided by this, or than [`MIN_LIGHT_SHARE`].
/// The share of transactions and of uploads is 4 MiB, which fits the body of the largest.
const LIGHT_DIVISOR: usize = 64;
const MIN_LIGHT_SHARE: usize = 8;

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
    /// Polls of a ledger's receipts, while they wait for the readings that all of them share.
    Polls(LedgerId),
    /// Receipt lookups for long polls whose message has been applied. They queue when the bulkhead
    /// is full.
    Wakeups(Lane),
    /// Receipt lookups for streams, kept apart so that a stream does not wait behind every long
    /// poll.
    Streams(Lane),
    /// Transactions of a ledger, from their decoding until their answer.
    Submissions(LedgerId),
    /// The same, for those that a recent block has. They cost little, and so never give way to new ones.
    Repeats(LedgerId),
    /// Receipt lookups for transactions that have become final. They queue when the bulkhead is
    /// full.
    Confirmations(LedgerId),
    /// Requests that wait for the faucet to sign on a ledger.
    Faucet(LedgerId),
    /// Downloads of a ledger's statement.
    Statements(LedgerId),
}

impl Bulkhead {
    fn permits(self) -> usize {
        match self {
            Self::Statements(_) => 8,
            Self::Monitoring | Self::Streams(_) => 32,
            Self::Wakeups(_) | Self::Confirmations(_) => 128,
            Self::Network | Self::Ledger(_) | Self::Lane(_) | Self::Faucet(_) => 256,
            Self::Uploads
            | Self::Waiting(_)
            | Self::Polls(_)
            | Self::Submissions(_)
            | Self::Repeats(_) => 16_384,
        }
    }

    fn is_pooled(self) -> bool {
        matches!(self, Self::Uploads | Self::Submissions(_) | Self::Repeats(_))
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
            Self::Polls(id) => write!(f, "polls of ledger {id}'s receipts"),
            Self::Submissions(id) => write!(f, "permits for transactions waiting for ledger {id}"),
            Self::Statements(id) => write!(f, "downloads of ledger {id}'s statement"),
            Self::Repeats(id) => write!(f, "permits for repeated transactions of ledger {id}"),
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

/// Whom a request is charged to: its IP address, or the /64 of an IPv6 address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Caller(pub IpAddr);

impl Caller {
    /// The caller of the faucet, which serves only this machine.
    pub const LOCAL: Self = Self(IpAddr::V4(Ipv4Addr::LOCALHOST));
}

/// The permits of one bulkhead that are in use.
#[derive(Default)]
struct Usage {
    total: usize,
    by_caller: HashMap<Caller, usize>,
    /// The permits that are in use in all the bulkheads of its pool, if it is in one.
    pooled: Option<Arc<AtomicUsize>>,
}

impl Usage {
    fn add(&mut self, caller: Caller, count: usize) {
        self.total += count;
        *self.by_caller.entry(caller).or_default() += count;
        self.pooled.iter().for_each(|it| _ = it.fetch_add(count, Relaxed));
    }

    fn free_in_pool(&self) -> usize {
        self.pooled.as_ref().map_or(usize::MAX, |it| POOL.saturating_sub(it.load(Relaxed)))
    }
}

/// Permits of a bulkhead, which are returned when this is dropped.
pub struct Permits {
    usage: Arc<Mutex<Usage>>,
    caller: Caller,
    count: usize,
    /// Whether the caller held less than a light caller's share before it took these.
    pub is_light: bool,
}

impl Drop for Permits {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total -= self.count;
        usage.pooled.iter().for_each(|it| _ = it.fetch_sub(self.count, Relaxed));
        match usage.by_caller.get_mut(&self.caller) {
            Some(held) if *held > self.count => *held -= self.count,
            _ => _ = usage.by_caller.remove(&self.caller),
        }
    }
}

#[derive(Default)]
pub struct Bulkheads {
    usage: Mutex<HashMap<Bulkhead, Arc<Mutex<Usage>>>>,
    pooled: Arc<AtomicUsize>,
    /// The semaphores of each bulkhead that queues: a shared one, and one for each of its callers.
    queues: WeakMap<(Bulkhead, Option<Caller>), Semaphore>,
}

impl Bulkheads {
    /// Takes permits, or fails at once if too few are free.
    pub fn take(&self, bulkhead: Bulkhead, caller: Caller, count: usize) -> HttpResult<Permits> {
        let usage = self.usage(bulkhead);
        let mut used = usage.lock();
        let held = used.by_caller.get(&caller).copied().unwrap_or_default();
        let is_light = held < (bulkhead.permits() / LIGHT_DIVISOR).max(MIN_LIGHT_SHARE);
        let limit = bulkhead.permits().min(used.free_in_pool());
        let reserve = if is_light { limit / RESERVE_DIVISOR } else { 0 };
        if used.total + count > limit + reserve {
            return Err(ProblemKind::Unavailable.because(format!(
                "the gateway is at its limit of {limit} {bulkhead}: try again in a second"
            )));
        }
        used.add(caller, count);
        drop(used);
        Ok(Permits { usage, caller, count, is_light })
    }

    /// Takes permits even beyond the limit, for memory that is in use already.
    pub fn charge(&self, bulkhead: Bulkhead, caller: Caller, count: usize) -> Permits {
        let usage = self.usage(bulkhead);
        usage.lock().add(caller, count);
        Permits { usage, caller, count, is_light: false }
    }

    fn usage(&self, bulkhead: Bulkhead) -> Arc<Mutex<Usage>> {
        let unused = || {
            let pooled = bulkhead.is_pooled().then(|| self.pooled.clone());
            Arc::new(Mutex::new(Usage { pooled, ..Usage::default() }))
        };
        self.usage.lock().entry(bulkhead).or_insert_with(unused).clone()
    }

    /// Runs `work` once a permit is free, or fails if none is by `until`. Work that has started is
    /// never cancelled, or an overloaded queue would finish nothing. The caller holds a permit of
    /// another bulkhead, which bounds the queue's length.
    pub async fn queue<T>(
        &self,
        bulkhead: Bulkhead,
        caller: Caller,
        until: Option<Instant>,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let full = || LedgerError::Unavailable(format!("the gateway has too many {bulkhead}"));
        // A caller's surplus waits in a queue of its own, so nobody waits behind all of it.
        let permits = async {
            let own = self.semaphore(bulkhead, Some(caller)).acquire_owned().await;
            (own, self.semaphore(bulkhead, None).acquire_owned().await)
        };
        let _permits = before(until, permits).await.ok_or_else(full)?;
        work.await
    }

    fn semaphore(&self, bulkhead: Bulkhead, caller: Option<Caller>) -> Arc<Semaphore> {
        self.queues.share((bulkhead, caller), || Semaphore::new(bulkhead.permits()))
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn an_overloaded_queue_finishes_what_it_began_and_refuses_the_rest() {
        let (bulkheads, bulkhead) = (Bulkheads::default(), Bulkhead::Confirmations(LedgerId(0)));
        let until = Instant::now() + Duration::from_millis(10);
        let (release, released) = tokio::sync::watch::channel(false);
        let work = async || Ok(released.clone().wait_for(|it| *it).await.is_ok());
        let begun = join_all(
            (0..bulkhead.permits())
                .map(|_| bulkheads.queue(bulkhead, Caller::LOCAL, Some(until), work())),
        );
        let late = async {
            let refused = bulkheads.queue(bulkhead, Caller::LOCAL, Some(until), work()).await;
            release.send_replace(true);
            refused
        };
        let (begun, late) = tokio::join!(tokio::task::unconstrained(begun), late);
        assert!(begun.iter().all(|it| *it == Ok(true)) && late.is_err());
    }

    const OTHER: Caller = Caller(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)));

    #[test]
    fn a_caller_that_fills_a_bulkhead_shuts_out_only_itself() {
        let (bulkheads, bulkhead) = (Bulkheads::default(), Bulkhead::Ledger(LedgerId(0)));
        let all = |caller| Vec::from_iter(from_fn(|| bulkheads.take(bulkhead, caller, 1).ok()));
        for _ in 0..2 {
            let (greedy, other) = (all(Caller::LOCAL), all(OTHER));
            assert_eq!((greedy.len(), other.len()), (256, 8));
        }
        assert!(bulkheads.usage.lock()[&bulkhead].lock().by_caller.is_empty());
    }

    #[test]
    fn a_hundred_ledgers_that_are_down_stay_within_the_pool_and_leave_room_for_another() {
        let bulkheads = Bulkheads::default();
        let take = |ledger| bulkheads.take(Bulkhead::Submissions(LedgerId(ledger)), OTHER, 1).ok();
        let rounds = from_fn(|| Some(Vec::from_iter((1..=100).filter_map(take))));
        let waiting = Vec::from_iter(rounds.take_while(|it| !it.is_empty()).flatten());
        assert!(waiting.len() < POOL);
        assert!(Vec::from_iter(from_fn(|| take(0))).len() >= 256);
        drop(waiting);
        assert_eq!(Vec::from_iter(from_fn(|| take(0))).len(), 16_384);
    }

    #[tokio::test]
    async fn nobody_waits_behind_all_that_another_caller_has_queued() {
        let (bulkheads, bulkhead) = (Bulkheads::default(), Bulkhead::Confirmations(LedgerId(0)));
        let begun = Mutex::new(Vec::new());
        let callers = [Caller::LOCAL; 1000].into_iter().chain([OTHER]);
        let work = async |caller| {
            begun.lock().push(caller);
            tokio::time::sleep(Duration::from_millis(20)).await;
            Ok(())
        };
        let all = join_all(callers.map(|it| bulkheads.queue(bulkhead, it, None, work(it))));
        tokio::task::unconstrained(all).await;
        assert!(begun.lock()[..=2 * bulkhead.permits()].contains(&OTHER));
    }
}
