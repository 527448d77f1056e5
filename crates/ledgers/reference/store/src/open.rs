//! Opens a store: checks its version and identity, recovers each part, and finds quarantined stores.

use std::sync::Arc;

use crate::block_log::BlockLog;
use crate::generation::Generation;
use crate::identity::Identity;
use crate::snapshots::Snapshots;
use crate::store::Quarantined;
use crate::volume::{PERMANENT, Volume};
use crate::{Disk, Options, Result, Store, earlier_store};

impl Store {
    /// Opens or creates a store, truncates torn tails, and syncs the rest.
    ///
    /// The outbox then reaches at least to [`Self::latest_snapshot`]. To refill it, execute and
    /// [`Self::commit`] each block from there to [`Self::committed`] again.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        Self::check_versions(disk.clone(), options)?;
        let root = Volume::new(disk.clone());
        let identity = Identity::establish(&root, &options)?;
        let volume = root.with(identity.generation, identity.salt);
        volume.open_file_list()?;
        let current = Generation::open(volume, options)?;
        let committed = current.history.view().committed;
        let blocks =
            BlockLog::open(root.with(PERMANENT, identity.salt), options.segment_bytes, committed)?;
        blocks.forget_old(committed);
        let store = Self::assemble(options, identity, root, blocks, current);
        *store.background.lock() = store.open_earlier(identity)?;
        earlier_store::remove_retired_files(&store.root)?;
        // This read detects a block log that is older than the history.
        store.block_at(committed)?.found();
        *store.quarantined.write() = Quarantined::open_all(&disk, options)?;
        store.recover_unsealed_blocks()?;
        Ok(store)
    }

    /// Fails if the disk holds another release's or another ledger's store. Changes nothing, and
    /// leaves damage for [`Self::open`] to report.
    pub fn check_versions(disk: Arc<dyn Disk>, options: Options) -> Result<()> {
        let root = Volume::new(disk);
        match Identity::salvage(&root, &options) {
            Ok(it) => Snapshots::salvage(root.with(it.generation, it.salt))?.check_versions(),
            Err(error) if error.is_corruption() => Ok(()),
            Err(error) => Err(error),
        }
    }
}
