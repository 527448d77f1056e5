//! Counts the bytes that contracts have sent on one lane and that are not yet acknowledged.
//!
//! The lane's own limit counts messages, and a call of a few bytes can have a reply of 60 KiB. So a
//! captured ledger that calls and never acknowledges could otherwise fill the disk.

use std::collections::VecDeque;

use tidewater_proof::{Sequence, canonical};

/// The count is kept in at most so many chunks, each of `lane_limit` bytes or a message more.
const CHUNKS: u64 = 256;

/// An upper bound on those bytes, which is exact to within a chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnacknowledgedBytes {
    /// Each chunk's last message and its bytes, oldest first.
    chunks: VecDeque<(Sequence, u64)>,
}

canonical!(struct UnacknowledgedBytes { chunks });

impl UnacknowledgedBytes {
    /// Whether a contract may send another message, when so many are `acknowledged`.
    pub fn has_room(&self, acknowledged: u64, lane_limit: u64) -> bool {
        let open = self.chunks.iter().filter(|(last, _)| last.0 >= acknowledged);
        open.map(|(_, bytes)| bytes).sum::<u64>() < lane_limit.saturating_mul(CHUNKS)
    }

    /// Records that a contract sent so many `bytes` as the message `sent`.
    pub fn record(&mut self, sent: Sequence, bytes: u64, acknowledged: u64, lane_limit: u64) {
        self.chunks.retain(|(last, _)| last.0 >= acknowledged);
        match self.chunks.back_mut().filter(|(_, held)| *held < lane_limit) {
            Some(chunk) => *chunk = (sent, chunk.1 + bytes),
            None => self.chunks.push_back((sent, bytes)),
        }
    }
}
