//! A queue of the certificates that one destination would refuse for now, because their source's clock
//! is too far ahead of its own (protocol.md, section 7, "Time").
//!
//! Each is released when the destination's time reaches it, so the lane is delayed by the excess. A full
//! queue is thinned where it is densest, and so covers any excess evenly.

use std::collections::VecDeque;

use tidewater_protocol::VerifiedCertificate;

const MAX_WAITING: usize = 256;

#[derive(Debug, Default)]
pub(super) struct EarlyCertificates {
    waiting: VecDeque<VerifiedCertificate>,
}

impl EarlyCertificates {
    /// Takes the source's newest certificate.
    pub fn push(&mut self, certified: VerifiedCertificate) {
        // Time may fall between eras.
        if self.waiting.back().is_some_and(|it| it.checkpoint().era != certified.checkpoint().era) {
            self.waiting.clear();
        }
        self.waiting.push_back(certified);
        if self.waiting.len() > MAX_WAITING {
            let time_ms = |index: usize| self.waiting[index].checkpoint().time_ms;
            let gap = |index: &usize| time_ms(index + 1).saturating_sub(time_ms(index - 1));
            let densest = (1..MAX_WAITING).min_by_key(gap).expect("the range is not empty");
            self.waiting.remove(densest);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Returns the newest certificate whose time is at most `latest_ms`, and drops the older ones.
    pub fn release(&mut self, latest_ms: u64) -> Option<VerifiedCertificate> {
        let timely = self.waiting.partition_point(|it| it.checkpoint().time_ms <= latest_ms);
        self.waiting.drain(..timely).next_back()
    }
}
