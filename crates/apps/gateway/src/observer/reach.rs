//! How far back each ledger's blocks reach, and so how old another ledger's backup may be.

use futures::future::join_all;
use serde::Serialize;
use tidewater_protocol::{Height, LedgerId};
use tokio::time::timeout;

use crate::{Observer, observer::REPLY_TIMEOUT};

/// The oldest block that a ledger has shown. A replica that did not answer may have older ones.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reach {
    /// The ledger's id.
    pub ledger: u16,
    /// The block's height.
    pub height: u64,
    /// How much older it is than the ledger's newest.
    pub age_ms: u64,
}

impl Observer {
    /// The reach of each ledger that answers in time. Cached headers outlive pruning, so only a new
    /// observer should be asked.
    pub async fn reach(&self) -> Vec<Reach> {
        let read = async |ledger: LedgerId| {
            let (chain, tip) = (&self.ledger(ledger).ok()?.chain, self.tip(ledger).await.ok()?);
            let oldest = match chain.at_or_after(Height(1)).await {
                Some(first) => first,
                None => chain.first(&tip, |_| true).await?,
            };
            let age_ms = tip.time_ms.saturating_sub(oldest.time_ms);
            Some(Reach { ledger: ledger.0, height: oldest.height.0, age_ms })
        };
        let reads = self.network.present_ledgers().map(|it| timeout(REPLY_TIMEOUT, read(it)));
        join_all(reads).await.into_iter().flatten().flatten().collect()
    }
}
