//! The check and the conversion of an earlier release's data folder (ledger.md, "Upgrades").
//!
//! This release has only its own rules of execution. It takes the newest snapshot as it is, and accepts
//! the later blocks only if those rules reproduce each of their headers. A header commits to every
//! outcome, message and cursor, so the result is a state that nobody's receipt contradicts.

use std::path::PathBuf;
use std::sync::Arc;

use tidewater_host::{UNFINISHED_RESTORE, is_part_of_restore};
use tidewater_ledger_state::{Block, Item, LedgerConfig, UncachedVerifier};
use tidewater_ledger_store::{Directory, EarlierStore, Store};
use tidewater_net::Network;
use tidewater_net::durable_file::seal;
use tidewater_protocol::{CommitteeChange, Height, Submission, Versioned};

use crate::config::Config;
use crate::consensus::simplex::ConsensusWal;
use crate::error::FatalError;
use crate::execution::executor::load_state;

/// Why a replica's data cannot be upgraded yet.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum UpgradeError {
    #[error(transparent)]
    Fatal(#[from] FatalError),
    #[error(transparent)]
    Store(#[from] tidewater_ledger_store::Error),
    #[error(
        "block {0} has another result under this release's rules. Run the earlier release, without \
         traffic or relayers, until this replica has a later snapshot"
    )]
    OtherResult(Height),
    #[error(
        "a snapshot is due at height {0}, and is unfinished. Run the earlier release, without traffic or \
         relayers, until this replica has a later snapshot"
    )]
    UnfinishedSnapshot(Height),
    #[error(
        "it has no snapshot from after the end of a restore. Run the earlier release until that restore \
         is reconciled and adopted, its lanes have drained, and this replica has a later snapshot. If \
         that cannot be done, leave the ledger out with --without: see docs/operating/upgrade.md"
    )]
    UnfinishedRestore,
    #[error("a block is damaged ({0}). Run the earlier release until it has repaired that block")]
    UnreadableBlock(tidewater_ledger_store::Error),
    #[error("{} is missing. Run the earlier release, which writes it again", .0.display())]
    NoAdmission(PathBuf),
    #[error(
        "the folder of {} is read-only, so this release would treat the data as a copy at every start. \
         Make that folder writable",
        .0.display()
    )]
    ReadOnlyKeys(PathBuf),
}

/// A stopped replica whose data has passed the check. Its folders stay locked.
#[derive(Default)]
pub struct CheckedReplica {
    /// The height of the snapshot from which this release's rules apply, unless there is no store to
    /// upgrade. It is 0 for genesis.
    pub snapshot: Option<Height>,
    /// The changes of committee that the ledger has accepted.
    pub changes: Vec<CommitteeChange>,
    /// No later block of the store has a header of rules 1.
    pub last_of_rules_1: Height,
    /// The store and the mirror, of which either may be upgraded already.
    stores: Vec<EarlierStore>,
    votes: Option<(PathBuf, Directory, Vec<u8>)>,
}

impl Config {
    /// Checks that this release can continue the replica's data, and changes none of it.
    pub fn check_upgrade(&self) -> Result<CheckedReplica, UpgradeError> {
        let open = |path: &PathBuf| path.exists().then(|| Directory::open(path)).transpose();
        let mut checked = CheckedReplica::default();
        let folder = self.votes_folder();
        if let Some(disk) = open(&folder)? {
            let log = ConsensusWal::converted(&disk);
            let log = log.map_err(|error| FatalError::File(folder.clone(), error))?;
            checked.votes = log.map(|log| (folder, disk, log));
        }
        for folder in self.store_folders() {
            if let Some(disk) = open(&folder)? {
                checked.stores.extend(EarlierStore::find(Arc::new(disk))?);
            }
        }
        if checked.stores.is_empty() {
            return Ok(checked);
        }
        if seal::is_read_only(&self.key) {
            return Err(UpgradeError::ReadOnlyKeys(self.key.clone()));
        }
        let network = Network::load(&self.network).map_err(FatalError::from)?;
        if network.has_joined(self.ledger) && !self.admission_file().exists() {
            return Err(UpgradeError::NoAdmission(self.admission_file()));
        }
        let network = self.await_admission()?;
        let config = self.ledger_config(&network)?;
        // A start may take either the store or its mirror, so both must pass.
        for earlier in &checked.stores {
            let store = earlier.read(self.store_options(&network, &config))?;
            checked.snapshot =
                checked.snapshot.max(Some(store.snapshot_height().unwrap_or_default()));
            checked.changes.extend(replay(config.clone(), &store)?);
            if network.file().rules.is_first() {
                checked.last_of_rules_1 = checked.last_of_rules_1.max(last_of_rules_1(&store)?);
            }
        }
        Ok(checked)
    }
}

