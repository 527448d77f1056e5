//! The inventory of a replica's store or mirror: everything that a start or a restore knows about it.

use std::path::Path;

use tidewater_ledger_store::{PinnedStore, Store};

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, Position, StoreCopy};
use crate::error::FatalError;
use crate::store_seal;

/// What one folder holds. Taking it changes nothing.
#[derive(Default)]
pub(super) struct Inventory {
    /// What can be read of its store.
    pub copy: Option<StoreCopy>,
    /// The store as a replica would open it, if it has passed the verification.
    pub verified: Option<Store>,
    pub damage: Option<CopyError>,
    /// The sources of a repair that has not ended.
    pub sources: Vec<Store>,
    /// Whether the store is intact, and the very one with which its replica last voted.
    pub is_current: bool,
}

impl Inventory {
    /// The newest block of the store itself.
    pub fn newest(&self) -> Position {
        self.copy.as_ref().map(|it| it.newest).unwrap_or_default()
    }

    /// The newest block of the store and its sources.
    pub fn reach(&self) -> Position {
        self.sources.iter().map(Position::newest).fold(self.newest(), Position::max)
    }

    /// Whether the store is damaged, or has yet to get blocks from its sources.
    pub fn needs_repair(&self) -> bool {
        self.damage.is_some() || self.reach() > self.newest()
    }

    /// The stores from which a repair would take its blocks. An intact store has none.
    pub fn damaged_stores(&self) -> Vec<&Store> {
        let own = self.copy.iter().filter(|_| self.damage.is_some()).map(|it| &it.store);
        own.chain(&self.sources).filter(|_| self.needs_repair()).collect()
    }
}

impl LedgerCopies {
    /// Reads `folder` without verifying its store, which suits one that a running replica checks itself.
    pub(super) fn survey(&self, folder: &Path) -> Result<Inventory, CopyError> {
        let mut inventory = Inventory::default();
        if !PinnedStore::exists(folder) {
            return Ok(inventory);
        }
        match self.read(folder) {
            Err(error @ CopyError::Damaged(..)) => inventory.damage = Some(error),
            Ok(None) => return Err(CopyError::OtherLedger(folder.into())),
            copy => inventory.copy = copy?,
        }
        let sources = PinnedStore::open(folder).and_then(|it| it.read_quarantined(self.options));
        Ok(Inventory { sources: sources.map_err(FatalError::from)?, ..inventory })
    }

    /// Reads and verifies `folder`, which belongs to the replica with this `key` file.
    pub(super) fn inventory(&self, folder: &Path, key: &Path) -> Result<Inventory, CopyError> {
        let mut inventory = self.survey(folder)?;
        let Some(copy) = &inventory.copy else { return Ok(inventory) };
        match self.verify_unchanged(&copy.files).map_err(|it| CopyError::of_store(folder, it)) {
            Ok(store) => {
                inventory.is_current = store_seal::is_current(folder, key, &store);
                inventory.verified = Some(store);
            }
            Err(error @ CopyError::Damaged(..)) => inventory.damage = Some(error),
            Err(error) => return Err(error),
        }
        Ok(inventory)
    }
}
