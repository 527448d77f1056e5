//! What an archive says of itself, to `tidewater health` and in its metrics.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::{Gauge, Metrics};
use tidewater_protocol::{LedgerId, canonical};

/// An archive's own word on whether it does its work. Anybody may ask, so it has no names and no paths.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// How long ago it last had all of its ledger's blocks, or else was started.
    pub lag_ms: u64,
    /// Whether it stores nothing more, since its disk has less than `min_free_bytes`.
    pub is_disk_short: bool,
    /// The number of its gaps.
    pub gaps: u64,
    /// The number of its webhooks whose current event has failed, or waits.
    pub failing_webhooks: u64,
    /// The ledgers whose receipts it cannot read.
    pub unread_peers: Vec<LedgerId>,
}

canonical!(struct Condition { lag_ms, is_disk_short, gaps, failing_webhooks, unread_peers });

/// Where the archive's tasks note what its [`Condition`] reports.
pub struct Monitor {
    pub gaps: Gauge,
    pub disk_short: Gauge,
    webhook_failures: Mutex<Vec<Gauge>>,
    unread_peers: Mutex<BTreeSet<LedgerId>>,
}

impl Monitor {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            gaps: metrics
                .gauge("archive_gaps", "Runs of messages of which something was pruned unread"),
            disk_short: metrics
                .gauge("archive_disk_short", "Whether its disk has less than min_free_bytes"),
            webhook_failures: Mutex::default(),
            unread_peers: Mutex::default(),
        }
    }

    /// Watches the gauge that counts a webhook's failed attempts at its current event.
    pub fn add_webhook(&self, failures: &Gauge) {
        self.webhook_failures.lock().push(failures.clone());
    }

    pub fn set_unread(&self, peer: LedgerId, is_unread: bool) {
        let mut peers = self.unread_peers.lock();
        _ = if is_unread { peers.insert(peer) } else { peers.remove(&peer) };
    }

    pub fn condition(&self, lag: Duration) -> Condition {
        let failing = self.webhook_failures.lock().iter().filter(|it| it.get() > 0).count();
        Condition {
            lag_ms: lag.as_millis() as u64,
            is_disk_short: self.disk_short.get() > 0,
            gaps: self.gaps.get() as u64,
            failing_webhooks: failing as u64,
            unread_peers: self.unread_peers.lock().iter().copied().collect(),
        }
    }
}
