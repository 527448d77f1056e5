//! A consistent view of a store that another process may be writing, from which it can be copied.
//!
//! Files only grow, and an open file outlives its removal. So the view opens every file and notes its
//! length, and begins again if the list of files has changed meanwhile. A file's length is noted
//! before that of the files to which it refers. The result is a state that a crash could have left.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, io};

use crate::disk::{CopyOnWrite, ReadOnly};
use crate::identity::Identity;
use crate::log::TEMP_SUFFIX;
use crate::mirrored::{copy, is_equal};
use crate::store::Quarantined;
use crate::volume::{self, Volume};
use crate::{Disk, EarlierStore, Error, File, Options, Result, Store, ages, quarantine};

/// How often the files are opened before the folder counts as changing too fast.
const ATTEMPTS: usize = 1000;
const IDENTITY: &str = "identity-0";
const COPIED_AT_ONCE: usize = 1 << 20;

/// The files of a store, as they were at one moment. It takes no lock, and changes nothing.
#[derive(Clone)]
pub struct PinnedStore(Arc<BTreeMap<String, Arc<PinnedFile>>>);

struct PinnedFile {
    file: Arc<dyn File>,
    size: u64,
}

impl PinnedStore {
    /// Whether `folder` has any file of a store.
    pub fn exists(folder: &Path) -> bool {
        names(folder).is_ok_and(|names| !names.is_empty())
    }

    /// Pins the store in `folder`, with its quarantined stores.
    pub fn open(folder: &Path) -> Result<Self> {
        let failed = |cause| Error::disk(&folder.display().to_string(), cause);
        let pin = |name: &String| {
            let file = Arc::new(fs::File::open(folder.join(name))?);
            io::Result::Ok((name.clone(), Arc::new(PinnedFile { size: file.size()?, file })))
        };
        for _ in 0..ATTEMPTS {
            let before = names(folder).map_err(failed)?;
            let files: io::Result<_> = before.iter().map(pin).collect();
            if names(folder).map_err(failed)? == before {
                return Ok(Self(Arc::new(files.map_err(failed)?)));
            }
        }
        Err(failed(io::Error::other("its list of files keeps changing")))
    }

    /// Opens the intact parts of the store for queries by height.
    pub fn read(&self, options: Options) -> Result<Store> {
        let disk = Arc::new(self.clone());
        let root = Volume::new(Arc::new(ReadOnly { disk, prefix: String::new() }));
        let identity = Identity::salvage(&root, &options)?;
        quarantine::salvage(root, identity, options)
    }

    /// Like [`Self::read`], but the store may be an earlier release's.
    pub fn read_of_any_release(&self, options: Options) -> Result<Store> {
        match EarlierStore::find(Arc::new(self.clone()))? {
            Some(earlier) => earlier.read(options),
            None => self.read(options),
        }
    }

    /// Like [`Self::read`], for each store that can be read and whose repair has not ended.
    pub fn read_quarantined(&self, options: Options) -> Result<Vec<Store>> {
        let all = Quarantined::open_all(&(Arc::new(self.clone()) as Arc<dyn Disk>), options)?;
        let unreplaced = all.into_iter().filter(|it| !it.is_replaced.load(SeqCst));
        Ok(unreplaced.filter_map(|it| Arc::into_inner(Arc::into_inner(it)?.store?)).collect())
    }

    /// Whether the store keeps data from before a gap.
    pub fn has_gap(&self) -> bool {
        let is_mark = |name: &String| {
            name.ends_with(quarantine::REPLACED)
                || matches!(volume::parse(name), Some(("ends", ..)))
        };
        self.0.keys().any(is_mark)
    }

    /// This view, marked as this release's if it is an earlier one's.
    pub fn upgraded(&self) -> Result<Self> {
        let disk = self.copy_on_write()?;
        let Some(earlier) = EarlierStore::find(disk.clone())? else { return Ok(self.clone()) };
        earlier.upgrade()?;
        let pin = |name: &String| {
            let file = disk.open(name)?;
            Ok((name.clone(), Arc::new(PinnedFile { size: file.size()?, file })))
        };
        let files = disk.list().and_then(|names| names.iter().map(pin).collect());
        Ok(Self(Arc::new(files.map_err(|cause| Error::disk("the folder", cause))?)))
    }

