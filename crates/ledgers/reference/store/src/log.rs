//! An append-only log of frames, with crash recovery.
//!
//! An invalid frame is treated as a torn tail and truncated, unless a later frame shows that it had
//! been synced, in which case it is corruption. Damage to the very last write cannot be
//! distinguished from a crash during that write, and leaves the store like a slightly old backup.

use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::{Encode, Gap};

use crate::frame::{FrameFile, OVERHEAD};
use crate::volume::Volume;
use crate::{Error, Result};

/// The suffix of an incomplete file. Such files are removed at the next start.
pub const TEMP_SUFFIX: &str = ".draft";

/// The write buffer shrinks back to this size when writes become small again.
const RETAINED_BUFFER_BYTES: usize = 256 << 10;

/// The unsynced bytes after which a large file is synced: about a millisecond of disk time.
const SYNC_BYTES: u64 = 256 << 10;

pub struct Log {
    pub frames: FrameFile,
    pending: Vec<u8>,
    /// The bytes that belong into `pending`, and are written from their own buffers.
    gaps: Vec<Gap>,
    written: u64,
    durable: u64,
    is_temporary: bool,
}

impl Log {
    /// Creates a file under a temporary name. The first sync renames it to `name`.
    pub fn create(volume: &Volume, name: &str) -> Result<Self> {
        let frames = volume.create(name, &format!("{name}{TEMP_SUFFIX}"))?;
        Ok(Self { is_temporary: true, ..Self::at(frames, 0) })
    }

    /// Continues a file that is durable up to `end`.
    pub fn at(frames: FrameFile, end: u64) -> Self {
        let (pending, gaps) = Default::default();
        Self { frames, pending, gaps, written: end, durable: end, is_temporary: false }
    }

    /// Recovers a log after a crash: visits each frame with its offset, truncates a torn tail, and makes
    /// the rest durable.
    pub fn recover(
        frames: FrameFile,
        mut visit: impl FnMut(u64, Bytes) -> Result<()>,
    ) -> Result<Self> {
        let mut last = 0;
        let (contents, end) = walk(&frames, |offset, payload| {
            last = offset;
            visit(offset, payload)
        })?;
        let proves_synced = |at: usize| {
            frames
                .header(at as u64, &contents[at..])
                .is_some_and(|later| later.durable > end as u64)
        };
        if end == 0 || (end..contents.len()).any(proves_synced) {
            return Err(frames.damaged(end as u64));
        }
        // After a failed sync Linux keeps the pages readable and takes them for clean, so no later sync
        // writes them. Whatever no frame shows to have been synced is therefore written again.
        let confirmed = frames.header(last, &contents[last as usize..]).map_or(0, |it| it.durable);
        frames.write(confirmed, &contents[confirmed as usize..end])?;
        frames.truncate_and_sync(end as u64)?;
        Ok(Self::at(frames, end as u64))
    }

    /// Visits each frame of a file that was completely synced. Any invalid frame is corruption.
    pub fn replay(frames: &FrameFile, visit: impl FnMut(u64, Bytes) -> Result<()>) -> Result<()> {
        let (contents, end) = walk(frames, visit)?;
        if end == contents.len() && end > 0 { Ok(()) } else { Err(frames.damaged(end as u64)) }
    }

    /// Visits each intact frame of a damaged file, searching byte by byte after an invalid one.
    pub fn salvage(frames: &FrameFile, mut visit: impl FnMut(u64, Bytes)) -> Result<()> {
        let (contents, mut at) = (readable_contents(frames)?, 0);
        while at < contents.len() {
            match payload_at(frames, &contents, at) {
                Some(payload) => {
                    visit(at as u64, contents.slice(payload.clone()));
                    at = payload.end;
                }
                None => at += 1,
            }
        }
        Ok(())
    }

    /// The offset of the next frame.
    pub fn end(&self) -> u64 {
        let in_gaps: usize = self.gaps.iter().map(|gap| gap.bytes.len()).sum();
        self.written + (self.pending.len() + in_gaps) as u64
    }

    /// Buffers a frame in memory, and returns its offset.
    pub fn push(&mut self, value: &impl Encode) -> u64 {
        self.push_with(|payload| value.encode(payload))
    }

