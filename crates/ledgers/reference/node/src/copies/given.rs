//! Checks the copies that a restore is given for losses that a store's own verification cannot see.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ledger_store::{EarlierStore, Error, PinnedStore, Store};
use tidewater_net::Network;
use tidewater_protocol::{LedgerId, NetworkId};

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, MANIFEST, Position, StoreCopy};
use super::manifest::{Manifest, backup_folder};
use crate::config::Config;
use crate::store_seal;

/// The version of the store since which a backup's manifest lists its files.
const LISTED_SINCE: u16 = 9;

/// The ledger of which the folder `store` holds a copy, by its identity file, or else its manifest, or
/// else the name that `backup` or `init` gave it. `None` if none of them tells, or it is of another network.
fn ledger_of(store: &Path, network: NetworkId) -> Option<LedgerId> {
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

    /// Whether nothing names the files of `copy`, so that a lost oldest one would pass for pruned.
    pub(super) fn is_unlisted(copy: &StoreCopy) -> Result<bool, CopyError> {
        Ok(match Manifest::read(&copy.folder)? {
            Some(manifest) => !manifest.lists_files(),
            None => EarlierStore::find(Arc::new(copy.files.clone())).is_ok_and(|it| it.is_some()),
        })
    }

    /// Whether `copy` is a backup, and not a replica's data folder or a backup from before every one had a manifest.
    fn needs_manifest(&self, copy: &StoreCopy) -> bool {
        copy.folder.ends_with(Path::new(&backup_folder(self.id())).join("store"))
            && store_seal::sealed_height(&copy.folder).is_none()
            && EarlierStore::find(Arc::new(copy.files.clone()))
                .is_ok_and(|it| it.is_none_or(|it| it.version() >= LISTED_SINCE))
    }

    /// Reads those of the `stores` that may be this ledger's.
    pub(super) fn read_given<'a>(
        &self,
        stores: &'a [PathBuf],
    ) -> Result<Vec<Given<'a>>, CopyError> {
        let mut given = Vec::new();
        for folder in stores {
            if ledger_of(folder, self.network().id()).is_some_and(|it| it != self.id()) {
                continue;
            }
            let copy = match self.read_backup(folder) {
                Err(error @ CopyError::Damaged(..)) => {
                    tracing::warn!("{error}");
                    None
                }
                copy => copy?,
            };
            given.push(Given { folder, copy, listed: Manifest::read(folder)?.map(|it| it.newest) });
        }
        Ok(given)
    }
}

/// A backup or a data folder that a restore was given.
pub(super) struct Given<'a> {
    pub folder: &'a Path,
    /// What can be read of its store.
    pub copy: Option<StoreCopy>,
    /// The newest block by its manifest, if it has one.
    listed: Option<Position>,
}

impl Given<'_> {
    /// Fails if it is a backup that once had later blocks than `newest`.
    pub fn check_listed_within(&self, newest: Position) -> Result<(), CopyError> {
        let Some(listed) = self.listed.filter(|it| *it > newest) else { return Ok(()) };
        Err(CopyError::NewerDamaged(
            damaged(self.folder, format!("it once reached {listed}")).into(),
        ))
    }

    /// Fails if it has no manifest, and its damage may hide later blocks than `newest`.
    pub fn check_hides_nothing_after(&self, newest: Position) -> Result<(), CopyError> {
        let problem = match &self.copy {
            _ if self.listed.is_some() => return Ok(()),
            None => "none of its blocks can be read".into(),
            Some(copy) => {
                let reached =
                    store_seal::sealed_height(self.folder).max(copy.store.snapshot_height());
                let height = reached.unwrap_or_default().max(copy.newest.height);
                // Only a header shows the era.
                let era = copy.header(copy.newest.height).map_or(newest.era, |it| it.era);
                // The newest copy is not passed over. It is verified, and used.
                if copy.newest == newest || (Position { era, height }) <= newest {
                    return Ok(());
                }
                format!("it once reached height {height}")
            }
        };
        Err(CopyError::MaybeNewer(damaged(self.folder, problem).into()))
    }
}

fn damaged(store: &Path, problem: String) -> CopyError {
    CopyError::of_store(store, Error::Corrupt { file: "the copy".into(), problem })
}
