//! Measures the segments of blocks and messages, for [`crate::Options::keep_bytes`].

use tidewater_ledger_state::{Extent, StorageUsage};

use crate::volume::SegmentFiles;
use crate::{Result, Store};

impl Store {
    /// See [`crate::Options::keep_bytes`].
    pub fn keep_bytes(&self) -> u64 {
        self.options.keep_bytes
    }

    /// Whether it keeps blocks or messages that a store with these `keep_bytes` would prune.
    pub fn keeps_more_than(&self, keep_bytes: u64) -> Result<bool> {
        let usage = self.usage()?;
        let kept = |bytes| (usage.first_kept_block(bytes), usage.first_kept_messages(bytes));
        Ok(keep_bytes < self.keep_bytes() && kept(keep_bytes) != kept(self.keep_bytes()))
    }

    /// The size of its files, without those of quarantined stores.
    pub fn bytes(&self) -> Result<u64> {
        self.root.files_of(0..u64::MAX)?.iter().map(|it| self.root.open(it)?.size()).sum()
    }

    /// What the current generation stores.
    pub(crate) fn usage(&self) -> Result<StorageUsage> {
        self.root.read(|| self.measure())
    }

    fn measure(&self) -> Result<StorageUsage> {
        let (current, mut cache) = (self.current(), self.segment_sizes.lock());
        let known = std::mem::take(&mut *cache);
        let mut measure = |segments: Vec<SegmentFiles>| {
            let count = segments.len();
            let extent = |(index, (first, files)): (usize, SegmentFiles)| {
                let bytes = match known.get(&files) {
                    Some(bytes) => *bytes,
                    None => {
                        files.iter().map(|it| self.root.open(it)?.size()).sum::<Result<u64>>()?
                    }
                };
                // The last segment still grows.
                cache.extend((index + 1 < count).then_some((files, bytes)));
                Ok(Extent { first, bytes })
            };
            segments.into_iter().enumerate().map(extent).collect::<Result<Vec<_>>>()
        };
        let history = current.history.view();
        let mut blocks = measure(history.segment_files())?;
        blocks.extend(measure(self.blocks.segment_files(history.oldest()))?);
        blocks.sort_unstable();
        let lanes = current.lanes().into_iter().map(|lane| measure(lane.segment_files()));
        Ok(StorageUsage { blocks, lanes: lanes.collect::<Result<_>>()? })
    }
}
