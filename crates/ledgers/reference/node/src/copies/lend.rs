//! Gives a backup to the repair of a store that has no intact peer on its host, or to one with a gap.
//!
//! A repair takes each block from whichever quarantined store has it intact. So the backup becomes one
//! more of those, and the damaged store's newer blocks stay.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ledger_store::{Directory, Disk, Error, Options, PinnedStore, Store};
use tidewater_protocol::Height;

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, Position, StoreCopy};
use crate::config::Config;
use crate::error::FatalError;
use crate::store_seal;

/// The condition of a replica's store or mirror.
enum Condition {
    /// There is no store, or none of its blocks can be read.
    Absent,
    Intact {
        is_current: bool,
    },
    /// It is damaged, and no repair has begun. This much of it can be read.
    Damaged(Box<Store>),
    /// It is being rebuilt from these quarantined stores.
    Repairing(Vec<Store>),
}

impl Condition {
    fn damaged_stores(&self) -> &[Store] {
        match self {
            Self::Absent | Self::Intact { .. } => &[],
            Self::Damaged(store) => std::slice::from_ref(store),
            Self::Repairing(stores) => stores,
        }
    }
}

impl LedgerCopies {
    /// If all of this host's stores are damaged, begins their repairs, and adds the newest of the
    /// `others` that is of its own past to each. A store with a gap gets one that reaches into it,
    /// and a stopped one without a gap gets back the oldest files that it has lost.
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
        let stores = self.replicas.iter().map(|(_, it)| self.condition(&it.store_folder(), it));
        let stores = stores.collect::<Result<Vec<_>, _>>()?;
        let are_all_damaged = stores.iter().all(|it| !it.damaged_stores().is_empty());

