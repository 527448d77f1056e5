//! Backs up a ledger: one verified copy of the newest store on this host, whose replica may be running.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use serde::Serialize;
use tidewater_ledger_store::Error;
use tidewater_net::durable_file;
use tidewater_protocol::{Decode, Encode, Era, Height, LedgerId};

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, MANIFEST, Position};

const MANIFEST_VERSION: u16 = 1;

/// A verified copy of a store.
#[derive(Debug, Serialize)]
pub struct Backup {
    /// The store that was copied.
    pub source: PathBuf,
    /// The copy's newest block.
    #[serde(flatten)]
    pub newest: Position,
}

impl LedgerCopies {
    /// Copies the newest intact store to the folder `target`. Any replica can be restored from it.
    pub fn back_up(&self, target: &Path) -> Result<Backup, CopyError> {
        let (mut sources, mut failure) = (Vec::new(), CopyError::NoStore);
        let mut pass_over = |error| {
            tracing::warn!("{error}");
            failure = error;
        };
        for (_, config) in &self.replicas {
            sources
                .extend(self.read(&config.store_folder()).map_err(&mut pass_over).ok().flatten());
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
                    return Ok(Backup { source: source.folder, newest });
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
