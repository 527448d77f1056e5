//! A write-ahead log that alternates between two preallocated segments of one file.
//!
//! A segment begins with a snapshot of its owner's whole state, and takes records until it is full.
//! The next snapshot then goes to the other segment, and the full one stays intact until that
//! snapshot is synced. An append costs one write and one sync, which touches no file metadata.
//! The file grows only if a snapshot is too large for a segment.
//!
//! A crash is assumed to damage nothing but the write in progress. A flipped bit in the newest
//! record looks like a crash before that record was written. Other damage is reported as a
//! [`Damage`] or by [`Wal::damaged_blocks`], and the owner decides whether to go on.

use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use tidewater_durable_file::HighWaterMark;

use crate::record::MARKER;
use crate::{Damage, Format, WalError};

/// The file of a log. It starts as [`Format::new_file`], and a crash may lose unsynced writes.
pub trait WalStorage {
    /// Reads the whole file.
    fn read(&mut self) -> io::Result<Vec<u8>>;
    /// Overwrites the bytes at `offset`.
    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()>;
    /// Returns once every earlier write would survive a power cut.
    fn sync(&mut self) -> io::Result<()>;
}

/// What a log held when it was opened.
#[derive(Debug)]
pub struct Contents {
    /// The payloads to replay: the newest intact snapshot, and the unbroken sequence after it.
    pub payloads: Vec<Bytes>,
    /// The payloads of all other intact records.
    pub unused: Vec<Bytes>,
    /// The length of the file.
    pub file_len: usize,
    /// A damaged header or a missing record. If there is one, `payloads` may be out of date.
    pub damage: Option<Damage>,
}

/// Proof that a payload has been synced. Only a [`Wal`] makes one.
#[derive(Debug)]
pub struct Durable(Bytes);

impl Durable {
    /// The payload that was appended.
    pub fn payload(&self) -> &Bytes {
        &self.0
    }
}

/// An open log. After an I/O error it must not be used again.
#[derive(Debug)]
pub struct Wal<S> {
    storage: S,
    format: Format,
    next_number: u64,
    /// The bytes from the newest snapshot to the newest record, which must not be overwritten.
    /// Like every offset here, they are counted from the end of the header.
    live: Range<usize>,
    /// Where the current segment ends.
    segment_end: usize,
    snapshots_per_segment: usize,
    has_header: bool,
    /// The length of the file's whole blocks after the header.
    allocated: usize,
    /// The offsets of the markers that were missing when the log was opened.
    unmarked: Vec<usize>,
    /// How many records had ever been written when the log was opened.
    opened_at: u64,
    high_water_mark: HighWaterMark,
}

impl<S: WalStorage> Wal<S> {
    /// Reads the log in `storage`, and makes what it has read durable. It changes no byte.
    pub fn open(mut storage: S, format: Format) -> Result<(Self, Contents), WalError> {
        let image = Bytes::from(storage.read()?);
        let version = format.version_of(&image);
        if let Some(found) = version.filter(|found| *found != format.version) {
            return Err(match (3..format.version).contains(&found) {
                true => WalError::NotUpgraded { found },
                false => WalError::UnknownVersion { found, expected: format.version },
            });
        }
        let segments = image.get(format.block_len..).unwrap_or_default();
        let mut records = format.scan(segments)?;

        let next_number = records.keys().next_back().map_or(0, |last| last.saturating_add(1));
        let snapshot = records.iter().rfind(|(_, it)| it.is_snapshot).map(|(number, _)| *number);
        let numbers = snapshot.map_or(0..0, |first| first..next_number);
        let live = Vec::from_iter(numbers.clone().map_while(|number| records.remove(&number)));
        let first_missing = numbers.start + live.len() as u64;
        let damage = match version {
            None => Some(Damage::Header),
            Some(_) if live.is_empty() || first_missing < next_number => {
                Some(Damage::Record(first_missing))
            }
            Some(_) => None,
        };
        let extent =
            live.first().zip(live.last()).map_or(0..0, |(a, b)| a.extent.start..b.extent.end);
        // Only the newest record, and the blocks by which the file grew for it, can be unconfirmed. A
        // killed process leaves them readable but not durable. So does a failed sync, after which Linux
        // takes their pages for clean, and no later sync writes them unless they are written again.
        let newest = live.last().map_or(0..0, |record| record.extent.clone());
        let grown = extent.end.max(2 * format.segment_len)..segments.len();
        for unconfirmed in [newest, grown].into_iter().filter(|range| !range.is_empty()) {
            storage.write(format.block_len + unconfirmed.start, &segments[unconfirmed])?;
        }
        storage.sync()?;
        let wal = Self {
            storage,
            format,
            next_number,
            // A record after a missing one would not be replayed, so a snapshot must come next.
            segment_end: match damage {
                Some(_) => extent.end,
                None => extent.end.next_multiple_of(format.segment_len),
            },
            snapshots_per_segment: 1,
            live: extent,
            has_header: version.is_some(),
            allocated: segments.len() - segments.len() % format.block_len,
            unmarked: format.missing_markers(segments),
            opened_at: next_number,
            high_water_mark: HighWaterMark::default(),
        };
        let payloads = live.into_iter().map(|record| record.payload).collect();
        let unused = records.into_values().map(|record| record.payload).collect();
        Ok((wal, Contents { payloads, unused, file_len: image.len(), damage }))
    }

