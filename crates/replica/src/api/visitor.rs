//! One connection's share of the replica. Opening more calls on it earns no greater share, so in
//! any queue an honest caller waits behind a few requests for each other connection, at most.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_proof::VerifyingKey;
use tidewater_wire::tonic::{Request, Status};
use tidewater_wire::{Caller, CpuShare, Tab};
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
    pub origin: IpAddr,
    /// Its key, if it is known.
    pub identity: Option<VerifyingKey>,
    pub cpu: CpuShare,
    streams: Arc<Semaphore>,
    tab: Option<Tab>,
}

impl Visitor {
    /// Does `work`, with the `bytes` that it holds on the connection's tab.
    pub async fn charged<T>(
        &self,
        bytes: usize,
        work: impl Future<Output = Answer<T>>,
    ) -> Answer<T> {
        let Some(tab) = &self.tab else { return work.await };
        let thrown_out = || Err(Status::resource_exhausted("this connection holds too much"));
        tab.charged(bytes, work).await.unwrap_or_else(thrown_out)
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
            origin: Caller::of(request).map_or(Ipv4Addr::UNSPECIFIED.into(), Caller::origin),
            identity: Caller::of(request).and_then(Caller::known_identity),
            cpu: CpuShare::of(request),
            tab: Tab::of(request).cloned(),
        });
        visitors.insert(connection, Arc::downgrade(&visitor));
        visitor
    }
}
