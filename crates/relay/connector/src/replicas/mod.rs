//! One ledger's replicas, and the two ways to get a true answer from them: ask them in turn for one
//! that proves itself, or ask them all until [`Quorums`] gives an answer.
//! Assumes that at most f of them lie. Every question ends within [`DEADLINE`].

mod error;
mod follow;
mod quorums;
mod rate_limit;
mod rtt;
mod stub;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use crate::{LedgerError, pb};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tidewater_net::{Dialer, MAX_FRAME, Network};
use tidewater_protocol::{Decode, Genesis, Height, LedgerId, SignedHeader, VerifiedHeader};
use tokio::time::{Instant, sleep, timeout, timeout_at};

pub(crate) use self::rate_limit::RateLimit;
pub use self::{
    error::ReplicaError,
    follow::{Feed, Opening, Position, follow},
    quorums::Quorums,
    rtt::{Distances, RoundTrips},
    stub::Stub,
};

/// The time after which a request gives up.
pub const DEADLINE: Duration = Duration::from_secs(5);
/// How long a replica that failed, lied or was overtaken goes to the back of the line.
const DISGRACE: Duration = Duration::from_secs(5);
const LEAST_HEDGE: Duration = Duration::from_millis(100);
/// For a small answer and for a bulk one: how many times the usual wait is added to that, and the most in all.
const HEDGES: [(u32, Duration); 2] = [(2, Duration::from_secs(1)), (3, Duration::from_secs(3))];

/// The largest reply, unless it is bulk or holds a block's entries: a page of evidence or of notices.
const SMALL_REPLY: usize = 4 << 20;
/// The most cores for one ledger's other connections than the bulk ones, in a process that limits them.
/// A ledger can flood those unasked, so they must not have the share that a backlog needs.
const SMALL_CORES: f64 = 0.25;

/// Which replica is asked first, and over which connection.
#[derive(Clone, Copy)]
pub enum Route {
    /// The one that our salt picks, so that few connections are needed.
    Near,
    /// The one that this number picks, whatever the salt: those who pass the same number meet there.
    Meeting(usize),
    /// Each in turn, to spread the work. A quorum's "not yet" ends the search.
    Spread,
    /// Each in turn, over the connections for large messages.
    Bulk,
}

/// The connections to one ledger's replicas.
pub struct Replicas {
    /// The ledger.
    pub ledger: LedgerId,
    /// The network's genesis, against which headers are verified.
    pub genesis: Arc<Genesis>,
    /// The configured time between checkpoints.
    pub checkpoint_interval: Duration,
    /// The replica that this client prefers, so that clients spread over the replicas.
    pub salt: usize,
    /// The round-trip time to each replica.
    pub distances: Distances,
    /// The ledger's thresholds.
    pub quorums: Quorums,
    small: Vec<Stub>,
    bulk: Vec<Stub>,
    turn: AtomicUsize,
    disgraced_until: Mutex<Vec<Instant>>,
    /// How long a small and a bulk answer usually take.
    usual: Mutex<[Duration; 2]>,
    newest: Mutex<Position>,
}

impl Replicas {
    /// Every ledger's, by id. Nothing is dialled until it is needed.
    pub fn of_all(network: &Network, dialer: &Dialer, salt: u64) -> Vec<Arc<Self>> {
        let of_one = |ledger| {
            let contacts = network.replica_contacts(ledger);
            let [small, bulk] = [SMALL_CORES, f64::INFINITY].map(|it| dialer.for_one_ledger(it));
            let stubs = |dialer: &Dialer, largest| -> Vec<_> {
                let stub = |it| Stub::new(dialer.channel(it)).max_decoding_message_size(largest);
                contacts.iter().map(stub).collect()
            };
            Arc::new(Self {
                ledger,
                genesis: network.genesis().clone(),
                checkpoint_interval: Duration::from_millis(
                    network.description().parameters.checkpoint_ms.get(),
                ),
                salt: (salt % contacts.len() as u64) as usize,
                distances: Distances::new(stubs(&small, SMALL_REPLY)),
                quorums: Quorums::of(contacts.len()),
                small: stubs(&small, SMALL_REPLY),
                bulk: stubs(&bulk, MAX_FRAME),
                turn: AtomicUsize::new(0),
                disgraced_until: Mutex::new(vec![Instant::now(); contacts.len()]),
                usual: Mutex::default(),
                newest: Mutex::default(),
            })
        };
        network.ledgers().map(of_one).collect()
    }

    /// The number of replicas.
    #[allow(clippy::len_without_is_empty, reason = "a ledger always has a replica")]
    pub fn len(&self) -> usize {
        self.small.len()
    }

