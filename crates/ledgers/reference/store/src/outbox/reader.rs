//! Reads messages with a range proof, or a consistency proof, from a lane's cache, segments and
//! archive. It holds no lock while it reads or hashes.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, DecodeError, Digest, Frontier, Growth, MessageBatch, Nodes,
    Sequence,
};

use super::LaneLog;
use super::archive::{self, ArchiveChunk, CHUNK_PAGES, ChunkFile, ChunkNodes};
use super::lane::chunk_name;
use super::page::{self, Index, LEVEL, MESSAGES, Page};
use crate::frame::{FrameFile, OVERHEAD};
use crate::{Error, Lookup, Result};

/// The most pages that are read from the disk at once.
const PAGES_AT_ONCE: u64 = 256;
/// The size of an entry in an `offsets` file.
const OFFSET_BYTES: usize = size_of::<u64>();

/// A segment's first page number, and its files.
struct Segment {
    first: u64,
    pages: FrameFile,
    offsets: FrameFile,
}

pub struct Reader<'a> {
    log: &'a LaneLog,
    /// The last segment read.
    segment: RefCell<Option<Segment>>,
    rehashed: RefCell<BTreeMap<u64, Page>>,
    /// The archive chunks that have been read, by first page.
    expanded: RefCell<BTreeMap<u64, ChunkNodes>>,
    /// The error that made a node unavailable, which the [`Nodes`] trait cannot return.
    failure: Cell<Option<Error>>,
}

/// A page's first frame, and the offset of the second.
struct PageHeader {
    before: Frontier,
    upper_nodes: Vec<Digest>,
    boundaries: u64,
    /// Small pages have none, and neither have large ones that an earlier release wrote.
    index: Option<Index>,
    file: FrameFile,
    bodies: u64,
}

impl PageHeader {
    fn decode(file: FrameFile, payload: Bytes, bodies: u64) -> Result<Self, DecodeError> {
        let mut reader = tidewater_protocol::Reader::new(payload);
        let (before, upper_nodes, boundaries) = reader.read()?;
        let index = (reader.remaining() > 0).then(|| reader.read()).transpose()?;
        reader.finish()?;
        Ok(Self { before, upper_nodes, boundaries, index, file, bodies })
    }

    /// The messages of the frame that holds message `sequence`, and that frame's offset.
    fn frame_of(&self, sequence: u64) -> Option<(Range<u64>, u64)> {
        let (mut first, mut offset) = (self.before.size(), self.bodies);
        let Some(index) = &self.index else { return Some((first..first + MESSAGES, offset)) };
        for &(messages, bytes) in &index.parts {
            let end = first + u64::from(messages);
            if sequence < end {
                return Some((first..end, offset));
            }
            (first, offset) = (end, offset + OVERHEAD as u64 + u64::from(bytes));
        }
        None
    }
}

impl<'a> Reader<'a> {
    pub fn new(log: &'a LaneLog) -> Self {
        let (rehashed, expanded) = Default::default();
        Self { log, segment: None.into(), rehashed, expanded, failure: None.into() }
    }

    pub fn read_messages(
        &self,
        range: Range<u64>,
        size: u64,
        max_bytes: usize,
    ) -> Result<Lookup<BatchWithProof>> {
        let Range { start, end } = range.start..range.end.min(size);
        if start >= end || size > self.log.size() {
            return Ok(Lookup::NotYet);
        } else if start < self.log.oldest() {
            return Ok(Lookup::Pruned);
        }
        let (mut parts, mut next, mut room) = (Vec::new(), start, max_bytes);
        let mut unread_page = 0;
        while next < end {
            if next.is_multiple_of(MESSAGES) && next / MESSAGES >= unread_page {
                unread_page = self.read_ahead(next / MESSAGES..end / MESSAGES, room)?;
            }
            let rest = self.batch_with(next)?.skip_to(Sequence(next));
            if rest.end().0 <= end && rest.packed().len() <= room {
                (next, room) = (rest.end().0, room - rest.packed().len());
                parts.push(rest);
                continue;
            }
            let fitting = rest.iter().take_while(|(sequence, body)| {
                let fits = sequence.0 < end && (4 + body.len() <= room || sequence.0 == start);
                room = room.saturating_sub(4 + body.len());
                fits
            });
            next += fitting.count() as u64;
            let (part, left_out) = rest.split_at(Sequence(next));
            parts.push(part);
            if !left_out.is_empty() {
                break;
            }
        }
        let packed: Vec<_> = parts.iter().map(|part| &part.packed()[..]).collect();
        let batch = page::joined(self.log.lane, Sequence(start), &packed);
        self.built(BatchWithProof::build(self, batch, size))
    }

