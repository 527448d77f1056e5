//! The lanes whose next message may take longer than a step is allowed.
//!
//! A lane that has been in two slow, failed steps without moving is a suspect, and gets a step to itself
//! with one message. If that fails slowly too, the lane waits, with exponential backoff, so that the
//! others can go on. This outlasts sessions, and a replay does not depend on it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Header, LedgerId};
use tokio::time::Instant;

/// The slow failures after which a lane is tried alone.
const SUSPECT_AFTER: u32 = 2;
/// A lane that has failed alone waits this many times as long as that took, and then up to four times more.
const WAIT_FACTOR: u32 = 4;
const MAX_DOUBLINGS: u32 = 2;

struct Failures {
    /// The lane's next message at the time. They count only while it still is.
    cursor: u64,
    count: u32,
    retry_at: Instant,
}

#[derive(Default)]
pub struct SlowLanes(BTreeMap<LedgerId, Failures>);

impl SlowLanes {
    /// When the lane from `source` may be tried alone, if it is a suspect after `header`.
    pub fn retry_at(&self, source: LedgerId, header: &Header) -> Option<Instant> {
        let failures = self.0.get(&source).filter(|it| it.cursor == header.cursor(source))?;
        (failures.count >= SUSPECT_AFTER).then_some(failures.retry_at)
    }

    /// Records that the step after `header`, which had messages from `source`, `took` long and failed.
    pub fn on_slow_failure(&mut self, source: LedgerId, header: &Header, took: Duration) {
        let cursor = header.cursor(source);
        let earlier = self.0.get(&source).filter(|it| it.cursor == cursor).map_or(0, |it| it.count);
        let wait = earlier.checked_sub(SUSPECT_AFTER).map_or(Duration::ZERO, |alone| {
            let wait = took * (WAIT_FACTOR << alone.min(MAX_DOUBLINGS));
            tracing::warn!("message {cursor} from ledger {source} takes too long; that lane waits for {wait:.0?}");
            wait
        });
        let count = earlier.saturating_add(1);
        self.0.insert(source, Failures { cursor, count, retry_at: Instant::now() + wait });
    }
}