    pub fn push_with(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> u64 {
        self.push_with_gaps(|payload, _| fill(payload))
    }

    /// Like [`Self::push_with`], for a payload with gaps, whose bytes are not copied.
    pub fn push_with_gaps(&mut self, fill: impl FnOnce(&mut Vec<u8>, &mut Vec<Gap>)) -> u64 {
        let (offset, start, first_gap) = (self.end(), self.pending.len(), self.gaps.len());
        self.pending.extend_from_slice(&[0; OVERHEAD]);
        fill(&mut self.pending, &mut self.gaps);
        let payload = parts(&self.pending, start + OVERHEAD, &self.gaps[first_gap..]);
        let header = self.frames.header_for(payload, offset, self.durable);
        self.pending[start..start + OVERHEAD].copy_from_slice(&header);
        offset
    }

    /// Writes the buffered frames without syncing them, which makes them visible to readers.
    pub fn flush(&mut self) -> Result<()> {
        if !self.pending.is_empty() {
            let parts = Vec::from_iter(parts(&self.pending, 0, &self.gaps));
            self.frames.write_parts(self.written, &parts)?;
            self.written = self.end();
            self.pending.shrink_to(RETAINED_BUFFER_BYTES.max(4 * self.pending.len()));
            self.pending.clear();
            self.gaps.clear();
        }
        Ok(())
    }

    /// Syncs a large file in steps as it grows, so that no other writer waits for all of it.
    pub fn sync_if_large(&mut self) -> Result<()> {
        if self.end() - self.durable >= SYNC_BYTES { self.sync_contents() } else { Ok(()) }
    }

    fn sync_contents(&mut self) -> Result<()> {
        self.flush()?;
        if self.durable < self.written {
            self.frames.sync()?;
            self.durable = self.written;
        }
        Ok(())
    }

    /// Makes all frames durable, and gives a new file its final name.
    pub fn sync(&mut self) -> Result<()> {
        self.sync_contents()?;
        if std::mem::take(&mut self.is_temporary) {
            let FrameFile { volume, name, .. } = &self.frames;
            volume.change(name, |disk| disk.rename(&format!("{name}{TEMP_SUFFIX}"), name))?;
            volume.sync()?;
        }
        Ok(())
    }
}

/// The parts of `buffer` from index `start` on, with the bytes of `gaps` between them.
fn parts<'a>(buffer: &'a [u8], start: usize, gaps: &'a [Gap]) -> impl Iterator<Item = &'a [u8]> {
    let starts = std::iter::once(start).chain(gaps.iter().map(|gap| gap.position));
    let around =
        gaps.iter().zip(starts).flat_map(|(gap, at)| [&buffer[at..gap.position], &gap.bytes[..]]);
    around.chain([&buffer[gaps.last().map_or(start, |gap| gap.position)..]])
}

/// Visits the valid frames, and returns the file's contents and the offset at which those frames
/// end.
fn walk(
    frames: &FrameFile,
    mut visit: impl FnMut(u64, Bytes) -> Result<()>,
) -> Result<(Bytes, usize)> {
    let (contents, mut at) = (contents(frames)?, 0);
    while let Some(payload) = payload_at(frames, &contents, at) {
        visit(at as u64, contents.slice(payload.clone()))?;
        at = payload.end;
    }
    Ok((contents, at))
}

fn contents(frames: &FrameFile) -> Result<Bytes> {
    let size = usize::try_from(frames.size()?);
    frames.bytes(0, size.map_err(|huge| Error::corrupt(&frames.name, huge))?)
}

/// A file's contents, with zeros in place of each sector that cannot be read.
fn readable_contents(frames: &FrameFile) -> Result<Bytes> {
    const SECTOR: usize = 512;
    match contents(frames) {
        Err(error) if error.is_corruption() => {}
        whole => return whole,
    }
    let mut contents = vec![0; frames.size()? as usize];
    for (offset, sector) in (0..).step_by(SECTOR).zip(contents.chunks_mut(SECTOR)) {
        match frames.bytes(offset, sector.len()) {
            Ok(bytes) => sector.copy_from_slice(&bytes),
            Err(error) if error.is_corruption() => {}
            Err(error) => return Err(error),
        }
    }
    Ok(contents.into())
}

/// The range of the payload, if an intact frame begins at `at`.
fn payload_at(frames: &FrameFile, contents: &[u8], at: usize) -> Option<Range<usize>> {
    let header = frames.header(at as u64, &contents[at..])?;
    let payload = at + OVERHEAD..at + OVERHEAD + header.length;
    header.matches(contents.get(payload.clone())?).then_some(payload)
}
