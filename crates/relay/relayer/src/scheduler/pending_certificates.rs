//! Joins a source's certificates with its stream of messages, when the votes were the quicker.
//! The messages are already on their way, so a short wait costs less than a read. The wait is bounded,
//! since the stream may be withheld. It never waits for another source.

use std::{collections::VecDeque, time::Duration};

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

    pub fn on_certified(&mut self, now: Duration, certified: VerifiedCertificate) {
        let place = Some(certified.checkpoint().position());
        if place > self.newest {
            self.newest = place;
            self.waiting.truncate(MAX_WAITING - 1);
            self.waiting.push_back((certified, now + TIMERS.message_stream_wait));
        }
    }

    /// The newest certificate that need wait no longer. Those before it are dropped.
    pub fn release(&mut self, now: Duration) -> Option<VerifiedCertificate> {
        let last = self.waiting.iter().rposition(|(certified, until)| {
            certified.checkpoint().height <= self.streamed || *until <= now
        })?;
        self.waiting.drain(..=last).next_back().map(|(certified, _)| certified)
    }
}
