//! All that one node keeps: its files, and for a replica the engine's journal beside them.

use anyhow::Result;
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Blob, Error, ReadOptions, Storage, WriteOptions};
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

    /// The journal's partition in the runtime's storage.
    pub fn journal(&self) -> String {
        format!("votes-{}", self.id.0)
    }

    /// A copy of a drive that nobody has open.
    pub async fn copy(&self, storage: &Context, id: DriveId) -> Result<Self> {
        let copy = Self { id, disk: self.disk.copy() };
        let names = match storage.scan(&self.journal()).await {
            Err(Error::PartitionMissing(_)) => Vec::new(),
            names => names?,
        };
        for name in names {
            let (original, size) = storage.open(&self.journal(), &name).await?;
            let bytes = original.read_at(0, size as usize, ReadOptions::default()).await?;
            let (blob, _) = storage.open(&copy.journal(), &name).await?;
            blob.write_at(0, bytes.freeze(), WriteOptions::default()).await?;
            blob.sync().await?;
        }
        Ok(copy)
    }
}
