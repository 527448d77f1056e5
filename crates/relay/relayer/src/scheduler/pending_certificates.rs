//! A queue of certificates that arrived before the messages that they cover.
//!
//! The messages are already in transit on the source's stream, so a short wait costs less than a
//! read. The wait is bounded, because the stream may be withheld. No source waits for another.

use std::{collections::VecDeque, time::Duration};

use super::outbox::FEW_LANES;
use crate::timing::TIMERS;
use tidewater_protocol::{Era, Height, VerifiedCertificate};

const MAX_WAITING: usize = 64;

#[derive(Debug, Default)]
pub(super) struct PendingCertificates {
    streamed: Height,
    newest: Option<(Era, Height)>,
    waiting: VecDeque<(VerifiedCertificate, Duration)>,
}

impl PendingCertificates {
    pub fn on_checkpoint(&mut self, height: Height) {
        self.streamed = height;
    }

    /// Queues a certificate. It waits longer if so many `lanes` would have to be read in its place.
    pub fn on_certified(&mut self, now: Duration, certified: VerifiedCertificate, lanes: usize) {
        let wait = TIMERS.message_stream_wait
            + TIMERS.message_stream_wait_per_lane * lanes.saturating_sub(FEW_LANES) as u32;
        let position = Some(certified.checkpoint().position());
        if position > self.newest {
            self.newest = position;
            self.waiting.truncate(MAX_WAITING - 1);
            self.waiting.push_back((certified, now + wait));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Returns the newest certificate whose messages have arrived or whose wait is over, and drops
    /// the older ones.
    pub fn release(&mut self, now: Duration) -> Option<VerifiedCertificate> {
        let last = self.waiting.iter().rposition(|(certified, until)| {
            certified.checkpoint().height <= self.streamed || *until <= now
        })?;
        self.waiting.drain(..=last).next_back().map(|(certified, _)| certified)
    }
}
