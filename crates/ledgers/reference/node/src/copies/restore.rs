//! Restores a ledger's replicas on one host from the newest copy of its store.
//!
//! A store is replaced only by a newer, verified one, and is then kept as `store.replaced-N`. The new
//! one gets its name last, so a restore that was killed can simply be repeated.

use std::cmp::Reverse;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use serde::Serialize;
use tidewater_ledger_store::{Directory, Disk, Error, is_mount_point};
use tidewater_net::durable_file;
use tidewater_protocol::{Height, quorum};

use super::error::CopyError;
use super::ledger_copies::{LedgerCopies, PARTIAL, Position, StoreCopy};
use super::mount_point::{SUBFOLDER, replace_files};
use super::restore_plan::{Held, RestorePlan, Survey};
use crate::config::Config;
use crate::error::FatalError;
use crate::store_seal;

/// What a running replica says of its store.
#[derive(Clone, Copy, Debug)]
pub struct RunningReplica {
    /// The replica's index in its ledger.
    pub index: u16,
    /// The height of its newest block.
    pub height: Height,
    /// Whether its store is current.
    pub is_current: bool,
}

/// What a restore did to one replica's store.
#[derive(Debug, Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
pub enum Change {
    /// Nothing: no copy is newer, or the replica gets the rest from its peers.
    Kept,
    /// Nothing: it is damaged, but may have newer blocks than any intact copy.
    KeptDamaged,
    /// It is now a copy of a newer store.
    Restored {
        /// That store.
        source: PathBuf,
        /// Where the earlier store is kept, if there was one.
        earlier: Option<PathBuf>,
        /// Whether the source is an earlier release's, and nothing shows that it has its oldest files.
        is_unlisted: bool,
    },
}

/// One replica after a restore.
#[derive(Debug, Serialize)]
pub struct RestoredReplica {
    /// The replica's index in its ledger.
    pub replica: u16,
    /// Its store's newest block.
    #[serde(flatten)]
    pub newest: Position,
    /// What was done to its store.
    #[serde(flatten)]
    pub change: Change,
}

/// The result of restoring one ledger on one host.
#[derive(Debug, Serialize)]
pub struct Restored {
    /// The host's replicas.
    pub replicas: Vec<RestoredReplica>,
    /// The replicas, on any host, whose stores are current.
    pub current: Vec<u16>,
    /// How many current stores show that no final block is lost.
    pub needed: usize,
    /// Whether they show it. Otherwise nobody here can tell.
    pub nothing_lost: bool,
    /// Whether they would, but a replica's key has lost its record of the folders that were used last. A
    /// mirror that was given up then looks current.
    pub may_be_given_up: bool,
    /// How many ledgers the network had at the newest copy's newest block.
    #[serde(skip)]
    pub ledger_count: usize,
}

/// A replica on this host.
struct Local<'a> {
    held: Held,
    config: &'a Config,
    /// The folder of its store, or of its mirror if only that is current.
    folder: PathBuf,
    /// The lock on its store, or `None` while the replica runs.
    lock: Option<Arc<Directory>>,
    copy: Option<StoreCopy>,
}

