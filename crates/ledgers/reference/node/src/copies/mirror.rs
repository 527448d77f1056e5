//! Opens a replica's store together with its mirror, and makes the two equal.
//!
//! Both are verified without a write. The better one is the *source*, which first *borrows* the files
//! that only the other has intact. Neither is changed until that result has been verified too.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ledger_store::{
    Directory, Disk, Error, Mirrored, PinnedStore, Store, compare_older_files, is_quarantined_file,
    is_store_file,
};
use tidewater_net::durable_file;

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, Position, StoreCopy};
use super::mirror_volume::check_mounted;
use super::mount_point::is_subfolder;
use super::restore::check_one_branch;
use crate::config::Config;
use crate::error::FatalError;
use crate::store_seal;

/// How many mixtures of two damaged copies are verified, beyond one for each file in which they differ.
const MAX_GUESSES: usize = 64;

impl Config {
    /// The folder of the replica's store, and then that of its mirror if it has one.
    pub(crate) fn store_folders(&self) -> impl Iterator<Item = PathBuf> {
        [self.store_folder()].into_iter().chain(self.mirror.clone())
    }

    /// Locks the disk of the replica's store, and that of its mirror if it has one.
    pub(crate) fn open_disk(&self) -> Result<Arc<dyn Disk>, FatalError> {
        let store = self.store_folder();
        let Some(mirror) = &self.mirror else {
            let (disk, mark) = (Directory::open(&store)?, store.join(Mirrored::INCOMPLETE));
            // The store is about to get blocks that no mirror has.
            if mark.exists() {
                durable_file::erase(&mark).map_err(|error| FatalError::File(mark, error))?;
            }
            return Ok(Arc::new(disk));
        };
        LedgerCopies::new(vec![(0, self.clone())], &[])
            .and_then(|copies| copies.open_mirrored([&store, mirror], self))
            .map_err(|error| FatalError::Mirror(error.into()))
    }
}

/// What a start finds in one of the two folders.
#[derive(Default)]
struct Side {
    files: Option<PinnedStore>,
    /// What can be read of its store.
    copy: Option<StoreCopy>,
    /// The store as a replica would open it, if it is intact.
    verified: Option<Store>,
    damage: Option<CopyError>,
    is_current: bool,
    /// Whether an earlier start was interrupted while it copied the other side to this one.
    is_incomplete: bool,
}

/// How to make one verified store of the two sides.
struct Repair {
    source: usize,
    borrowed: BTreeSet<String>,
    result: Store,
}

