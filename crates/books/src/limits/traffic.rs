//! A token bucket on the bytes that one source makes this ledger store. Messages that carry no value
//! meet no cap, so without it a captured source could fill the disk as fast as blocks can be made.

use tidewater_proof::canonical;

/// The bucket holds so many seconds of the rate, so that a long backlog is applied at full speed.
const BURST_S: u64 = 256;
/// Once it has run out, the lane waits for so many seconds of the rate, so that it does not flap.
const RESUME_S: u64 = 2;
/// What a message costs in entries and indexes, besides its body.
const MESSAGE_OVERHEAD: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct TrafficLimit {
    bytes_per_s: u64,
    /// Bytes that the rate has yet to pay for.
    used: u64,
    is_exceeded: bool,
}

canonical!(struct TrafficLimit { bytes_per_s, used, is_exceeded });

impl TrafficLimit {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, used: 0, is_exceeded: false }
    }

    pub fn is_exceeded(&self) -> bool {
        self.is_exceeded
    }

    pub fn record(&mut self, messages: u64, bytes: u64) {
        self.used = self.used.saturating_add(bytes + messages * MESSAGE_OVERHEAD);
        self.is_exceeded |= self.used > self.bytes_per_s.saturating_mul(BURST_S);
    }

    pub fn replenish(&mut self, elapsed_ms: u64) {
        self.used = self.used.saturating_sub(self.bytes_per_s.saturating_mul(elapsed_ms) / 1000);
        self.is_exceeded &= self.used > self.bytes_per_s.saturating_mul(BURST_S - RESUME_S);
    }
}
