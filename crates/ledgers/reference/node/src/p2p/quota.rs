//! The threads and the memory that a replica sets aside for one peer.
//!
//! Promises that what a peer uses up, only that peer lacks. Each use has a part of its own, so that
//! blocks which wait for the orderer cannot keep out the answers that it is waiting for.
//! Counts frames as they came: decoded, they can be several times as large.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_net::MAX_FRAME;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::p2p::rate_limit::RateLimiter;
use crate::runtime::workers::Workers;

/// Some of a [`Part`], which is given back when this is dropped.
pub type Lease = OwnedSemaphorePermit;

/// So many threads, or so many bytes.
pub struct Part(Arc<Semaphore>);

impl Part {
    pub fn of(size: usize) -> Self {
        Self(Arc::new(Semaphore::new(size)))
    }

    pub fn lease(&self, amount: usize) -> Option<Lease> {
        self.0.clone().try_acquire_many_owned(amount.try_into().ok()?).ok()
    }

    /// Does `work` on one of these threads, unless all are busy.
    pub fn start(&self, workers: &Workers, work: impl FnOnce() + Send + 'static) {
        if let Some(lease) = self.lease(1) {
            workers.start(move || {
                work();
                drop(lease);
            });
        }
    }
}

pub struct Share {
    pub peer: u16,
    pub toll: Mutex<RateLimiter>,
    /// Threads for its blocks and its questions.
    pub chores: Part,
    /// Bytes of frames that are being decoded, each on a thread.
    pub reading: Part,
    /// Bytes of blocks on their way to the orderer.
    pub blocks: Part,
}

impl Share {
    pub fn new(peer: u16) -> Self {
        Self {
            peer,
            toll: Mutex::default(),
            chores: Part::of(6),
            reading: Part::of(MAX_FRAME),
            blocks: Part::of(MAX_FRAME),
        }
    }
}
