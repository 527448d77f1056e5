//! A contract's bounded key-value storage, and a draft of changes to it that can be thrown away.
//! An empty value and a missing one are the same thing.

use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};

pub(super) const MAX_KEY: usize = 256;
pub(super) const MAX_VALUE: usize = 16 << 10;
/// What a pair weighs besides its bytes, so that tiny pairs are bounded too.
const OVERHEAD: usize = 192;

/// Its bytes count twice, because snapshots hold them too.
fn weight(key: &[u8], value: &[u8]) -> u64 {
    if value.is_empty() { 0 } else { (OVERHEAD + 2 * (key.len() + value.len())) as u64 }
}

#[derive(Clone, Default)]
pub(crate) struct Storage {
    pairs: Arc<BTreeMap<Bytes, Bytes>>,
    size: u64,
}

impl Storage {
    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.pairs.get(key)
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.pairs.iter()
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// A draft that may grow by `room` bytes.
    pub fn draft(&self, room: u64) -> Draft {
        let limit = self.size.saturating_add(room);
        Draft { base: self.clone(), writes: BTreeMap::new(), limit }
    }

    pub fn commit(&mut self, draft: Draft) {
        let Draft { base, writes, .. } = draft;
        self.size = base.size;
        // With the draft's share gone, the pairs change in place.
        drop(base);
        for (key, value) in writes {
            let pairs = Arc::make_mut(&mut self.pairs);
            if value.is_empty() {
                pairs.remove(&key)
            } else {
                pairs.insert(key, value)
            };
        }
    }
}

impl FromIterator<(Bytes, Bytes)> for Storage {
    fn from_iter<I: IntoIterator<Item = (Bytes, Bytes)>>(pairs: I) -> Self {
        let pairs: BTreeMap<_, _> = pairs.into_iter().collect();
        let size = pairs.iter().map(|(key, value)| weight(key, value)).sum();
        Self { pairs: Arc::new(pairs), size }
    }
}

#[derive(Default)]
pub(crate) struct Draft {
    base: Storage,
    writes: BTreeMap<Bytes, Bytes>,
    limit: u64,
}

impl Draft {
    pub fn get(&self, key: &[u8]) -> Bytes {
        self.writes.get(key).or_else(|| self.base.get(key)).cloned().unwrap_or_default()
    }

    /// Returns false, and writes nothing, if the storage would outgrow its bound.
    pub fn set(&mut self, key: Bytes, value: Bytes) -> bool {
        let size = self.base.size - weight(&key, &self.get(&key)) + weight(&key, &value);
        if size <= self.limit {
            self.base.size = size;
            self.writes.insert(key, value);
        }
        size <= self.limit
    }
}
