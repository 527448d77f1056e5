//! Reads the newest copy of a ledger that has ended (succession.md). No file is changed.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ledger_state::{
    Applied, LedgerConfig, LedgerEvent, LedgerState, UNFINISHED_RESTORE, UncachedVerifier,
};
use tidewater_ledger_store::{EarlierStore, Error, Lookup, Options, PinnedStore, Store};
use tidewater_net::Network;
use tidewater_protocol::{Delivery, Height, LedgerId, MessageBatch, Sequence};

use super::error::CopyError;
use super::ledger_copies::{Position, find_stores};
use crate::error::FatalError;
use crate::execution::executor::load_state;
use crate::genesis::ledger_config;

const READ_BYTES: usize = 4 << 20;

/// A copy of an ended ledger's store, whose blocks have been executed again.
pub struct EndedStore {
    /// The state after the newest block that this release can execute.
    pub state: LedgerState,
    /// Whether that state is from the middle of an earlier release's restore.
    pub has_unfinished_restore: bool,
    store: Store,
}

impl EndedStore {
    /// Reads the newest store of `ledger` at or below `folder`. Damage in any store is an error, since
    /// that one may be the newest. A successor's opening balances are taken from beside a store, where a
    /// backup has them, or else from `opening_file`.
    pub fn read(
        network_file: &Path,
        opening_file: &Path,
        ledger: LedgerId,
        folder: &Path,
    ) -> Result<Self, CopyError> {
        let (network, stores) =
            (Network::load(network_file).map_err(FatalError::from)?, find_stores(folder)?);
        let is_admission = |store: &PathBuf| {
            let file = store.with_file_name("admission");
            tidewater_aggregator::stored_admission(&network, ledger, &file).is_some()
        };
        if network.has_joined(ledger) && !stores.iter().any(is_admission) {
            return Err(CopyError::NoAdmission);
        }
        let network = network.latest();
        let copied =
            stores.iter().map(|it| Network::opening_path(it, ledger)).find(|it| it.exists());
        let opening_file = copied.as_deref().unwrap_or(opening_file);
        let config = ledger_config(&network, network_file, opening_file, ledger)?;
        let mut options = Options::new(network.id(), ledger, network.ledgers().len() as u16);
        options.genesis = config.genesis_digest();
        let mut copies = Vec::new();
        for folder in stores {
            let files = PinnedStore::open(&folder).map_err(FatalError::from)?;
            match files.read_of_any_release(options) {
                Err(Error::Foreign { .. }) => {}
                Err(error) => return Err(CopyError::of_store(&folder, error)),
                Ok(store) => copies.push((Position::newest(&store), files, folder)),
            }
        }
        let (_, files, folder) =
            copies.into_iter().max_by_key(|it| it.0).ok_or(CopyError::NoStore)?;
        Self::replay(config, &files, options).map_err(|error| CopyError::of_store(&folder, error))
    }

    fn replay(
        config: LedgerConfig,
        files: &PinnedStore,
        options: Options,
    ) -> Result<Self, FatalError> {
        let is_earlier = EarlierStore::find(Arc::new(files.clone()))?.is_some();
        let store = Store::open(files.upgraded()?.copy_on_write()?, options)?;
        let mut state = match load_state(&config, &store) {
            Err(FatalError::Snapshot(error)) if error == UNFINISHED_RESTORE => {
                let (_, snapshot) = store.latest_snapshot()?.ok_or(error)?;
                let state = LedgerState::restore_ended(config, snapshot)?;
                return Ok(Self { state, has_unfinished_restore: true, store });
            }
            state => state?,
        };
        for height in (state.header().height.0 + 1..=store.committed().0).map(Height) {
            let block = store.block_at(height)?.found().ok_or(FatalError::MissingBlock(height))?;
            let before = is_earlier.then(|| state.clone());
            let executed = state.execute(&block, &mut UncachedVerifier);
            // This release cannot execute a restore. The blocks before one are a copy like any older one.
            if let Some(before) = before
                && store.header(height)?.found().is_some_and(|it| it != executed.header)
            {
                state = before;
                break;
            }
            // This refills the lanes, which are synced lazily, and compares the stored header.
            store.commit(&executed)?;
        }
        Ok(Self { state, has_unfinished_restore: false, store })
    }

    /// The height of its newest block, which is beyond `state` if this release cannot execute them all.
    pub fn stored_height(&self) -> Height {
        self.store.committed()
    }

    /// The first messages of `range` on the lane to `destination`. `None` if the first is pruned.
    pub fn messages(
        &self,
        destination: LedgerId,
        range: Range<Sequence>,
    ) -> Result<Option<MessageBatch>, FatalError> {
        let size = self.state.header().lane_head(destination).size;
        let batch = self.store.read_messages(destination, range, size, READ_BYTES)?;
        Ok(batch.found().map(|it| it.messages))
    }

    /// Calls `visit` with each kept event that applied messages from `source` beyond the first `known`,
    /// and with its block's deliveries.
    pub fn visit_applied(
        &self,
        source: LedgerId,
        known: Sequence,
        mut visit: impl FnMut(&Applied, &[Delivery]),
    ) -> Result<(), FatalError> {
        let first = match self.store.find_applied(source, known)? {
            Lookup::Found(height) => height,
            Lookup::Pruned => self.store.oldest(),
            Lookup::NotYet => return Ok(()),
        };
        for height in (first.0..=self.state.header().height.0).map(Height) {
            let (record, block) = (self.store.record(height)?, self.store.block_at(height)?);
            let Some((record, block)) = record.found().zip(block.found()) else { continue };
            let deliveries = Vec::from_iter(block.deliveries().cloned());
            for event in &record.events {
                if let LedgerEvent::Applied(it) = event
                    && it.source == source
                    && it.sequences.end > known
                {
                    visit(it, &deliveries);
                }
            }
        }
        Ok(())
    }
}
