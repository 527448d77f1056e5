//! Delay-based congestion control, as in TCP Vegas, for one listed relayer's uploads of backlog.
//!
//! The window counts the relayer's open grants on all lanes together. It grows while uploads take
//! little longer than distance explains, and shrinks once they queue. Only the relayer's own uploads
//! are timed, so no other relayer can report a time for it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_protocol::{LedgerId, Sequence};

use crate::timing::{LONGEST_LEASE, QUICK_UPLOAD, SHORTEST_LEASE, UNMEASURED_LEASE};

/// The bounds of a window. The largest fills a gigabit link on which an upload takes half a second.
const WINDOW: RangeInclusive<usize> = 2..=48;
const INITIAL_WINDOW: usize = 4;
/// A base time rises by this fraction of the time that passes, since a route can become longer.
const BASE_TIME_AGEING: u32 = 128;

pub struct UploadWindow {
    size: usize,
    /// The lane, the first message and the time of each open grant.
    open: Vec<(LedgerId, Sequence, Duration)>,
    /// A decaying maximum of the times from a grant to its upload.
    upload_time: Option<Duration>,
    /// By source, the shortest such time, and when it was last updated.
    base_times: BTreeMap<LedgerId, (Duration, Duration)>,
}

impl Default for UploadWindow {
    fn default() -> Self {
        let (open, upload_time, base_times) = Default::default();
        Self { size: INITIAL_WINDOW, open, upload_time, base_times }
    }
}

impl UploadWindow {
    /// How long this relayer waits for a grant's holder: twice as long as it would need itself.
    pub fn lease(&self) -> Duration {
        match self.upload_time {
            Some(time) => (2 * time).clamp(SHORTEST_LEASE, LONGEST_LEASE),
            None if self.open.is_empty() => SHORTEST_LEASE,
            None => UNMEASURED_LEASE,
        }
    }

    /// Closes the grants that have expired, and those whose first message is no longer missing.
    pub fn close(&mut self, now: Duration, is_missing: impl Fn(LedgerId, Sequence) -> bool) {
        let lease = self.lease();
        self.open.retain(|&(source, first, at)| now < at + lease && is_missing(source, first));
    }

    pub fn has_room(&self) -> bool {
        self.open.len() < self.size
    }

    pub fn on_granted(&mut self, now: Duration, source: LedgerId, first: Sequence) {
        self.open.retain(|it| (it.0, it.1) != (source, first));
        self.open.push((source, first, now));
    }

    /// Records that an upload arrived `time` after its grant. Only one that `is_new` widens the window.
    pub fn on_uploaded(&mut self, now: Duration, source: LedgerId, time: Duration, is_new: bool) {
        let recent = self.upload_time.unwrap_or_default() * 15 / 16;
        self.upload_time = Some(time.min(LONGEST_LEASE / 2).max(recent));
        let (base, updated) = self.base_times.entry(source).or_insert((time, now));
        *base = time.min(*base + now.saturating_sub(*updated) / BASE_TIME_AGEING);
        *updated = now;
        let size = match time <= QUICK_UPLOAD.max(*base * 3 / 2) {
            true => self.size + usize::from(is_new),
            false => self.size - 1,
        };
        self.size = size.clamp(*WINDOW.start(), *WINDOW.end());
    }
}
