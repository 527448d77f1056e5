//! A cache of one ledger's final headers, with a binary search over them.
//!
//! A header holds its time and its lanes' sizes, so every age and rate is derived from headers and
//! nothing is stored for each message. Headers that the ledger has pruned are not found.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_connector::Source;
use tidewater_protocol::{Era, Header, Height};

const CAPACITY: usize = 2048;

pub struct HeaderCache {
    pub source: Arc<dyn Source>,
    headers: Mutex<BTreeMap<Height, Arc<Header>>>,
    era: Mutex<Era>,
}

impl HeaderCache {
    pub fn new(source: Arc<dyn Source>) -> Self {
        Self { source, headers: Mutex::default(), era: Mutex::default() }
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

    pub async fn at(&self, height: Height) -> Option<Arc<Header>> {
        if let Some(header) = self.headers.lock().get(&height) {
            return Some(header.clone());
        }
        let header = Arc::new(self.source.header_at(height).await.ok()?.header().clone());
        let mut headers = self.headers.lock();
        if headers.len() == CAPACITY {
            headers.clear();
        }
        headers.insert(height, header.clone());
        Some(header)
    }

    /// Finds the first header that satisfies `holds`, by exponential search back from `tip`. The
    /// predicate must stay true once it is true. If that header is pruned, returns the oldest that
    /// is not.
    pub async fn first(
        &self,
        tip: &Arc<Header>,
        holds: impl Fn(&Header) -> bool,
    ) -> Option<Arc<Header>> {
        let (mut before, mut first) = (0, holds(tip).then(|| tip.clone())?);
        for header in self.headers.lock().range(..tip.height).rev().map(|(_, header)| header) {
            if !holds(header) {
                before = header.height.0;
                break;
            }
            first = header.clone();
        }
        // Most answers are a block or two back, so the steps start short.
        let mut step = 1u64;
        while before + 1 < first.height.0 {
            let probe = first.height.0.saturating_sub(step).max(before.midpoint(first.height.0));
            match self.at(Height(probe)).await.filter(|header| holds(header)) {
                Some(header) => first = header,
                None => before = probe,
            }
            step = step.saturating_mul(2);
        }
        Some(first)
    }
}
