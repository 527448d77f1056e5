//! Appending to a journal.
//!
//! No byte is ever changed. After a torn write, damage or a gap, the next step begins a
//! new segment. A lock on the folder excludes a second writer, and the owner's replay.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_net::durable_file;
use tidewater_protocol::Digest;

use super::catalog::{Catalog, is_empty, segment_path};
use super::frames::Frame;
use super::segment::{Encoder, Entry, Head};
use crate::AgentError;

/// A segment takes no further step once it has this many bytes.
const SEGMENT_BYTES: u64 = 16 << 20;
const LEASE_LOCK: &str = "lease-lock";

/// A journal's newest step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub step: u64,
    /// The digest of its header.
    pub digest: Digest,
}

/// An agent's journal. It remembers where it ends, so that taking the lock again is cheap.
pub struct Journal {
    folder: PathBuf,
    ledger: Digest,
    pub(super) segment_bytes: u64,
    /// How many bytes of the newest steps to keep. Without it, only the owner prunes.
    pub keep_bytes: Option<u64>,
    /// No segment before this one takes another step. It is raised past a damaged one, which the owner
    /// can then prune.
    pub first_open: Arc<AtomicU64>,
    next_number: u64,
    newest: Option<Newest>,
}

/// The segment with the newest step.
struct Newest {
    number: u64,
    file: File,
    bytes: u64,
    tip: Tip,
    encoder: Encoder,
    /// Whether it is the last file, and ends with an intact step.
    is_open: bool,
}

/// A journal whose lock is held.
pub struct Writer<'a> {
    journal: &'a mut Journal,
    _lock: File,
}

/// Takes the lock of the journal in `folder` until the result is dropped, or fails at once.
pub fn lock(folder: &Path) -> Result<File, AgentError> {
    if !folder.exists() {
        durable_file::create_private_folder(folder).map_err(AgentError::file(folder))?;
    }
    try_lock(folder, "lock")
}

/// Takes the lock under which an agent looks at the journal's [`lock`] and then takes the store's lease. A
/// replay waits for it once, so that no agent which looked earlier takes the lease from it.
/// Only an agent makes the file, since a replay may run as another user.
pub fn lock_lease(folder: &Path) -> Result<Option<File>, AgentError> {
    folder.join(LEASE_LOCK).exists().then(|| try_lock(folder, LEASE_LOCK)).transpose()
}

fn try_lock(folder: &Path, name: &str) -> Result<File, AgentError> {
    let file = File::create(folder.join(name)).map_err(AgentError::file(folder))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(AgentError::JournalInUse(folder.into())),
        Err(TryLockError::Error(error)) => Err(AgentError::File(folder.into(), error)),
    }
}

impl Journal {
    /// The journal in `folder` of the ledger whose genesis has this digest.
    pub fn new(folder: PathBuf, ledger: Digest) -> Self {
        let (keep_bytes, first_open, next_number, newest) = Default::default();
        let segment_bytes = SEGMENT_BYTES;
        Self { folder, ledger, segment_bytes, keep_bytes, first_open, next_number, newest }
    }

    /// Returns the newest step, and fails while another holds the lock. It creates no folder, since an
    /// agent that refuses its store must leave its files as they were.
    pub fn read_tip(&mut self) -> Result<Option<Tip>, AgentError> {
        if self.folder.exists() { Ok(self.lock()?.tip()) } else { Ok(None) }
    }

    /// See [`lock_lease`]. Like [`Self::read_tip`], it creates no folder.
    pub fn lock_lease(&self) -> Result<Option<File>, AgentError> {
        self.folder.exists().then(|| try_lock(&self.folder, LEASE_LOCK)).transpose()
    }