impl LedgerCopies {
    /// Gives this host's replicas the newest blocks that their own stores or the `others` have.
    pub fn restore(
        &self,
        others: &[PathBuf],
        running: &[RunningReplica],
    ) -> Result<Restored, CopyError> {
        let given = self.read_given(others)?;
        let copies = given.iter().flat_map(|it| &it.copy);
        let locals = self.replicas.iter().map(|(index, it)| self.inspect(*index, it, running));
        let locals = locals.collect::<Result<Vec<_>, _>>()?;
        let intact = locals.iter().filter(|it| !it.held.is_damaged);
        let mut sources = Vec::from_iter(intact.flat_map(|it| &it.copy).chain(copies));
        // Of equally new copies, the largest has the most history.
        sources.sort_by_cached_key(|it| Reverse((it.newest, it.store.bytes().unwrap_or(0))));
        let newest = *sources.first().ok_or(CopyError::NoStore)?;
        sources.iter().try_for_each(|it| check_one_branch(it, newest))?;
        let newest_final = sources.iter().map(|it| it.newest_final()).max().unwrap_or_default();
        let (ledger_count, newest) = (newest.ledger_count(), newest.newest);
        sources.retain(|it| it.newest == newest);
        given.iter().try_for_each(|it| it.check_listed_within(newest))?;
        // A store's quarantined files stay with it, and are copied with it.
        let copied = self.newest_quarantined(&sources[0].folder)?.max(newest);
        let kept = locals.iter().map(|it| it.held.newest).fold(copied, Position::max);
        for folder in given.iter().map(|it| it.folder) {
            if self.newest_quarantined(folder)? > kept {
                return Err(CopyError::NewerDamaged(CopyError::Repairing(folder.into()).into()));
            }
        }

        // A replica reports no era, so its height is taken to be of the newest.
        let own = Vec::from_iter(locals.iter().map(|it| it.held));
        let is_local = |index| own.iter().any(|it| it.index == index);
        let answers = running.iter().filter(|it| it.is_current && !is_local(it.index));
        let elsewhere =
            answers.map(|it| (it.index, Position { height: it.height, ..newest })).collect();
        let needed = self.replica_count() - quorum(self.replica_count()) + 1;
        let RestorePlan { replaced, must_stop, current, nothing_lost } =
            Survey { own, elsewhere, newest, newest_final, needed }.plan();
        for other in given.iter().filter(|it| !nothing_lost && !self.is_own(it.folder)) {
            other.check_hides_nothing_after(kept)?;
        }
        if !must_stop.is_empty() {
            return Err(CopyError::Running(must_stop));
        }

        let mut replicas = Vec::new();
        for local @ Local { held, .. } in &locals {
            let (newest, change) = match replaced.contains(&held.index) {
                true => (newest, self.replace(local, &mut sources)?),
                false if held.is_damaged => (held.newest, Change::KeptDamaged),
                false => (held.newest, Change::Kept),
            };
            replicas.push(RestoredReplica { replica: held.index, newest, change });
        }
        let is_unrecorded =
            |it: &&Local| it.held.is_current && !store_seal::was_ever_sealed(&it.config.key);
        let recorded = current.len() - locals.iter().filter(is_unrecorded).count();
        let may_be_given_up = nothing_lost && recorded < needed;
        let nothing_lost = nothing_lost && !may_be_given_up;
        Ok(Restored { replicas, current, needed, nothing_lost, may_be_given_up, ledger_count })
    }

