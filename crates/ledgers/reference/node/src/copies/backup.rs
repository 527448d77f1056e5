//! Backs up a ledger: one verified copy of the newest store on this host, whose replica may be running.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewater_ledger_store::PinnedStore;

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, Position, StoreCopy};
use super::manifest::Manifest;
use crate::config::Config;
use crate::store_seal;

/// How long a backup waits for this host to get the blocks that others already have.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// A verified copy of a store.
#[derive(Debug, Serialize)]
pub struct Backup {
    /// The store that was copied.
    pub source: PathBuf,
    /// The copy's newest block.
    #[serde(flatten)]
    pub newest: Position,
    /// The newest block that is known to have existed when the copy began, on this host or another.
    #[serde(skip)]
    pub wanted: Position,
}

impl Config {
    /// Whether the replica has ever run on this host, even if its data folder is gone.
    pub fn has_run(&self) -> bool {
        self.store_folder().exists()
            || self.mirror.as_deref().is_some_and(PinnedStore::exists)
            || store_seal::was_ever_sealed(&self.key)
    }
}

impl LedgerCopies {
    /// Copies the newest intact store to the folder `target`. Any replica can be restored from it.
    /// A running replica may be a moment behind its peers, so it has some time to reach `wanted`.
    pub fn back_up(&self, target: &Path, mut wanted: Position) -> Result<Backup, CopyError> {
        let (mut sources, mut failure) = (Vec::<StoreCopy>::new(), CopyError::NoStore);
        let mut pass_over = |error| {
            tracing::warn!("{error}");
            failure = error;
        };
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        loop {
            let is_last_try = Instant::now() >= deadline;
            for folder in self.replicas.iter().flat_map(|(_, config)| config.store_folders()) {
                // A store that is being rebuilt once had more.
                wanted = wanted.max(self.newest_quarantined(&folder).unwrap_or_default());
                sources.extend(self.read(&folder).map_err(&mut pass_over).ok().flatten());
            }
            let reached = sources.iter().map(|it| it.newest).max();
            wanted = wanted.max(reached.unwrap_or_default());
            if is_last_try || reached.is_none_or(|it| it >= wanted) {
                break;
            }
            sources.clear();
            std::thread::sleep(CATCH_UP_TIMEOUT / 10);
        }
        sources.sort_by_key(|it| Reverse(it.newest));
        for source in sources {
            match self.write(&source, &target.join("store")) {
                Ok(store) => {
                    self.copy_admission(target)?;
                    let newest = Position { height: store.committed(), ..source.newest };
                    Manifest::write(&target.join("store"), self.id(), newest)?;
                    return Ok(Backup { source: source.folder, newest, wanted });
                }
                // The target has failed, and an older source is no remedy for that.
                Err(CopyError::Unusable(at, why)) if at.starts_with(target) => {
                    return Err(CopyError::Unusable(at, why));
                }
                Err(error) => pass_over(error),
            }
        }
        Err(failure)
    }
}
