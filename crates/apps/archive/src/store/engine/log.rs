//! The log of all commits.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `log/N` | Segment N, from 1 on: a frame for each commit, compressed by zstd. An empty frame closes it. |
//! | `tail/N` | The same bytes, until the index has that segment on disk. |
//! | `tail/unsynced` | The changes since the last commit that were made without a sync. |
//!
//! Only the first is synced at a commit. The second serves after damage, and not after a power cut.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidewater_net::durable_file;

use super::frame::{self, HEADER_BYTES, Place};
use super::{Batch, Space, StoreError};

const FOLDERS: [&str; 2] = ["log", "tail"];
const UNSYNCED: &str = "tail/unsynced";

/// The two files of segment `number`.
pub fn paths(store: &Path, number: u64) -> [PathBuf; 2] {
    FOLDERS.map(|it| store.join(format!("{it}/{number:010}")))
}

/// Makes the log's folders. Returns the number of the last segment that has a file, or 0.
pub fn prepare(store: &Path) -> Result<u64, StoreError> {
    let mut last = 0;
    for folder in FOLDERS.map(|it| store.join(it)) {
        let entries = durable_file::create_folder(&folder).and_then(|()| fs::read_dir(&folder));
        for entry in entries.map_err(StoreError::at(&folder))? {
            let name = entry.map_err(StoreError::at(&folder))?.file_name();
            last = name.to_string_lossy().parse().unwrap_or(0).max(last);
        }
    }
    Ok(last)
}

/// Removes the second file of a segment that the index has on disk.
pub fn remove_copy(store: &Path, number: u64) -> Result<(), StoreError> {
    let [_, copy] = paths(store, number);
    match fs::remove_file(&copy) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(StoreError::File(copy, error)),
        _ => Ok(()),
    }
}

/// A segment's frames, up to the first that neither of its files has intact.
pub struct Segment {
    number: u64,
    frames: Vec<u8>,
    pub is_closed: bool,
}

impl Segment {
    pub fn read(store: &Path, number: u64) -> Result<Self, StoreError> {
        let [first, second] = paths(store, number).map(|it| frame::read(&it));
        let (files, mut segment) = ([first?, second?], Self::empty(number));
        while !segment.is_closed {
            let (place, start) = (segment.end(), segment.frames.len());
            let intact = files.iter().find_map(|file| {
                let length = place.payload(file.get(start..)?)?.len();
                Some(&file[start..start + HEADER_BYTES + length])
            });
            let Some(frame) = intact else { break };
            segment.frames.extend(frame);
            segment.is_closed = frame.len() == HEADER_BYTES;
        }
        if !files[0].starts_with(&segment.frames) {
            tracing::warn!(number, "a segment of the log is damaged, and its second file serves");
        }
        Ok(segment)
    }

    fn empty(number: u64) -> Self {
        Self { number, frames: Vec::new(), is_closed: false }
    }

    fn end(&self) -> Place {
        Place { segment: self.number, offset: self.frames.len() }
    }

    /// Passes each commit to `apply`, and returns the bytes of all.
    pub fn replay(&self, mut apply: impl FnMut(&Batch)) -> Result<usize, StoreError> {
        let (mut place, mut bytes) = (Place { segment: self.number, offset: 0 }, 0);
        while let Some(payload @ [_, ..]) = place.payload(&self.frames[place.offset..]) {
            let batch = zstd::decode_all(payload).ok().and_then(Batch::parse);
            let batch = batch.ok_or(StoreError::BothDamaged(self.number))?;
            apply(&batch);
            bytes += batch.as_bytes().len();
            place.offset += HEADER_BYTES + payload.len();
        }
        Ok(bytes)
    }

