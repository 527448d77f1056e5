//! The engine's clock, through which the pacemaker triggers view timeouts.
//!
//! The engine has no call that ends a view, and its timeouts are fixed at the start. They are
//! therefore set very long, and this clock jumps past them when the pacemaker times a view out. The
//! engine then votes to skip the view by its own rules, as it would after a pause of the process.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::runtime::workers::Workers;

#[derive(Clone)]
pub struct EngineClock {
    real: Workers,
    skipped: Arc<Mutex<Duration>>,
    /// This is not a `watch` channel, whose wake-up order would not be deterministic in the
    /// simulation.
    has_skipped: Arc<Notify>,
}

impl EngineClock {
    pub fn new(real: Workers) -> Self {
        Self { real, skipped: Arc::default(), has_skipped: Arc::default() }
    }

    pub fn skip(&self, duration: Duration) {
        *self.skipped.lock() += duration;
        self.has_skipped.notify_waiters();
    }

    pub(super) fn now(&self) -> SystemTime {
        UNIX_EPOCH + self.real.now() + *self.skipped.lock()
    }

    pub(super) async fn sleep_until(self, at: SystemTime) {
        loop {
            let skip = self.has_skipped.notified();
            let wait = at.duration_since(self.now()).unwrap_or_default();
            if wait.is_zero() {
                return;
            }
            tokio::select! {
                biased;
                () = skip => {}
                () = self.real.sleep(wait) => {}
            }
        }
    }
}