    /// This view with the identity file of `other`, unless it has files of a later generation.
    pub fn with_identity_of(&self, other: &Self) -> Option<Self> {
        let newest = |of: &Self| of.0.keys().filter_map(|it| Some(volume::parse(it)?.1)).max();
        let mut files = BTreeMap::clone(&self.0);
        files.insert(IDENTITY.into(), other.0.get(IDENTITY)?.clone());
        (newest(self) == newest(other)).then(|| Self(Arc::new(files)))
    }

    /// Durably replaces the identity file of `target` by this view's.
    pub fn copy_identity_to(&self, target: &dyn Disk) -> Result<()> {
        copy(self, target, IDENTITY, IDENTITY).map_err(|cause| Error::disk(IDENTITY, cause))
    }

    /// A disk with these files, whose changes stay in memory.
    pub fn copy_on_write(&self) -> Result<Arc<dyn Disk>> {
        Ok(Arc::new(CopyOnWrite::new(self).map_err(|cause| Error::disk("the folder", cause))?))
    }

    /// Whether it keeps an earlier generation with a file that `other` does not have, byte for byte.
    pub fn has_generation_unlike(&self, other: &Self) -> bool {
        let is_kept = |name: &String| {
            volume::parse(name).is_some_and(|(_, of, _)| self.0.contains_key(&format!("ends-{of}")))
        };
        self.0.iter().filter(|(name, _)| is_kept(name)).any(|(name, ours)| {
            other.0.get(name).is_none_or(|theirs| !is_equal(&**ours, &**theirs).unwrap_or(false))
        })
    }

    /// Durably copies the files to an empty disk.
    pub fn copy_to(&self, target: &dyn Disk) -> Result<()> {
        let mut buffer = vec![0; COPIED_AT_ONCE];
        for (name, source) in self.0.iter() {
            let failed = |cause| Error::disk(name, cause);
            let copy = target.create(name).map_err(failed)?;
            for offset in (0..source.size).step_by(COPIED_AT_ONCE) {
                let piece = &mut buffer[..COPIED_AT_ONCE.min((source.size - offset) as usize)];
                source.read(offset, piece).map_err(|cause| Error::reading(name, cause))?;
                // Small syncs keep a replica on the same disk from waiting for a large one.
                copy.write(offset, piece).and_then(|()| copy.sync()).map_err(failed)?;
            }
            // Whoever verifies the copy then reads the disk.
            copy.evict_from_cache();
        }
        target.sync().map_err(|cause| Error::disk("the folder", cause))
    }
}

/// Whether a file with this name belongs to a store, or to one that is quarantined.
pub fn is_store_file(name: &str) -> bool {
    name == ages::NAME
        || volume::parse(name.trim_end_matches(TEMP_SUFFIX)).is_some()
        || quarantine::is_quarantined_file(name)
}

/// The store's files. History refers to blocks, and offsets refer to pages, so those come last.
fn names(folder: &Path) -> io::Result<Vec<String>> {
    let only_grows =
        |name: &String| is_store_file(name) && !name.ends_with(TEMP_SUFFIX) && name != ages::NAME;
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        names.extend(entry?.file_name().into_string().ok().filter(only_grows));
    }
    names.sort();
    names.sort_by_key(|name| matches!(volume::parse(name), Some(("blocks" | "pages", ..))));
    Ok(names)
}

fn read_only<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for PinnedStore {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.0.get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        read_only()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        read_only()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }

    fn pause(&self, _: Duration) {}

    fn salt(&self) -> u64 {
        0
    }
}

impl File for PinnedFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if offset.saturating_add(buffer.len() as u64) > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.file.read(offset, buffer)
    }

    fn write(&self, _: u64, _: &[u8]) -> io::Result<()> {
        read_only()
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }
}
