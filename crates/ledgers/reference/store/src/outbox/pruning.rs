//! Prunes a lane's acknowledged messages, and keeps their Merkle nodes in the archive.

use super::archive::CHUNK_PAGES;
use super::lane::LaneLog;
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
}
