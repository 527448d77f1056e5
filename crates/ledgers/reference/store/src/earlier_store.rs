//! An earlier release's store, which can be read, and then marked as this release's.
//!
//! Its files have today's layout. Only its version differs, so that no replica opens it before its
//! blocks have been checked under this release's rules of execution (ledger.md, "Upgrades").

use std::sync::Arc;

use crate::disk::ReadOnly;
use crate::identity::{EARLIER_VERSIONS, Identity};
use crate::volume::{self, Volume};
use crate::{Disk, Error, Options, Result, Store, quarantine};

/// The store of an earlier release.
pub struct EarlierStore {
    disk: Arc<dyn Disk>,
    version: u16,
    identity: Identity,
}

impl EarlierStore {
    /// Returns `None` if the disk holds no store, or this release's.
    pub fn find(disk: Arc<dyn Disk>) -> Result<Option<Self>> {
        let root = Volume::new(disk.clone());
        let names = root.names()?;
        if !names.iter().any(|name| volume::parse(name).is_some()) {
            return Ok(None);
        }
        match Identity::read(&root)? {
            (version, _) if !EARLIER_VERSIONS.contains(&version) => Ok(None),
            _ if quarantine::unrepaired(&names) > 0 => Err(Error::UnfinishedRepair),
            (version, identity) => Ok(Some(Self { disk, version, identity })),
        }
    }

    /// The version of its format.
    pub fn version(&self) -> u16 {
        self.version
    }

    /// Opens the store for queries by height. Nothing that is done with it changes the disk.
    pub fn read(&self, options: Options) -> Result<Store> {
        let root =
            Volume::new(Arc::new(ReadOnly { disk: self.disk.clone(), prefix: String::new() }));
        quarantine::salvage(root, self.identity.checked(&options)?, options)
    }

    /// Makes it this release's store, which the earlier release refuses. It can be repeated after a crash.
    pub fn upgrade(self) -> Result<()> {
        let root = Volume::new(self.disk);
        root.with(self.identity.generation, self.identity.salt).begin_file_list()?;
        self.identity.save(&root)
    }
}

/// Removes the archive of inbound messages that earlier releases kept. Its files are no part of a store,
/// so no copy takes them along, and their damage stops nothing.
pub fn remove_retired_files(root: &Volume) -> Result<()> {
    let names = root.names()?;
    names.iter().filter(|it| it.starts_with("inbox-0-")).try_for_each(|it| root.remove_unlisted(it))
}
