//! Finds, reads, copies and verifies the stores of one ledger.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use tidewater_host::UNFINISHED_RESTORE;
use tidewater_ledger_state::{LedgerConfig, UncachedVerifier};
use tidewater_ledger_store::{
    Directory, Disk, EarlierStore, Error, Options, PinnedStore, Scrubber, Store,
};
use tidewater_net::{Network, durable_file};
use tidewater_protocol::{Encode, Era, Genesis, Header, Height, LedgerId};

use super::error::CopyError;
use crate::config::Config;
use crate::error::FatalError;
use crate::execution::executor::load_state;
use crate::upgrade::has_part_of_restore;

/// The extension of a folder that is still being written. Such a folder never counts as a copy.
pub const PARTIAL: &str = "tidewater-partial";

/// The file beside a backup's store that names its ledger, its newest block and its files.
pub(super) const MANIFEST: &str = "backup-manifest";

/// How far below a folder its stores are looked for. A network's directory needs five levels.
const MAX_DEPTH: usize = 8;
const SCRUBBED_AT_ONCE: u64 = 16 << 20;

/// A store's newest block. A later era is newer than any height of an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Position {
    /// The block's era.
    pub era: Era,
    /// The block's height.
    pub height: Height,
}

impl Position {
    pub(super) fn newest(store: &Store) -> Self {
        Self::at(store, store.committed())
    }

    /// The newest block of `store` that has a finality proof.
    pub(super) fn newest_final(store: &Store) -> Self {
        Self::at(store, Height(store.first_unsealed().0.saturating_sub(1)))
    }

    fn at(store: &Store, height: Height) -> Self {
        let header = store.header(height).ok().and_then(|it| it.found());
        Self { era: header.map(|it| it.era).unwrap_or_default(), height }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "height {} of era {}", self.height, self.era)
    }
}

/// The folders at or below `folder` that hold a store.
pub fn find_stores(folder: &Path) -> Result<Vec<PathBuf>, CopyError> {
    let (mut found, mut pending) = (Vec::new(), vec![(folder.to_owned(), 0)]);
    while let Some((folder, depth)) = pending.pop() {
        if PinnedStore::exists(&folder) {
            found.push(folder);
        } else if folder.join(MANIFEST).exists() {
            found.push(folder.join("store"));
        } else if depth < MAX_DEPTH {
            for entry in fs::read_dir(&folder).map_err(CopyError::file(&folder))? {
                let path = entry.map_err(CopyError::file(&folder))?.path();
                let is_skipped =
                    path.ends_with("lost+found") || path.extension() == Some(PARTIAL.as_ref());
                pending.extend((path.is_dir() && !is_skipped).then_some((path, depth + 1)));
            }
        }
    }
    found.sort();
    Ok(found)
}

/// A store that has been read, but not verified.
pub(super) struct StoreCopy {
    pub folder: PathBuf,
    pub files: PinnedStore,
    pub store: Store,
    pub newest: Position,
}

impl StoreCopy {
    pub fn header(&self, height: Height) -> Option<Header> {
        self.store.header(height).ok()?.found()
    }

    /// How many ledgers the network had at its newest block.
    pub fn ledger_count(&self) -> usize {
        self.header(self.newest.height).map_or(0, |it| it.outbound.len())
    }

    /// The newest block that has a finality proof.
    pub fn newest_final(&self) -> Position {
        Position::newest_final(&self.store)
    }
}

/// The replicas of one ledger on one host, whose stores are backed up or restored together.
pub struct LedgerCopies {
    pub(super) replicas: Vec<(u16, Config)>,
    network: Network,
    ledger: LedgerConfig,
    pub(super) options: Options,
    /// The file that admits the ledger, if it joined the network later.
    admission: Option<PathBuf>,
}

impl LedgerCopies {
    /// Takes the replicas' indexes and configurations, and the folders of any other `stores`.
    pub fn new(replicas: Vec<(u16, Config)>, stores: &[PathBuf]) -> Result<Self, CopyError> {
        let (_, config) = replicas.first().ok_or(CopyError::NoStore)?;
        let network = Network::load(&config.network).map_err(FatalError::from)?;
        let find_admission = || {
            let own = replicas.iter().map(|(_, it)| it.admission_file());
            own.chain(stores.iter().map(|it| it.with_file_name("admission")))
                .find(|file| {
                    tidewater_aggregator::stored_admission(&network, config.ledger, file).is_some()
                })
                .ok_or(CopyError::NoAdmission)
        };
        let admission = network.has_joined(config.ledger).then(find_admission).transpose()?;
        let network = network.latest();
        let ledger = config.ledger_config(&network)?;
        let options = config.store_options(&network, &ledger);
        Ok(Self { replicas, network, ledger, options, admission })
    }

    /// The network, with this ledger in it.
    pub fn network(&self) -> &Network {
        &self.network
    }

    pub(super) fn id(&self) -> LedgerId {
        self.ledger.ledger
    }

    pub(super) fn replica_count(&self) -> usize {
        self.network.replica_contacts(self.ledger.ledger).len()
    }

    /// Reads the store in `folder`, unless there is none, or it is another ledger's.
    pub(super) fn read(&self, folder: &Path) -> Result<Option<StoreCopy>, CopyError> {
        self.read_with(folder, PinnedStore::read)
    }

    /// Like [`Self::read`], but the store may be an earlier release's. [`Self::write`] upgrades its copy.
    pub(super) fn read_backup(&self, folder: &Path) -> Result<Option<StoreCopy>, CopyError> {
        self.read_with(folder, PinnedStore::read_of_any_release)
    }

