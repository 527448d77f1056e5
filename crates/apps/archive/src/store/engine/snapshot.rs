//! Reads of the index. Every block that they use is checked against its checksum.

use std::ops::RangeBounds;
use std::sync::Arc;

use lsm_tree::{AbstractTree, Guard, SeqNo, Slice};

use super::{Alarm, Index, Space, StoreError};

/// A key and its value.
pub type Pair = (Slice, Slice);

/// The store as it was at one moment. A read that fails stops the store.
pub struct Snapshot<'a> {
    index: &'a Index,
    alarm: &'a Arc<Alarm>,
    seqno: SeqNo,
}

impl<'a> Snapshot<'a> {
    pub(super) fn new(index: &'a Index, alarm: &'a Arc<Alarm>) -> Self {
        Self { index, alarm, seqno: index.pin() }
    }

    pub fn get(&self, space: Space, key: impl AsRef<[u8]>) -> Result<Option<Slice>, StoreError> {
        let found = self.index.tree(space).get(key, self.seqno);
        found.map_err(|it| self.alarm.raise_for_read(it))
    }

    /// The pairs with these `keys`, in their order.
    pub fn range<K: AsRef<[u8]>>(&self, space: Space, keys: impl RangeBounds<K>) -> Pairs {
        self.checked(self.index.tree(space).range(keys, self.seqno, None))
    }

    /// The pairs whose keys begin with `prefix`, in their order.
    pub fn prefix(&self, space: Space, prefix: impl AsRef<[u8]>) -> Pairs {
        self.checked(self.index.tree(space).prefix(prefix, self.seqno, None))
    }

    fn checked(&self, found: impl DoubleEndedIterator<Item: Guard> + Send + 'static) -> Pairs {
        let alarm = self.alarm.clone();
        Box::new(found.map(move |it| it.into_inner().map_err(|it| alarm.raise_for_read(it))))
    }
}

type Pairs = Box<dyn DoubleEndedIterator<Item = Result<Pair, StoreError>> + Send>;

impl Drop for Snapshot<'_> {
    fn drop(&mut self) {
        self.index.release(self.seqno);
    }
}
