//! A per-peer rate limiter (GCRA) for the queues that all peers share, and for the router's time.
//!
//! It keeps a flood of small messages from filling a queue or occupying its reader. For example,
//! the engine reads no vote while a certificate waits, and an invalid one costs it a signature
//! check. An honest peer stays far below these rates, and resends what is lost. Memory is bounded
//! separately, by [`crate::p2p::quota`].

use std::time::Duration;

use tidewater_net::Gcra;

use crate::p2p::message::{Channel, Frame};
use crate::timing::TIMERS;

/// The size limit of votes, signatures and requests. Larger messages have a separate decoding
/// budget.
pub const SMALL: usize = 1024;

/// One peer's rate limiter, with a budget for each queue.
#[derive(Default)]
pub struct RateLimiter([Gcra<Duration>; 7]);

impl RateLimiter {
    /// Whether the router may decode a message of `size` bytes on its own thread. The limits each
    /// second are 20,000 small messages and 16 MB of others, with none above 1 MiB.
    pub fn reads(&mut self, now: Duration, size: usize) -> bool {
        if size <= SMALL { self.pay(now, 5, 50) } else { self.pay(now, 6, size as u64 / 16) }
    }

    /// Whether `frame` is within the rate limit of its queue.
    pub fn admits(&mut self, now: Duration, frame: &Frame) -> bool {
        let (queue, price_us) = match frame {
            Frame::Engine(Channel::Votes, _) => (0, 250),
            Frame::Engine(Channel::Certificates, _) => (1, 500),
            Frame::Engine(Channel::Repairs, _) => (2, 500),
            Frame::Signature { .. } | Frame::Proof(_) => (3, 1000),
            Frame::Block(_)
            | Frame::CompactBlock(..)
            | Frame::GetBlock(..)
            | Frame::GetAncestors { .. }
            | Frame::Ancestors(_) => (4, 1500),
            Frame::Request(..) | Frame::Response(..) => return true,
        };
        self.pay(now, queue, price_us)
    }

    fn pay(&mut self, now: Duration, queue: usize, price_us: u64) -> bool {
        self.0[queue].try_charge(now, Duration::from_micros(price_us), TIMERS.peer_burst)
    }
}
