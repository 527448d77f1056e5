//! The LSM trees that readers use, one for each [`Space`].
//!
//! `index/flushed` names the last segment of the log that all of them have on disk. A tree may have later
//! commits too, which a replay makes again.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{FilterPolicy, PinningPolicy};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, SequenceNumberCounter,
};
use parking_lot::Mutex;
use tidewater_net::durable_file;
use xxhash_rust::xxh3::xxh3_128;

use super::{Batch, Space, StoreError, frame, log};

pub const FOLDER: &str = "index";
const FLUSHED: &str = "index/flushed";
const CACHE_BYTES: u64 = 64 << 20;
const OPEN_FILES: usize = 400;

pub struct Index {
    store: PathBuf,
    trees: Vec<AnyTree>,
    flushed: AtomicU64,
    seqnos: SequenceNumberCounter,
    readers: Mutex<Readers>,
}

struct Readers {
    /// A new snapshot sees the changes with lower numbers.
    visible: SeqNo,
    /// How many snapshots are open at each number.
    open: BTreeMap<SeqNo, usize>,
}

impl Index {
    pub fn open(store: &Path) -> Result<Self, StoreError> {
        let flushed = frame::read_number(&store.join(FLUSHED))?;
        let flushed = flushed.ok_or_else(|| damaged(Path::new(FLUSHED)))?;
        Space::ALL.into_iter().try_for_each(|it| check_manifest(&tree_folder(store, it)))?;
        Self::with_trees(store, flushed)
    }

    /// Replaces any index by an empty one.
    pub fn create(store: &Path) -> Result<Self, StoreError> {
        let (folder, flushed) = (store.join(FOLDER), store.join(FLUSHED));
        if folder.exists() {
            // Whatever a crash leaves of the old index must not open.
            let voided = durable_file::create(&flushed, b"");
            voided.and_then(|()| fs::remove_dir_all(&folder)).map_err(StoreError::at(&folder))?;
        }
        let index = Self::with_trees(store, 0)?;
        frame::write_number(&flushed, 0)?;
        Ok(index)
    }

    fn with_trees(store: &Path, flushed: u64) -> Result<Self, StoreError> {
        let (seqnos, cache) =
            (SequenceNumberCounter::new(1), Cache::with_capacity_bytes(CACHE_BYTES));
        let (cache, files) = (Arc::new(cache), Arc::new(DescriptorTable::new(OPEN_FILES)));
        let open = |space| {
            let folder = tree_folder(store, space);
            Config::new(&folder, seqnos.clone(), SequenceNumberCounter::default())
                .use_cache(cache.clone())
                .use_descriptor_table(Some(files.clone()))
                // Nearly every read is of a range, or of a key that exists. Without filters, and with
                // indexes in small blocks, the memory of a table does not grow with its keys.
                .filter_policy(FilterPolicy::disabled())
                .index_block_partitioning_policy(PinningPolicy::all(true))
                .open()
                .map_err(StoreError::of_index(&folder))
        };
        let trees = Space::ALL.into_iter().map(open).collect::<Result<Vec<_>, _>>()?;
        seqnos
            .fetch_max(trees.iter().filter_map(AnyTree::get_highest_seqno).max().unwrap_or(0) + 1);
        let readers = Mutex::new(Readers { visible: seqnos.get(), open: BTreeMap::new() });
        Ok(Self { store: store.into(), trees, flushed: flushed.into(), seqnos, readers })
    }

    pub fn store(&self) -> &Path {
        &self.store
    }

    pub fn tree(&self, space: Space) -> &AnyTree {
        &self.trees[space as usize]
    }

    /// The last segment that the trees have on disk, or 0.
    pub fn flushed(&self) -> u64 {
        self.flushed.load(Ordering::Acquire)
    }

    /// Shows all of `batch` to later snapshots. Only one thread at a time may call this or [`Self::seal`].
    pub fn apply(&self, batch: &Batch) {
        let seqno = self.seqnos.next();
        for (space, key, value) in batch.changes() {
            match value {
                Some(value) => self.tree(space).insert(key, value, seqno),
                None => self.tree(space).remove(key, seqno),
            };
        }
        self.readers.lock().visible = seqno + 1;
    }

    /// Sets aside what the trees have in memory, for [`Self::flush`].
    pub fn seal(&self) {
        self.trees.iter().for_each(|it| _ = it.rotate_memtable());
    }

    /// Writes what was sealed at the end of `segment`, and compacts the trees.
    pub fn flush(&self, segment: u64) -> Result<(), StoreError> {
        for tree in &self.trees {
            let flushed = tree.flush(&tree.get_flush_lock(), self.watermark());
            flushed.map_err(StoreError::of_index(&self.store))?;
        }
        frame::write_number(&self.store.join(FLUSHED), segment)?;
        log::remove_copy(&self.store, segment)?;
        self.flushed.store(segment, Ordering::Release);
        self.trees
            .iter()
            .try_for_each(|it| self.compact(it).map_err(StoreError::of_index(&self.store)))
    }

    fn compact(&self, tree: &AnyTree) -> lsm_tree::Result<()> {
        let shape = || Vec::from_iter((0..).map_while(|level| tree.level_table_count(level)));
        loop {
            let before = shape();
            tree.compact(Arc::new(Leveled::default()), self.watermark())?;
            if shape() == before {
                return Ok(());
            }
        }
    }

    /// Keeps the trees readable as they are now, until [`Self::release`] gets the result.
    pub fn pin(&self) -> SeqNo {
        let readers = &mut *self.readers.lock();
        *readers.open.entry(readers.visible).or_default() += 1;
        readers.visible
    }

    pub fn release(&self, seqno: SeqNo) {
        let open = &mut self.readers.lock().open;
        if open.get_mut(&seqno).is_some_and(|count| {
            *count -= 1;
            *count == 0
        }) {
            open.remove(&seqno);
        }
    }

    /// No snapshot needs a value that was replaced before this number.
    fn watermark(&self) -> SeqNo {
        let readers = self.readers.lock();
        readers.open.keys().next().unwrap_or(&readers.visible) - 1
    }
}

fn tree_folder(store: &Path, space: Space) -> PathBuf {
    store.join(FOLDER).join(space.name())
}

fn damaged(file: &Path) -> StoreError {
    StoreError::IndexDamaged(format!("{} is not intact", file.display()))
}

/// Checks the list of a tree's tables against the checksum in its file `current`. The library stores that
/// checksum without checking it, and takes a tree without that file for a new one.
fn check_manifest(tree: &Path) -> Result<(), StoreError> {
    let current = frame::read(&tree.join("current"))?;
    let (id, checksum) = current.split_first_chunk().ok_or_else(|| damaged(tree))?;
    let manifest = tree.join(format!("v{}", u64::from_le_bytes(*id)));
    let is_intact = checksum.starts_with(&xxh3_128(&frame::read(&manifest)?).to_le_bytes());
    if is_intact { Ok(()) } else { Err(damaged(&manifest)) }
}