impl CheckedReplica {
    /// Whether any of the data is an earlier release's.
    pub fn is_earlier(&self) -> bool {
        !self.stores.is_empty() || self.votes.is_some()
    }

    /// Converts the data, which the earlier release then refuses. It can be repeated after a crash.
    pub fn upgrade(self) -> Result<(), FatalError> {
        self.stores.into_iter().try_for_each(EarlierStore::upgrade)?;
        let Some((folder, disk, log)) = self.votes else { return Ok(()) };
        ConsensusWal::replace(&disk, &log).map_err(|error| FatalError::File(folder, error))
    }
}

/// Executes the blocks after the newest snapshot. Returns the ledger's changes of committee.
fn replay(mut config: LedgerConfig, store: &Store) -> Result<Vec<CommitteeChange>, UpgradeError> {
    let (first, last) = (store.snapshot_height().unwrap_or_default(), store.committed());
    // A quorum has executed a sealed block. Each of them has this snapshot, a later one, or fails the
    // check below, so a replica with an older one is outvoted.
    if store.first_unsealed() <= first && store.finality(first)?.found().is_none() {
        return Err(UpgradeError::UnfinishedSnapshot(first));
    }
    // A replica would take a block that it cannot decode for damage, and no peer could repair that.
    for height in (store.oldest().0..=last.0).map(Height) {
        let block = store.record(height).and_then(|_| store.block_at(height));
        let block = block.map_err(UpgradeError::UnreadableBlock)?.found();
        // Only the changes that the ledger turns out to have accepted are returned.
        let proposals = block.iter().flat_map(changes).map(|it| &it.proposal);
        let network = config.genesis.network;
        config.genesis.earlier_changes.extend(proposals.map(|it| it.digest(network)));
    }
    store.uncommitted_blocks().map_err(UpgradeError::UnreadableBlock)?;
    let mut state = load_state(&config, store).map_err(|error| match error {
        FatalError::Snapshot(it) if it == UNFINISHED_RESTORE => UpgradeError::UnfinishedRestore,
        other => other.into(),
    })?;
    for height in (first.0 + 1..=last.0).map(Height) {
        let stored = store.block_at(height)?.found().zip(store.header(height)?.found());
        let (block, header) = stored.ok_or(FatalError::MissingBlock(height))?;
        if has_part_of_restore(&block) {
            return Err(UpgradeError::UnfinishedRestore);
        }
        let executed = state.execute(&block, &mut UncachedVerifier);
        if executed.header != header {
            return Err(UpgradeError::OtherResult(height));
        }
        // The peers may have saved it, and would then begin from another state. No earlier release
        // took its snapshots sooner than this one does.
        if executed.snapshot_due {
            return Err(UpgradeError::UnfinishedSnapshot(height));
        }
    }
    let own = state.relay_state().epoch_changes().iter().map(|it| it.change.clone());
    Ok(config.admission.0.into_iter().chain(own).map(|it| it.change).collect())
}

/// Whether an earlier release executed `block` as a part of a restore, as this one cannot.
pub(crate) fn has_part_of_restore(block: &Block) -> bool {
    block.items.iter().filter_map(Item::submission).any(is_part_of_restore)
}

/// The last height whose header is of rules 1, or has been pruned. Rules never go back.
fn last_of_rules_1(store: &Store) -> Result<Height, UpgradeError> {
    let (mut last, mut beyond) = (store.oldest().0.saturating_sub(1), store.committed().0 + 1);
    while last + 1 < beyond {
        let middle = last.midpoint(beyond);
        match store.header(Height(middle))?.found().is_none_or(|it| it.rules().is_first()) {
            true => last = middle,
            false => beyond = middle,
        }
    }
    Ok(Height(last))
}

fn changes(block: &Block) -> impl Iterator<Item = &CommitteeChange> {
    block.items.iter().filter_map(Item::submission).filter_map(|it| match it {
        Submission::CommitteeChange(change) => Some(change),
        _ => None,
    })
}
