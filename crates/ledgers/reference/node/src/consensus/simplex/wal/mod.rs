//! The consensus write-ahead log. It implements the engine's storage as a few small blobs in
//! memory, whose changes are logged.
//!
//! The engine requests a sync at each of its four steps in a view, but only one is performed,
//! before the vote that ends the view is sent (journal/decisions/one-sync-a-view.md). A crash therefore
//! preserves every finalize or nullify vote, and everything written before it. For a notarize vote
//! it preserves a view at most [`UNSYNCED_VIEWS`] earlier, so a restarted replica abstains [that
//! far](ConsensusWal::may_have_voted_through) beyond the newest view in its log.
//!
//! Certificates may be lost, because peers resend them. Blobs must be small: each is logged whole.

mod completeness;
mod context;
mod eras;
mod finalize_vote;
mod seal;
mod storage;
mod sync_rule;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::{Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use parking_lot::Mutex;
use tidewater_ledger_store::Disk;
use tidewater_protocol::{Decode, Encode};
use tokio::sync::watch;

pub use context::WalContext;
pub use eras::partition_of;
use storage::LogFile;
pub use sync_rule::Outgoing;
use tidewater_wal::Wal;

use super::signing_scheme::UNSYNCED_VIEWS;
use crate::view::View;

/// The default size of one segment of the log.
const LAP_BYTES: u64 = 2 << 20;
/// The log is synced without waiting for a vote once more than this many blobs have changed.
const MAX_CHANGED: usize = 64;

/// A blob's partition and name. The engine names each after its view.
type Key = (Bytes, Bytes);
/// Changed blobs with their new contents, or `None` for those that were removed.
type Changes = Vec<(Key, Option<Bytes>)>;

#[derive(Default)]
struct Blobs {
    contents: BTreeMap<Key, Vec<u8>>,
    changed: BTreeSet<Key>,
    /// The newest view that has a durable record.
    durable: Option<View>,
}

impl Blobs {
    /// The log record of the blobs with these keys, and the newest view among them.
    fn encode<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> (Bytes, Option<View>) {
        let content = |key: &Key| self.contents.get(key).map(|bytes| Bytes::copy_from_slice(bytes));
        let changes: Changes = keys.map(|key| (key.clone(), content(key))).collect();
        let written = changes.iter().filter(|(_, content)| content.is_some());
        let views = written.filter_map(|(key, _)| eras::view_of_blob(key));
        (changes.to_bytes(), views.max())
    }
}

/// The write-ahead log in which a replica records its consensus votes.
#[derive(Clone)]
pub struct ConsensusWal {
    blobs: Arc<Mutex<Blobs>>,
    log: Arc<Mutex<Wal<LogFile>>>,
    was_damaged: bool,
    failure: watch::Sender<Option<Arc<io::Error>>>,
}

impl ConsensusWal {
    /// Opens the log. A missing or damaged log is marked as incomplete.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        Self::with_laps_of(LAP_BYTES, disk)
    }

    /// Like [`Self::open`], with segments of `bytes` bytes, which must be a whole number of pages.
    pub fn with_laps_of(bytes: u64, disk: &dyn Disk) -> io::Result<Self> {
        let (mut log, found) =
            storage::open(disk, storage::format(bytes as usize), &Changes::new().to_bytes())?;
        let mut blobs = Blobs::default();
        let changes =
            found.payloads.into_iter().map_while(|record| Changes::from_bytes(record).ok());
        for (key, content) in changes.flatten() {
            match content {
                Some(content) => blobs.contents.insert(key, content.into()),
                None => blobs.contents.remove(&key),
            };
        }
        let was_damaged = found.damage.is_some() || log.damaged_blocks() > 0;
        blobs.on_opened(was_damaged);
        // A snapshot supersedes whatever damage the log has.
        let (snapshot, newest) = blobs.encode(blobs.contents.keys());
        log.write_snapshot(&snapshot)?;
        log.mark_damaged_blocks()?;
        blobs.durable = newest;
        let (blobs, log) = (Arc::new(Mutex::new(blobs)), Arc::new(Mutex::new(log)));
        Ok(Self { blobs, log, was_damaged, failure: watch::Sender::default() })
    }

    /// The log on `disk` in this release's format, if it is an earlier release's. Changes nothing.
    pub(crate) fn converted(disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
        storage::converted(disk, storage::format(LAP_BYTES as usize))
    }

    /// Durably replaces the log on `disk` by its [conversion](Self::converted).
    pub(crate) fn replace(disk: &dyn Disk, converted: &[u8]) -> io::Result<()> {
        storage::replace(disk, converted).and_then(|()| disk.sync())
    }

