//! A node's simulated storage: its files and, for a replica, the consensus write-ahead log.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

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
    /// The marker of a replica's first start. Only a machine's first drive has it.
    pub is_first_start: Arc<AtomicBool>,
}

impl Drive {
    pub fn empty(id: DriveId) -> Self {
        Self {
            id,
            disk: MemoryDisk::new(),
            votes: MemoryDisk::new(),
            is_first_start: Arc::default(),
        }
    }

    /// A copy of a drive that nobody has open.
    pub fn copy(&self, id: DriveId) -> Self {
        Self {
            id,
            disk: self.disk.copy(),
            votes: self.votes.copy(),
            is_first_start: Arc::default(),
        }
    }
}
