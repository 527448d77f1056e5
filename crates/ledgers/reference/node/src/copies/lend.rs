//! Gives a backup to the repair of a store that has no intact peer on its host, or to one with a gap.
//!
//! A repair takes each block from whichever quarantined store has it intact. So the backup becomes one
//! more of those, and the damaged store's newer blocks stay.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ledger_store::{Directory, Disk, Error, PinnedStore, SourceRole, Store};
use tidewater_protocol::Height;

use super::error::CopyError;
use super::inventory::Inventory;
use super::ledger_copies::{LedgerCopies, Position, StoreCopy};
use crate::config::Config;
use crate::error::FatalError;

impl LedgerCopies {
    /// If all of this host's stores are damaged, begins their repairs, and adds the newest of the
    /// `others` that is of its own past to each. A store with a gap gets one that reaches into it.
    /// It changes nothing, and fails, if a replica that needs a whole copy is running.
    pub fn lend_to_repairs(&self, others: &[PathBuf]) -> Result<(), CopyError> {
        // `restore` reports the copies that cannot be read.
        let mut copies =
            Vec::from_iter(others.iter().filter_map(|it| self.read_backup(it).ok().flatten()));
        copies.sort_by_key(|it| Reverse(it.newest));
        let Some(newest) = copies.first().map(|it| it.newest) else { return Ok(()) };
        self.replicas
            .iter()
            .try_for_each(|(_, it)| self.lend_identity(&copies, &it.store_folder()))?;
        let stores =
            self.replicas.iter().map(|(_, it)| self.inventory(&it.store_folder(), &it.key));
        let stores = stores.collect::<Result<Vec<_>, _>>()?;
        let are_all_damaged = stores.iter().all(|it| !it.damaged_stores().is_empty());

        let (mut loans, mut running) = (Vec::new(), Vec::new());
        for ((index, config), store) in self.replicas.iter().zip(&stores) {
            let mirror = config.mirror.as_deref().map(|it| self.inventory(it, &config.key));
            let has_current_mirror = mirror.transpose()?.is_some_and(|it| it.is_current);
            let loan = if store.verified.is_some() && !store.needs_repair() {
                self.copy_for_gap(config, &copies)?
            } else if has_current_mirror || store.reach() <= newest || !are_all_damaged {
                // The next start repairs it from its mirror or its peers, or `restore` replaces it.
                None
            } else {
                self.copy_for_repair(&store.damaged_stores(), &copies)
            };
            if loan.is_some() && lock_if_stopped(&config.store_folder())?.is_none() {
                running.push(*index);
            }
            loans.extend(loan.map(|copy| (copy, config, store)));
        }
        if !running.is_empty() {
            return Err(CopyError::Running(running));
        }
        Ok(loans
            .into_iter()
            .try_for_each(|(copy, config, store)| self.lend(copy, config, store))?)
    }

    /// Replaces a lost identity file, whose salt every checksum needs, by that of a copy of the same store.
    fn lend_identity(&self, copies: &[StoreCopy], folder: &Path) -> Result<(), FatalError> {
        let Err(CopyError::Damaged(..)) = self.read(folder) else { return Ok(()) };
        let Some(disk) = lock_if_stopped(folder)? else { return Ok(()) };
        // Its identity has only been renamed, and a new one would split its files between two stores.
        if self.complete_quarantine(&disk)? {
            return Ok(());
        }
        let (own, options) = (PinnedStore::open(folder)?, self.options);
        let mut mended =
            copies.iter().filter_map(|it| own.with_identity_of(&it.files.upgraded().ok()?));
        let readable = mended.find(|it| it.read(options).is_ok_and(|it| it.committed().0 > 0));
        Ok(readable.map_or(Ok(()), |it| it.copy_identity_to(&*disk))?)
    }

    /// The newest intact copy that is of the past of the `damaged` stores, or else the newest damaged one.
    fn copy_for_repair<'a>(
        &self,
        damaged: &[&Store],
        copies: &'a [StoreCopy],
    ) -> Option<&'a StoreCopy> {
        let is_of_its_past = |copy: &&StoreCopy| {
            let heights = [copy.newest.height, Height(copy.newest.height.0.saturating_sub(1))];
            let compared = heights.into_iter().find_map(|height| {
                let own = damaged.iter().find_map(|it| it.header(height).ok()?.found())?;
                Some(own == copy.header(height)?)
            });
            // The damage may cover those headers. Only a new era abandons blocks.
            compared.unwrap_or_else(|| {
                damaged.iter().any(|it| Position::newest(it).era == copy.newest.era)
            })
        };
        let mut fitting = copies.iter().filter(is_of_its_past);
        // An earlier release's blocks may be executed only if the verification has replayed them.
        let is_of_this_release = |copy: &&StoreCopy| self.read(&copy.folder).is_ok();
        fitting
            .clone()
            .find(|it| self.verify_copy(it).is_ok())
            .or_else(|| fitting.find(is_of_this_release))
    }

    /// The intact copy that reaches furthest into a gap of the replica's store, if that has one.
    fn copy_for_gap<'a>(
        &self,
        config: &Config,
        copies: &'a [StoreCopy],
    ) -> Result<Option<&'a StoreCopy>, FatalError> {
        let files = PinnedStore::open(&config.store_folder())?;
        if !files.has_gap() {
            return Ok(None);
        }
        let own = files.read(self.options)?;
        // No block from before a gap is executed, so that copy needs only its files.
        let has_its_files = |it: &StoreCopy| {
            matches!(self.verify_copy(it), Ok(_) | Err(FatalError::EarlierRestore))
        };
        Ok(copies.iter().rfind(|it| own.is_extended_by(&it.store) && has_its_files(it)))
    }

    fn verify_copy(&self, copy: &StoreCopy) -> Result<Store, FatalError> {
        self.verify_unchanged(&copy.files.upgraded()?)
    }

    /// Makes the damaged store on `disk` a source of a new, empty one.
    pub(super) fn begin_repair(&self, disk: &Arc<dyn Disk>) -> Result<(), FatalError> {
        Store::quarantine(&**disk)?;
        Ok(Store::open(disk.clone(), self.options).map(drop)?)
    }

    /// Finishes [`Self::begin_repair`] if a crash has interrupted it, and returns whether it had.
    pub(super) fn complete_quarantine(&self, disk: &Arc<dyn Disk>) -> Result<bool, FatalError> {
        let was_interrupted = Store::is_half_quarantined(&**disk)?;
        was_interrupted.then(|| self.begin_repair(disk)).transpose().map(|it| it.is_some())
    }

    fn lend(&self, copy: &StoreCopy, config: &Config, store: &Inventory) -> Result<(), FatalError> {
        let files = copy.files.upgraded()?;
        if !store.needs_repair() {
            let store = Store::open(config.open_disk()?, self.options)?;
            return Ok(store.add_older(&copy.store, &files)?);
        }
        let disk: Arc<dyn Disk> = Arc::new(Directory::open(config.store_folder())?);
        if store.damage.is_some() {
            self.begin_repair(&disk)?;
        }
        Ok(Store::add_source(&files, &*disk, SourceRole::Repair)?)
    }
}

fn lock_if_stopped(folder: &Path) -> Result<Option<Arc<dyn Disk>>, FatalError> {
    match Directory::open(folder) {
        Err(Error::Locked { .. }) => Ok(None),
        disk => Ok(Some(Arc::new(disk?))),
    }
}