    /// The most bytes in a reply that holds a finality proof and a consistency proof for each lane.
    pub fn largest_checkpoint_reply(&self) -> usize {
        // A consistency proof has up to 65 hashes, and a signature with its index takes 66 bytes.
        1024 + 2304 * self.genesis.ledgers.len() + 66 * self.len()
    }

    /// The fewest replicas among which one is honest.
    pub fn witnesses(&self) -> usize {
        self.quorums.witnesses
    }

    /// The connection to a replica for small messages.
    pub fn stub(&self, replica: usize) -> Stub {
        self.small[replica].clone()
    }

    /// The connection to a replica for large messages.
    pub fn bulk_stub(&self, replica: usize) -> Stub {
        self.bulk[replica].clone()
    }

    /// Checks that a header is final, and on this ledger.
    pub fn verify(&self, finality: &SignedHeader) -> Result<VerifiedHeader, ReplicaError> {
        ReplicaError::unless(finality.header.ledger == self.ledger, "another ledger's header")?;
        let verified = finality.verify(&self.genesis)?;
        let mut newest = self.newest.lock();
        *newest = finality.header.position().max(*newest);
        Ok(verified)
    }

    /// A final header that is no older than any that anybody had been shown before this call.
    pub async fn newest(&self) -> Result<VerifiedHeader, LedgerError> {
        let question = async |replica| {
            let reply = self
                .stub(replica)
                .relay()
                .latest_header(pb::LatestHeaderRequest {})
                .await?
                .into_inner();
            self.verify(&SignedHeader::from_bytes(reply.finality)?)
        };
        let asked = FuturesUnordered::from_iter((0..self.len()).map(question));
        let tips = asked.filter_map(|tip| std::future::ready(tip.ok())).take(self.quorums.quorum);
        let tips: Vec<_> = timeout(DEADLINE, tips.collect()).await.unwrap_or_default();
        let newest = tips.iter().max_by_key(|tip| tip.header().position()).cloned();
        newest
            .filter(|_| tips.len() == self.quorums.quorum)
            .ok_or_else(|| self.quorums.absence(&[]))
    }

    /// The newest final block among the replicas that answer. They may all be stale, so it shows
    /// what has happened, and never that something has not.
    pub async fn tip(&self) -> Result<VerifiedHeader, LedgerError> {
        let question = |stub: Stub| async move {
            let reply = stub.relay().status(pb::StatusRequest {}).await?.into_inner();
            self.verify(&SignedHeader::from_bytes(reply.finality)?)
        };
        let tips = self.gather(question, |tips| tips.len() >= self.quorums.quorum).await?;
        tips.into_iter()
            .max_by_key(|tip| tip.header().position())
            .ok_or_else(|| self.quorums.absence(&[]))
    }

    /// Takes the first reply that `question` can verify. It turns to the next replica as soon as one
    /// misses, and also, without giving up on that one, when it takes unusually long.
    pub async fn ask<T, F>(
        &self,
        route: Route,
        question: impl Fn(Stub) -> F,
    ) -> Result<T, LedgerError>
    where
        F: Future<Output = Result<T, ReplicaError>>,
    {
        let class = usize::from(matches!(route, Route::Bulk));
        let (factor, greatest) = HEDGES[class];
        let mut hedge = (LEAST_HEDGE + factor * self.usual.lock()[class]).min(greatest);
        let deadline = Instant::now() + DEADLINE;
        let mut line = self.line(route).into_iter();
        let (mut asked, mut silent, mut misses) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        loop {
            if let Some(replica) = line.next() {
                let reply = question([&self.small, &self.bulk][class][replica].clone());
                let began = Instant::now();
                asked.push(async move { (replica, began, reply.await) });
                silent.push(replica);
            }
            // A silent replica may not hold up what a quorum of the others has said.
            let said =
                misses.iter().filter(|miss| !matches!(miss, ReplicaError::Failed(_))).count();
            let last = line.len() == 0 && said >= self.quorums.quorum;
            let until = if line.len() > 0 || last { Instant::now() + hedge } else { deadline };
            match timeout_at(until.min(deadline), asked.next()).await {
                Ok(Some((replica, began, Ok(answer)))) => {
                    silent.iter().take_while(|r| **r != replica).for_each(|r| self.disgrace(*r));
                    let usual = &mut self.usual.lock()[class];
                    *usual = (*usual * 3 + began.elapsed()) / 4;
                    return Ok(answer);
                }
                Ok(Some((replica, _, Err(miss)))) => {
                    silent.retain(|other| *other != replica);
                    if matches!(miss, ReplicaError::Failed(_)) {
                        self.disgrace(replica);
                    }
                    misses.push(miss);
                    if matches!(route, Route::Spread)
                        && self.quorums.absence(&misses) == LedgerError::NotYet
                    {
                        return Err(LedgerError::NotYet);
                    }
                }
                Err(_) if Instant::now() >= deadline => return Err(self.quorums.absence(&misses)),
                // If the link is full, the next copy only adds to it. So each wait is longer than the last.
                Err(_) if line.len() > 0 && class == 1 => {
                    let usual = &mut self.usual.lock()[class];
                    *usual = hedge.max(*usual);
                    hedge *= 2;
                }
                Err(_) if line.len() > 0 => {}
                Ok(None) | Err(_) => return Err(self.quorums.absence(&misses)),
            }
        }
    }

