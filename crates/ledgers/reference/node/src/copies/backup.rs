//! Backs up a ledger: one verified copy of the newest store on this host, whose replica may be running.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewater_ledger_store::{Error, PinnedStore};
use tidewater_net::durable_file;
use tidewater_protocol::{Decode, Encode, Era, Height, LedgerId};

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, MANIFEST, Position, StoreCopy};
use crate::config::Config;
use crate::store_seal;

const MANIFEST_VERSION: u16 = 1;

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
                    let (file, listed) =
                        (target.join(MANIFEST), (self.id(), (newest.era, newest.height)));
                    durable_file::create(&file, &(MANIFEST_VERSION, listed).to_bytes())
                        .map_err(CopyError::file(&file))?;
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

    /// Fails if `store` is a backup of this ledger that once had later blocks than `newest`. A file that
    /// was cut short looks like an older store, so only the manifest can tell.
    pub(super) fn check_reaches_backup(
        &self,
        newest: Position,
        store: &Path,
    ) -> Result<(), CopyError> {
        let file = store.with_file_name(MANIFEST);
        let Ok(bytes) = std::fs::read(&file) else { return Ok(()) };
        let damaged = |problem: String| {
            let error = Error::Corrupt { file: "the backup".into(), problem };
            CopyError::of_store(store, error)
        };
        match <(u16, (LedgerId, (Era, Height)))>::from_bytes(bytes.into()) {
            Ok((MANIFEST_VERSION, (ledger, (era, height)))) => match (Position { era, height }) {
                listed if ledger == self.id() && listed > newest => Err(CopyError::NewerDamaged(
                    damaged(format!("it once reached {listed}")).into(),
                )),
                _ => Ok(()),
            },
            _ => Err(damaged(format!("this release cannot read its {MANIFEST}"))),
        }
    }
}
