//! Per-peer quotas of threads and memory, so that one peer cannot use up another's resources.
//!
//! Each use has its own budget. Blocks that wait for the consensus driver therefore cannot keep out
//! the responses that it is waiting for. Messages count at their encoded size, although they can be
//! several times larger when decoded.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_net::MAX_FRAME;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::p2p::rate_limit::RateLimiter;
use crate::runtime::workers::Workers;

/// An amount taken from a [`Budget`], which is returned when this is dropped.
pub type Permit = OwnedSemaphorePermit;

/// A number of threads or of bytes.
pub struct Budget(Arc<Semaphore>);

impl Budget {
    pub fn of(size: usize) -> Self {
        Self(Arc::new(Semaphore::new(size)))
    }

    pub fn try_acquire(&self, amount: usize) -> Option<Permit> {
        self.0.clone().try_acquire_many_owned(amount.try_into().ok()?).ok()
    }

    /// Runs `work` on a worker thread, or drops it if this budget of threads is used up.
    pub fn start(&self, workers: &Workers, work: impl FnOnce() + Send + 'static) {
        if let Some(permit) = self.try_acquire(1) {
            workers.start(move || {
                work();
                drop(permit);
            });
        }
    }
}

pub struct PeerQuota {
    pub peer: u16,
    pub rate_limiter: Mutex<RateLimiter>,
    /// The threads that check the peer's blocks and serve its requests.
    pub threads: Budget,
    /// The bytes of messages that are being decoded on worker threads.
    pub decoding: Budget,
    /// The bytes of blocks that wait for the consensus driver.
    pub blocks: Budget,
}

impl PeerQuota {
    pub fn new(peer: u16) -> Self {
        Self {
            peer,
            rate_limiter: Mutex::default(),
            threads: Budget::of(6),
            decoding: Budget::of(MAX_FRAME),
            blocks: Budget::of(MAX_FRAME),
        }
    }
}
