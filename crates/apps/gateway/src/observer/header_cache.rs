//! A cache of one ledger's final headers, with a binary search over them.
//!
//! A header holds its time and its lanes' sizes, so every age and rate is derived from headers and
//! nothing is stored for each message. Headers that the ledger has pruned are not found. An agent
//! also drops the headers of old blocks that did nothing, so a search may land on a later header.

use std::{
    cmp::min_by_key,
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tidewater_connector::{LedgerError, Source};
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::Receipt;
use tidewater_protocol::{ConsistencyProof, Era, Header, Height, Lane, VerifiedHeader};
use tokio::sync::OnceCell;

/// A block that is further from the next checkpoint is too old to be shown to be kept.
const MAX_HEADERS_TO_CHECKPOINT: usize = 1024;
/// The most headers of one ledger, and the least.
const CAPACITY: RangeInclusive<usize> = 128..=2048;
/// The rows that the caches of all ledgers hold together, within [`CAPACITY`]: about 200 MB.
const ROWS: usize = 1 << 21;

type Fetch = OnceCell<Option<Arc<Header>>>;

pub struct HeaderCache {
    pub source: Arc<dyn Source>,
    client: Client,
    headers: Mutex<BTreeMap<Height, Arc<Header>>>,
    /// The fetches in progress, which the searches of all the ledger's lanes share.
    fetches: Mutex<BTreeMap<Height, Weak<Fetch>>>,
    era: Mutex<Era>,
}

impl HeaderCache {
    pub fn new(source: Arc<dyn Source>, client: Client) -> Self {
        Self {
            source,
            client,
            headers: Mutex::default(),
            fetches: Mutex::default(),
            era: Mutex::default(),
        }
    }

    /// Clears the cache when a new era begins, because the ledger may have lost or abandoned
    /// blocks.
    pub fn on_tip(&self, tip: &Header) {
        let mut era = self.era.lock();
        if tip.era > *era {
            *era = tip.era;
            self.headers.lock().clear();
        }
    }

    /// Returns the header at `height`. If an agent has dropped it, returns the next that it has kept.
    pub async fn at_or_after(&self, height: Height) -> Option<Arc<Header>> {
        if let Some(header) = self.headers.lock().get(&height) {
            return Some(header.clone());
        }
        let header = self.shared_fetch(height).get_or_init(|| self.fetch(height)).await.clone()?;
        let mut headers = self.headers.lock();
        let capacity = ROWS / header.outbound.len().pow(2).max(1);
        if headers.len() >= capacity.clamp(*CAPACITY.start(), *CAPACITY.end()) {
            headers.clear();
        }
        headers.insert(header.height, header.clone());
        Some(header)
    }

    fn shared_fetch(&self, height: Height) -> Arc<Fetch> {
        let mut fetches = self.fetches.lock();
        fetches.retain(|_, it| it.strong_count() > 0);
        fetches.get(&height).and_then(Weak::upgrade).unwrap_or_else(|| {
            let fetch = Arc::default();
            fetches.insert(height, Arc::downgrade(&fetch));
            fetch
        })
    }

    async fn fetch(&self, height: Height) -> Option<Arc<Header>> {
        let header = match self.source.header_at(height).await {
            Err(LedgerError::Pruned) => {
                self.client.kept_header(self.source.ledger(), height).await.ok()
            }
            found => found.ok(),
        };
        Some(Arc::new(header?.header().clone()))
    }

    /// Like [`first`](Self::first), but finds nothing unless an earlier header shows that the first
    /// one has not been pruned.
    pub async fn exactly_first(
        &self,
        tip: &Arc<Header>,
        holds: impl Fn(&Header) -> bool,
    ) -> Option<Arc<Header>> {
        let (first, was_all_read) = self.search(tip, &holds).await?;
        let Some(height) = first.height.0.checked_sub(1).filter(|it| *it > 0) else {
            return Some(first);
        };
        if !holds(&*self.at_or_after(Height(height)).await?) {
            return Some(first);
        }
        // An agent has dropped the header before, because its block did nothing or was pruned. Its
        // oldest header tells which, but only as it is now: the cache outlives pruning.
        (was_all_read && !holds(&*self.fetch(Height(1)).await?)).then_some(first)
    }

    /// Finds the first header that satisfies `holds`, by exponential search back from `tip`. The
    /// predicate must stay true once it is true. If that header is pruned, returns the oldest that
    /// is not.
    pub async fn first(
        &self,
        tip: &Arc<Header>,
        holds: impl Fn(&Header) -> bool,
    ) -> Option<Arc<Header>> {
        Some(self.search(tip, holds).await?.0)
    }

    /// Returns the last header before `era` in the history of `tip`, and the header after it.
    pub async fn era_boundary(
        &self,
        tip: &Header,
        era: Era,
    ) -> Result<[VerifiedHeader; 2], LedgerError> {
        self.on_tip(tip);
        let found = self.first(&Arc::new(tip.clone()), |it| it.era >= era).await;
        let height = found.ok_or(LedgerError::NotYet)?.height;
        let last = self.source.header_at(Height(height.0.saturating_sub(1))).await?;
        let first = self.source.header_at(height).await?;
        let is_boundary = last.header().era < era && era <= first.header().era;
        if !is_boundary || first.header().parent != last.header().digest() {
            // A stale replica may have given the search a header of a lost history.
            self.headers.lock().clear();
            return Err(LedgerError::Unavailable(format!("the start of era {era} was not found")));
        }
        Ok([last, first])
    }

    /// Proves that `tip` descends from the block at `height`. Returns the headers from that block to the
    /// next checkpoint, and the proof that the trail of `tip` extends that checkpoint's.
    pub async fn descent(
        &self,
        tip: &Header,
        height: Height,
    ) -> Result<Option<(Vec<VerifiedHeader>, ConsistencyProof)>, LedgerError> {
        let mut headers = Vec::new();
        for height in height.0..=tip.height.0 {
            if headers.len() == MAX_HEADERS_TO_CHECKPOINT {
                return Err(LedgerError::Pruned);
            }
            let verified = self.source.header_at(Height(height)).await?;
            let header = verified.header();
            let trail = header.is_checkpoint.then(|| header.lane_head(tip.ledger));
            headers.push(verified);
            if let Some(trail) = trail {
                let proof = self.source.consistency(tip.ledger, trail, tip.lane_head(tip.ledger));
                return Ok(Some((headers, proof.await?)));
            }
        }
        Ok(None)
    }

    /// Returns the receipt by which this ledger adopted `era` of the source of `lane`, and that block's
    /// parent if it is kept.
    pub async fn adoption(
        &self,
        tip: &Header,
        lane: Lane,
        era: Era,
    ) -> Result<(Receipt, Option<VerifiedHeader>), Error> {
        self.on_tip(tip);
        let has_adopted = |it: &Header| it.adopted.get(lane.source.index()) >= Some(&era);
        let first = self.first(&Arc::new(tip.clone()), has_adopted).await;
        let height = first.filter(|_| era > Era(0)).ok_or(LedgerError::NotYet)?.height;
        let parent = match self.source.header_at(Height(height.0.saturating_sub(1).max(1))).await {
            Err(LedgerError::Pruned) => None,
            parent => Some(parent?),
        };
        if height > Height(1) && parent.as_ref().is_some_and(|it| has_adopted(it.header())) {
            self.headers.lock().clear();
            return Err(
                LedgerError::Unavailable("the adoption's block was not found".into()).into()
            );
        }
        Ok((self.client.adoption_receipt(lane, era, height).await?, parent))
    }

    /// Bounds an unfinished [`first`](Self::first): returns the newest cached header that fails
    /// `holds`, or else the oldest in the cache.
    pub fn cached_before_first(
        &self,
        tip: &Header,
        holds: impl Fn(&Header) -> bool,
    ) -> Option<Arc<Header>> {
        let headers = self.headers.lock();
        let earlier = || headers.range(..tip.height).map(|(_, header)| header);
        earlier().rfind(|it| !holds(it)).or_else(|| earlier().next()).cloned()
    }

    /// Like [`first`](Self::first), and says whether every header on the way could be read.
    async fn search(
        &self,
        tip: &Arc<Header>,
        holds: impl Fn(&Header) -> bool,
    ) -> Option<(Arc<Header>, bool)> {
        let mut was_all_read = true;
        let (mut before, mut first) = (0, holds(tip).then(|| tip.clone())?);
        for header in self.headers.lock().range(..tip.height).rev().map(|(_, header)| header) {
            if !holds(header) {
                before = header.height.0;
                break;
            }
            first = header.clone();
        }
        // Most answers are a block or two back, so the steps start short.
        let (mut step, mut after) = (1u64, first.height.0);
        while before + 1 < after {
            let probe = after.saturating_sub(step).max(before.midpoint(after));
            let header = self.at_or_after(Height(probe)).await;
            was_all_read &= header.is_some();
            match header.filter(|header| holds(header)) {
                Some(header) => (first, after) = (min_by_key(first, header, |it| it.height), probe),
                None => before = probe,
            }
            step = step.saturating_mul(2);
        }
        Some((first, was_all_read))
    }
}