        let (mut plans, mut running) = (Vec::new(), Vec::new());
        for ((index, config), store) in self.replicas.iter().zip(&stores) {
            let mirror =
                config.mirror.as_deref().map(|it| self.condition(it, config)).transpose()?;
            let loan = match (store, &mirror) {
                (Condition::Intact { .. }, _) => self.copy_for_gap(config, &copies)?,
                // The next start repairs it from its mirror.
                (_, Some(Condition::Intact { is_current: true })) => None,
                // `restore` replaces it.
                _ if store.damaged_stores().iter().all(|it| Position::newest(it) <= newest) => None,
                _ if are_all_damaged => self.copy_for_repair(store.damaged_stores(), &copies),
                _ => None,
            };
            if loan.is_some() && lock_if_stopped(&config.store_folder())?.is_none() {
                running.push(*index);
            }
            plans.push((config, store, mirror, loan));
        }
        if !running.is_empty() {
            return Err(CopyError::Running(running));
        }
        for (config, store, mirror, loan) in plans {
            if let Some(Condition::Damaged(mirror)) = mirror
                && !matches!(store, Condition::Intact { is_current: true })
            {
                let will_be_quarantined = matches!(store, Condition::Damaged(_)) && loan.is_some();
                self.quarantine_mirror(config, *mirror, &copies, will_be_quarantined)?;
            }
            loan.map(|copy| self.lend(copy, config, store)).transpose()?;
            if let Condition::Intact { .. } = store {
                copies.iter().try_for_each(|copy| self.return_lost_files(copy, config))?;
            }
        }
        Ok(())
    }

    /// Replaces a lost identity file, whose salt every checksum needs, by that of a copy of the same store.
    fn lend_identity(&self, copies: &[StoreCopy], folder: &Path) -> Result<(), FatalError> {
        let Err(CopyError::Damaged(..)) = self.read(folder) else { return Ok(()) };
        let Some(disk) = lock_if_stopped(folder)? else { return Ok(()) };
        // Its identity has only been renamed, and a new one would split its files between two stores.
        if Store::is_half_quarantined(&*disk)? {
            return self.begin_repair(disk);
        }
        let (own, options) = (PinnedStore::open(folder)?, self.store_options()?);
        let mut mended =
            copies.iter().filter_map(|it| own.with_identity_of(&it.files.upgraded().ok()?));
        let readable = mended.find(|it| it.read(options).is_ok_and(|it| it.committed().0 > 0));
        Ok(readable.map_or(Ok(()), |it| it.copy_identity_to(&*disk))?)
    }

    /// Gives a stopped replica's intact store the oldest files of each log that only `copy` still has,
    /// if it passes its verification with them.
    fn return_lost_files(&self, copy: &StoreCopy, config: &Config) -> Result<(), FatalError> {
        let folder = config.store_folder();
        let Some(disk) = lock_if_stopped(&folder)? else { return Ok(()) };
        let files = PinnedStore::open(&folder)?;
        // The backfill extends such a store's logs.
        if files.has_gap() {
            return Ok(());
        }
        // `restore` reports a copy that cannot be read.
        let lost =
            |own: Store| own.lost_files(&copy.store, config.last_keep_bytes()).unwrap_or_default();
        for names in lost(files.read(self.store_options()?)?) {
            let both = files.with(&copy.files, &names.iter().cloned().collect());
            // Opening a store removes the files that do not adjoin their log.
            let are_kept = |both| lost(both).concat().iter().all(|it| !names.contains(it));
            if self.verify_unchanged(&both).is_ok_and(are_kept) {
                tracing::warn!(
                    "{} has lost {}, and gets that back from {}",
                    folder.display(),
                    names.join(", "),
                    copy.folder.display()
                );
                both.copy_files_to(&names, &*disk)?;
            }
        }
        Ok(())
    }

    /// Verifies the store in `folder`. Its seal shows only that it is current, and not that it is intact.
    fn condition(&self, folder: &Path, config: &Config) -> Result<Condition, CopyError> {
        if !PinnedStore::exists(folder) {
            return Ok(Condition::Absent);
        }
        // `restore` reports a store that cannot be read.
        let copy = self.read(folder).ok().flatten();
        let condition = match copy.map(|it| (self.verify_unchanged(&it.files), it.store)) {
            Some((Ok(store), _)) => Condition::Intact {
                is_current: store_seal::is_current(folder, &config.key, &store),
            },
            Some((Err(error), store)) if error.is_damage() => Condition::Damaged(store.into()),
            _ => Condition::Absent,
        };
        let options = self.store_options()?;
        let quarantined = PinnedStore::open(folder).and_then(|it| it.read_quarantined(options));
        let quarantined = quarantined.map_err(FatalError::from)?;
        let reach =
            |stores: &[Store]| stores.iter().map(Store::committed).max().unwrap_or_default();
        Ok(match reach(&quarantined) > reach(condition.damaged_stores()) {
            true => Condition::Repairing(quarantined),
            false => condition,
        })
    }

    /// The newest intact copy that is of the past of the `damaged` stores, or else the newest damaged one.
    fn copy_for_repair<'a>(
        &self,
        damaged: &[Store],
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
        fitting.clone().find(|it| self.is_intact(it)).or_else(|| fitting.find(is_of_this_release))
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
        let own = files.read(self.store_options()?)?;
        Ok(copies.iter().rfind(|it| own.is_extended_by(&it.store) && self.is_intact(it)))
    }

    fn is_intact(&self, copy: &StoreCopy) -> bool {
        copy.files.upgraded().is_ok_and(|files| self.verify_unchanged(&files).is_ok())
    }

    /// Begins the repair of a damaged mirror whose store cannot replace it. The next start then puts its
    /// files beside the store, and takes their newer blocks. A store that `will_be_quarantined` too gets
    /// them first, or its own would take their names.
    fn quarantine_mirror(
        &self,
        config: &Config,
        mirror: Store,
        copies: &[StoreCopy],
        will_be_quarantined: bool,
    ) -> Result<(), FatalError> {
        let Some(disk) = config.mirror.as_deref().map(lock_if_stopped).transpose()?.flatten()
        else {
            return Ok(());
        };
        if will_be_quarantined {
            Store::quarantine_copy(&*disk, &Directory::open(config.store_folder())?)?;
            return self.begin_repair(disk);
        }
        // Any of these may become the store, whose files would replace the mirror's of the same names.
        let own = self.replicas.iter().flat_map(|(_, it)| PinnedStore::open(&it.store_folder()));
        let stores = own.chain(copies.iter().map(|it| it.files.clone()));
        Store::quarantine_beside(
            &*disk,
            &Vec::from_iter(stores.flat_map(|it| it.list()).flatten()),
        )?;
        Store::open(disk.clone(), self.store_options()?)?;
        // A repair that skips to the mirror's snapshot discards the store that it began with.
        match self.copy_for_repair(&[mirror], copies) {
            Some(copy) => Ok(Store::quarantine_copy(&copy.files.upgraded()?, &*disk)?),
            None => Ok(()),
        }
    }

    fn begin_repair(&self, disk: Arc<Directory>) -> Result<(), FatalError> {
        Store::quarantine(&*disk)?;
        Ok(Store::open(disk, self.store_options()?).map(drop)?)
    }

    fn lend(&self, copy: &StoreCopy, config: &Config, store: &Condition) -> Result<(), FatalError> {
        let files = copy.files.upgraded()?;
        if let Condition::Intact { .. } = store {
            let store = Store::open(config.open_disk()?, self.store_options()?)?;
            return Ok(store.add_older(&copy.store, &files)?);
        }
        let disk = Arc::new(Directory::open(config.store_folder())?);
        if let Condition::Damaged(_) = store {
            self.begin_repair(disk.clone())?;
        }
        Ok(Store::quarantine_copy(&files, &*disk)?)
    }

    fn store_options(&self) -> Result<Options, FatalError> {
        let (_, config) = &self.replicas[0];
        Ok(config.store_options(self.network(), &config.ledger_config(self.network())?))
    }
}

fn lock_if_stopped(folder: &Path) -> Result<Option<Arc<Directory>>, FatalError> {
    match Directory::open(folder) {
        Err(Error::Locked { .. }) => Ok(None),
        disk => Ok(Some(Arc::new(disk?))),
    }
}