    fn read_with(
        &self,
        folder: &Path,
        read: fn(&PinnedStore, Options) -> Result<Store, Error>,
    ) -> Result<Option<StoreCopy>, CopyError> {
        if !folder.try_exists().map_err(CopyError::file(folder))? {
            return Ok(None);
        }
        let files = PinnedStore::open(folder).map_err(FatalError::from)?;
        if !PinnedStore::exists(folder) {
            return Ok(None);
        }
        let store = match read(&files, self.options) {
            Err(Error::Foreign { network, .. }) if network == self.options.network => {
                return Ok(None);
            }
            store => store.map_err(|error| CopyError::of_store(folder, error))?,
        };
        Ok(Some(StoreCopy {
            folder: folder.into(),
            files,
            newest: Position::newest(&store),
            store,
        }))
    }

    /// The newest block of the stores that an unfinished repair has quarantined in `folder`.
    pub(super) fn newest_quarantined(&self, folder: &Path) -> Result<Position, CopyError> {
        if !PinnedStore::exists(folder) {
            return Ok(Position::default());
        }
        let stores = PinnedStore::open(folder).and_then(|it| it.read_quarantined(self.options));
        Ok(stores.map_err(FatalError::from)?.iter().map(Position::newest).max().unwrap_or_default())
    }

    /// Writes `source` to `target`, whose earlier contents are removed, and verifies the result.
    pub(super) fn write(&self, source: &StoreCopy, target: &Path) -> Result<Store, CopyError> {
        let disk = Arc::new(Directory::open(target).map_err(FatalError::from)?);
        let clear = || disk.list()?.iter().try_for_each(|name| disk.remove(name));
        clear().map_err(CopyError::file(target))?;
        let copied = source.files.copy_to(&*disk).and_then(|()| EarlierStore::find(disk.clone()));
        // The verification replays an earlier release's blocks, as `tidewater upgrade` does.
        let upgraded = copied.and_then(|earlier| earlier.map_or(Ok(()), EarlierStore::upgrade));
        upgraded.map_err(FatalError::from).and_then(|()| self.verify(disk)).map_err(|error| {
            _ = fs::remove_dir_all(target);
            match error {
                FatalError::Store(Error::Disk { .. }) => CopyError::of_store(target, error),
                _ => CopyError::of_store(&source.folder, error),
            }
        })
    }

    /// Puts the ledger's opening balances, if it is a successor, in `folder`. No store opens without them.
    pub(super) fn copy_opening(&self, folder: &Path) -> Result<(), CopyError> {
        let Some(opening) = &self.ledger.opening else { return Ok(()) };
        let copy = Network::opening_path(&folder.join("store"), self.ledger.ledger);
        durable_file::create_private(&copy, &opening.to_bytes()).map_err(CopyError::file(&copy))
    }

    /// Puts the ledger's admission, if it has one, in the folder `data`.
    pub(super) fn copy_admission(&self, data: &Path) -> Result<(), CopyError> {
        let (Some(file), copy) = (&self.admission, data.join("admission")) else { return Ok(()) };
        let admission = fs::read(file).map_err(CopyError::file(file))?;
        durable_file::create(&copy, &admission).map_err(CopyError::file(&copy))
    }

    /// The network as this host's stores knew it when `other` had joined, if one of them shows that.
    pub fn genesis_with(&self, other: LedgerId) -> Option<Genesis> {
        let replay = |folder: PathBuf| {
            let store = self.read(&folder).ok()??.store;
            let mut state = load_state(&self.ledger, &store).ok()?;
            while state.relay_state().genesis().ledger(other).is_err() {
                let block = store.block_at(state.header().height.next()).ok()?.found()?;
                state.execute(&block, &mut UncachedVerifier);
            }
            Some(Genesis::clone(state.relay_state().genesis()))
        };
        self.replicas.iter().flat_map(|(_, it)| it.store_folders()).find_map(replay)
    }

    /// Like [`Self::verify`], but writes nothing to the files.
    pub(super) fn verify_unchanged(&self, files: &PinnedStore) -> Result<Store, FatalError> {
        self.verify(files.copy_on_write()?)
    }

    /// Opens a store as a replica does, checks every checksum in it, finds every block and message,
    /// and executes the blocks after its newest snapshot, each of which must give the stored header.
    fn verify(&self, disk: Arc<dyn Disk>) -> Result<Store, FatalError> {
        let (store, mut scrubber) = (Store::open(disk, self.options)?, Scrubber::default());
        while scrubber.passes == 0 {
            scrubber.step(&store, SCRUBBED_AT_ONCE)?;
        }
        store.check_complete()?;
        let mut state = load_state(&self.ledger, &store).map_err(|error| match error {
            FatalError::Snapshot(it) if it == UNFINISHED_RESTORE => FatalError::EarlierRestore,
            other => other,
        })?;
        for height in (state.header().height.0 + 1..=store.committed().0).map(Height) {
            let stored = store.block_at(height)?.found().zip(store.header(height)?.found());
            let (block, header) = stored.ok_or(FatalError::MissingBlock(height))?;
            if state.execute(&block, &mut UncachedVerifier).header != header {
                return Err(match has_part_of_restore(&block) {
                    true => FatalError::EarlierRestore,
                    false => Error::Diverged { height }.into(),
                });
            }
        }
        Ok(store)
    }
}
