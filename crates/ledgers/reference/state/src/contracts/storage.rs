//! A contract's bounded key-value storage, and a draft of uncommitted writes to it. An empty value
//! is the same as a missing one.

use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};

pub(super) const MAX_KEY: usize = 256;
pub(super) const MAX_VALUE: usize = 16 << 10;
/// The fixed overhead of a key-value pair, which bounds the number of tiny pairs.
const OVERHEAD: usize = 192;

/// The quota that a pair uses. Its bytes count twice, because snapshots hold them too.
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
        // Dropping the draft's reference lets the map be changed in place.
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

    /// Writes a value. Returns false and writes nothing if the storage would exceed its limit.
    pub fn set(&mut self, key: Bytes, value: Bytes) -> bool {
        let size = self.base.size - weight(&key, &self.get(&key)) + weight(&key, &value);
        if size <= self.limit {
            self.base.size = size;
            self.writes.insert(key, value);
        }
        size <= self.limit
    }
}
