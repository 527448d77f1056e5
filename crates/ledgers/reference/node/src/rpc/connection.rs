//! One connection's share of the replica. Opening more calls on it earns no greater share, so in
//! any queue an honest caller waits behind a few requests for each other connection, at most.
//! Submissions wait in queues that all listed keys share, so there a key's connections count as one.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_net::tonic::{Request, Status};
use tidewater_net::{Caller, Charge, Quota};
use tidewater_protocol::VerifyingKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::{StreamExt, wrappers::ReceiverStream};

use super::{Answer, Frames};
use crate::Standing;

/// Submissions that a relayer of proven standing may have checked at once.
pub const RELAYS: u32 = 8;
const QUESTIONS: usize = 4;
const STREAMS: usize = 16;

/// The record and the permits of one who submits: a listed key, or one connection of the public.
pub struct Relayer {
    pub standing: Mutex<Standing>,
    pub relays: Arc<Semaphore>,
    /// Its bundles are checked one at a time.
    pub bundles: Semaphore,
}

impl Relayer {
    fn new() -> Self {
        let relays = Arc::new(Semaphore::new(RELAYS as usize));
        Self { standing: Mutex::default(), relays, bundles: Semaphore::new(1) }
    }

    /// Records a standing that one submission led to. One that was caught stays caught.
    pub fn update_standing(&self, standing: Standing) {
        let mut kept = self.standing.lock();
        if *kept == Standing::Stranger || standing == Standing::Caught {
            *kept = standing;
        }
    }
}

pub struct Connection {
    pub relayer: Arc<Relayer>,
    pub questions: Semaphore,
    /// Its key, if it is listed.
    pub identity: Option<VerifyingKey>,
    pub quota: Quota,
    streams: Arc<Semaphore>,
}

impl Connection {
    /// Does `work`, and counts the `bytes` that it holds against the connection's quota.
    pub async fn charged<T>(
        &self,
        bytes: usize,
        work: impl Future<Output = Answer<T>>,
    ) -> Answer<T> {
        let thrown_out = || Err(Status::resource_exhausted("this connection holds too much"));
        self.quota.holding(bytes, work).await.unwrap_or_else(thrown_out)
    }

    /// Room for one more stream that has a task of its own.
    pub fn stream(&self) -> Answer<OwnedSemaphorePermit> {
        let room = self.streams.clone().try_acquire_owned();
        room.map_err(|_| Status::resource_exhausted("too many streams on one connection"))
    }
}

/// A reply, and its charge against the connection's quota.
pub type Queued<T> = Answer<(T, Charge)>;

/// A stream's queue of replies. Each is charged while it waits, since the caller may never read.
pub fn reply_queue<T: Send + 'static>(length: usize) -> (mpsc::Sender<Queued<T>>, Frames<T>) {
    let (sender, queued) = mpsc::channel::<Queued<T>>(length);
    (sender, Box::pin(ReceiverStream::new(queued).map(|queued| queued.map(|(reply, _)| reply))))
}

/// Every connection and every listed key that has a call open.
#[derive(Default)]
pub struct Connections {
    connections: InUse<Option<u64>, Connection>,
    relayers: InUse<VerifyingKey, Relayer>,
}

impl Connections {
    pub fn of<T>(&self, request: &Request<T>) -> Arc<Connection> {
        let caller = Caller::of(request);
        let identity = caller.and_then(Caller::listed_key);
        get_or_insert(&self.connections, caller.map(|it| it.connection), || Connection {
            relayer: match identity {
                Some(key) => get_or_insert(&self.relayers, key, Relayer::new),
                None => Arc::new(Relayer::new()),
            },
            questions: Semaphore::new(QUESTIONS),
            streams: Arc::new(Semaphore::new(STREAMS)),
            identity,
            quota: Quota::of(request),
        })
    }
}

/// Values that last only while somebody holds them.
type InUse<K, V> = Mutex<HashMap<K, Weak<V>>>;

fn get_or_insert<K: Eq + Hash, V>(all: &InUse<K, V>, key: K, new: impl FnOnce() -> V) -> Arc<V> {
    let mut all = all.lock();
    if let Some(value) = all.get(&key).and_then(Weak::upgrade) {
        return value;
    }
    if all.len() == all.capacity() {
        all.retain(|_, value| value.strong_count() > 0);
    }
    let value = Arc::new(new());
    all.insert(key, Arc::downgrade(&value));
    value
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_key_gains_neither_a_permit_nor_a_clean_record_by_connecting_again() {
        let visitors = Connections::default();
        let visit = |connection, key, is_listed| {
            let (mut request, identity) = (Request::new(()), Some(VerifyingKey([key; 32])));
            request.extensions_mut().insert(Caller { identity, is_listed, connection });
            visitors.of(&request)
        };
        let first = visit(0, 1, true);
        first.relayer.update_standing(Standing::Caught);
        let _all = first.relayer.relays.try_acquire_many(RELAYS).unwrap();
        let seen = [visit(1, 1, true), visit(2, 2, true), visit(3, 1, false)]
            .map(|it| (*it.relayer.standing.lock(), it.relayer.relays.available_permits()));
        let fresh = (Standing::Stranger, RELAYS as usize);
        assert_eq!(seen, [(Standing::Caught, 0), fresh, fresh]);
    }
}
