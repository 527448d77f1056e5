//! The validators that have sent invalid votes, which all aggregators of a process share.
//!
//! Finding an invalid BLS vote takes a pairing for each vote that is checked. A change of committee brings
//! such votes on every source at once, so what one source's aggregator has found spares the others.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tidewater_protocol::VerifyingKey;
use tokio::time::Instant;

use crate::timing::TIMERS;

/// By identity, when each was last caught.
#[derive(Debug, Default)]
pub(crate) struct Offenders(Mutex<BTreeMap<VerifyingKey, Instant>>);

impl Offenders {
    pub fn on_caught(&self, caught: BTreeSet<VerifyingKey>, now: Instant) {
        self.0.lock().extend(caught.into_iter().map(|identity| (identity, now)));
    }

    pub fn all(&self) -> BTreeSet<VerifyingKey> {
        self.0.lock().keys().copied().collect()
    }

    /// Those that were caught too lately to have been repaired.
    pub fn recent(&self, now: Instant) -> BTreeSet<VerifyingKey> {
        let caught = self.0.lock();
        caught.iter().filter(|(_, at)| now < **at + TIMERS.offender_pause).map(|it| *it.0).collect()
    }
}
