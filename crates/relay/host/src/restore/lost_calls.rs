//! The calls that contracts made in a lost history (protocol.md, section 6, "After a restore").
//!
//! A message that is delivered again runs its contract again, and that may call another ledger. Such a
//! call must leave unless its destination has applied it, which only that lane's reconciliation says.
//! A listed call or reply also shows that the message which caused it has run.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{Digest, Encode, LedgerId, LostSend, canonical};

use crate::Body;

/// The size of the waiting calls at which no more messages are delivered again. One block sends them all.
const MAX_WAITING_BYTES: u64 = 256 << 10;

/// The calls that have left already, and those of which that is not known yet.
#[derive(Clone, Default)]
pub(crate) struct LostCalls {
    /// How often a destination has applied a message with each listed digest, less the times that
    /// it has been made again.
    applied: Arc<BTreeMap<(LedgerId, Digest), u64>>,
    /// The bodies of the calls that wait for their destination's reconciliation, oldest first.
    waiting: Arc<Vec<(LedgerId, Bytes)>>,
    waiting_bytes: u64,
}

canonical!(struct LostCalls { applied, waiting, waiting_bytes });

impl LostCalls {
    pub fn is_empty(&self) -> bool {
        self.applied.is_empty() && self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiting_bytes >= MAX_WAITING_BYTES
    }

    /// Notes that `destination` has applied a lost call or reply with this `digest`.
    pub fn on_listed(&mut self, destination: LedgerId, digest: Digest) {
        *Arc::make_mut(&mut self.applied).entry((destination, digest)).or_default() += 1;
    }

    /// Whether `destination` has applied this `reply`.
    pub fn has_reply(&self, destination: LedgerId, reply: &Body) -> bool {
        self.applied.contains_key(&(destination, reply.lost_digest()))
    }

    /// Whether `destination` has applied such a `call` that was made by `time_ms`, and that no second run
    /// has taken.
    pub fn has_call(&self, destination: LedgerId, call: &Body, time_ms: u64) -> bool {
        self.oldest(destination, call, time_ms).is_some()
    }

    /// The [dated](LostSend::dated) digest and the count of the oldest such calls up to `time_ms`.
    fn oldest(&self, destination: LedgerId, call: &Body, time_ms: u64) -> Option<(Digest, u64)> {
        let digest = call.lost_digest();
        let [first, last] = [0, time_ms].map(|it| (destination, LostSend::dated(digest, it)));
        self.applied.range(first..=last).next().map(|(key, count)| (key.1, *count))
    }

    /// Whether `destination` has applied this `call`. Each listed call answers for one.
    pub fn take_applied(&mut self, destination: LedgerId, call: &Body) -> bool {
        let Some((digest, count)) = self.oldest(destination, call, u64::MAX) else { return false };
        let key = (destination, digest);
        match count {
            0 | 1 => Arc::make_mut(&mut self.applied).remove(&key),
            _ => Arc::make_mut(&mut self.applied).insert(key, count - 1),
        };
        true
    }

    /// Keeps `call` until the lanes with its `destination` are reconciled.
    pub fn wait(&mut self, destination: LedgerId, call: &Body) {
        let bytes = call.to_bytes();
        self.waiting_bytes += bytes.len() as u64;
        Arc::make_mut(&mut self.waiting).push((destination, bytes));
    }

    /// Removes and returns the calls that wait for `destination`.
    pub fn take_waiting(&mut self, destination: LedgerId) -> Vec<Bytes> {
        let taken = Arc::make_mut(&mut self.waiting).extract_if(.., |it| it.0 == destination);
        let calls = Vec::from_iter(taken.map(|(_, bytes)| bytes));
        self.waiting_bytes = self.waiting.iter().map(|(_, it)| it.len() as u64).sum();
        calls
    }
}