    /// Makes each new segment at least `factor` times as long as its snapshot, so that snapshots stay
    /// a bounded part of what is written, however large they grow.
    pub fn with_snapshots_per_segment(self, factor: usize) -> Self {
        Self { snapshots_per_segment: factor.max(1), ..self }
    }

    /// Appends `payload` and syncs. If the segment is full, it writes `snapshot()` instead, which
    /// must return the whole state with `payload` applied.
    pub fn append(
        &mut self,
        payload: Bytes,
        snapshot: impl FnOnce() -> Bytes,
    ) -> io::Result<Durable> {
        let frame = self.format.frame(self.next_number, false, &payload);
        if self.live.end + frame.len() <= self.segment_end {
            self.write(&frame)?;
        } else {
            self.write_snapshot(&snapshot())?;
        }
        Ok(Durable(payload))
    }

    /// Begins a new segment with `snapshot`, and syncs.
    pub fn write_snapshot(&mut self, snapshot: &[u8]) -> io::Result<()> {
        if !std::mem::replace(&mut self.has_header, true) {
            self.storage.write(0, &self.format.header())?;
        }
        let frame = self.format.frame(self.next_number, true, snapshot);
        let len =
            (self.snapshots_per_segment * frame.len()).next_multiple_of(self.format.segment_len);
        // The new segment goes before the live records if it fits there, and otherwise after them.
        let after = self.live.end.next_multiple_of(self.format.segment_len);
        let start = if len <= self.live.start { 0 } else { after };
        (self.live, self.segment_end) = (start..start, start + len);
        // The file grows by marked blocks, so that no unused block looks damaged.
        if self.segment_end > self.allocated {
            let blank = self.format.blank(self.segment_end - self.allocated);
            self.storage.write(self.format.block_len + self.allocated, &blank)?;
            self.allocated = self.segment_end;
        }
        self.write(&frame)
    }

    fn write(&mut self, frame: &[u8]) -> io::Result<()> {
        self.high_water_mark.settle()?;
        self.storage.write(self.format.block_len + self.live.end, frame)?;
        self.storage.sync()?;
        self.live.end += frame.len();
        self.next_number += 1;
        self.high_water_mark.raise(self.next_number.into())
    }

    /// Whether the high-water mark at `path` shows that the log was opened without its newest records.
    pub fn was_rolled_back(&self, path: &Path) -> bool {
        !self.high_water_mark.is_kept() && u128::from(self.opened_at) < HighWaterMark::read(path)
    }

    /// Whether there is a high-water mark at `path`, at which the log ended when it was opened.
    pub fn ends_at_mark(&self, path: &Path) -> bool {
        HighWaterMark::is_end_of(HighWaterMark::read(path), self.opened_at.into())
    }

    /// Keeps a high-water mark at `path` from now on. It must lie outside the log's folder.
    pub fn keep_high_water_mark(&mut self, path: &Path) -> io::Result<()> {
        HighWaterMark::create(path, self.next_number.into()).map(|it| self.high_water_mark = it)
    }

    /// Like [`Self::keep_high_water_mark`], for a log that must [end at its mark](Self::ends_at_mark) after
    /// a power cut too. Each record then costs a second sync, which only the next record waits for.
    pub fn keep_durable_mark(&mut self, path: &Path) -> io::Result<()> {
        self.high_water_mark = HighWaterMark::create(path, self.next_number.into())?.durable()?;
        Ok(())
    }

    /// How many sectors were found zeroed or overwritten. They may have held the newest records.
    pub fn damaged_blocks(&self) -> usize {
        self.unmarked.len()
    }

    /// Restores the markers of the damaged sectors, so that they are reported only once.
    pub fn mark_damaged_blocks(&mut self) -> io::Result<()> {
        for offset in std::mem::take(&mut self.unmarked) {
            self.storage.write(self.format.block_len + offset, &MARKER)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