    /// Whether records were found damaged at the start.
    pub fn was_damaged(&self) -> bool {
        self.was_damaged
    }

    /// The newest view that has a durable record.
    pub(crate) fn view(&self) -> Option<View> {
        self.blobs.lock().durable
    }

    /// The newest view in which a notarize vote may have been sent without a durable record.
    pub(crate) fn may_have_voted_through(&self) -> Option<View> {
        self.view().map(|view| view.saturating_add(UNSYNCED_VIEWS))
    }

    /// Syncs the log if `message` requires it, and returns whether the message may be sent.
    pub(crate) fn prepare_to_send(&self, message: Outgoing) -> bool {
        if message.needs_sync(self.may_have_voted_through()) {
            drop(self.sync());
        }
        self.is_healthy()
    }

    fn is_healthy(&self) -> bool {
        self.failure.borrow().is_none()
    }

    /// Resolves when a sync has failed. The engine would panic on the error, so it never sees it.
    pub(crate) async fn failure(&self) -> io::Error {
        let mut failure = self.failure.subscribe();
        let cause = failure.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone());
        cause.map_or_else(|| io::ErrorKind::Other.into(), io::Error::other)
    }

    fn blob(&self, partition: &str, name: &[u8]) -> (Blob, u64) {
        let key = (Bytes::copy_from_slice(partition.as_bytes()), Bytes::copy_from_slice(name));
        let size = self.blobs.lock().contents.entry(key.clone()).or_default().len();
        (Blob { wal: self.clone(), key }, size as u64)
    }

    fn names(&self, partition: &str) -> Vec<Vec<u8>> {
        let blobs = self.blobs.lock();
        blobs.contents.keys().filter(|key| key.0 == partition).map(|key| key.1.to_vec()).collect()
    }

    fn remove(&self, partition: &str, name: Option<&[u8]>) {
        let Blobs { contents, changed, .. } = &mut *self.blobs.lock();
        let is_named = |key: &Key| key.0 == partition && name.is_none_or(|name| key.1 == name);
        changed.extend(contents.extract_if(.., |key, _| is_named(key)).map(|(key, _)| key));
    }

    /// Durably writes a blob that the engine does not use.
    fn put(&self, key: Key, content: Vec<u8>) -> io::Result<()> {
        let mut blobs = self.blobs.lock();
        blobs.contents.insert(key.clone(), content);
        blobs.changed.insert(key);
        drop(blobs);
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
        let mut log = self.log.lock();
        // Nothing is written after a failure, because a later record would lack the failed one's
        // changes.
        if let Some(cause) = self.failure.borrow().clone() {
            return Err(io::Error::other(cause));
        }
        let (record, newest) = {
            let mut blobs = self.blobs.lock();
            let keys = std::mem::take(&mut blobs.changed);
            if keys.is_empty() {
                return Ok(());
            }
            blobs.encode(keys.iter())
        };
        let snapshot = || {
            let blobs = self.blobs.lock();
            blobs.encode(blobs.contents.keys()).0
        };
        log.append(record, snapshot).map_err(Arc::new).map_err(|cause| {
            self.failure.send_replace(Some(cause.clone()));
            io::Error::other(cause)
        })?;
        let durable = &mut self.blobs.lock().durable;
        *durable = newest.max(*durable);
        Ok(())
    }
}

pub struct Blob {
    wal: ConsensusWal,
    key: Key,
}

impl Blob {
    fn change(&self, change: impl FnOnce(&mut Vec<u8>)) -> Result<(), Error> {
        let Blobs { contents, changed, .. } = &mut *self.wal.blobs.lock();
        change(contents.get_mut(&self.key).ok_or(Error::WriteFailed)?);
        changed.insert(self.key.clone());
        Ok(())
    }
}

impl commonware_runtime::Blob for Blob {
    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let blobs = self.wal.blobs.lock();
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

    /// After a failed sync this never returns, so the engine reports nothing that depends on its
    /// vote.
    async fn sync(&self) -> Result<(), Error> {
        if self.wal.blobs.lock().changed.len() > MAX_CHANGED {
            drop(self.wal.sync());
        }
        if self.wal.is_healthy() { Ok(()) } else { std::future::pending().await }
    }

