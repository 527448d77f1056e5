//! A node's simulated storage: its files and, for a replica, the consensus write-ahead log.

use tidewater_ledger_store::MemoryDisk;

/// Distinguishes a disk from its replacement and from its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriveId(pub u32);

#[derive(Clone)]
pub struct Drive {
    pub id: DriveId,
    pub disk: MemoryDisk,
    /// The disk of the consensus write-ahead log. It is separate, so that the store's faults and
    /// syncs do not affect the log.
    pub votes: MemoryDisk,
}

impl Drive {
    pub fn empty(id: DriveId) -> Self {
        Self { id, disk: MemoryDisk::new(), votes: MemoryDisk::new() }
    }

    /// A copy of a drive that nobody has open.
    pub fn copy(&self, id: DriveId) -> Self {
        Self { id, disk: self.disk.copy(), votes: self.votes.copy() }
    }
}
