//! What the archives say of themselves.

use futures::future::join_all;
use serde::Serialize;
use tidewater_archive::Condition;
use tidewater_protocol::LedgerId;
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::Observer;
use crate::observer::REPLY_TIMEOUT;

/// One ledger's archive, in its own word.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct ArchiveHealth {
    /// The ledger whose messages it keeps.
    pub ledger: u16,
    /// Whether it answers. If not, the other fields say nothing.
    pub live: bool,
    /// How long ago it last had all of its ledger's blocks, or else was started.
    pub lag_ms: u64,
    /// Whether it stores nothing more, since its disk has less than `min_free_bytes`.
    pub disk_short: bool,
    /// The number of its gaps.
    pub gaps: u64,
    /// The number of its webhooks whose current event has failed, or waits.
    pub failing_webhooks: u64,
    /// The ledgers whose receipts it cannot read.
    pub unread_ledgers: Vec<u16>,
}

impl ArchiveHealth {
    fn of(LedgerId(ledger): LedgerId, condition: Option<Condition>) -> Self {
        let Some(it) = condition else { return Self { ledger, ..Self::default() } };
        Self {
            ledger,
            live: true,
            lag_ms: it.lag_ms,
            disk_short: it.is_disk_short,
            gaps: it.gaps,
            failing_webhooks: it.failing_webhooks,
            unread_ledgers: it.unread_peers.iter().map(|it| it.0).collect(),
        }
    }
}

impl Observer {
    /// Asks the archive of each ledger that has one, and is not gone.
    pub(crate) async fn archive_health(&self) -> Vec<ArchiveHealth> {
        let ask = async |ledger| {
            let answer = timeout(REPLY_TIMEOUT, self.archives.condition(ledger)).await;
            ArchiveHealth::of(ledger, answer.ok().and_then(Result::ok))
        };
        join_all(self.network.present_ledgers().filter(|it| self.archives.has(*it)).map(ask)).await
    }
}
