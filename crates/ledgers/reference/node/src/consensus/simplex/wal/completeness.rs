//! The log's record of whether it holds all of this replica's votes.
//!
//! A new or damaged log is incomplete, and stays so across restarts until the rejoin protocol has
//! bounded the views of the lost votes (see [`crate::sync::rejoin`]). The record is one more blob,
//! in a partition that the engine does not use. Another names the key whose votes the log holds.

use std::io;

use bytes::Bytes;
use tidewater_protocol::{Decode, Encode, VerifyingKey};

use super::{Blobs, ConsensusWal, Key};
use crate::view::View;

const KEY: Key = (Bytes::from_static(b"replica"), Bytes::from_static(b"complete-after"));
const OWNER: Key = (Bytes::from_static(b"replica"), Bytes::from_static(b"owner"));

impl Blobs {
    fn complete_after(&self) -> Option<View> {
        match self.contents.get(&KEY) {
            Some(record) => Decode::from_bytes(Bytes::copy_from_slice(record)).ok().flatten(),
            // A log with votes and without the record was written by an earlier release.
            None => (!self.contents.is_empty()).then_some(0),
        }
    }

    /// Writes the record of a log that has just been read.
    pub(super) fn on_opened(&mut self, is_damaged: bool) {
        let view = self.complete_after().filter(|_| !is_damaged);
        self.contents.insert(KEY, view.to_bytes().into());
    }
}

impl ConsensusWal {
    /// The view after which the log has every vote of this replica, or `None` if votes of unknown
    /// views may be missing. The replica must not vote freely up to that view.
    pub(crate) fn complete_after(&self) -> Option<View> {
        self.blobs.lock().complete_after()
    }

    /// Durably sets [`Self::complete_after`]. A failed sync also stops the replica.
    pub(crate) fn set_complete_after(&self, view: Option<View>) -> io::Result<()> {
        self.put(KEY, view.to_bytes().into())
    }

    /// Durably makes this the log of `key`. A copy of another replica's log has none of that key's
    /// votes, so it is emptied and counts as lost.
    pub(crate) fn claim(&self, key: &VerifyingKey) -> io::Result<()> {
        let mut blobs = self.blobs.lock();
        match blobs.contents.get(&OWNER) {
            Some(owner) if *owner == key.0 => return Ok(()),
            Some(_) => {
                tracing::error!(
                    "the consensus log is another replica's; rejoining as with a lost one"
                );
                let foreign = std::mem::take(&mut blobs.contents);
                blobs.changed.extend(foreign.into_keys());
                blobs.contents.insert(KEY, None::<View>.to_bytes().into());
                blobs.durable = None;
            }
            None => {}
        }
        blobs.contents.insert(OWNER, key.0.into());
        blobs.changed.insert(OWNER);
        drop(blobs);
        self.sync()
    }

    /// Records that this replica's key has never voted, so that an empty log is complete. It has no
    /// effect on a log that shows an earlier run.
    pub fn record_first_start(&self) -> io::Result<()> {
        let is_unused = self.view().is_none() && self.complete_after().is_none();
        if is_unused && !self.was_damaged() { self.set_complete_after(Some(0)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ledger_store::MemoryDisk;

    use super::super::storage;
    use super::*;

    #[test]
    fn a_new_or_damaged_log_stays_incomplete_across_restarts() {
        let disk = MemoryDisk::new();
        let restart = || ConsensusWal::with_laps_of(64 << 10, &disk).unwrap();
        assert_eq!([restart().complete_after(), restart().complete_after()], [None; 2]);
        restart().record_first_start().unwrap();
        assert_eq!(restart().complete_after(), Some(0));
        restart().set_complete_after(Some(7)).unwrap();
        restart().record_first_start().unwrap();
        assert_eq!(restart().complete_after(), Some(7));
        disk.damage(storage::FILE, |bytes| bytes[10] ^= 1);
        assert_eq!([restart().complete_after(), restart().complete_after()], [None; 2]);
        // A zeroed sector may have held the newest record.
        restart().set_complete_after(Some(9)).unwrap();
        disk.damage(storage::FILE, |bytes| {
            bytes.rchunks_mut(512).take(1).for_each(|it| it.fill(0))
        });
        assert_eq!([restart().complete_after(), restart().complete_after()], [None; 2]);
        restart().set_complete_after(Some(11)).unwrap();
        assert_eq!(restart().complete_after(), Some(11));
    }
}
