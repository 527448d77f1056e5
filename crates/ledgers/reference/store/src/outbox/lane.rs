//! One lane's messages and tree. Full pages go to segment files, and the newest stay in memory too.
//!
//! A `pages` file has two frames for each page: the tree before it with its crown and boundaries,
//! then its bodies. The `offsets` file beside it says where each page begins.
//! Neither is trusted beyond the last [`Mark`], so a start cuts them there and reads one page.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{Frontier, Lane, MessageBatch, TreeHead, canonical};

use super::archive::{ArchiveChunk, CHUNK_PAGES, ChunkFile};
use super::page::{MESSAGES, Page};
use super::reader::Reader;
use crate::frame::Frames;
use crate::log::Log;
use crate::volume::{Kind, Volume};
use crate::{Error, Result};

/// How much of a lane's end stays in memory: a second or more of the busiest lane.
const RECENT_BYTES: usize = 2 << 20;

/// A lane's last, unfinished page. Everything before it is durable.
pub struct Mark {
    pub before: Frontier,
    pub run: MessageBatch,
    boundaries: u64,
}

canonical!(struct Mark { before, run, boundaries });

/// Where blocks end within a run of messages. The archive keeps consistency proofs for those sizes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boundaries {
    /// The run is one block's.
    AtEnd,
    /// The run came from a peer, so a block may end after any message.
    Unknown,
}

impl Mark {
    /// The mark of a lane that holds nothing before `before`, which ends with a full page.
    pub fn at(lane: Lane, before: Frontier) -> Self {
        Self::of(&Page::new(lane, before))
    }

    fn of(page: &Page) -> Self {
        Self { before: page.before.clone(), run: page.run.clone(), boundaries: page.boundaries }
    }
}

pub struct LaneLog {
    pub(super) volume: Volume,
    pub(super) lane: Lane,
    segment_bytes: u64,
    writer: Mutex<Writer>,
    pub(super) tail: RwLock<Tail>,
}

#[derive(Default)]
struct Writer {
    active: Option<Active>,
    unsynced: Vec<Frames>,
}

struct Active {
    first: u64,
    pages: Log,
    offsets: Frames,
}

pub(super) struct Tail {
    /// Consecutive chunks that end where the first segment begins.
    pub archive: VecDeque<ChunkFile>,
    /// The first page of each segment.
    pub segments: VecDeque<u64>,
    /// The full pages just before the open one.
    pub recent: VecDeque<Arc<Page>>,
    pub open: Arc<Page>,
    weight: usize,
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
    pub fn open(volume: Volume, segment_bytes: u64, mark: Mark) -> Result<Self> {
        let (lane, start) = (mark.run.lane(), mark.before.size());
        let fits = start % MESSAGES == 0 && start < u64::MAX / 4 && mark.run.first().0 == start;
        if !fits || mark.run.len() as u64 >= MESSAGES {
            return Err(Error::corrupt("the snapshot", format!("lane {lane} ends in no page")));
        }
        let mut open = Page::new(lane, mark.before);
        open.extend(&mark.run);
        open.boundaries = mark.boundaries;

        let destination = u64::from(lane.destination.0);
        let marked = |&[to, first]: &[u64; 2]| to == destination && first < open.number();
        let segments: VecDeque<_> =
            volume.list(Kind::Pages)?.into_iter().filter(marked).map(|[_, first]| first).collect();
        for kind in [Kind::Pages, Kind::Offsets] {
            for [to, first] in volume.list(kind)? {
                if to == destination && segments.binary_search(&first).is_err() {
                    volume.remove(&volume.name(kind, &[to, first]))?;
                }
            }
        }

        let (last, pages) = (segments.back().copied(), open.number());
        let archive = open_archive(&volume, lane, segments.front().copied().unwrap_or(pages))?;
        let (recent, open) = (VecDeque::new(), Arc::new(open));
        let tail = Tail { archive, segments, recent, open, weight: 0 };
        let log = Self { volume, lane, segment_bytes, writer: Mutex::default(), tail: tail.into() };
        if let Some(first) = last {
            let end = Reader::new(&log).end_of(pages - 1)?;
            let [file, offsets] = log.names(first).map(|name| log.volume.open(&name));
            let (file, offsets) = (file?, offsets?);
            file.cut(end)?;
            offsets.cut((pages - first) * 8)?;
            log.writer.lock().active = Some(Active { first, pages: Log::at(file, end), offsets });
        }
        Ok(log)
    }

    /// The names of a segment's `pages` and `offsets` files.
    pub(super) fn names(&self, first: u64) -> [String; 2] {
        let numbers = [self.lane.destination.0.into(), first];
        [Kind::Pages, Kind::Offsets].map(|kind| self.volume.name(kind, &numbers))
    }

    pub fn size(&self) -> u64 {
        self.tail.read().open.after.size()
    }

