//! A segment of acknowledged messages that is fetched after a state sync, and put before a lane's
//! oldest one. Its `pages` file gets its name last, so a crash leaves all of the segment or none.

use tidewater_protocol::{Frontier, MessageBatch};

use super::lane::LaneLog;
use super::page::Page;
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

    /// Durably adds the segment to its lane, and returns its size. It is discarded if it no longer
    /// adjoins the lane. The caller holds the lock for background work.
    pub fn prepend(mut self) -> Result<Option<u64>> {
        let LaneLog { volume, tail, .. } = self.lane;
        if self.lane.has_archive() || tail.read().oldest_page() != self.open.number() {
            return self.discard().map(|()| None);
        }
        let [_, name] = self.lane.names(self.first);
        let offsets = volume.create(&name, &name)?;
        offsets.write(0, &self.offsets)?;
        offsets.sync()?;
        volume.sync()?;
        self.pages.sync()?;
        tail.write().segments.push_front(self.first);
        Ok(Some(self.pages.end()))
    }
}