    fn inspect<'a>(
        &self,
        index: u16,
        config: &'a Config,
        running: &[RunningReplica],
    ) -> Result<Local<'a>, CopyError> {
        let inspect = |folder| self.inspect_folder(folder, index, config, running);
        let own = inspect(config.store_folder())?;
        let mirror = config.mirror.clone().filter(|it| !own.held.is_current && it.exists());
        Ok(mirror.map(inspect).transpose()?.filter(|it| it.held.is_current).unwrap_or(own))
    }

    /// Locks and verifies a stopped replica's store. A running replica checks its own.
    fn inspect_folder<'a>(
        &self,
        folder: PathBuf,
        index: u16,
        config: &'a Config,
        running: &[RunningReplica],
    ) -> Result<Local<'a>, CopyError> {
        let new = Vec::from_iter(folder.ancestors().take_while(|it| !it.exists()));
        let lock = match Directory::open(&folder) {
            Err(Error::Locked { .. }) => None,
            lock => Some(Arc::new(lock.map_err(FatalError::from)?)),
        };
        new.into_iter().for_each(|it| give_to_owner(config, it));
        let mut found = match lock {
            Some(_) => self.inventory(&folder, &config.key)?,
            None => self.survey(&folder)?,
        };
        found.is_current |= lock.is_none()
            && found.damage.is_none()
            && running.iter().any(|it| it.index == index && it.is_current);
        found.damage.iter().for_each(|error| tracing::warn!("{error}"));
        let (is_damaged, is_current, newest) =
            (found.needs_repair(), found.is_current, found.reach());
        let held = Held { index, newest, is_damaged, is_current, is_running: lock.is_none() };
        // Locking a store may create a file.
        lock.iter().for_each(|_| give_to_owner(config, &folder));
        Ok(Local { held, config, folder, lock, copy: found.copy })
    }

    /// Whether `folder` is the store or the mirror of one of this host's replicas.
    fn is_own(&self, folder: &Path) -> bool {
        let own = self.replicas.iter().flat_map(|(_, it)| it.store_folders());
        fs::canonicalize(folder).is_ok_and(|it| own.flat_map(fs::canonicalize).any(|own| own == it))
    }

    /// Replaces a stopped replica's store by the first intact one of the equally new `sources`.
    fn replace(&self, local: &Local, sources: &mut Vec<&StoreCopy>) -> Result<Change, CopyError> {
        // The store may be a link to another volume.
        let folder = fs::canonicalize(&local.folder).map_err(CopyError::file(&local.folder))?;
        // A mount point cannot be renamed, so its files are replaced from a subfolder.
        let inside = is_mount_point(&folder).then(|| folder.join(SUBFOLDER));
        let partial = inside.as_ref().unwrap_or(&folder).with_added_extension(PARTIAL);
        let (source, store) = loop {
            let source = *sources.first().ok_or(CopyError::NoStore)?;
            let written = self.write(source, &partial).and_then(|store| {
                if !self.is_own(&source.folder) {
                    self.check_whole(source, &partial)
                        .inspect_err(|_| drop(fs::remove_dir_all(&partial)))?;
                }
                Ok(store)
            });
            match written {
                Err(error @ CopyError::Damaged(..)) if sources.len() == 1 => {
                    return Err(CopyError::NewerDamaged(error.into()));
                }
                Err(CopyError::Damaged(..)) => _ = sources.remove(0),
                store => break (source, store?),
            }
        };
        let (is_unlisted, source) = (Self::is_unlisted(source)?, source.folder.clone());
        // The replica may have voted for blocks that no copy has executed yet.
        let voted = local.copy.iter().flat_map(|it| it.store.uncommitted_blocks()).flatten();
        let voted = Vec::from_iter(voted.filter(|it| it.height > store.committed()));
        store.persist_blocks(&voted).map_err(FatalError::from)?;
        self.copy_admission(&local.config.data)?;
        [&partial, &local.config.data].into_iter().for_each(|it| give_to_owner(local.config, it));

        let is_empty =
            local.lock.as_ref().is_some_and(|it| it.list().is_ok_and(|it| it.is_empty()));
        let swap = || {
            if let Some(inside) = &inside {
                let aside = name_for_replaced(inside)?;
                let had_store = replace_files(&folder, &partial, &aside)?;
                give_to_owner(local.config, &folder);
                return Ok(had_store.then_some(aside));
            }
            let earlier = (!is_empty).then(|| set_aside(&folder)).transpose()?;
            if is_empty {
                fs::remove_dir_all(&folder)?;
            }
            durable_file::rename(&partial, &folder).map(|()| earlier)
        };
        let earlier = swap().map_err(CopyError::file(&folder))?;
        Ok(Change::Restored { source, earlier, is_unlisted })
    }
}

/// Fails if `newest` has another block than the last one of `other`, in the same era.
pub(super) fn check_one_branch(other: &StoreCopy, newest: &StoreCopy) -> Result<(), CopyError> {
    let height = other.newest.height;
    match other.header(height).zip(newest.header(height)) {
        Some((ours, theirs)) if ours.era == theirs.era && ours != theirs => {
            let (first, second) = (other.folder.clone(), newest.folder.clone());
            Err(CopyError::Conflict { first, second, height })
        }
        _ => Ok(()),
    }
}

fn name_for_replaced(store: &Path) -> io::Result<PathBuf> {
    let mut names = (1u64..).map(|it| store.with_added_extension(format!("replaced-{it}")));
    Ok(names.find(|it| !it.exists()).ok_or(io::ErrorKind::AlreadyExists)?)
}

fn set_aside(store: &Path) -> io::Result<PathBuf> {
    let free = name_for_replaced(store)?;
    durable_file::rename(store, &free)?;
    store_seal::remove(&free).map(|()| free)
}

/// Gives a folder and its entries to the owner of the replica's key, in case root runs the restore.
/// Nobody else may give a file away, or needs to.
fn give_to_owner(config: &Config, folder: &Path) {
    let Some(key) = fs::metadata(&config.key).ok().filter(|it| it.uid() != 0) else { return };
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    for path in entries.chain([folder.to_owned()]) {
        // A hard link may lead to a file outside the folder.
        if fs::symlink_metadata(&path)
            .is_ok_and(|it| it.uid() == 0 && (it.is_dir() || it.nlink() == 1))
        {
            _ = lchown(path, Some(key.uid()), Some(key.gid()));
        }
    }
}