    /// Writes both files again. That drops a torn commit, mends damage, and makes durable what a failed
    /// sync has left in the page cache alone, where no later sync would reach it. It writes in place, so
    /// that it needs no room, and the bytes of an intact frame do not change.
    pub fn rewrite(&self, store: &Path) -> Result<[File; 2], StoreError> {
        let rewrite = |path: &Path| -> io::Result<File> {
            let mut file = open(path)?;
            // The kernel would cache one large write as large folios, and sync a whole one for each commit.
            self.frames.chunks(4096).try_for_each(|page| file.write_all(page))?;
            file.set_len(self.frames.len() as u64)?;
            file.sync_all()?;
            durable_file::sync_name(path).map(|()| file)
        };
        let [first, second] = paths(store, self.number);
        Ok([
            rewrite(&first).map_err(StoreError::at(&first))?,
            rewrite(&second).map_err(StoreError::at(&second))?,
        ])
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(path)
}

/// The open end of the log.
pub struct Log {
    store: PathBuf,
    files: [File; 2],
    end: Place,
    /// The bytes of the segment's changes, unsynced ones too, and how many close it.
    bytes: usize,
    segment_bytes: usize,
    unsynced_file: File,
    unsynced: BTreeMap<(Space, Vec<u8>), Option<Vec<u8>>>,
}

impl Log {
    /// Goes on with the `last` segment. Passes its commits to `apply`, and then its unsynced changes.
    pub fn resume(
        store: &Path,
        last: &Segment,
        segment_bytes: usize,
        mut apply: impl FnMut(&Batch),
    ) -> Result<Self, StoreError> {
        let (path, end) = (store.join(UNSYNCED), last.end());
        let noted = end.payload(&frame::read(&path)?).and_then(|it| Batch::parse(it.into()));
        let mut log = Self {
            store: store.into(),
            files: last.rewrite(store)?,
            end,
            bytes: last.replay(&mut apply)?,
            segment_bytes,
            unsynced_file: open(&path).map_err(StoreError::at(&path))?,
            unsynced: BTreeMap::new(),
        };
        if let Some(noted) = noted {
            log.note(&noted)?;
            apply(&noted);
        }
        Ok(log)
    }

    /// Durably appends the unsynced changes and `batch`, as one commit.
    pub fn append(&mut self, batch: &Batch) -> Result<(), StoreError> {
        let commit = [self.unsynced_batch().as_bytes(), batch.as_bytes()].concat();
        let payload = zstd::bulk::compress(&commit, 1).map_err(StoreError::at(&self.store))?;
        self.append_frame(&payload)?;
        self.bytes += commit.len();
        self.unsynced.clear();
        Ok(())
    }

    /// Adds `batch` to the unsynced changes. Their frame is valid only while the log ends where it does now.
    pub fn note(&mut self, batch: &Batch) -> Result<(), StoreError> {
        for (space, key, value) in batch.changes() {
            self.unsynced.insert((space, key.into()), value.map(Vec::from));
        }
        // The index keeps each value that a key has had, until a flush.
        self.bytes += batch.as_bytes().len();
        let frame = self.end.frame(self.unsynced_batch().as_bytes());
        let written = self.unsynced_file.write_all_at(&frame, 0);
        written.map_err(|error| StoreError::File(self.store.join(UNSYNCED), error))
    }

    /// Begins the next segment if this one is full, and then returns this one's number.
    pub fn close_if_full(&mut self) -> Result<Option<u64>, StoreError> {
        // The first segments double in size, so that a small archive is flushed and scrubbed too.
        if self.bytes < self.segment_bytes.min(32 << 10 << self.end.segment.min(10)) {
            return Ok(None);
        }
        if !self.unsynced.is_empty() {
            self.append(&Batch::default())?;
        }
        self.append_frame(&[])?;
        let (closed, next) = (self.end.segment, Segment::empty(self.end.segment + 1));
        (self.files, self.end, self.bytes) = (next.rewrite(&self.store)?, next.end(), 0);
        Ok(Some(closed))
    }

    fn unsynced_batch(&self) -> Batch {
        let mut batch = Batch::default();
        self.unsynced
            .iter()
            .for_each(|((space, key), it)| batch.push((*space, key, it.as_deref())));
        batch
    }

    fn append_frame(&mut self, payload: &[u8]) -> Result<(), StoreError> {
        let (frame, offset) = (self.end.frame(payload), self.end.offset as u64);
        let [first, second] = &self.files;
        let write = || -> io::Result<()> {
            first.write_all_at(&frame, offset)?;
            first.sync_data()?;
            second.write_all_at(&frame, offset)
        };
        write().map_err(StoreError::at(&self.store))?;
        self.end.offset += frame.len();
        Ok(())
    }
}
