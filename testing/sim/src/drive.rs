//! All that one node keeps: its files, and for a replica the engine's journal beside them.

use tidewater_ledger_store::MemoryDisk;

/// Tells a disk from the one that replaced it, and from its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriveId(pub u32);

#[derive(Clone)]
pub struct Drive {
    pub id: DriveId,
    pub disk: MemoryDisk,
    /// Apart, so that the journal neither takes the store's faults nor syncs its folder.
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
