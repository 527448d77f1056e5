//! Finds the block at which a recovery begins to read a ledger. A ledger keeps gigabytes of blocks, and
//! a recovery needs only those since its loss or forgery.

use futures::StreamExt;
use tidewater_protocol::{Header, Height, LedgerId};

use crate::blocks::blocks_or_excerpts;
use crate::{Client, Error};

/// The blocks of this last period are read in any case. It is the default retention.
const RECENT_MS: u64 = 600_000;

impl Client {
    /// A binary search from the `oldest` kept block to `tip`. Returns a late header up to which the
    /// history `is_needless`, if there is one. Any such header will do, so the predicate need not be
    /// monotonic.
    pub(crate) async fn reading_start<F: Future<Output = Result<bool, Error>>>(
        &self,
        oldest: Height,
        tip: &Header,
        source: Option<LedgerId>,
        is_needless: impl Fn(Header) -> F,
    ) -> Result<Option<Header>, Error> {
        let (mut found, mut low, mut high, mut probe) = (None, oldest.0, tip.height.0, oldest.0);
        while low < high {
            let block =
                blocks_or_excerpts(self.ledger(tip.ledger)?.clone(), Some(Height(probe)), source)
                    .next()
                    .await;
            let header = block.map(|it| it.finality.header().clone());
            match header.filter(|it| it.time_ms.saturating_add(RECENT_MS) <= tip.time_ms) {
                Some(it) if is_needless(it.clone()).await? => (found, low) = (Some(it), probe + 1),
                _ => high = probe,
            }
            probe = low.midpoint(high);
        }
        Ok(found)
    }
}