    /// Takes the lock, and finds the journal's end.
    pub fn lock(&mut self) -> Result<Writer<'_>, AgentError> {
        let lock = lock(&self.folder)?;
        let size =
            |number| fs::metadata(segment_path(&self.folder, number)).map(|it| it.len()).ok();
        let is_unchanged = self.newest.as_ref().is_some_and(|it| size(it.number) == Some(it.bytes))
            && size(self.next_number).is_none();
        if !is_unchanged {
            self.find_end()?;
        }
        Ok(Writer { journal: self, _lock: lock })
    }

    fn find_end(&mut self) -> Result<(), AgentError> {
        let catalog = Catalog::read_heads(&self.folder)?;
        catalog.require_ledger(self.ledger)?;
        (self.next_number, self.newest) = (catalog.next_number, None);
        for segment in catalog.segments.into_iter().rev() {
            let mut frames = segment.frames()?;
            let Some(Frame { step, digest, .. }) = frames.by_ref().last() else { continue };
            // A process that was killed may have left its last steps readable, and not yet durable. So does a
            // failed sync, after which no later one writes their pages unless they are written again.
            let reopen = || {
                File::options()
                    .write(true)
                    .open(&segment.path)?
                    .write_all(&fs::read(&segment.path)?)?;
                let file = File::options().append(true).open(&segment.path)?;
                file.sync_data().and_then(|()| durable_file::sync_name(&segment.path))?;
                Ok(file)
            };
            self.newest = Some(Newest {
                number: segment.number,
                file: reopen().map_err(AgentError::file(&segment.path))?,
                bytes: segment.bytes,
                tip: Tip { step, digest },
                encoder: Encoder::default(),
                is_open: frames.is_whole() && segment.number + 1 == self.next_number,
            });
            break;
        }
        Ok(())
    }

    fn write(&mut self, entry: &Entry) -> io::Result<()> {
        let parent = Tip { step: entry.step - 1, digest: entry.input.parent };
        let tip = Tip { step: entry.step, digest: entry.digest };
        if let Some(newest) = &mut self.newest
            && newest.is_open
            && newest.tip == parent
            && newest.bytes < self.segment_bytes
            && newest.number >= self.first_open.load(Ordering::Relaxed)
            // A step must not go to a file that somebody has deleted or cut short.
            && newest.file.metadata().is_ok_and(|it| it.nlink() > 0 && it.len() == newest.bytes)
        {
            let frame = newest.encoder.frame(entry);
            (newest.bytes, newest.tip) = (newest.bytes + frame.len() as u64, tip);
            return newest.file.write_all(&frame);
        }
        // The new head says where the previous segment ends, which must be true after a power cut.
        self.sync()?;
        // A journal whose every segment was deleted begins anew, or it would look pruned.
        if is_empty(&self.folder)? {
            (self.newest, self.next_number) = (None, 0);
        }
        let previous = self.newest.as_ref().map(|it| (it.number, it.tip.step + 1));
        let head =
            Head { ledger: self.ledger, first: entry.step, time_ms: entry.input.time_ms, previous };
        let (number, mut encoder) = (self.next_number, Encoder::default());
        let (path, start) =
            (segment_path(&self.folder, number), [head.to_start(), encoder.frame(entry)].concat());
        let mut file = File::options().append(true).create_new(true).mode(0o600).open(&path)?;
        file.write_all(&start)?;
        durable_file::sync_name(&path)?;
        let bytes = start.len() as u64;
        self.newest = Some(Newest { number, file, bytes, tip, encoder, is_open: true });
        self.next_number += 1;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.newest.as_ref().map_or(Ok(()), |it| it.file.sync_data())
    }
}

impl Writer<'_> {
    pub fn tip(&self) -> Option<Tip> {
        self.journal.newest.as_ref().map(|it| it.tip)
    }

    /// Appends steps, and returns once they are durable.
    pub fn append(&mut self, entries: &[Entry]) -> Result<(), AgentError> {
        let (number, journal) = (self.journal.next_number, &mut *self.journal);
        let written = entries.iter().try_for_each(|it| journal.write(it));
        if let Err(error) = written.and_then(|()| journal.sync()) {
            journal.newest = None;
            return Err(AgentError::File(journal.folder.clone(), error));
        }
        let Some(keep_bytes) = journal.keep_bytes.filter(|_| journal.next_number > number) else {
            return Ok(());
        };
        let mut catalog = Catalog::read_heads(&journal.folder)?;
        let mut left = catalog.bytes();
        catalog.prune(|oldest| {
            left -= oldest.bytes;
            left >= keep_bytes
        })
    }
}
