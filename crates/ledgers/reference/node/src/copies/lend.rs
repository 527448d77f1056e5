//! Gives a backup to the repair of a store that has no intact peer on its host.
//!
//! A repair takes each block from whichever quarantined store has it intact. So the backup becomes one
//! more of those, and the damaged store's newer blocks stay.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ledger_store::{Directory, Error, Options, PinnedStore, Store};
use tidewater_protocol::Height;

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, StoreCopy};
use crate::config::Config;
use crate::error::FatalError;
use crate::store_seal;

impl LedgerCopies {
    /// If all of this host's stores are being repaired, adds the newest of the `others` that is of its
    /// own past to each stopped one.
    pub fn lend_to_repairs(&self, others: &[PathBuf]) -> Result<(), CopyError> {
        // `restore` reports the copies that cannot be read.
        let copies = Vec::from_iter(others.iter().filter_map(|it| self.read(it).ok().flatten()));
        if copies.is_empty() {
            return Ok(());
        }
        self.replicas.iter().try_for_each(|(_, it)| self.quarantine_damaged_mirror(it))?;
        let folders = Vec::from_iter(self.replicas.iter().map(|(_, it)| it.store_folder()));
        for folder in &folders {
            if self.newest_quarantined(folder)?.height.0 == 0 {
                return Ok(());
            }
        }
        Ok(folders.iter().try_for_each(|folder| self.lend(&copies, folder))?)
    }

    /// Begins the repair of a damaged mirror whose store cannot replace it. The next start then puts its
    /// files beside the restored store, and takes their newer blocks.
    fn quarantine_damaged_mirror(&self, config: &Config) -> Result<(), CopyError> {
        let Some(mirror) = config.mirror.as_deref().filter(|it| PinnedStore::exists(it)) else {
            return Ok(());
        };
        let Some(disk) = lock_if_stopped(mirror)? else { return Ok(()) };
        let own = self.read(&config.store_folder()).ok().flatten();
        if own.is_some_and(|it| store_seal::is_current(&it.folder, &config.key, &it.store)) {
            return Ok(());
        }
        let files = PinnedStore::open(mirror).map_err(FatalError::from)?;
        if self.verify_unchanged(&files).is_err_and(|it| it.is_damage()) {
            let options = self.store_options()?;
            let begun =
                Store::quarantine(&disk).and_then(|()| Store::open(Arc::new(disk), options));
            begun.map_err(FatalError::from)?;
        }
        Ok(())
    }

    fn store_options(&self) -> Result<Options, FatalError> {
        let (_, config) = &self.replicas[0];
        Ok(config.store_options(self.network(), &config.ledger_config(self.network())?))
    }

    fn lend(&self, copies: &[StoreCopy], folder: &Path) -> Result<(), FatalError> {
        let Some(disk) = lock_if_stopped(folder)? else { return Ok(()) };
        let damaged = PinnedStore::open(folder)?.read_quarantined(self.store_options()?)?;
        // The damage may be in the copy's last header, so the one before counts too.
        let is_of_its_past = |copy: &&StoreCopy| {
            let heights = [copy.newest.height, Height(copy.newest.height.0.saturating_sub(1))];
            let compared = heights.into_iter().find_map(|height| {
                let own = damaged.iter().find_map(|it| it.header(height).ok()?.found())?;
                Some(own == copy.header(height)?)
            });
            compared == Some(true)
        };
        match copies.iter().filter(is_of_its_past).max_by_key(|it| it.newest) {
            Some(copy) => Ok(Store::quarantine_copy(&copy.files, &disk)?),
            None => Ok(()),
        }
    }
}

fn lock_if_stopped(folder: &Path) -> Result<Option<Directory>, FatalError> {
    match Directory::open(folder) {
        Err(Error::Locked { .. }) => Ok(None),
        disk => Ok(Some(disk?)),
    }
}
