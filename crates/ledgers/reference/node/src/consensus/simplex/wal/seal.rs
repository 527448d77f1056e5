//! The log's record of its [seal], by which a copy of the log is recognised. A copy may lack any later
//! vote, so it counts as incomplete.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_net::durable_file::seal::{self, Stamp};
use tidewater_protocol::{Decode, Encode, Height};

use super::{ConsensusWal, Key};

const KEY: Key = (Bytes::from_static(b"replica"), Bytes::from_static(b"seal"));
const STORE: Key = (Bytes::from_static(b"replica"), Bytes::from_static(b"current-store"));

impl ConsensusWal {
    /// Seals the log, which is in `folder`. It is first marked as incomplete if it is a copy, or if
    /// `marker` shows that the replica has since used another folder.
    pub fn seal(&self, folder: &Path, marker: &Path) -> io::Result<()> {
        let is_superseded = self.stamp().is_some() && seal::is_superseded(marker, folder);
        let mark = seal::high_water_mark(marker);
        let is_behind = self.log.lock().was_rolled_back(&mark);
        if is_superseded || is_behind || seal::is_copied_log(folder, self.stamp())? {
            tracing::warn!("the consensus write-ahead log is a copy; rejoining as with a lost one");
            self.set_complete_after(None)?;
        }
        seal::note_folders(marker, &[folder.into()])?;
        self.log.lock().keep_durable_mark(&mark)?;
        self.renew_seal(folder)
    }

    /// Whether the log in `folder` is a copy that ends exactly where the replica's last run
    /// did. The high-water mark beside `marker` shows that: it moves with the keys, and is in no backup.
    ///
    /// A log that ends at its mark raises it from here on, so that a start which fails leaves it there.
    pub(crate) fn has_moved(&self, folder: &Path, marker: &Path) -> io::Result<bool> {
        let mark = seal::high_water_mark(marker);
        let is_newest = self.log.lock().ends_at_mark(&mark);
        if is_newest {
            self.log.lock().keep_durable_mark(&mark)?;
        }
        Ok(is_newest && seal::is_copied_log(folder, self.stamp())?)
    }

    /// Durably records the height of the store with which this run starts, or that it is not current.
    pub(crate) fn set_current_store(&self, height: Option<Height>) -> io::Result<()> {
        self.put(STORE, height.to_bytes().into())
    }

    /// Whether a store of this height may be the current one with which the log was last used. A move
    /// leaves the log incomplete until the replica has rejoined, and its store current.
    pub(crate) fn vouches_for_store(&self, height: Height) -> bool {
        let record = self.blobs.lock().contents.get(&STORE).map(|it| Bytes::copy_from_slice(it));
        let recorded = record.and_then(|it| Option::<Height>::from_bytes(it).ok()).flatten();
        self.complete_after().is_some() || recorded.is_some_and(|it| it <= height)
    }

    /// Renews the seal whenever that is due. It returns only on an error.
    pub(crate) async fn keep_sealed(self, folder: PathBuf) -> io::Error {
        loop {
            tokio::time::sleep(seal::RENEWAL).await;
            let (wal, folder) = (self.clone(), folder.clone());
            let renewal = tokio::task::spawn_blocking(move || wal.renew_seal(&folder));
            if let Err(error) = renewal.await.map_err(io::Error::other).flatten() {
                return error;
            }
        }
    }

    fn renew_seal(&self, folder: &Path) -> io::Result<()> {
        seal::renew_log(folder, self.stamp(), |stamp| self.put(KEY, stamp.to_bytes().into()))
    }

    fn stamp(&self) -> Option<Stamp> {
        Decode::from_bytes(Bytes::copy_from_slice(self.blobs.lock().contents.get(&KEY)?)).ok()
    }
}
