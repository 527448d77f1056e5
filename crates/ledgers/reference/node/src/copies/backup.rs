//! Backs up a ledger: one verified copy of the newest store on this host, whose replica may be running.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewater_ledger_store::{Options, PinnedStore, Store};

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, Position, StoreCopy};
use super::manifest::Manifest;
use crate::config::Config;
use crate::error::FatalError;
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
    /// Whether its replica had yet to fetch finality proofs, or older data that the ledger retains.
    pub lacks_history: bool,
    /// The files from before a gap in its history that are damaged, and were copied as they are.
    pub damaged_files: Vec<String>,
    /// How many ledgers the network had at the copy's newest block.
    #[serde(skip)]
    pub ledger_count: usize,
}

impl Config {
    /// Whether the replica has ever run on this host, even if its data folder is gone.
    pub fn has_run(&self) -> bool {
        self.store_folder().exists()
            || self.mirror.as_deref().is_some_and(PinnedStore::exists)
            || store_seal::was_ever_sealed(&self.key)
    }

    /// Whether the replica has a store with which it has voted.
    pub fn has_sealed_store(&self) -> bool {
        self.store_folders().any(|it| store_seal::sealed_height(&it).is_some())
    }

    /// The replica's `keep_bytes`, or else the default that its last start measured.
    pub(super) fn last_keep_bytes(&self) -> u64 {
        let measured = || std::fs::read_to_string(self.data.join("keep-bytes")).ok()?.parse().ok();
        self.keep_bytes.or_else(measured).unwrap_or(0)
    }
}

impl LedgerCopies {
    /// Copies the newest intact store to the folder `target`. Any replica can be restored from it.
    /// A running replica may be a moment behind its peers, so it has some time to reach `wanted`, and
    /// to fetch its past. `backfilled` asks which running replicas have done that, and for their newest blocks.
    pub fn back_up(
        &self,
        target: &Path,
        mut wanted: Position,
        backfilled: impl Fn() -> BTreeMap<u16, Position>,
    ) -> Result<Backup, CopyError> {
        let (mut sources, mut failure) = (Vec::<(StoreCopy, bool)>::new(), CopyError::NoStore);
        let mut pass_over = |error| {
            tracing::warn!("{error}");
            failure = error;
        };
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let mut finished = BTreeMap::new();
        for attempt in 0.. {
            let is_last_try = Instant::now() >= deadline;
            let mut known = wanted;
            for (index, config) in &self.replicas {
                let has_finished = finished.get(index).is_some_and(|it| *it >= wanted);
                for folder in config.store_folders() {
                    // A store that is being rebuilt once had more.
                    known = known.max(self.newest_quarantined(&folder).unwrap_or_default());
                    if let Ok(Some(copy)) = self.read(&folder).map_err(&mut pass_over) {
                        known = known.max(copy.newest);
                        let is_whole = self.is_whole(&copy, config, has_finished);
                        sources.push((copy, is_whole));
                    }
                }
            }
            // Under load the store that is read last is always the newest, so the goal must not move.
            wanted = if attempt == 0 { known } else { wanted };
            let is_found = sources.iter().any(|(it, is_whole)| *is_whole && it.newest >= wanted);
            if is_last_try || is_found || sources.is_empty() {
                break;
            }
            std::thread::sleep(CATCH_UP_TIMEOUT / 10);
            let is_any_partial = sources.drain(..).any(|(_, is_whole)| !is_whole);
            finished = if is_any_partial { backfilled() } else { BTreeMap::new() };
        }
        sources
            .sort_by_key(|(it, is_whole)| Reverse((it.newest.min(wanted), *is_whole, it.newest)));
        for (source, is_whole) in sources {
            match self.write(&source, &target.join("store")) {
                Ok(store) => {
                    self.copy_admission(target)?;
                    self.copy_opening(target)?;
                    let newest = Position { height: store.committed(), ..source.newest };
                    Manifest::write(&target.join("store"), self.id(), newest)?;
                    return Ok(Backup {
                        ledger_count: source.ledger_count(),
                        source: source.folder,
                        newest,
                        wanted,
                        lacks_history: !is_whole,
                        damaged_files: store.damaged_older_files().map_err(FatalError::from)?,
                    });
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

    /// Whether `copy` has every kept block's receipts, and the older data that its replica should
    /// retain, which it has if its backfill `has_finished`. Damage is left for the verification to report.
    fn is_whole(&self, copy: &StoreCopy, config: &Config, has_finished: bool) -> bool {
        let keep_bytes = config.last_keep_bytes();
        let lacks = |disk| {
            let store = Store::open(disk, Options { keep_bytes, ..self.options })?;
            Ok(store.lacks_proofs() || (!has_finished && store.lacks_past()?))
        };
        !copy.files.copy_on_write().and_then(lacks).unwrap_or(false)
    }
}
