//! [`HighWaterMark`]: how far a log has been synced, recorded outside that log.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Mutex, PoisonError};

/// A file that holds the position of a log's last sync. A log that ends before it has been replaced
/// by an older copy, which a [seal](crate::seal) misses if the copy is very recent or was never sealed.
///
/// The mark is written after the log's sync. A power cut can lower it, which raises no false alarm.
/// Only a [durable](Self::durable) mark also shows that a copy [is whole](Self::is_end_of).
#[derive(Debug, Default)]
pub struct HighWaterMark {
    file: Option<File>,
    syncer: Option<Syncer>,
}

/// A thread that syncs a mark while the log's owner works on its next record.
#[derive(Debug)]
struct Syncer {
    requests: SyncSender<()>,
    /// The lock is never taken. It lets threads share a log.
    results: Mutex<Receiver<io::Result<()>>>,
    is_busy: bool,
}

impl HighWaterMark {
    /// Whether a log whose last record is at `end` is all that was written beside this `mark`. A crash may
    /// fall between a record and its mark. A log that ends any later is from another time than the mark.
    pub fn is_end_of(mark: u128, end: u128) -> bool {
        mark > 0 && matches!(end.checked_sub(mark), Some(0 | 1))
    }

    /// The position at `path`, or 0 if the file is missing or damaged.
    pub fn read(path: &Path) -> u128 {
        let bytes = fs::read(path).unwrap_or_default();
        let position = bytes.first_chunk().map(|it| u128::from_be_bytes(*it));
        position.filter(|it| encode(*it) == bytes).unwrap_or(0)
    }

    /// Durably begins a mark at `position`. On a read-only file system the mark records nothing.
    pub fn create(path: &Path, position: u128) -> io::Result<Self> {
        let created = crate::create_public(path, &encode(position));
        match created.and_then(|()| File::options().write(true).open(path)) {
            Ok(file) => Ok(Self { file: Some(file), syncer: None }),
            Err(error) => match error.kind() {
                ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => Ok(Self::default()),
                _ => Err(error),
            },
        }
    }

    /// Syncs each later position in the background. If the log's owner calls [`settle`](Self::settle)
    /// before each record, a power cut leaves the mark at most one record behind.
    pub fn durable(self) -> io::Result<Self> {
        let Some(file) = self.file.as_ref().map(File::try_clone).transpose()? else {
            return Ok(self);
        };
        let ((requests, requested), (done, results)) = (mpsc::sync_channel(1), mpsc::channel());
        let sync = move || requested.iter().try_for_each(|()| done.send(file.sync_data()));
        std::thread::Builder::new().name("mark-sync".into()).spawn(sync)?;
        let syncer = Syncer { requests, results: results.into(), is_busy: false };
        Ok(Self { syncer: Some(syncer), ..self })
    }

    /// Whether positions are being recorded.
    pub fn is_kept(&self) -> bool {
        self.file.is_some()
    }

    /// Records that the log has been synced up to `position`.
    pub fn raise(&mut self, position: u128) -> io::Result<()> {
        self.settle()?;
        self.file.as_ref().map_or(Ok(()), |file| file.write_all_at(&encode(position), 0))?;
        let Some(syncer) = &mut self.syncer else { return Ok(()) };
        syncer.is_busy = true;
        syncer.requests.send(()).map_err(io::Error::other)
    }

    /// Waits until the last position of a durable mark has been synced.
    pub fn settle(&mut self) -> io::Result<()> {
        let Some(syncer) = self.syncer.as_mut().filter(|it| it.is_busy) else { return Ok(()) };
        syncer.is_busy = false;
        let results = syncer.results.get_mut().unwrap_or_else(PoisonError::into_inner);
        results.recv().map_err(io::Error::other)?
    }
}

/// The position, and then its complement, which shows damage.
fn encode(position: u128) -> Vec<u8> {
    [position.to_be_bytes(), (!position).to_be_bytes()].concat()
}
