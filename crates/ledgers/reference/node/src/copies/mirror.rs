//! Opens a replica's store together with its mirror, and makes the two equal.
//!
//! Both are verified without a write, and [`plan`] chooses between them. Its plan only adds to the
//! winner's folder until the other is overwritten, so a start that is killed can be repeated.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ledger_store::{Directory, Disk, Mirrored, Store, is_store_file};
use tidewater_net::{checksummed_file, durable_file};

use super::error::CopyError;
use super::inventory::Inventory;
use super::ledger_copies::{LedgerCopies, Position};
use super::mirror_volume::check_mounted;
use super::mount_point::is_subfolder;
use super::plan::{Condition, Facts, MaybeNewer, Plan, Rank, plan};
use super::restore::check_one_branch;
use crate::config::Config;
use crate::error::FatalError;
use crate::store_seal;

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
        let mut are_incomplete = [false; 2];
        for (index, disk) in disks.iter().enumerate() {
            let is_incomplete = Mirrored::is_incomplete(&**disk);
            are_incomplete[index] = is_incomplete.map_err(CopyError::file(folders[index]))?;
            if !are_incomplete[index] {
                self.complete_quarantine(disk)?;
            }
        }
        let take = |index: usize| self.inventory(folders[index], &config.key);
        let mut found = [take(0)?, take(1)?];
        let facts = [0, 1].map(|it| facts(&found[it], &found[1 - it], are_incomplete[it]));
        let plan = plan(facts).map_err(|MaybeNewer(index)| {
            let damage = found[index].damage.take().unwrap_or(CopyError::NoStore);
            CopyError::MaybeNewer(damage.into())
        })?;
        let (winner, other) = (plan.winner, 1 - plan.winner);
        if let Some((ours, theirs)) = found[winner].copy.as_ref().zip(found[other].copy.as_ref()) {
            check_one_branch(theirs, ours).and_then(|()| check_one_branch(ours, theirs))?;
        }
        for (inventory, _) in found.iter().zip(are_incomplete).filter(|(_, it)| !it) {
            if let Some(damage) = &inventory.damage {
                checksummed_file::DAMAGE.inc();
                tracing::error!("{damage}; repairing it from the other copy");
            }
        }
        self.secure(&plan, &disks)?;
        let mirrored = Mirrored::new(disks, winner, |name| !is_store_file(name));
        Ok(Arc::new(mirrored.map_err(CopyError::file(folders[other]))?))
    }

    /// Gives the winner's folder all that the plan keeps of the other copy.
    fn secure(&self, plan: &Plan, disks: &[Arc<dyn Disk>; 2]) -> Result<(), FatalError> {
        let (winner, other) = (&disks[plan.winner], &disks[1 - plan.winner]);
        if plan.rebuilds {
            self.begin_repair(winner)?;
        }
        plan.sources.map(|role| Store::add_sources_of(other, &**winner, role)).transpose()?;
        plan.store.map(|role| Store::add_source(&**other, &**winner, role)).transpose()?;
        Ok(())
    }
}

/// What the planner needs to know of the copy `own`, beside the `other`.
fn facts(own: &Inventory, other: &Inventory, is_incomplete: bool) -> Facts {
    let condition = match (&own.verified, &own.copy, &own.damage) {
        (Some(store), ..) => Condition::Intact(Rank {
            newest: Position::newest(store),
            is_current: own.is_current,
            voted_blocks: store.uncommitted_blocks().map_or(0, |it| it.len()),
            first_unsealed: store.first_unsealed(),
            bytes: store.bytes().unwrap_or(0),
        }),
        (None, Some(_), _) => Condition::Damaged,
        (None, None, Some(_)) => Condition::Unreadable,
        (None, None, None) => Condition::Absent,
    };
    let has_own_past = own.copy.as_ref().zip(other.copy.as_ref()).is_some_and(|(ours, theirs)| {
        (ours.newest.height.0 > 0 && !ours.store.has_logs_of(&theirs.store))
            || ours.files.has_generation_unlike(&theirs.files)
    });
    let both = own.copy.as_ref().zip(other.verified.as_ref());
    let has_own_vote = both.is_some_and(|(ours, theirs)| ours.store.has_block_beyond(theirs));
    Facts { condition, reach: own.reach(), has_own_vote, is_incomplete, has_own_past }
}
