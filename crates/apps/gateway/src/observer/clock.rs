//! The ledgers' own times, from which every age is measured. The clock of the machine that asks may be
//! wrong, so only its monotonic clock is used, to carry a reading forward.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidewater_protocol::LedgerId;
use tokio::time::Instant;

use crate::{Observer, observer::cache::Cached};

const READING_TTL: Duration = Duration::from_secs(1);

/// What one ledger's replicas last said of its time.
pub struct LedgerClock {
    refresh: Cached<()>,
    latest: Mutex<Option<Reading>>,
}

impl Default for LedgerClock {
    fn default() -> Self {
        Self { refresh: Cached::with_ttl(READING_TTL), latest: Mutex::default() }
    }
}

/// A time that a ledger had at some moment between a question and its answer.
#[derive(Clone, Copy)]
pub struct Reading {
    time_ms: u64,
    asked: Instant,
    answered: Instant,
}

impl Reading {
    /// A time that the ledger had reached at `moment`. A slow answer thus makes nothing look older.
    pub fn earliest_ms(self, moment: Instant) -> u64 {
        let ms = |from: Instant, to: Instant| to.saturating_duration_since(from).as_millis() as u64;
        let later_ms = self.time_ms.saturating_add(ms(self.answered, moment));
        later_ms.saturating_sub(ms(moment, self.answered))
    }

    /// A time that the ledger has not passed yet.
    fn latest_ms(self) -> u64 {
        // Both figures were rounded down.
        self.time_ms.saturating_add(self.asked.elapsed().as_millis() as u64 + 2)
    }
}

impl Observer {
    /// Reads the time of `ledger`, unless that was just done. `None` if no replica has ever told it.
    pub(super) async fn read_clock(&self, ledger: LedgerId) -> Option<Reading> {
        let LedgerClock { refresh, latest } = &self.ledger(ledger).ok()?.clock;
        let read = async {
            let asked = Instant::now();
            if let Some(time_ms) = self.client.time_ms(ledger).await {
                *latest.lock() = Some(Reading { time_ms, asked, answered: Instant::now() });
            }
        };
        refresh.or(read).await;
        *latest.lock()
    }

    /// An upper bound on the time of what has already happened on `ledger`.
    pub(super) fn now_ms(&self, ledger: LedgerId) -> u64 {
        let reading = self.ledger(ledger).ok().and_then(|it| *it.clock.latest.lock());
        reading.map_or_else(|| self.network_time_ms(), Reading::latest_ms)
    }

    /// The median of the ledgers' times. It is this machine's only if no ledger has ever answered.
    pub(super) fn network_time_ms(&self) -> u64 {
        let readings = self.ledgers.iter().filter_map(|it| *it.clock.latest.lock());
        let mut times = Vec::from_iter(readings.map(Reading::latest_ms));
        times.sort_unstable();
        let own_ms = || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64);
        times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_else(own_ms)
    }
}
