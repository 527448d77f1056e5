//! The engine's storage: a few small blobs in memory, whose changes go to a [`Log`].
//!
//! Promises that what was written before a sync is there after a crash. Making or removing a blob
//! costs no sync of its own, and lasts from the next one: the engine only removes what is past.
//! Assumes small blobs, as each is logged whole.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::{Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use parking_lot::Mutex;
use tidewater_proof::{Decode, Encode};
use tidewater_store::Disk;
use tokio::sync::watch;

use super::log::Log;

/// A blob's partition and name.
type Key = (Bytes, Bytes);
/// Blobs and their new contents, or `None` for those that are gone.
type Changes = Vec<(Key, Option<Bytes>)>;

#[derive(Default)]
struct Blobs {
    contents: BTreeMap<Key, Vec<u8>>,
    changed: BTreeSet<Key>,
}

#[derive(Clone)]
pub struct Journal {
    blobs: Arc<Mutex<Blobs>>,
    log: Arc<Mutex<Log>>,
    failure: watch::Sender<Option<Arc<io::Error>>>,
}

impl Journal {
    /// Reads what the disk holds. A damaged journal reads as an older one, which a starting replica
    /// must reckon with in any case (see [`crate::join`]).
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let (log, records) = Log::open(disk)?;
        let mut blobs = Blobs::default();
        let changes = records.into_iter().map_while(|record| Changes::from_bytes(record).ok());
        for (key, content) in changes.flatten() {
            match content {
                Some(content) => blobs.contents.insert(key, content.into()),
                None => blobs.contents.remove(&key),
            };
        }
        let (blobs, log) = (Arc::new(Mutex::new(blobs)), Arc::new(Mutex::new(log)));
        let journal = Self { blobs, log, failure: watch::Sender::default() };
        // What a killed process wrote may be readable and yet not durable.
        journal.sync()?;
        Ok(journal)
    }

    /// Waits for a sync to fail. The engine would panic at that, so it is left waiting instead.
    pub async fn failure(&self) -> io::Error {
        let mut failure = self.failure.subscribe();
        let cause = failure.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone());
        cause.map_or_else(|| io::ErrorKind::Other.into(), io::Error::other)
    }

    pub fn blob(&self, partition: &str, name: &[u8]) -> (Blob, u64) {
        let key = (Bytes::copy_from_slice(partition.as_bytes()), Bytes::copy_from_slice(name));
        let size = self.blobs.lock().contents.entry(key.clone()).or_default().len();
        (Blob { journal: self.clone(), key }, size as u64)
    }

    pub fn names(&self, partition: &str) -> Vec<Vec<u8>> {
        let blobs = self.blobs.lock();
        blobs.contents.keys().filter(|key| key.0 == partition).map(|key| key.1.to_vec()).collect()
    }

    pub fn remove(&self, partition: &str, name: Option<&[u8]>) {
        let Blobs { contents, changed } = &mut *self.blobs.lock();
        let is_named = |key: &Key| key.0 == partition && name.is_none_or(|name| key.1 == name);
        changed.extend(contents.extract_if(.., |key, _| is_named(key)).map(|(key, _)| key));
    }

    fn sync(&self) -> io::Result<()> {
        let mut log = self.log.lock();
        // A later record would lack the changes of the one that failed.
        if let Some(cause) = self.failure.borrow().clone() {
            return Err(io::Error::other(cause));
        }
        let record = {
            let Blobs { contents, changed } = &mut *self.blobs.lock();
            let mut keys = std::mem::take(changed);
            if log.is_full() {
                keys = contents.keys().cloned().collect();
            }
            let content = |key: &Key| contents.get(key).map(|bytes| Bytes::copy_from_slice(bytes));
            keys.iter().map(|key| (key.clone(), content(key))).collect::<Changes>().to_bytes()
        };
        log.append(&record).map_err(Arc::new).map_err(|cause| {
            self.failure.send_replace(Some(cause.clone()));
            io::Error::other(cause)
        })
    }
}

pub struct Blob {
    journal: Journal,
    key: Key,
}

impl Blob {
    fn change(&self, change: impl FnOnce(&mut Vec<u8>)) -> Result<(), Error> {
        let Blobs { contents, changed } = &mut *self.journal.blobs.lock();
        change(contents.get_mut(&self.key).ok_or(Error::WriteFailed)?);
        changed.insert(self.key.clone());
        Ok(())
    }
}

impl commonware_runtime::Blob for Blob {
    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let blobs = self.journal.blobs.lock();
        let content = blobs.contents.get(&self.key).ok_or(Error::ReadFailed)?;
        let bytes = content.get(offset as usize..).and_then(|rest| rest.get(..len));
        Ok(IoBufMut::from(bytes.ok_or(Error::BlobInsufficientLength)?).into())
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _buffer: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let (start, bytes) = (offset as usize, bytes.into().coalesce());
        self.change(|content| {
            content.resize(content.len().max(start + bytes.len()), 0);
            content[start..][..bytes.len()].copy_from_slice(bytes.as_ref());
        })?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.change(|content| content.resize(len as usize, 0))
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let journal = self.journal.clone();
        let synced = tokio::task::spawn_blocking(move || journal.sync());
        Handle::from_future(async {
            match synced.await {
                Ok(Ok(())) => Ok(()),
                _ => std::future::pending().await,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_store::{Fault, MemoryDisk};

    use super::*;

    fn contents(journal: &Journal) -> BTreeMap<Key, Vec<u8>> {
        journal.blobs.lock().contents.clone()
    }

    /// Writes view after view as the engine does, until the disk fails. Returns what was last
    /// synced, and what was being synced.
    fn vote_until_failure(journal: &Journal) -> [BTreeMap<Key, Vec<u8>>; 2] {
        let mut synced = contents(journal);
        for view in 8u64.. {
            let (blob, _) = journal.blob("votes", &view.to_be_bytes());
            blob.change(|content| content.extend([view as u8; 700])).unwrap();
            journal.remove("votes", Some(&(view - 8).to_be_bytes()));
            if journal.sync().is_err() {
                break;
            }
            synced = contents(journal);
        }
        [synced, contents(journal)]
    }

    #[test]
    fn a_power_cut_loses_no_synced_vote_not_even_at_the_turn_of_a_lap() {
        for operations in (0..8).chain(1010..1030) {
            let disk = MemoryDisk::new();
            let mut journal = Journal::open(&disk).unwrap();
            for life in 0..3 {
                disk.fail_after(operations, Fault::Crash);
                let allowed = vote_until_failure(&journal);
                disk.crash(operations + life);
                journal = Journal::open(&disk).unwrap();
                assert!(allowed.contains(&contents(&journal)));
            }
        }
    }
}
