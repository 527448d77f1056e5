//! Opens a store after a crash or damage, and replaces one by a copy.
//!
//! A damaged index is built again from the log. A damaged log is replaced with its whole store, by a copy
//! of the index. Nothing is deleted before its replacement is known to be whole, and a crash at any point
//! leaves what the next start can go on from.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_net::durable_file;

use super::alarm::{self, INDEX_DAMAGED, LOG_DAMAGED};
use super::log::{self, Log, Segment};
use super::{Batch, Engine, Index, Space, StoreError, frame, index};

/// The version of the store's files, and of what they hold.
const VERSION: u64 = 2;
/// The most bytes of commits that it takes to close a segment. A start replays at most three such into memory.
const SEGMENT_BYTES: usize = 32 << 20;

/// An archive's `data`, which is locked. It has the folder `store`, and during a copy `store.new`.
#[derive(Clone)]
pub struct Folder {
    pub store: PathBuf,
    pub(super) segment_bytes: usize,
    /// The room that a copy leaves on the disk.
    min_free_bytes: u64,
    _lock: Arc<File>,
}

impl Folder {
    pub fn lock(data: &Path, min_free_bytes: u64) -> Result<Self, StoreError> {
        let lock = File::open(data).map_err(StoreError::at(data))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::InUse(data.into()),
            TryLockError::Error(error) => StoreError::File(data.into(), error),
        })?;
        let folder = Self {
            store: data.join("store"),
            segment_bytes: SEGMENT_BYTES,
            min_free_bytes,
            _lock: lock.into(),
        };
        folder.finish_replacing().map_err(StoreError::at(data))?;
        Ok(folder)
    }

    /// Opens or creates the store, and repairs the damage that is known.
    pub fn open(self) -> Result<Engine, StoreError> {
        let (engine, is_log_whole) = self.clone().recover()?;
        if is_log_whole {
            return Ok(engine);
        }
        if let Err(error) = self.check_room(&self.store.join(index::FOLDER)) {
            tracing::error!(%error, "the archive's log is damaged, so it runs on one copy until a later start");
            return Ok(engine);
        }
        tracing::warn!("the archive's log is damaged, so it is written again from the index");
        self.replace(move |new| copy(&engine, new))?;
        Ok(self.recover()?.0)
    }

    /// Fails unless the disk has room for a new store, which has what the folder `source` holds twice.
    pub fn check_room(&self, source: &Path) -> Result<(), StoreError> {
        let needed = 2 * bytes_in(source).map_err(StoreError::at(source))?;
        let disk = rustix::fs::statvfs(source).map_err(|it| StoreError::at(source)(it.into()))?;
        let spare = (disk.f_bavail * disk.f_frsize).saturating_sub(self.min_free_bytes);
        if spare < needed { Err(StoreError::NoRoom(needed)) } else { Ok(()) }
    }

    /// Replaces the store by a new one, once `fill` has filled that.
    pub fn replace<E: From<StoreError>>(
        &self,
        fill: impl FnOnce(&Engine) -> Result<(), E>,
    ) -> Result<(), E> {
        let new = Self { store: self.store.with_extension("new"), ..self.clone() };
        let filled = fill(&new.recover()?.0);
        let moved = match filled {
            Ok(()) => durable_file::rename(&self.store, &self.store.with_extension("old")),
            Err(_) => Ok(()),
        };
        moved.and_then(|()| self.finish_replacing()).map_err(StoreError::at(&self.store))?;
        filled
    }

    /// `store.new` is whole if `store` has made way for it, and is otherwise dropped.
    fn finish_replacing(&self) -> io::Result<()> {
        let [new, old] = ["new", "old"].map(|it| self.store.with_extension(it));
        if !self.store.try_exists()? && old.try_exists()? && new.try_exists()? {
            durable_file::rename(&new, &self.store)?;
        }
        if !self.store.try_exists()? && old.try_exists()? {
            durable_file::rename(&old, &self.store)?;
        }
        durable_file::create_folder(&self.store)?;
        [new, old].iter().try_for_each(|it| match fs::remove_dir_all(it) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        })
    }

    /// Returns the store with all its commits, and whether its log is whole as far as is known.
    fn recover(self) -> Result<(Engine, bool), StoreError> {
        let store = &self.store;
        check_version(store)?;
        let last = log::prepare(store)?;
        let (index, may_be_whole) = open_index(store, last)?;
        let flushed = index.flushed();
        let log = self.replay(&index, last).inspect_err(|it| alarm::mark(store, it))?;
        let has_files = (1..=flushed).all(|it| log::paths(store, it)[0].exists());
        let is_whole = may_be_whole && has_files && !store.join(LOG_DAMAGED).exists();
        Ok((Engine::start(self, log, index, is_whole)?, is_whole))
    }

    /// Gives `index` the segments that it lacks, of which `last` is the last with a file.
    fn replay(&self, index: &Index, last: u64) -> Result<Log, StoreError> {
        let (store, mut number) = (&self.store, index.flushed());
        log::remove_copy(store, number)?;
        loop {
            number += 1;
            let segment = Segment::read(store, number)?;
            if !segment.is_closed && number < last {
                return Err(StoreError::BothDamaged(number));
            }
            if !segment.is_closed {
                return Log::resume(store, &segment, self.segment_bytes, |it| index.apply(it));
            }
            if log::paths(store, number)[1].exists() {
                segment.rewrite(store)?;
            }
            segment.replay(|it| index.apply(it))?;
            index.seal();
            index.flush(number)?;
            tracing::info!(number, of = last, "replayed a segment of the archive's log");
        }
    }
}

/// The room that the files below `folder` take. A compaction may remove one meanwhile.
fn bytes_in(folder: &Path) -> io::Result<u64> {
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => bytes_in(&entry.path()),
        it => Ok(it.map_or(0, |it| it.blocks() * 512)),
    };
    fs::read_dir(folder)?.map(|it| bytes(it?)).sum()
}

fn check_version(store: &Path) -> Result<(), StoreError> {
    let path = store.join("version");
    match frame::read_number(&path)? {
        Some(VERSION) => Ok(()),
        Some(other) => Err(StoreError::UnknownVersion(other)),
        None => {
            durable_file::create_folder(store).map_err(StoreError::at(store))?;
            frame::write_number(&path, VERSION)
        }
    }
}

/// Opens the index, or else an empty one if the log up to segment `last` can fill that. The flag is
/// false if the log was found to be damaged.
fn open_index(store: &Path, last: u64) -> Result<(Index, bool), StoreError> {
    let suspect = match Index::open(store) {
        Ok(index) if !store.join(INDEX_DAMAGED).exists() => return Ok((index, true)),
        Ok(index) => Some(index),
        Err(StoreError::IndexDamaged(_)) => None,
        Err(error) => return Err(error),
    };
    for number in 1..last {
        if !Segment::read(store, number)?.is_closed {
            // A passing error of the disk may have marked the index. Copying it will show.
            return Ok((suspect.ok_or(StoreError::BothDamaged(number))?, false));
        }
    }
    if last > 0 {
        tracing::warn!("the archive's index is damaged, so it is built again from the log");
    }
    drop(suspect);
    Ok((Index::create(store)?, true))
}

fn copy(from: &Engine, to: &Engine) -> Result<(), StoreError> {
    let (snapshot, mut batch) = (from.snapshot(), Batch::default());
    for space in Space::ALL {
        for pair in snapshot.prefix(space, b"") {
            let (key, value) = pair?;
            batch.insert(space, key, value);
            to.commit_if_large(&mut batch)?;
        }
    }
    to.commit(&batch)
}