    pub fn head(&self) -> TreeHead {
        self.tail.read().open.after.head()
    }

    /// The first message that is held.
    pub fn oldest(&self) -> u64 {
        self.tail.read().oldest_page() * MESSAGES
    }

    /// Adds those of the messages that are new. The caller has checked that they leave no gap.
    pub fn append(&self, run: &MessageBatch, boundaries: Boundaries) -> Result<()> {
        let mut writer = self.writer.lock();
        let mut open = Page::clone(&self.tail.read().open);
        let (mut rest, mut full) = (run.skip_to(open.run.end()), Vec::new());
        while !rest.is_empty() {
            let fitting;
            (fitting, rest) = rest.split_at(open.limit());
            open.extend(&fitting);
            if boundaries == Boundaries::Unknown {
                open.boundaries = u64::MAX;
            } else if rest.is_empty() {
                open.boundaries |= 1 << ((run.end().0 - 1) % MESSAGES);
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

    /// Tells the first page of the segment that it began, if it began one.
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
            let top = (&page.before, page.crown(), page.boundaries);
            offsets.extend(active.pages.push(&top).to_be_bytes());
            active.pages.push(&page.run);
        }
        active.pages.flush()?;
        active.offsets.write((first - active.first) * 8, &offsets)?;
        if writer.unsynced.last().is_none_or(|file| file.name != active.offsets.name) {
            writer.unsynced.extend([active.pages.frames.clone(), active.offsets.clone()]);
        }
        Ok((active.first == first).then_some(first))
    }

    /// Syncs the full pages without holding up an append. The mark holds once the folder is synced
    /// too, provided that only one thread at a time calls this.
    pub fn sync(&self) -> Result<Mark> {
        let mut writer = self.writer.lock();
        let (open, unsynced) =
            (self.tail.read().open.clone(), std::mem::take(&mut writer.unsynced));
        drop(writer);
        unsynced.iter().try_for_each(Frames::sync)?;
        Ok(Mark::of(&open))
    }

    /// Replaces the segments that lie wholly before a message with chunks of the archive.
    /// Only one thread at a time may change the archive.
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

    /// Removes the oldest chunks of the archive, if they were pruned before `horizon_ms`.
    pub fn expire_archive(&self, horizon_ms: u64) -> Result<()> {
        loop {
            let expired = self.tail.write().archive.pop_front_if(|it| it.pruned_ms < horizon_ms);
            let Some(file) = expired else { return Ok(()) };
            self.volume.remove(&chunk_name(&self.volume, self.lane, &file))?;
        }
    }

    /// Whether it proves consistency from its first message, or from one pruned before `time_ms`.
    pub fn is_archived_back_to(&self, time_ms: u64) -> bool {
        let tail = self.tail.read();
        tail.oldest_archived_page() == 0
            || tail.archive.front().is_some_and(|oldest| oldest.pruned_ms < time_ms)
    }

    /// The first page from which it proves consistency.
    pub fn oldest_archived_page(&self) -> u64 {
        self.tail.read().oldest_archived_page()
    }

    /// Adds a verified chunk to the old end of the archive, and tells whether it fitted there.
    pub fn prepend_to_archive(&self, chunk: &ArchiveChunk) -> Result<bool> {
        let fits = chunk.pages().end == self.tail.read().oldest_archived_page();
        if fits {
            let file = self.write_chunk(chunk)?;
            self.tail.write().archive.push_front(file);
        }
        Ok(fits)
    }

    fn write_chunk(&self, chunk: &ArchiveChunk) -> Result<ChunkFile> {
        let file = ChunkFile { pages: chunk.pages(), pruned_ms: chunk.pruned_ms };
        let mut log = Log::draft(&self.volume, &chunk_name(&self.volume, self.lane, &file))?;
        log.push(chunk);
        log.sync().map(|()| file)
    }
}

pub(super) fn chunk_name(volume: &Volume, lane: Lane, file: &ChunkFile) -> String {
    let numbers = [lane.destination.0.into(), file.pages.start, file.pages.end, file.pruned_ms];
    volume.name(Kind::Archive, &numbers)
}

/// The consecutive chunks that end at page `end`. Removes any others, which a crash left behind.
fn open_archive(volume: &Volume, lane: Lane, mut end: u64) -> Result<VecDeque<ChunkFile>> {
    let mut archive = VecDeque::new();
    let files = volume.list(Kind::Archive)?.into_iter().rev();
    for [_, first, last, pruned_ms] in files.filter(|it| it[0] == u64::from(lane.destination.0)) {
        let file = ChunkFile { pages: first..last, pruned_ms };
        if last == end && first < end {
            end = first;
            archive.push_front(file);
        } else {
            volume.remove(&chunk_name(volume, lane, &file))?;
        }
    }
    Ok(archive)
}
