//! Concurrency limits for each connection and each relayer.
//!
//! More calls on one connection earn no greater share, so in any queue an honest caller waits behind
//! at most a few requests from each other connection. All listed keys share the queues for submissions,
//! so there all connections of one key count as one. So do all connections of one address in the public's.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_net::tonic::{Request, Status};
use tidewater_net::{Caller, CpuPool, CpuShare, Quota};
use tidewater_protocol::{Rules, VerifyingKey};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::intake::Reputation;

/// How many submissions of a relayer with a good reputation are verified at once.
pub const CONCURRENT_SUBMISSIONS: u32 = 8;
const CONCURRENT_QUERIES: usize = 4;
const CONCURRENT_STREAMS: usize = 16;
/// The part of a core for verifying the public's submissions. That has one thread, so no address can
/// keep it busy for more than this part of the time.
const PUBLIC_CHECK_CORES: f64 = 0.5;

/// The reputation and permits of one submitter: a listed key, or one unauthenticated connection.
pub struct Relayer {
    reputation: Mutex<Reputation>,
    /// The greatest rules that it had when it last connected, by its own word.
    rules: Mutex<Rules>,
    pub submissions: Arc<Semaphore>,
    /// The single permit for verifying a bundle.
    pub bundles: Semaphore,
}

impl Relayer {
    fn new() -> Self {
        let submissions = Arc::new(Semaphore::new(CONCURRENT_SUBMISSIONS as usize));
        Self {
            reputation: Mutex::default(),
            rules: Mutex::default(),
            submissions,
            bundles: Semaphore::new(1),
        }
    }

    pub fn reputation(&self) -> Reputation {
        *self.reputation.lock()
    }

    /// Records the reputation that one submission led to. A penalty is never lifted.
    pub fn update_reputation(&self, new: Reputation) {
        let mut reputation = self.reputation.lock();
        if *reputation == Reputation::Unknown || new == Reputation::Penalized {
            *reputation = new;
        }
    }
}

/// What the public's connections from one address share in the intake.
pub struct Address {
    /// One place in its queue for each [`Reputation`]. A reputation stays with its connection, so
    /// that a relayer is not penalized for another behind the same NAT.
    places: [Arc<Semaphore>; 3],
    /// The share that pays for the checks.
    pub cpu: CpuShare,
}

/// The limits of one connection.
pub struct Connection {
    /// The caller's key, if the network file lists it.
    pub identity: Option<VerifyingKey>,
    /// The key that the caller proved to hold, listed or not.
    pub(super) key: Option<VerifyingKey>,
    /// The caller's share of CPU time and memory.
    pub quota: Quota,
    pub(super) relayer: Arc<Relayer>,
    /// The caller's address, unless its key is listed.
    pub(super) address: Option<Arc<Address>>,
    queries: Semaphore,
    streams: Arc<Semaphore>,
}

impl Connection {
    /// Runs `work` on a blocking thread, within the connection's limit on concurrent queries.
    pub async fn query<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let _permit = self.queries.acquire().await;
        self.run_blocking(work).await
    }

    /// Runs `work` on a blocking thread, and charges its CPU time to the connection's quota.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        self.quota.run_blocking(work).await.ok_or_else(stopping)
    }

    /// Awaits `work`, and meanwhile charges `bytes` of memory to the connection's quota.
    pub async fn charged<T>(
        &self,
        bytes: usize,
        work: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let evicted = || Err(Status::resource_exhausted("this connection holds too much"));
        self.quota.holding(bytes, work).await.unwrap_or_else(evicted)
    }

    /// Waits for the address's place in the intake's queue. A listed key needs none.
    pub(super) async fn place_in_intake(&self) -> Option<OwnedSemaphorePermit> {
        self.address.as_ref()?.places[self.relayer.reputation() as usize]
            .clone()
            .acquire_owned()
            .await
            .ok()
    }

    /// Takes the permit for one more stream that has a task of its own.
    pub fn stream_permit(&self) -> Result<OwnedSemaphorePermit, Status> {
        let permit = self.streams.clone().try_acquire_owned();
        permit.map_err(|_| Status::resource_exhausted("too many streams on one connection"))
    }
}

pub fn stopping() -> Status {
    Status::unavailable("this replica is stopping")
}

/// Every connection, listed key and address of the public that has a call open.
pub struct Connections {
    connections: WeakMap<Option<u64>, Connection>,
    relayers: WeakMap<VerifyingKey, Relayer>,
    addresses: WeakMap<Option<IpAddr>, Address>,
    public_checks: CpuPool<Option<IpAddr>>,
}

