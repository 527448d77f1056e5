//! How often one peer may put something in a queue that all peers share, and how much of the
//! router's time it may take.
//!
//! Promises that a flood of small frames neither fills such a queue nor keeps its reader busy: the
//! engine reads no vote while a certificate waits, and a false one costs it a signature check.
//! Assumes that an honest peer stays far below these rates, and repeats what is lost.
//! What frames hold on to afterwards is for the peer's [`Share`](crate::p2p::quota::Share) to bound.

use std::time::Duration;

use crate::p2p::message::{Channel, Frame};
use crate::timing::TIMERS;

/// Votes, signatures and questions are no larger, and never pay for the frames that are.
pub const SMALL: usize = 1024;

/// One peer's account: for each queue, the time until which its frames have paid.
#[derive(Default)]
pub struct RateLimiter([Duration; 7]);

impl RateLimiter {
    /// Whether the router itself may decode a frame of `size` bytes: 20,000 small ones a second, and
    /// 16 MB of others, none above 1 MiB.
    pub fn reads(&mut self, now: Duration, size: usize) -> bool {
        if size <= SMALL { self.pay(now, 5, 50) } else { self.pay(now, 6, size as u64 / 16) }
    }

    /// Whether `frame` may pass.
    pub fn admits(&mut self, now: Duration, frame: &Frame) -> bool {
        let (queue, price_us) = match frame {
            Frame::Engine(Channel::Votes, _) => (0, 250),
            Frame::Engine(Channel::Certificates, _) => (1, 500),
            Frame::Engine(Channel::Repairs, _) => (2, 500),
            Frame::Signature { .. } | Frame::Proof(_) => (3, 1000),
            Frame::Block(_) | Frame::Outline(..) | Frame::Wanted(_) => (4, 1500),
            Frame::Ask(..) | Frame::Answer(..) => return true,
        };
        self.pay(now, queue, price_us)
    }

    fn pay(&mut self, now: Duration, queue: usize, price_us: u64) -> bool {
        let paid_until = self.0[queue].max(now) + Duration::from_micros(price_us);
        let admits = paid_until <= now + TIMERS.peer_burst;
        if admits {
            self.0[queue] = paid_until;
        }
        admits
    }
}
