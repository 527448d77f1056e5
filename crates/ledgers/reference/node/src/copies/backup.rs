//! Backs up a ledger: one verified copy of the newest store on this host, whose replica may be running.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use serde::Serialize;

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, Position};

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
                    return Ok(Backup { source: source.folder, newest });
                }
                Err(error) => pass_over(error),
            }
        }
        Err(failure)
    }
}
