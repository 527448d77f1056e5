//! Prunes a lane's acknowledged messages, and keeps their Merkle nodes in the archive.

use std::ops::RangeInclusive;

use super::archive::{CHUNK_PAGES, ChunkFile};
use super::lane::{LaneLog, chunk_name};
use super::page::MESSAGES;
use super::reader::Reader;
use crate::Result;

impl LaneLog {
    /// Replaces the segments that are entirely before message `needed` with archive chunks. Only
    /// one thread at a time may change the archive.
    pub fn prune(&self, needed: u64, horizon_ms: u64) -> Result<()> {
        loop {
            let tail = self.tail.read();
            let next = tail.segments.get(1).filter(|&&next| next <= needed / MESSAGES);
            let Some((&first, &end)) = tail.segments.front().zip(next) else { return Ok(()) };
            drop(tail);
            let archive = |start: u64| {
                let pages = start..end.min(start + CHUNK_PAGES);
                let reduce = || Reader::new(self).reduce(pages.clone(), horizon_ms);
                self.write_chunk(&self.volume.read(reduce)?)
            };
            let chunks = (first..end).step_by(CHUNK_PAGES as usize).map(archive);
            let chunks = chunks.collect::<Result<Vec<_>>>()?;

            let mut tail = self.tail.write();
            tail.archive.extend(chunks);
            tail.segments.pop_front();
            drop(tail);
            self.names(first).iter().try_for_each(|name| self.volume.remove(name))?;
        }
    }

    /// Removes the whole archive, oldest chunk first.
    pub fn remove_archive(&self) -> Result<()> {
        let chunks = std::mem::take(&mut self.tail.write().archive);
        chunks
            .iter()
            .try_for_each(|it| self.volume.remove(&chunk_name(&self.volume, self.lane, it)))
    }

    /// Replaces the oldest two neighbouring chunks by a bridge, among those that were pruned before
    /// `horizon_ms` and hold none of the `needed` sizes.
    pub fn bridge_archive(&self, horizon_ms: u64, needed: &[RangeInclusive<u64>]) -> Result<()> {
        let is_needless = |file: &ChunkFile| {
            let (first, end) = (file.pages.start * MESSAGES, file.pages.end * MESSAGES);
            needed.iter().all(|sizes| *sizes.end() < first || end < *sizes.start())
        };
        let is_expired = |file: &&ChunkFile| file.pruned_ms < horizon_ms;
        let expired =
            Vec::from_iter(self.tail.read().archive.iter().take_while(is_expired).cloned());
        let Some(index) = expired.windows(2).position(|pair| pair.iter().all(is_needless)) else {
            return Ok(());
        };
        let read = |file| self.volume.read(|| Reader::new(self).chunk(file));
        let (older, newer) = (&expired[index], &expired[index + 1]);
        let bridge = self.write_chunk(&read(older)?.bridged_with(read(newer)?))?;
        self.volume.sync()?;
        let mut tail = self.tail.write();
        tail.archive.remove(index + 1);
        tail.archive[index] = bridge;
        drop(tail);
        // A start prefers the two chunks to the bridge for as long as it finds the newer one.
        let remove = |file| self.volume.remove(&chunk_name(&self.volume, self.lane, file));
        [newer, older].into_iter().try_for_each(remove)
    }
}
