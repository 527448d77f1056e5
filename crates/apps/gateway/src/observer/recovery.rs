//! Governance recoveries that have been ordered and whose delay has not yet passed.

use futures::future::join_all;
use serde::Serialize;
use tidewater_ledger_state::ScheduledRecovery;
use tidewater_protocol::{Digest, LedgerId};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::{Observer, observer::REPLY_TIMEOUT};

/// A recovery that will replace a ledger's committee, unless its governors order another.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PendingRecovery {
    /// The ledger.
    pub ledger: u16,
    /// The era that the recovery will begin.
    pub era: u64,
    /// That era's first epoch.
    pub epoch: u64,
    /// The digest of that epoch's committee.
    #[schema(value_type = String)]
    pub committee: Digest,
    /// When the recovery takes effect, by the ledger's clock.
    pub due_ms: u64,
}

impl Observer {
    /// Returns the pending recovery of each ledger that answers and has one.
    pub(crate) async fn pending_recoveries(&self) -> Vec<PendingRecovery> {
        let ask = async |ledger: LedgerId| {
            let answer = timeout(REPLY_TIMEOUT, self.client.scheduled_recovery(ledger)).await;
            let ScheduledRecovery { era, epoch, committee, due_ms } = answer.ok()?.ok()??;
            Some(PendingRecovery {
                ledger: ledger.0,
                era: era.0,
                epoch: epoch.0,
                committee,
                due_ms,
            })
        };
        join_all(self.network.present_ledgers().map(ask)).await.into_iter().flatten().collect()
    }
}