    async fn start_sync(&self) -> Handle<()> {
        let synced = self.sync().await;
        Handle::from_future(async { synced })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ledger_store::{Fault, MemoryDisk};

    use super::*;
    use crate::consensus::simplex::VoteKind;

    fn contents(wal: &ConsensusWal) -> BTreeMap<Key, Vec<u8>> {
        wal.blobs.lock().contents.clone()
    }

    /// Writes view after view as the engine does, until the disk fails. Returns what was last
    /// synced, and what was being synced.
    fn vote_until_failure(wal: &ConsensusWal) -> [BTreeMap<Key, Vec<u8>>; 2] {
        let mut synced = contents(wal);
        for view in 8u64.. {
            let (blob, _) = wal.blob("votes", &view.to_be_bytes());
            blob.change(|content| content.extend([view as u8; 700])).unwrap();
            wal.remove("votes", Some(&(view - 8).to_be_bytes()));
            if wal.sync().is_err() {
                break;
            }
            synced = contents(wal);
        }
        [synced, contents(wal)]
    }

    #[test]
    fn no_vote_leaves_unless_a_restart_would_know_of_it_or_keep_silent_in_its_view() {
        let disk = MemoryDisk::new();
        let after_a_crash = |wal: &ConsensusWal, view: View, kind: fn(View) -> VoteKind| {
            let (blob, _) = wal.blob("votes", &view.to_be_bytes());
            blob.change(|content| content.push(1)).unwrap();
            assert!(wal.prepare_to_send(Outgoing::Vote(kind(view))));
            ConsensusWal::open(&disk.copy()).unwrap().view()
        };
        let wal = ConsensusWal::open(&disk).unwrap();
        assert_eq!(after_a_crash(&wal, 1, VoteKind::Notarize), Some(1));
        assert_eq!(after_a_crash(&wal, 2, VoteKind::Notarize), Some(1));
        assert_eq!(after_a_crash(&wal, 2, VoteKind::EndView), Some(2));
        assert_eq!(after_a_crash(&wal, 2 + UNSYNCED_VIEWS, VoteKind::Notarize), Some(2));
        let beyond = 3 + UNSYNCED_VIEWS;
        assert_eq!(after_a_crash(&wal, beyond, VoteKind::Notarize), Some(beyond));
    }

    #[test]
    fn damage_is_reported_and_an_unknown_version_is_an_error_that_changes_nothing() {
        let disk = MemoryDisk::new();
        let wal = ConsensusWal::with_laps_of(64 << 10, &disk).unwrap();
        disk.fail_after(10, Fault::Crash);
        vote_until_failure(&wal);
        disk.restart();
        assert!(!ConsensusWal::open(&disk.copy()).unwrap().was_damaged());
        // The newest snapshot begins the second segment, and a record follows it.
        let snapshot = 4096 + (64 << 10);
        for at in [10, snapshot + 10, snapshot + 4096 + 10] {
            let damaged = disk.copy();
            damaged.damage(storage::FILE, |bytes| bytes[at] ^= 1);
            assert!(ConsensusWal::open(&damaged).unwrap().was_damaged());
        }

        let newer = tidewater_wal::Format { version: 9, ..storage::format(64 << 10) }.new_file(&[]);
        for (name, words) in [(storage::FILE, "version 9"), ("votes-0", "older than version 3")] {
            disk.damage(name, |bytes| bytes.clone_from(&newer));
            let operations = disk.operations();
            assert!(ConsensusWal::open(&disk).is_err_and(|it| it.to_string().contains(words)));
            assert_eq!(disk.operations(), operations);
        }
    }

    #[test]
    fn nothing_leaves_after_a_failed_sync() {
        let disk = MemoryDisk::new();
        let wal = ConsensusWal::open(&disk).unwrap();
        let (blob, _) = wal.blob("votes", &1u64.to_be_bytes());
        blob.change(|content| content.push(1)).unwrap();
        disk.fail_after(0, Fault::Broken);
        assert!(!wal.prepare_to_send(Outgoing::Vote(VoteKind::EndView(1))));
        assert!(
            !wal.prepare_to_send(Outgoing::Vote(VoteKind::EndView(1)))
                && !wal.prepare_to_send(Outgoing::NoVote)
        );
    }

    #[test]
    fn a_power_failure_loses_no_synced_vote_even_when_the_log_changes_segment() {
        for operations in (0..8).chain(1010..1030) {
            let disk = MemoryDisk::new();
            let mut wal = ConsensusWal::open(&disk).unwrap();
            for life in 0..3 {
                disk.fail_after(operations, Fault::Crash);
                let allowed = vote_until_failure(&wal);
                disk.crash(operations + life);
                wal = ConsensusWal::open(&disk).unwrap();
                assert!(allowed.contains(&contents(&wal)) && !wal.was_damaged());
            }
        }
    }
}
