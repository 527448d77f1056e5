//! How far back each ledger's history reaches, and so how old the copy of a ledger that ends may be.
//!
//! A succession needs the peers' blocks, and their messages to that ledger. Those are pruned apart, and
//! a small payment takes more room in its lane than in its block, so either can end first.

use std::sync::Arc;

use futures::{StreamExt, future::join_all, stream};
use serde::Serialize;
use tidewater_protocol::{Header, Height, Lane, LedgerId, Sequence};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Observer;
use crate::observer::{REPLY_TIMEOUT, sent};

/// How many of one ledger's lanes are searched at once.
const CONCURRENT_LANES: usize = 4;

/// The oldest block after which a ledger has shown every block and message. A replica that did not
/// answer may have older ones.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reach {
    /// The ledger's id.
    pub ledger: u16,
    /// The block's height.
    pub height: u64,
    /// How much older it is than the ledger's newest.
    pub age_ms: u64,
    /// Whether all its lanes could be read in time. If not, their messages may reach less far.
    pub has_all_lanes: bool,
}

impl Observer {
    /// The reach of each ledger that answers in time. Cached headers outlive pruning, so only a new
    /// observer should be asked.
    pub async fn reach(&self) -> Vec<Reach> {
        let deadline = Instant::now() + REPLY_TIMEOUT;
        let reads = self.network.present_ledgers().map(|it| self.reach_of(it, deadline));
        join_all(reads).await.into_iter().flatten().collect()
    }

    async fn reach_of(&self, ledger: LedgerId, deadline: Instant) -> Option<Reach> {
        let blocks = async {
            let (chain, tip) = (&self.ledger(ledger).ok()?.chain, self.tip(ledger).await.ok()?);
            let oldest = match chain.at_or_after(Height(1)).await {
                Some(first) => first,
                None => chain.first(&tip, |_| true).await?,
            };
            Some((oldest, tip))
        };
        let (oldest, tip) = timeout_at(deadline, blocks).await.ok()??;
        let peers = Vec::from_iter(self.network.present_ledgers().filter(|it| *it != ledger));
        let lanes = stream::iter(&peers).map(|it| self.lane_reach(*it, &oldest, &tip));
        let lanes = lanes.buffer_unordered(CONCURRENT_LANES).take_until(sleep_until(deadline));
        let starts = Vec::from_iter(lanes.collect::<Vec<_>>().await.into_iter().flatten());
        let start = starts.iter().max_by_key(|it| it.height).unwrap_or(&oldest);
        Some(Reach {
            ledger: ledger.0,
            height: start.height.0,
            age_ms: tip.time_ms.saturating_sub(start.time_ms),
            has_all_lanes: tip.has_all_rows() && starts.len() == peers.len(),
        })
    }

    /// The first header from `oldest` on after which every message to `destination` is kept.
    async fn lane_reach(
        &self,
        destination: LedgerId,
        oldest: &Arc<Header>,
        tip: &Arc<Header>,
    ) -> Option<Arc<Header>> {
        let (lane, first) = (Lane { source: tip.ledger, destination }, sent(oldest, destination));
        let pruned = self.client.pruned_from(lane, Sequence(first), tip.lane_head(destination));
        let kept = pruned.await.ok()?.end.0;
        if kept == first {
            return Some(oldest.clone());
        }
        self.ledger(tip.ledger).ok()?.chain.first(tip, |it| sent(it, destination) >= kept).await
    }
}
