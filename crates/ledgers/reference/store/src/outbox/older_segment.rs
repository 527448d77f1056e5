//! A segment of acknowledged messages that is fetched after a state sync, and put before a lane's
//! oldest one. Its `pages` file gets its name last, so a crash leaves all of the segment or none.

use tidewater_protocol::{Frontier, MessageBatch};

use super::archive::ChunkFile;
use super::lane::{LaneLog, chunk_name};
use super::page::Page;
use super::reader::Reader;
use crate::Result;
use crate::log::{Log, TEMP_SUFFIX};

pub struct OlderSegment<'a> {
    lane: &'a LaneLog,
    first: u64,
    open: Page,
    pages: Log,
    offsets: Vec<u8>,
}

impl<'a> OlderSegment<'a> {
    /// Begins a segment that continues the tree `before`, which must end at a page boundary.
    pub fn create(lane: &'a LaneLog, before: Frontier) -> Result<Self> {
        let open = Page::new(lane.lane, before);
        let (first, offsets) = (open.number(), Vec::new());
        let pages = Log::create(&lane.volume, &lane.names(first)[0])?;
        Ok(Self { lane, first, open, pages, offsets })
    }

    /// Appends the next messages, which the caller has verified.
    pub fn append(&mut self, batch: &MessageBatch) -> Result<()> {
        let mut rest = batch.clone();
        while !rest.is_empty() {
            let fitting;
            (fitting, rest) = rest.split_at(self.open.limit());
            self.open.extend(&fitting);
            if self.open.is_full() {
                // A block may have ended after any message.
                self.open.boundaries = u64::MAX;
                self.offsets.extend(self.open.push_to(&mut self.pages).to_be_bytes());
                self.open = Page::new(self.lane.lane, self.open.after.clone());
                self.pages.sync_if_large()?;
            }
        }
        Ok(())
    }

    pub fn discard(self) -> Result<()> {
        self.lane.volume.remove(&format!("{}{TEMP_SUFFIX}", self.pages.frames.name))
    }

    /// Durably adds the segment to its lane, in place of that part of the archive, and returns its size.
    /// It is discarded if it no longer adjoins the lane, or begins inside a bridge. The caller holds the
    /// lock for background work.
    pub fn prepend(mut self) -> Result<Option<u64>> {
        let (lane @ LaneLog { volume, tail, .. }, first) = (self.lane, self.first);
        let is_cut = |file: &&ChunkFile| file.pages.start < first && first < file.pages.end;
        let cut = tail.read().archive.iter().find(is_cut).cloned();
        let cut = cut.map(|file| volume.read(|| Reader::new(lane).chunk(&file))).transpose()?;
        if tail.read().oldest_page() != self.open.number() || cut.iter().any(|it| it.is_bridge()) {
            return self.discard().map(|()| None);
        }
        // A start keeps whichever chunks adjoin the oldest segment that it finds.
        let rest = cut.map(|it| (it.pages().start..first, it));
        let rest = rest.map(|(pages, it)| lane.write_chunk(&it.slice(pages))).transpose()?;
        let [_, name] = lane.names(first);
        let offsets = volume.create(&name, &name)?;
        offsets.write(0, &self.offsets)?;
        offsets.sync()?;
        volume.sync()?;
        self.pages.sync()?;

        let mut tail = tail.write();
        let kept = tail.archive.partition_point(|file| file.pages.end <= first);
        let replaced = tail.archive.split_off(kept);
        tail.archive.extend(rest);
        tail.segments.push_front(first);
        drop(tail);
        replaced.iter().try_for_each(|it| volume.remove(&chunk_name(volume, lane.lane, it)))?;
        Ok(Some(self.pages.end()))
    }
}
