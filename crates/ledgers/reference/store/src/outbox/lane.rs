//! The log of one outbound lane: its messages and its Merkle tree. Full pages are written to
//! segment files, and the newest are also cached in memory.
//!
//! A `pages` file has two frames for each page: its Merkle nodes and block boundaries, then its
//! message bodies, which take several frames if they are large. The matching `offsets` file holds each page's offset. Neither is trusted beyond
//! the last [`LanePosition`], so recovery truncates both there and reads one page.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{Frontier, Lane, MessageBatch, TreeHead, canonical};

use super::archive::{ArchiveChunk, ChunkFile};
use super::page::{MESSAGES, Page};

use crate::Result;
use crate::frame::FrameFile;
use crate::log::Log;
use crate::volume::{Kind, SegmentFiles, Volume};

/// The bytes at the end of a lane that are cached in memory: at least a second of the busiest lane.
const RECENT_BYTES: usize = 2 << 20;

/// A lane's position in a snapshot: its last, partial page. Everything before that page is durable.
pub struct LanePosition {
    pub before: Frontier,
    pub batch: MessageBatch,
    pub(super) boundaries: u64,
}

canonical!(struct LanePosition { before, batch, boundaries });

/// Where blocks end within a batch of messages. The archive keeps consistency proofs for those
/// sizes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boundaries {
    /// The batch comes from one block.
    AtEnd,
    /// The batch came from a peer, so a block may end after any message.
    Unknown,
}

impl LanePosition {
    /// The position of a lane that stores no messages and continues the tree `before`, which must
    /// end at a page boundary.
    pub fn at(lane: Lane, before: Frontier) -> Self {
        Self::of(&Page::new(lane, before))
    }

    fn of(page: &Page) -> Self {
        Self { before: page.before.clone(), batch: page.batch.clone(), boundaries: page.boundaries }
    }
}

pub struct LaneLog {
    pub(super) volume: Volume,
    pub(super) lane: Lane,
    pub(super) segment_bytes: u64,
    pub(super) writer: Mutex<Writer>,
    pub(super) tail: RwLock<Tail>,
}

#[derive(Default)]
pub(super) struct Writer {
    pub(super) active: Option<Active>,
    unsynced: Vec<FrameFile>,
}

pub(super) struct Active {
    pub(super) first: u64,
    pub(super) pages: Log,
    pub(super) offsets: FrameFile,
}

pub(super) struct Tail {
    /// The archive's consecutive chunks, which end where the first segment begins.
    pub archive: VecDeque<ChunkFile>,
    /// The first page of each segment.
    pub segments: VecDeque<u64>,
    /// The cached full pages just before the partial one.
    pub recent: VecDeque<Arc<Page>>,
    pub open: Arc<Page>,
    pub(super) weight: usize,
}

impl Tail {
    pub fn oldest_page(&self) -> u64 {
        self.segments.front().copied().unwrap_or(self.open.number())
    }

    pub fn oldest_archived_page(&self) -> u64 {
        self.archive.front().map_or(self.oldest_page(), |file| file.pages.start)
    }
}

impl LaneLog {
    /// The names of a segment's `pages` and `offsets` files.
    pub(super) fn names(&self, first: u64) -> [String; 2] {
        let numbers = [self.lane.destination.0.into(), first];
        [Kind::Pages, Kind::Offsets].map(|kind| self.volume.name(kind, &numbers))
    }

    pub fn segment_files(&self) -> Vec<SegmentFiles> {
        let firsts = self.tail.read().segments.clone();
        firsts.into_iter().map(|first| (first * MESSAGES, self.names(first).into())).collect()
    }

    pub fn size(&self) -> u64 {
        self.tail.read().open.after.size()
    }

    pub fn head(&self) -> TreeHead {
        self.tail.read().open.after.head()
    }

    /// The sequence number of the oldest stored message.
    pub fn oldest(&self) -> u64 {
        self.tail.read().oldest_page() * MESSAGES
    }

    /// Appends the messages that are new. The caller must have checked that they leave no gap.
    pub fn append(&self, batch: &MessageBatch, boundaries: Boundaries) -> Result<()> {
        let mut writer = self.writer.lock();
        let mut open = Page::clone(&self.tail.read().open);
        let (mut rest, mut full) = (batch.skip_to(open.batch.end()), Vec::new());
        while !rest.is_empty() {
            let fitting;
            (fitting, rest) = rest.split_at(open.limit());
            open.extend(&fitting);
            if boundaries == Boundaries::Unknown {
                open.boundaries = u64::MAX;
            } else if rest.is_empty() {
                open.boundaries |= 1 << ((batch.end().0 - 1) % MESSAGES);
            }
            if open.is_full() {
                let next = Page::new(self.lane, open.after.clone());
                full.push(Arc::new(std::mem::replace(&mut open, next)));
            }
        }
        let segment = self.write(&mut writer, &full)?;

        let tail = &mut *self.tail.write();
        tail.segments.extend(segment);
        tail.open = Arc::new(open);
        tail.weight += full.iter().map(|page| page.weight()).sum::<usize>();
        tail.recent.extend(full);
        while tail.weight > RECENT_BYTES {
            tail.weight -= tail.recent.pop_front().map_or(tail.weight, |page| page.weight());
        }
        Ok(())
    }