    /// Asks every replica, and gives the answers that have come once they are `enough`, or once
    /// all have replied. Stragglers are not awaited for long after f + 1 have answered.
    pub async fn gather<T, F>(
        &self,
        question: impl Fn(Stub) -> F,
        enough: impl Fn(&[T]) -> bool,
    ) -> Result<Vec<T>, LedgerError>
    where
        F: Future<Output = Result<T, ReplicaError>>,
    {
        self.gather_at_least(self.witnesses(), question, enough).await
    }

    /// The same, but it waits until the deadline for the first `least` answers.
    pub async fn gather_at_least<T, F>(
        &self,
        least: usize,
        question: impl Fn(Stub) -> F,
        enough: impl Fn(&[T]) -> bool,
    ) -> Result<Vec<T>, LedgerError>
    where
        F: Future<Output = Result<T, ReplicaError>>,
    {
        let mut asked: FuturesUnordered<_> = self.small.iter().cloned().map(question).collect();
        let (began, mut answers, mut misses) = (Instant::now(), Vec::new(), Vec::new());
        let mut until = began + DEADLINE;
        while let Ok(Some(reply)) = timeout_at(until, asked.next()).await {
            match reply {
                Ok(answer) => answers.push(answer),
                Err(miss) => misses.push(miss),
            }
            if enough(&answers) {
                break;
            }
            if answers.len() >= least {
                until = until.min(Instant::now() + began.elapsed() + LEAST_HEDGE);
            }
        }
        if answers.is_empty() { Err(self.quorums.absence(&misses)) } else { Ok(answers) }
    }

    /// The state as f + 1 replicas give it, no older than any block that anybody had been shown.
    pub async fn agree<T, F>(&self, question: impl Fn(Stub) -> F) -> Result<T, LedgerError>
    where
        T: PartialEq,
        F: Future<Output = Result<(Height, T), ReplicaError>>,
    {
        self.newest().await?;
        self.agree_since_seen(question).await
    }

    /// The same, but only no older than any block that this client has verified. It needs no quorum.
    pub async fn agree_since_seen<T, F>(
        &self,
        question: impl Fn(Stub) -> F,
    ) -> Result<T, LedgerError>
    where
        T: PartialEq,
        F: Future<Output = Result<(Height, T), ReplicaError>>,
    {
        let (_, floor) = *self.newest.lock();
        let is_stale = &AtomicBool::new(false);
        let fresh = |stub| {
            let reply = question(stub);
            async move {
                let (height, answer) = reply.await?;
                is_stale.fetch_or(height < floor, Relaxed);
                if height < floor { Err(ReplicaError::NotYet) } else { Ok(answer) }
            }
        };
        let agreed = |answers: &[T]| self.quorums.agreed(answers);
        let rounds = async {
            loop {
                match self.gather(fresh, |answers| agreed(answers).is_some()).await {
                    Ok(mut answers) => {
                        if let Some(index) = agreed(&answers) {
                            return Ok(answers.swap_remove(index));
                        }
                    }
                    Err(_) if is_stale.swap(false, Relaxed) => {}
                    Err(unanswered) => return Err(unanswered),
                }
                sleep(LEAST_HEDGE / 4).await;
            }
        };
        let undecided = || LedgerError::Unavailable("too few replicas agree".into());
        timeout(DEADLINE, rounds).await.map_err(|_| undecided())?
    }

    fn line(&self, route: Route) -> Vec<usize> {
        let first = match route {
            Route::Near => self.salt,
            Route::Meeting(number) => number,
            Route::Spread | Route::Bulk => self.salt + self.turn.fetch_add(1, Relaxed),
        };
        let mut line: Vec<_> = (0..self.len()).map(|step| (first + step) % self.len()).collect();
        let (now, disgraced_until) = (Instant::now(), self.disgraced_until.lock());
        line.sort_by_key(|replica| disgraced_until[*replica] > now);
        line
    }

    fn disgrace(&self, replica: usize) {
        self.disgraced_until.lock()[replica] = Instant::now() + DISGRACE;
    }
}