    pub fn consistency(&self, old: u64, new: u64) -> Result<Lookup<ConsistencyProof>> {
        self.between(old, new, ConsistencyProof::build)
    }

    pub fn growth(&self, old: u64, new: u64) -> Result<Lookup<Growth>> {
        self.between(old, new, Growth::build)
    }

    fn between<T>(
        &self,
        old: u64,
        new: u64,
        build: fn(&Self, u64, u64) -> Option<T>,
    ) -> Result<Lookup<T>> {
        if old > new || new > self.log.size() {
            return Ok(Lookup::NotYet);
        }
        match (build(self, old, new), self.failure.take()) {
            (Some(proof), _) => Ok(Lookup::Found(proof)),
            (None, Some(failure)) => Err(failure),
            // The size is older than the archive, or no block ended at it.
            (None, None) if old < self.log.oldest() => Ok(Lookup::Pruned),
            (None, None) => Err(self.lost()),
        }
    }

    /// Reduces stored full pages to an archive chunk.
    pub fn reduce(&self, pages: Range<u64>, pruned_ms: u64) -> Result<ArchiveChunk> {
        let (before, mut subtrees) = (self.page_header(pages.start)?.before, Vec::new());
        for number in pages {
            for (level, index) in archive::subtrees_of(number, self.page_header(number)?.boundaries)
            {
                subtrees.push((level, self.find(level, index)?.ok_or_else(|| self.lost())?));
            }
            self.rehashed.borrow_mut().clear();
        }
        Ok(ArchiveChunk { before, subtrees, pruned_ms })
    }

    /// A chunk that ends just before page `end`, for a peer. It is built from the archive or from
    /// stored pages.
    pub fn chunk_before(&self, end: u64) -> Result<Lookup<ArchiveChunk>> {
        let (first, oldest) = (end.saturating_sub(CHUNK_PAGES), self.log.oldest() / MESSAGES);
        if end > self.log.size() / MESSAGES {
            return Ok(Lookup::NotYet);
        } else if end > oldest {
            return self.reduce(first.max(oldest)..end, u64::MAX).map(Lookup::Found);
        }
        let file = end.checked_sub(1).and_then(|last| self.chunk_file(last));
        match file.filter(|file| file.pages.start < end) {
            Some(file) => Ok(match self.chunk(&file)? {
                chunk if !chunk.is_bridge() => Lookup::Found(chunk.slice(first..end)),
                bridge if file.pages.end == end => Lookup::Found(bridge),
                _ => Lookup::Pruned,
            }),
            None => Ok(Lookup::Pruned),
        }
    }

    /// An empty chunk at the oldest size from which the lane can prove consistency.
    pub fn archive_start(&self) -> Result<ArchiveChunk> {
        let before = match self.chunk_file(0) {
            Some(file) => self.chunk(&file)?.before,
            None => self.before_oldest()?,
        };
        Ok(ArchiveChunk { before, subtrees: Vec::new(), pruned_ms: u64::MAX })
    }

    /// The frontier of the tree before the oldest stored message.
    pub fn before_oldest(&self) -> Result<Frontier> {
        let oldest = self.log.oldest() / MESSAGES;
        match self.nearest(oldest) {
            page if page.number() == oldest => Ok(page.before.clone()),
            _ => Ok(self.page_header(oldest)?.before),
        }
    }