    /// Writes full pages, and returns the first page of the new segment if it started one.
    fn write(&self, writer: &mut Writer, pages: &[Arc<Page>]) -> Result<Option<u64>> {
        let Some(first) = pages.first().map(|page| page.number()) else { return Ok(None) };
        let active = match &mut writer.active {
            Some(active) if active.pages.end() < self.segment_bytes => active,
            full => {
                let [file, offsets] =
                    self.names(first).map(|name| self.volume.create(&name, &name));
                full.insert(Active { first, pages: Log::at(file?, 0), offsets: offsets? })
            }
        };
        let mut offsets = Vec::with_capacity(pages.len() * 8);
        for page in pages {
            offsets.extend(page.push_to(&mut active.pages).to_be_bytes());
        }
        active.pages.flush()?;
        active.offsets.write((first - active.first) * 8, &offsets)?;
        if writer.unsynced.last().is_none_or(|file| file.name != active.offsets.name) {
            writer.unsynced.extend([active.pages.frames.clone(), active.offsets.clone()]);
        }
        Ok((active.first == first).then_some(first))
    }

    /// Syncs the full pages without blocking appends. The returned position is durable once the
    /// directory is synced too. Only one thread at a time may call this.
    pub fn sync(&self) -> Result<LanePosition> {
        let mut writer = self.writer.lock();
        let (open, unsynced) =
            (self.tail.read().open.clone(), std::mem::take(&mut writer.unsynced));
        drop(writer);
        unsynced.iter().try_for_each(FrameFile::sync)?;
        Ok(LanePosition::of(&open))
    }

    /// Removes the oldest chunks of the archive, if they were pruned before `horizon_ms`. The newest
    /// of those stays, and shows that nothing within the retention is missing. So does all from `needed_page` on.
    pub fn expire_archive(&self, horizon_ms: u64, needed_page: u64) -> Result<()> {
        loop {
            let mut tail = self.tail.write();
            let is_next_expired = tail.archive.get(1).is_some_and(|it| it.pruned_ms < horizon_ms);
            let expired = tail.archive.pop_front_if(|it| {
                is_next_expired && it.pruned_ms < horizon_ms && it.pages.end <= needed_page
            });
            drop(tail);
            let Some(file) = expired else { return Ok(()) };
            self.volume.remove(&chunk_name(&self.volume, self.lane, &file))?;
        }
    }

    /// Whether consistency proofs reach back to the first message, or to one pruned before
    /// `time_ms`.
    pub fn is_archived_back_to(&self, time_ms: u64) -> bool {
        let tail = self.tail.read();
        tail.oldest_archived_page() == 0
            || tail.archive.front().is_some_and(|oldest| oldest.pruned_ms < time_ms)
    }

    /// Whether the lane has Merkle nodes from before its oldest message.
    pub fn has_archive(&self) -> bool {
        !self.tail.read().archive.is_empty()
    }

    /// The first page from which the lane can prove consistency.
    pub fn oldest_archived_page(&self) -> u64 {
        self.tail.read().oldest_archived_page()
    }

    /// Prepends a verified chunk to the archive, and returns false if it does not adjoin it.
    pub fn prepend_to_archive(&self, chunk: &ArchiveChunk) -> Result<bool> {
        let fits = chunk.pages().end == self.tail.read().oldest_archived_page();
        if fits {
            let file = self.write_chunk(chunk)?;
            self.tail.write().archive.push_front(file);
        }
        Ok(fits)
    }

    pub(super) fn write_chunk(&self, chunk: &ArchiveChunk) -> Result<ChunkFile> {
        let file = ChunkFile { pages: chunk.pages(), pruned_ms: chunk.pruned_ms };
        let mut log = Log::create(&self.volume, &chunk_name(&self.volume, self.lane, &file))?;
        log.push(chunk);
        log.sync().map(|()| file)
    }
}

pub(super) fn chunk_name(volume: &Volume, lane: Lane, file: &ChunkFile) -> String {
    let numbers = [lane.destination.0.into(), file.pages.start, file.pages.end, file.pruned_ms];
    volume.name(Kind::Archive, &numbers)
}