impl Default for Connections {
    fn default() -> Self {
        let (connections, relayers, addresses) = Default::default();
        Self { connections, relayers, addresses, public_checks: CpuPool::new(PUBLIC_CHECK_CORES) }
    }
}

impl Connections {
    fn address(&self, origin: Option<IpAddr>) -> Arc<Address> {
        get_or_insert(&self.addresses, origin, || Address {
            places: [(); 3].map(|()| Arc::new(Semaphore::new(1))),
            cpu: self.public_checks.share_of(origin),
        })
    }

    pub fn of<T>(&self, request: &Request<T>) -> Arc<Connection> {
        let caller = Caller::of(request);
        let identity = caller.and_then(Caller::listed_key);
        get_or_insert(&self.connections, caller.map(|it| it.connection), || Connection {
            relayer: match identity {
                Some(key) => {
                    let relayer = get_or_insert(&self.relayers, key, Relayer::new);
                    *relayer.rules.lock() = tidewater_net::stated_rules(request);
                    relayer
                }
                None => Arc::new(Relayer::new()),
            },
            address: identity.is_none().then(|| self.address(caller.map(|it| it.origin))),
            queries: Semaphore::new(CONCURRENT_QUERIES),
            streams: Arc::new(Semaphore::new(CONCURRENT_STREAMS)),
            identity,
            key: caller.and_then(|it| it.identity),
            quota: Quota::of(request),
        })
    }

    /// The greatest rules among the callers with a call open whose keys are `counted`.
    pub(super) fn greatest_rules(&self, counted: impl Fn(&VerifyingKey) -> bool) -> Option<Rules> {
        let open = Vec::from_iter(
            self.relayers.lock().iter().filter_map(|(key, it)| Some((*key, it.upgrade()?))),
        );
        open.iter().filter(|(key, _)| counted(key)).map(|(_, it)| *it.rules.lock()).max()
    }
}

/// A map whose values last only while something else holds them.
type WeakMap<K, V> = Mutex<HashMap<K, Weak<V>>>;

fn get_or_insert<K: Eq + Hash, V>(map: &WeakMap<K, V>, key: K, new: impl FnOnce() -> V) -> Arc<V> {
    let mut map = map.lock();
    if let Some(value) = map.get(&key).and_then(Weak::upgrade) {
        return value;
    }
    if map.len() == map.capacity() {
        map.retain(|_, value| value.strong_count() > 0);
    }
    let value = Arc::new(new());
    map.insert(key, Arc::downgrade(&value));
    value
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_address_gains_no_place_in_the_intake_by_connecting_again() {
        let connections = Connections::default();
        let [first, second, good, other] =
            [(0, 1), (1, 1), (2, 1), (3, 2)].map(|(connection, host)| {
                let (mut request, origin) = (Request::new(()), [127, 0, 0, host].into());
                let caller = Caller { identity: None, is_listed: false, connection, origin };
                request.extensions_mut().insert(caller);
                connections.of(&request)
            });
        good.relayer.update_reputation(Reputation::Good);
        let _place = first.place_in_intake().now_or_never().unwrap();
        let has_place =
            [second, good, other].map(|it| it.place_in_intake().now_or_never().is_some());
        assert_eq!(has_place, [false, true, true]);
    }

    #[test]
    fn a_listed_key_gains_neither_a_permit_nor_a_clean_record_by_connecting_again() {
        let connections = Connections::default();
        let connect = |connection, key, is_listed| {
            let (mut request, identity) = (Request::new(()), Some(VerifyingKey([key; 32])));
            request.extensions_mut().insert(Caller {
                identity,
                is_listed,
                connection,
                origin: [127, 0, 0, 1].into(),
            });
            connections.of(&request)
        };
        let first = connect(0, 1, true);
        first.relayer.update_reputation(Reputation::Penalized);
        let _all = first.relayer.submissions.try_acquire_many(CONCURRENT_SUBMISSIONS).unwrap();
        let seen = [connect(1, 1, true), connect(2, 2, true), connect(3, 1, false)]
            .map(|it| (it.relayer.reputation(), it.relayer.submissions.available_permits()));
        let fresh = (Reputation::Unknown, CONCURRENT_SUBMISSIONS as usize);
        assert_eq!(seen, [(Reputation::Penalized, 0), fresh, fresh]);
    }
}