    /// Fails unless a full page's offset leads to its header.
    pub fn check_offset(&self, number: u64) -> Result<()> {
        self.page_header(number).map(drop)
    }

    /// The offset at which a full page ends in its file.
    pub fn end_of(&self, number: u64) -> Result<u64> {
        let page_header = self.page_header(number)?;
        let last = page_header.frame_of((number + 1) * MESSAGES - 1);
        Ok(page_header.file.payload(last.ok_or_else(|| self.lost())?.1)?.1)
    }

    fn built<T>(&self, proof: Option<T>) -> Result<Lookup<T>> {
        proof.map(Lookup::Found).ok_or_else(|| self.failure.take().unwrap_or_else(|| self.lost()))
    }

    fn lost(&self) -> Error {
        Error::corrupt("the outbox", format!("a page of lane {} is missing", self.log.lane))
    }

    /// The page with this number if it is cached, and otherwise the oldest cached page.
    fn nearest(&self, number: u64) -> Arc<Page> {
        let tail = self.log.tail.read();
        let oldest = tail.open.number() - tail.recent.len() as u64;
        tail.recent.get(number.saturating_sub(oldest) as usize).unwrap_or(&tail.open).clone()
    }

    /// The page, or the part of one, that holds message `sequence`.
    fn batch_with(&self, sequence: u64) -> Result<MessageBatch> {
        let number = sequence / MESSAGES;
        match self.nearest(number) {
            page if page.number() == number => Ok(page.batch.clone()),
            _ => self.bodies(&self.page_header(number)?, sequence),
        }
    }

    fn bodies(&self, page_header: &PageHeader, sequence: u64) -> Result<MessageBatch> {
        let (range, offset) = page_header.frame_of(sequence).ok_or_else(|| self.lost())?;
        let (file, first) = (&page_header.file, Sequence(range.start));
        let batch = match page_header.index {
            None => file.get(offset)?,
            Some(_) => MessageBatch::from_packed(self.log.lane, first, file.payload(offset)?.0)
                .map_err(|malformed| Error::corrupt(&file.name, malformed))?,
        };
        let whole = batch.range() == (first..Sequence(range.end));
        if whole { Ok(batch) } else { Err(self.lost()) }
    }

    /// Reads the first of the `wanted` pages with one call, as far as they are in one segment, are not
    /// cached, and fit in `room`. Returns the page after those.
    fn read_ahead(&self, wanted: Range<u64>, room: usize) -> Result<u64> {
        let stored_end = {
            let tail = self.log.tail.read();
            let next_segment = tail.segments.iter().find(|first| **first > wanted.start);
            let cached = tail.open.number() - tail.recent.len() as u64;
            next_segment.map_or(cached, |first| cached.min(*first))
        };
        // A page ends at the next one's offset, so a segment's last page is read by itself.
        let end = wanted.end.min(stored_end.saturating_sub(1)).min(wanted.start + PAGES_AT_ONCE);
        if end <= wanted.start {
            return Ok(wanted.start);
        }
        let Segment { first, pages, offsets } = &mut *self.segment_with(wanted.start)?;
        let entries = offsets.read_ahead(
            (wanted.start - *first) * OFFSET_BYTES as u64,
            (end - wanted.start + 1) as usize * OFFSET_BYTES,
        )?;
        let mut starts = entries.chunks(OFFSET_BYTES).map(|mut entry| entry.get_u64());
        let start = starts.next().ok_or_else(|| self.lost())?;
        let lengths =
            starts.map_while(|end| end.checked_sub(start).filter(|it| *it <= room as u64));
        let (count, length) = (1..).zip(lengths).last().unwrap_or_default();
        pages.read_ahead(start, length as usize)?;
        Ok(wanted.start + count)
    }

