//! Checks the copies that a restore is given for losses that a store's own verification cannot see.

use std::path::Path;
use std::sync::Arc;

use tidewater_ledger_store::{EarlierStore, Error, PinnedStore, Store};
use tidewater_net::Network;
use tidewater_protocol::{LedgerId, NetworkId};

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, MANIFEST, Position, StoreCopy};
use super::manifest::{Manifest, backup_folder};
use crate::config::Config;
use crate::store_seal;

/// The ledger of which the folder `store` holds a copy, by its identity file, or else its manifest, or
/// else the name that `backup` or `init` gave it. `None` if none of them tells, or it is of another network.
pub(super) fn ledger_of(store: &Path, network: NetworkId) -> Option<LedgerId> {
    if let Ok((found, ledger)) =
        PinnedStore::open(store).and_then(|it| Store::identify(Arc::new(it)))
    {
        return (found == network).then_some(ledger);
    }
    let named = || {
        let name = store.parent()?.file_name()?.to_str()?.strip_prefix("ledger-")?;
        name.split('-').next()?.parse().ok().map(LedgerId)
    };
    Manifest::read(store).ok().flatten().map(|it| it.ledger).or_else(named)
}

impl Config {
    /// Whether any of the `stores` is a copy of this replica's ledger, however damaged.
    pub fn has_copy_among(&self, stores: &[PathBuf]) -> bool {
        Network::load(&self.network).is_ok_and(|it| {
            stores.iter().any(|store| ledger_of(store, it.id()) == Some(self.ledger))
        })
    }
}

impl LedgerCopies {
    /// Fails if `source` is a backup, and its verified copy in the folder `written` lacks any part of it.
    pub(super) fn check_whole(&self, source: &StoreCopy, written: &Path) -> Result<(), CopyError> {
        match Manifest::read(&source.folder)? {
            // A replica has run on this backup, and may have pruned it.
            Some(manifest) if manifest.newest < source.newest => Ok(()),
            Some(manifest) => PinnedStore::open(written)
                .and_then(|files| manifest.check_files(&files))
                .map_err(|error| CopyError::of_store(&source.folder, error)),
            None if self.needs_manifest(source) => {
                Err(damaged(&source.folder, format!("its {MANIFEST} is missing")))
            }
            None => Ok(()),
        }
    }

    /// Whether `copy` is a backup, and not a replica's data folder or the backup of an earlier release.
    fn needs_manifest(&self, copy: &StoreCopy) -> bool {
        copy.folder.ends_with(Path::new(&backup_folder(self.id())).join("store"))
            && store_seal::sealed_height(&copy.folder).is_none()
            && matches!(EarlierStore::find(Arc::new(copy.files.clone())), Ok(None))
    }

    /// Fails if `store` is a backup of this ledger that once had later blocks than `newest`.
    pub(super) fn check_reaches_backup(
        &self,
        newest: Position,
        store: &Path,
    ) -> Result<(), CopyError> {
        match Manifest::read(store)?.filter(|it| it.ledger == self.id() && it.newest > newest) {
            Some(it) => Err(CopyError::NewerDamaged(
                damaged(store, format!("it once reached {}", it.newest)).into(),
            )),
            None => Ok(()),
        }
    }
}

fn damaged(store: &Path, problem: String) -> CopyError {
    CopyError::of_store(store, Error::Corrupt { file: "the copy".into(), problem })
}
