//! The threads and the memory that a replica sets aside for one peer.
//!
//! Promises that what a peer uses up, only that peer lacks. Each use has a part of its own, so that
//! blocks which wait for the orderer cannot keep out the answers that it is waiting for.
//! Counts frames as they came: decoded, they can be several times as large.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_net::MAX_FRAME;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::consensus::simplex::{Cast, View};
use crate::node::Node;
use crate::p2p::rate_limit::RateLimiter;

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
    pub fn start(&self, node: &Arc<Node>, work: impl FnOnce(&Node) + Send + 'static) {
        if let Some(lease) = self.lease(1) {
            let its_node = node.clone();
            node.workers.start(move || {
                work(&its_node);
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
    /// The vote that shows most of its write-ahead log, which it will ask for if it restarts.
    vote: Mutex<Option<((View, View), Bytes)>>,
}

impl Share {
    pub fn new(peer: u16) -> Self {
        Self {
            peer,
            toll: Mutex::default(),
            chores: Part::of(6),
            reading: Part::of(MAX_FRAME),
            blocks: Part::of(MAX_FRAME),
            vote: Mutex::default(),
        }
    }

    pub fn remember_vote(&self, vote: &Bytes) {
        if let Some(cast) = Cast::claimed_by(vote.clone())
            && let (rank, mut held) = ((cast.journalled(), cast.view()), self.vote.lock())
            && held.as_ref().is_none_or(|(newest, _)| *newest < rank)
        {
            *held = Some((rank, vote.clone()));
        }
    }

    pub fn vote(&self) -> Option<Bytes> {
        self.vote.lock().as_ref().map(|(_, vote)| vote.clone())
    }
}
