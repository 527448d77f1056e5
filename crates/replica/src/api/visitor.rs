//! One connection's share of the replica. Opening more calls on it earns no greater share, so in
//! any queue an honest caller waits behind a few requests for each other connection, at most.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_proof::VerifyingKey;
use tidewater_wire::tonic::{Request, Status};
use tidewater_wire::{Caller, Quota};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Answer;
use crate::Standing;

/// Submissions that a relayer of proven standing may have checked at once.
pub const RELAYS: u32 = 8;
const QUESTIONS: usize = 4;
const STREAMS: usize = 16;

pub struct Visitor {
    pub standing: Mutex<Standing>,
    pub relays: Arc<Semaphore>,
    /// A connection's bundles are checked one at a time.
    pub bundles: Semaphore,
    pub questions: Semaphore,
    /// Its key, if it is listed.
    pub identity: Option<VerifyingKey>,
    pub quota: Quota,
    streams: Arc<Semaphore>,
}

impl Visitor {
    /// Does `work`, and counts the `bytes` that it holds against the connection's quota.
    pub async fn charged<T>(
        &self,
        bytes: usize,
        work: impl Future<Output = Answer<T>>,
    ) -> Answer<T> {
        let thrown_out = || Err(Status::resource_exhausted("this connection holds too much"));
        self.quota.holding(bytes, work).await.unwrap_or_else(thrown_out)
    }

    /// Records a standing that one submission led to. A connection that was caught stays caught.
    pub fn update_standing(&self, standing: Standing) {
        let mut kept = self.standing.lock();
        if *kept == Standing::Stranger || standing == Standing::Caught {
            *kept = standing;
        }
    }

    /// Room for one more stream that has a task of its own.
    pub fn stream(&self) -> Answer<OwnedSemaphorePermit> {
        let room = self.streams.clone().try_acquire_owned();
        room.map_err(|_| Status::resource_exhausted("too many streams on one connection"))
    }
}

/// Every connection that has a call open.
#[derive(Default)]
pub struct Visitors(Mutex<HashMap<Option<u64>, Weak<Visitor>>>);

impl Visitors {
    pub fn of<T>(&self, request: &Request<T>) -> Arc<Visitor> {
        let connection = Caller::of(request).map(|caller| caller.connection);
        let mut visitors = self.0.lock();
        if let Some(visitor) = visitors.get(&connection).and_then(Weak::upgrade) {
            return visitor;
        }
        if visitors.len() == visitors.capacity() {
            visitors.retain(|_, visitor| visitor.strong_count() > 0);
        }
        let visitor = Arc::new(Visitor {
            standing: Mutex::default(),
            relays: Arc::new(Semaphore::new(RELAYS as usize)),
            bundles: Semaphore::new(1),
            questions: Semaphore::new(QUESTIONS),
            streams: Arc::new(Semaphore::new(STREAMS)),
            identity: Caller::of(request).and_then(Caller::listed_key),
            quota: Quota::of(request),
        });
        visitors.insert(connection, Arc::downgrade(&visitor));
        visitor
    }
}
