//! A key-value store that keeps everything twice, so that either copy can repair the other.
//!
//! - The [`log`] has every commit, with checksums. A commit is synced there before a reader sees it.
//! - The [`index`] is what readers use: LSM trees without a journal of their own. They are flushed each
//!   time that the log closes a segment, and until then that segment has a second file.
//!
//! So no single file holds the only copy of anything. [`recovery`] repairs at a start, and [`scrub`] looks
//! for damage in between. After any failure the store takes no more commits, and must be opened again.

mod alarm;
mod batch;
mod frame;
mod index;
mod log;
mod recovery;
mod scrub;
mod snapshot;
#[cfg(test)]
mod tests;

use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

use self::alarm::Alarm;
pub use self::batch::{Batch, Space};
use self::index::Index;
use self::log::Log;
pub use self::recovery::Folder;
pub use self::snapshot::{Pair, Snapshot};
pub use crate::StoreError;

/// An open store. Its methods block.
pub struct Engine {
    // Fields are dropped in this order: closing the two channels ends the threads.
    flushes: SyncSender<u64>,
    _keep_scrubbing: Sender<()>,
    threads: Vec<Joined>,
    log: Mutex<Log>,
    index: Arc<Index>,
    alarm: Arc<Alarm>,
    folder: Folder,
}

impl Engine {
    /// Starts the threads of a recovered store.
    fn start(
        folder: Folder,
        log: Log,
        index: Index,
        is_log_whole: bool,
    ) -> Result<Self, StoreError> {
        let (index, alarm) = (Arc::new(index), Arc::new(Alarm::new(&folder.store)));
        // Commits wait while a second closed segment does, which bounds the memory of the trees.
        let ((flushes, closed), (keep_scrubbing, stop)) = (sync_channel(1), channel());
        let [flusher, scrubber] = [(); 2].map(|()| (index.clone(), alarm.clone()));
        let mut engine = Self {
            flushes,
            _keep_scrubbing: keep_scrubbing,
            threads: Vec::new(),
            log: Mutex::new(log),
            index,
            alarm,
            folder,
        };
        engine.spawn("flush", move || flush(&flusher.0, &flusher.1, &closed))?;
        engine.spawn("scrub", move || scrub::run(&scrubber.0, &scrubber.1, is_log_whole, &stop))?;
        Ok(engine)
    }

    fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> Result<(), StoreError> {
        let thread = thread::Builder::new().name(name.into()).spawn(work);
        self.threads.push(Joined(Some(thread.map_err(StoreError::at(&self.folder.store))?)));
        Ok(())
    }

    /// The store as it is now.
    pub fn snapshot(&self) -> Snapshot<'_> {
        Snapshot::new(&self.index, &self.alarm)
    }

    /// Makes all of `batch` durable, and then visible.
    pub fn commit(&self, batch: &Batch) -> Result<(), StoreError> {
        self.write(batch, Log::append)
    }

    /// Commits and empties `batch` once it has a few MiB. It is for a copy, which need not be atomic.
    pub fn commit_if_large(&self, batch: &mut Batch) -> Result<(), StoreError> {
        if batch.as_bytes().len() < 4 << 20 { Ok(()) } else { self.commit(&mem::take(batch)) }
    }

    /// Makes `batch` visible without a sync. It outlasts the process, but the machine's crash or damage
    /// may undo it until the next [commit](Self::commit). It suits a few keys that are set again and again.
    pub fn commit_unsynced(&self, batch: &Batch) -> Result<(), StoreError> {
        self.write(batch, Log::note)
    }

    /// Waits until a write, a read or the scrub has failed.
    pub async fn failure(&self) -> StoreError {
        self.alarm.raised().await
    }

    fn write(
        &self,
        batch: &Batch,
        record: fn(&mut Log, &Batch) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut log = self.log.lock();
        self.alarm.check()?;
        record(&mut log, batch).map_err(|it| self.alarm.raise(it))?;
        self.index.apply(batch);
        if let Some(closed) = log.close_if_full().map_err(|it| self.alarm.raise(it))? {
            self.index.seal();
            // The thread has ended only if it has raised the alarm.
            _ = self.flushes.send(closed);
        }
        Ok(())
    }
}

fn flush(index: &Index, alarm: &Alarm, closed: &Receiver<u64>) {
    if let Err(error) = closed.iter().try_for_each(|segment| index.flush(segment)) {
        alarm.raise(error);
    }
}

/// A thread that is waited for when this is dropped.
struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        _ = self.0.take().map(JoinHandle::join);
    }
}