    fn segment_with(&self, page: u64) -> Result<RefMut<'_, Segment>> {
        let first = {
            let segments = &self.log.tail.read().segments;
            let begun = segments.partition_point(|&first| first <= page);
            segments[begun.checked_sub(1).ok_or_else(|| self.lost())?]
        };
        let mut last = self.segment.borrow_mut();
        let segment = match last.take() {
            Some(open) if open.first == first => open,
            _ => {
                let [pages, offsets] =
                    self.log.names(first).map(|name| self.log.volume.open(&name));
                Segment { first, pages: pages?, offsets: offsets? }
            }
        };
        Ok(RefMut::map(last, |last| last.insert(segment)))
    }

    fn page_header(&self, number: u64) -> Result<PageHeader> {
        let Segment { first, pages: file, offsets } = &*self.segment_with(number)?;
        // An offset needs no checksum: a wrong one leads to no valid frame, or to another page's.
        let mut entry = offsets.bytes((number - first) * OFFSET_BYTES as u64, OFFSET_BYTES)?;
        let (payload, bodies) = file.payload(entry.get_u64())?;
        let page_header = PageHeader::decode(file.clone(), payload, bodies)
            .map_err(|malformed| Error::corrupt(&file.name, malformed))?;
        if page_header.before.size() != number * MESSAGES {
            return Err(self.lost());
        }
        Ok(page_header)
    }

    /// The oldest chunk that ends after the page.
    fn chunk_file(&self, number: u64) -> Option<ChunkFile> {
        let archive = &self.log.tail.read().archive;
        archive.get(archive.partition_point(|file| file.pages.end <= number)).cloned()
    }

    pub(super) fn chunk(&self, file: &ChunkFile) -> Result<ArchiveChunk> {
        let volume = &self.log.volume;
        volume.open(&chunk_name(volume, self.log.lane, file))?.get(0)
    }

    fn find_archived(&self, number: u64, level: u8, index: u64) -> Result<Option<Digest>> {
        let Some(file) = self.chunk_file(number) else { return Ok(None) };
        let mut expanded = self.expanded.borrow_mut();
        let nodes = match expanded.entry(file.pages.start) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(self.chunk(&file)?.expand().ok_or_else(|| self.lost())?)
            }
        };
        Ok(nodes.node(level, index))
    }

    fn find(&self, level: u8, index: u64) -> Result<Option<Digest>> {
        let number = page::last_leaf(level, index) / MESSAGES;
        let nearest = self.nearest(number);
        if nearest.number() == number {
            return Ok(nearest.node(level, index));
        } else if let Some(peak) = nearest.before.node(level, index) {
            return Ok(Some(peak));
        } else if let Some(page) = self.rehashed.borrow().get(&number) {
            return Ok(page.node(level, index));
        }
        // From the pruned part, most proofs need only the frontier, which the oldest page stores.
        let oldest = self.log.oldest() / MESSAGES;
        if number < oldest {
            // A cached page may not be on disk, and its frontier was tried above.
            let on_disk =
                (oldest < nearest.number()).then(|| self.page_header(oldest)).transpose()?;
            return match on_disk.and_then(|page_header| page_header.before.node(level, index)) {
                None => self.find_archived(number, level, index),
                peak => Ok(peak),
            };
        }
        let page_header = self.page_header(number)?;
        if let Some(height) = level.checked_sub(LEVEL) {
            return Ok(page_header.upper_nodes.get(usize::from(height)).copied());
        }
        let mut page = Page::new(self.log.lane, page_header.before.clone());
        match page_header.index {
            Some(index) => page.append_leaves(index.leaves),
            None => page.append_leaves(self.bodies(&page_header, number * MESSAGES)?.leaf_hashes()),
        }
        Ok(self.rehashed.borrow_mut().entry(number).or_insert(page).node(level, index))
    }
}

impl Nodes for Reader<'_> {
    fn node(&self, level: u8, index: u64) -> Option<Digest> {
        self.find(level, index).map_err(|error| self.failure.set(Some(error))).ok()?
    }
}
