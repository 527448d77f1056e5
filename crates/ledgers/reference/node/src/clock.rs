//! The replica's clock, corrected by the median clocks of its peers and of the validators.
//!
//! This module holds the readings. The rules that combine them are in [`crate::ledger_time`].

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::ledger_time::{BlockTimeBound, corrected_ms};
use crate::p2p::peers::Peers;
use crate::progress::Progress;
use crate::runtime::workers::Workers;

#[derive(Clone)]
pub struct LedgerClock {
    local: Workers,
    peers: Peers,
    max_skew_ms: u64,
    /// How far the validators' median clock is ahead of this machine's, once that is known.
    validators_offset_ms: Arc<Mutex<Option<i64>>>,
    wall_clock_error_ms: Arc<AtomicI64>,
    /// What bounds the time until then. `None` for a replica that may never hear from the validators.
    bound: Option<Arc<(Arc<Progress>, Mutex<BlockTimeBound>)>>,
}

impl LedgerClock {
    pub fn new(
        local: Workers,
        peers: Peers,
        max_skew_ms: u64,
        bounded_by: Option<Arc<Progress>>,
    ) -> Self {
        let bound = bounded_by.map(|progress| Arc::new((progress, Mutex::default())));
        let (validators_offset_ms, wall_clock_error_ms) = Default::default();
        Self { local, peers, max_skew_ms, validators_offset_ms, wall_clock_error_ms, bound }
    }

    /// This machine's uncorrected time since the Unix epoch, for measuring intervals.
    pub fn now(&self) -> Duration {
        self.local.now()
    }

    /// The ledger's time in Unix milliseconds, which is used for block timestamps.
    pub fn time_ms(&self) -> u64 {
        let validators_ms = *self.validators_offset_ms.lock();
        let replicas_ms = self.peers.ahead_ms(self.correction_ms());
        let bound_ms = self.bound.as_deref().filter(|_| validators_ms.is_none()).and_then(
            |(progress, bound)| {
                let block_ms = progress.executed().time_ms;
                bound.lock().offset_ms(self.local_plus(0), block_ms)
            },
        );
        let offset_ms = corrected_ms(replicas_ms, validators_ms, self.max_skew_ms);
        self.local_plus(offset_ms.min(bound_ms.unwrap_or(i64::MAX)))
    }

    /// This machine's time in Unix milliseconds, corrected if the validators show that it is wrong.
    pub fn clock_ms(&self) -> u64 {
        self.local_plus(self.correction_ms())
    }

    /// The offset to the validators' time, or zero if this machine is within the allowed skew.
    fn correction_ms(&self) -> i64 {
        corrected_ms(0, *self.validators_offset_ms.lock(), self.max_skew_ms)
    }

    /// Records how far the validators' median clock is ahead of this machine's.
    pub fn on_validators_clock(&self, offset_ms: i64) {
        *self.validators_offset_ms.lock() = Some(offset_ms);
    }

    /// How far this machine's wall clock is ahead of the validators', or zero if it is within the skew.
    pub fn wall_clock_error_ms(&self) -> i64 {
        self.wall_clock_error_ms.load(Relaxed)
    }

    /// Records how far this machine's wall clock is ahead of the validators' median.
    pub fn on_wall_clock_error(&self, error_ms: i64) {
        let error_ms = corrected_ms(0, Some(error_ms), self.max_skew_ms);
        let before_ms = self.wall_clock_error_ms.swap(error_ms, Relaxed);
        if error_ms.abs_diff(before_ms) > self.max_skew_ms && error_ms != 0 {
            tracing::warn!(
                error_ms,
                "this machine's clock is wrong, so the validators' time is used; set the clock"
            );
        }
    }

    fn local_plus(&self, offset_ms: i64) -> u64 {
        (self.now().as_millis() as u64).saturating_add_signed(offset_ms)
    }
}
