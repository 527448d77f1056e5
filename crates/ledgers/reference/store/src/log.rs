//! Appends frames to a file, and finds where they end after a crash.
//!
//! A bad frame is a torn tail, and is cut, unless a later frame was written after it had been
//! synced: then it is corruption. So damage to the very last write cannot be told from a crash
//! during it, and leaves the store as a slightly old copy would.

use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::Encode;

use crate::frame::{Frames, OVERHEAD};
use crate::volume::Volume;
use crate::{Error, Result};

/// Ends the name of a file that is not complete. Such files are removed at the next start.
pub const DRAFT: &str = ".draft";

/// A buffer that grew beyond this is kept only while the writes stay large.
const KEPT_BUFFER: usize = 256 << 10;

/// About a millisecond of the disk's time.
const BURDEN: u64 = 256 << 10;

pub struct Log {
    pub frames: Frames,
    pending: Vec<u8>,
    written: u64,
    durable: u64,
    is_draft: bool,
}

impl Log {
    /// A new file, which appears under its name only with all that precedes its first sync.
    pub fn draft(volume: &Volume, name: &str) -> Result<Self> {
        let frames = volume.create(name, &format!("{name}{DRAFT}"))?;
        Ok(Self { is_draft: true, ..Self::at(frames, 0) })
    }

    /// Goes on with a file that is durable up to `end`.
    pub fn at(frames: Frames, end: u64) -> Self {
        Self { frames, pending: Vec::new(), written: end, durable: end, is_draft: false }
    }

    /// Goes on with a file that began as a draft, after showing each frame and its offset.
    pub fn recover(frames: Frames, visit: impl FnMut(u64, Bytes) -> Result<()>) -> Result<Self> {
        let (contents, end) = walk(&frames, visit)?;
        let vouches = |at: usize| {
            frames
                .header(at as u64, &contents[at..])
                .is_some_and(|later| later.durable > end as u64)
        };
        if end == 0 || (end..contents.len()).any(vouches) {
            return Err(frames.damaged(end as u64));
        }
        frames.cut(end as u64)?;
        Ok(Self::at(frames, end as u64))
    }

    /// Shows each frame of a file that was synced whole.
    pub fn replay(frames: &Frames, visit: impl FnMut(u64, Bytes) -> Result<()>) -> Result<()> {
        let (contents, end) = walk(frames, visit)?;
        if end == contents.len() && end > 0 { Ok(()) } else { Err(frames.damaged(end as u64)) }
    }

    /// Shows each intact frame of a damaged file, searching byte by byte for the next after a bad one.
    pub fn salvage(frames: &Frames, mut visit: impl FnMut(u64, Bytes)) -> Result<()> {
        let (contents, mut at) = (contents(frames)?, 0);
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

    /// Where the next frame will begin.
    pub fn end(&self) -> u64 {
        self.written + self.pending.len() as u64
    }

    /// Adds a frame, so far only in memory, and tells its offset.
    pub fn push(&mut self, value: &impl Encode) -> u64 {
        self.push_with(|payload| value.encode(payload))
    }

    pub fn push_with(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> u64 {
        let (offset, start) = (self.end(), self.pending.len());
        self.pending.extend_from_slice(&[0; OVERHEAD]);
        fill(&mut self.pending);
        self.frames.close(&mut self.pending[start..], offset, self.durable);
        offset
    }

    /// Hands the new frames to the operating system: readers can find them.
    pub fn flush(&mut self) -> Result<()> {
        if !self.pending.is_empty() {
            self.frames.write(self.written, &self.pending)?;
            self.written = self.end();
            self.pending.shrink_to(KEPT_BUFFER.max(4 * self.pending.len()));
            self.pending.clear();
        }
        Ok(())
    }

    /// Syncs a big file as it grows, so that no other writer queues behind all of it.
    pub fn sync_if_burdened(&mut self) -> Result<()> {
        if self.end() - self.durable >= BURDEN { self.sync_contents() } else { Ok(()) }
    }

    fn sync_contents(&mut self) -> Result<()> {
        self.flush()?;
        if self.durable < self.written {
            self.frames.sync()?;
            self.durable = self.written;
        }
        Ok(())
    }

    /// Makes all frames durable, under the file's own name.
    pub fn sync(&mut self) -> Result<()> {
        self.sync_contents()?;
        if std::mem::take(&mut self.is_draft) {
            let Frames { volume, name, .. } = &self.frames;
            volume.change(name, |disk| disk.rename(&format!("{name}{DRAFT}"), name))?;
            volume.sync()?;
        }
        Ok(())
    }
}

/// The file's contents, and the offset of the first thing in them that is not a frame.
fn walk(
    frames: &Frames,
    mut visit: impl FnMut(u64, Bytes) -> Result<()>,
) -> Result<(Bytes, usize)> {
    let (contents, mut at) = (contents(frames)?, 0);
    while let Some(payload) = payload_at(frames, &contents, at) {
        visit(at as u64, contents.slice(payload.clone()))?;
        at = payload.end;
    }
    Ok((contents, at))
}

fn contents(frames: &Frames) -> Result<Bytes> {
    let size = usize::try_from(frames.size()?);
    frames.bytes(0, size.map_err(|huge| Error::corrupt(&frames.name, huge))?)
}

/// Where the payload lies, if an intact frame begins at `at`.
fn payload_at(frames: &Frames, contents: &[u8], at: usize) -> Option<Range<usize>> {
    let header = frames.header(at as u64, &contents[at..])?;
    let payload = at + OVERHEAD..at + OVERHEAD + header.length;
    header.matches(contents.get(payload.clone())?).then_some(payload)
}