impl LedgerCopies {
    fn open_mirrored(
        &self,
        folders: [&Path; 2],
        config: &Config,
    ) -> Result<Arc<dyn Disk>, CopyError> {
        // A missing folder may be a volume that is not mounted.
        for entry in folders[1].read_dir().map_err(CopyError::file(folders[1]))?.flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_known = ["lock", "lost+found", Mirrored::INCOMPLETE, Mirrored::DRAFT]
                .contains(&&*name)
                || is_subfolder(&entry.path());
            if !is_known && !store_seal::is_seal(&name) && !is_store_file(&name) {
                return Err(CopyError::ForeignFile(entry.path()));
            }
        }
        let lock = |folder| Directory::open(folder).map(Arc::new).map_err(FatalError::from);
        let disks: [Arc<dyn Disk>; 2] = [lock(folders[0])?, lock(folders[1])?];
        check_mounted(folders, &config.data)?;
        let (source, borrowed) = if folders.into_iter().any(PinnedStore::exists) {
            let examine = |index: usize| self.examine(folders[index], &*disks[index], &config.key);
            self.plan([examine(0)?, examine(1)?]).map(|it| (it.source, it.borrowed))?
        } else {
            Default::default()
        };
        let mirrored = Mirrored::new(disks, source, &borrowed, |name| !is_store_file(name));
        Ok(Arc::new(mirrored.map_err(CopyError::file(folders[1 - source]))?))
    }

    fn examine(&self, folder: &Path, disk: &dyn Disk, key: &Path) -> Result<Side, CopyError> {
        let is_incomplete = Mirrored::is_incomplete(disk).map_err(CopyError::file(folder))?;
        let mut side = Side { is_incomplete, ..Side::default() };
        if !PinnedStore::exists(folder) {
            return Ok(side);
        }
        let verified = self.read(folder).and_then(|copy| {
            let copy = side.copy.insert(copy.ok_or_else(|| CopyError::OtherLedger(folder.into()))?);
            self.verify_unchanged(&copy.files).map_err(|error| CopyError::of_store(folder, error))
        });
        match verified {
            Err(error @ CopyError::Damaged(..)) => side.damage = Some(error),
            verified => side.verified = Some(verified?),
        }
        let files = side.copy.as_ref().map(|it| Ok(it.files.clone()));
        side.files =
            Some(files.unwrap_or_else(|| PinnedStore::open(folder)).map_err(FatalError::from)?);
        let store = side.verified.as_ref().or(side.copy.as_ref().map(|it| &it.store));
        side.is_current = store.is_some_and(|it| store_seal::is_current(folder, key, it));
        Ok(side)
    }

    /// Chooses the repair, and fails if it could cost the other side a block.
    fn plan(&self, mut sides: [Side; 2]) -> Result<Repair, CopyError> {
        let Some(mut repair) = self.repair_from_intact(&mut sides).or_else(|| self.combine(&sides))
        else {
            return Err(sides.into_iter().find_map(|it| it.damage).unwrap_or(CopyError::NoStore));
        };
        sides.swap(0, repair.source);
        borrow_older_files(&sides, &mut repair.borrowed)?;
        let ([source, other], result) = (sides, &repair.result);
        let newest = Position::newest(result);
        if let Some((ours, theirs)) = source.copy.as_ref().zip(other.copy.as_ref()) {
            check_one_branch(theirs, ours)?;
        }
        // What a store lacks of its own past it has pruned. One that was begun anew never had it.
        if let Some(StoreCopy { store, folder, .. }) = &other.copy
            && !store.has_origin_of(result)
            && store.oldest() < result.oldest().min(store.committed().next())
        {
            return Err(CopyError::OlderBlocks(folder.clone()));
        }
        // Damage may hide how far a copy reached, unless an interrupted start caused it.
        let may_be_newer = !(source.is_current || other.is_incomplete)
            || other.copy.is_some_and(|it| it.newest_final() > newest);
        match other.damage {
            Some(damage) if may_be_newer => return Err(CopyError::MaybeNewer(damage.into())),
            Some(damage) if !other.is_incomplete => {
                tidewater_net::checksummed_file::DAMAGE.inc();
                tracing::error!("{damage}; repairing it from the other copy");
            }
            _ => {}
        }
        Ok(repair)
    }

    /// Takes the best intact side, with the files that only the other has, if they fit. The loss of
    /// a store's oldest file looks like pruning, and that of a file's end like a crash, so only the
    /// other side can show them.
    fn repair_from_intact(&self, sides: &mut [Side; 2]) -> Option<Repair> {
        // Damage to a log's last frame looks like a crash, and costs a voted block or a proof.
        let rank = |side: &Side| {
            let store = side.verified.as_ref()?;
            let voted = store.uncommitted_blocks().map_or(0, |it| it.len());
            Some((Position::newest(store), side.is_current, voted, store.first_unsealed()))
        };
        let source = usize::from(rank(&sides[1]) > rank(&sides[0]));
        let result = sides[source].verified.take()?;
        let (ours, other) = (sides[source].copy.as_ref()?, &sides[1 - source]);
        let mut borrowed = other.files.as_ref().map(|it| ours.files.lacks(it)).unwrap_or_default();
        if !borrowed.is_empty()
            && let Some(theirs) = other.copy.as_ref().filter(|it| are_one_store(ours, it))
            && let Ok(both) = self.verify_unchanged(&ours.files.with(&theirs.files, &borrowed))
            && both.committed() >= result.committed()
        {
            return Some(Repair { source, borrowed, result: both });
        }
        // A quarantined store fits beside any other.
        borrowed.retain(|name| is_quarantined_file(name));
        Some(Repair { source, borrowed, result })
    }

    /// Makes an intact store of two current, damaged ones, if no file is damaged in both.
    fn combine(&self, sides: &[Side; 2]) -> Option<Repair> {
        let (ours, theirs) = sides[0].copy.as_ref().zip(sides[1].copy.as_ref())?;
        if !sides.iter().all(|it| it.is_current) || !are_one_store(ours, theirs) {
            return None;
        }
        let lacked = ours.files.lacks(&theirs.files);
        let differing = &ours.files.differences(&theirs.files) - &lacked;
        // A breadth-first search over the sets of files to borrow. The file that an error names is
        // tried first, but the damage may be in another that refers to it.
        let (mut queue, mut tried) = (VecDeque::from([lacked]), BTreeSet::new());
        while let Some(borrowed) = queue.pop_front()
            && tried.len() < differing.len() + MAX_GUESSES
        {
            if !tried.insert(borrowed.clone()) {
                continue;
            }
            let named = match self.verify_unchanged(&ours.files.with(&theirs.files, &borrowed)) {
                Ok(result) if Position::newest(&result) >= ours.newest.max(theirs.newest) => {
                    return Some(Repair { source: 0, borrowed, result });
                }
                Err(FatalError::Store(Error::Corrupt { file, .. })) => Some(file),
                _ => None,
            };
            for file in &differing {
                let next = &borrowed ^ &BTreeSet::from([file.clone()]);
                match named.as_ref() == Some(file) {
                    true => queue.push_front(next),
                    false => queue.push_back(next),
                }
            }
        }
        None
    }
}

/// Makes the source, which is the first side, keep or borrow the better copy of each file from
/// before a gap. The verification does not cover those.
fn borrow_older_files(
    sides: &[Side; 2],
    borrowed: &mut BTreeSet<String>,
) -> Result<(), FatalError> {
    let [Some(ours), Some(theirs)] = sides.each_ref().map(|it| it.files.clone()) else {
        return Ok(());
    };
    for (name, order) in compare_older_files(&[Arc::new(ours), Arc::new(theirs)])? {
        // A copy that is not current may only be behind.
        if sides.iter().all(|it| it.is_current) {
            tidewater_net::checksummed_file::DAMAGE.inc();
            tracing::error!("one copy of {name} is damaged; repairing it from the other");
        }
        match order.is_lt() {
            true => borrowed.insert(name),
            false => borrowed.remove(&name),
        };
    }
    Ok(())
}

/// Whether two copies are of one store on one branch, so that their files can be mixed.
fn are_one_store(first: &StoreCopy, second: &StoreCopy) -> bool {
    let height = first.newest.height.min(second.newest.height);
    first.store.has_origin_of(&second.store)
        && first.header(height).is_some_and(|it| Some(it) == second.header(height))
}
