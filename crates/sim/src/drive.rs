//! All that one node keeps: its files, a replica's journal among them.

use tidewater_store::MemoryDisk;

/// Tells a disk from the one that replaced it, and from its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriveId(pub u32);

#[derive(Clone)]
pub struct Drive {
    pub id: DriveId,
    pub disk: MemoryDisk,
}

impl Drive {
    pub fn empty(id: DriveId) -> Self {
        Self { id, disk: MemoryDisk::new() }
    }

    /// A copy of a drive that nobody has open.
    pub fn copy(&self, id: DriveId) -> Self {
        Self { id, disk: self.disk.copy() }
    }
}
