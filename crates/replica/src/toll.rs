//! How often one peer may put something in a queue that all peers share.
//!
//! Promises that a flood of small frames neither fills such a queue nor keeps its reader busy: the
//! engine reads no vote while a certificate waits, and a false one costs it a signature check.
//! Assumes that an honest peer stays far below these rates, and repeats what is lost.
//! Does not weigh frames, so it is no defence against a peer that sends large ones.

use std::time::Duration;

use crate::engine::Channel;
use crate::frame::Frame;

/// How much unused time a peer can save up.
const BURST: Duration = Duration::from_millis(64);

/// One peer's account: for each queue, the time until which its frames have paid.
#[derive(Default)]
pub struct Toll([Duration; 5]);

impl Toll {
    /// Whether `frame` may pass.
    pub fn admits(&mut self, now: Duration, frame: &Frame) -> bool {
        let (queue, price_us) = match frame {
            Frame::Engine(Channel::Votes, _) => (0, 250),
            Frame::Engine(Channel::Certificates, _) => (1, 500),
            Frame::Engine(Channel::Repairs, _) => (2, 500),
            Frame::Signature { .. } | Frame::Proof(_) => (3, 1000),
            Frame::Block(_) | Frame::Outline(..) | Frame::Wanted(_) => (4, 1500),
            Frame::Gossip(_) | Frame::Ask(..) | Frame::Answer(..) => return true,
        };
        let paid_until = self.0[queue].max(now) + Duration::from_micros(price_us);
        let admits = paid_until <= now + BURST;
        if admits {
            self.0[queue] = paid_until;
        }
        admits
    }
}
