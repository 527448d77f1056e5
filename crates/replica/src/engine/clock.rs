//! The clock that the engine runs on: the replica's, plus what the pacemaker has skipped.
//!
//! The engine has no call that ends a view, and fixes its timeouts when it starts. So they are set
//! long, and this clock jumps past them when a leader is deposed. The engine then votes to skip the
//! view by its own rules, as it would after a pause of the process.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::sync::watch;

use crate::workers::Workers;

#[derive(Clone)]
pub struct EngineClock {
    real: Workers,
    skipped: watch::Sender<Duration>,
}

impl EngineClock {
    pub fn new(real: Workers) -> Self {
        Self { real, skipped: watch::Sender::default() }
    }

    pub fn skip(&self, duration: Duration) {
        self.skipped.send_modify(|skipped| *skipped += duration);
    }

    pub(super) fn now(&self) -> SystemTime {
        UNIX_EPOCH + self.real.now() + *self.skipped.borrow()
    }

    pub(super) async fn sleep_until(self, at: SystemTime) {
        let mut skips = self.skipped.subscribe();
        while let Some(wait) = at.duration_since(self.now()).ok().filter(|wait| !wait.is_zero()) {
            tokio::select! {
                biased;
                _ = skips.changed() => {}
                () = self.real.sleep(wait) => {}
            }
        }
    }
}
