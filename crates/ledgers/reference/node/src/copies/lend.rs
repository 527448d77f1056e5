//! Gives a backup to the repair of a store that has no intact peer on its host.
//!
//! A repair takes each block from whichever quarantined store has it intact. So the backup becomes one
//! more of those, and the damaged store's newer blocks stay.

use std::path::{Path, PathBuf};

use tidewater_ledger_store::{Directory, Error, PinnedStore, Store};
use tidewater_protocol::Height;

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, StoreCopy};
use crate::error::FatalError;

impl LedgerCopies {
    /// If all of this host's stores are being repaired, adds the newest of the `others` that is of its
    /// own past to each stopped one.
    pub fn lend_to_repairs(&self, others: &[PathBuf]) -> Result<(), CopyError> {
        let folders = Vec::from_iter(self.replicas.iter().map(|(_, it)| it.store_folder()));
        for folder in &folders {
            if self.newest_quarantined(folder)?.height.0 == 0 {
                return Ok(());
            }
        }
        // `restore` reports the copies that cannot be read.
        let copies = Vec::from_iter(others.iter().filter_map(|it| self.read(it).ok().flatten()));
        Ok(folders.iter().try_for_each(|folder| self.lend(&copies, folder))?)
    }

    fn lend(&self, copies: &[StoreCopy], folder: &Path) -> Result<(), FatalError> {
        let disk = match Directory::open(folder) {
            Err(Error::Locked { .. }) => return Ok(()),
            disk => disk?,
        };
        let damaged = PinnedStore::open(folder)?.read_quarantined(self.options)?;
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
