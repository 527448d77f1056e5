//! An in-memory [`Disk`] with deterministic fault injection.
//!
//! A crash keeps an arbitrary subset of the unsynced sectors and of the unsynced directory changes.
//! It also loses what a failed sync covered, unless that was written again.
//! It never harms synced data: [`MemoryDisk::damage`] does that.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use super::contents::{Contents, SplitMix64};
use super::{Disk, File};

/// A fault to inject into an operation that changes the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The operation and all later ones fail, until [`MemoryDisk::crash`] or
    /// [`MemoryDisk::restart`].
    Crash,
    /// The operation fails as on a full disk. Later ones succeed.
    Full,
    /// The operation fails with an I/O error. Later ones succeed.
    Broken,
}

/// A [`Disk`] for tests and simulations. Clones share one disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    directory_changes: Vec<DirectoryChange>,
    operations: u64,
    reads: u64,
    bytes_read: u64,
    fault: Option<(u64, Fault)>,
    down: bool,
    /// The number of restarts. Handles that were opened before the last restart fail.
    boot: u64,
}

type Inode = Arc<Mutex<Contents>>;

/// An unsynced directory change: the entry that is removed, and the entry that is added.
type DirectoryChange = (Option<String>, Option<(String, Inode)>);

impl MemoryDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// How many operations have changed or synced the disk.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// How many times its files have been read.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// How many bytes have been read from its files.
    pub fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }

    /// Lets `operations` more operations succeed, and then injects `fault`.
    pub fn fail_after(&self, operations: u64, fault: Fault) {
        let mut state = self.0.lock();
        state.fault = Some((state.operations.saturating_add(operations), fault));
    }

    /// Simulates a process crash: unsynced writes remain visible, and remain unsynced.
    pub fn restart(&self) {
        let mut state = self.0.lock();
        (state.fault, state.down) = (None, false);
        state.boot += 1;
    }

    /// Simulates a power failure. The seed decides which unsynced writes survive.
    pub fn crash(&self, seed: u64) {
        self.restart();
        let (state, mut rng) = (&mut *self.0.lock(), SplitMix64(seed));
        for (removed, added) in std::mem::take(&mut state.directory_changes) {
            if rng.below(2) == 0 {
                removed.map(|name| state.durable_names.remove(&name));
                state.durable_names.extend(added);
            }
        }
        state.names = state.durable_names.clone();
        state.names.values().for_each(|inode| inode.lock().lose_power(&mut rng));
    }

    /// A file's contents, synced or not.
    pub fn contents(&self, name: &str) -> Option<Vec<u8>> {
        Some(self.0.lock().names.get(name)?.lock().bytes.clone())
    }

    /// Durably changes a file from outside the store, and creates it if it is missing.
    pub fn damage(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.0.lock();
        let inode = state.names.entry(name.to_owned()).or_default().clone();
        state.durable_names.insert(name.to_owned(), inode.clone());
        let mut contents = inode.lock();
        change(&mut contents.bytes);
        contents.overwrite_disk();
    }

    /// A new disk that durably holds the current contents of this one.
    pub fn copy(&self) -> Self {
        let copy = Self::new();
        for (name, inode) in &self.0.lock().names {
            copy.damage(name, |bytes| bytes.clone_from(&inode.lock().bytes));
        }
        copy
    }

    fn handle(&self, inode: Inode, boot: u64) -> Arc<dyn File> {
        Arc::new(Handle { disk: self.clone(), inode, boot })
    }

    fn running(&self) -> io::Result<MutexGuard<'_, State>> {
        Some(self.0.lock()).filter(|state| !state.down).ok_or_else(crashed)
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.running()?;
        let now = state.operations;
        state.operations += 1;
        match state.fault.take_if(|(at, _)| *at == now) {
            None => Ok(state),
            Some((_, Fault::Full)) => Err(ErrorKind::StorageFull.into()),
            Some((_, Fault::Broken)) => Err(io::Error::other("input/output error")),
            Some((_, Fault::Crash)) => {
                state.down = true;
                Err(crashed())
            }
        }
    }
}

fn crashed() -> io::Error {
    io::Error::other("the machine has crashed")
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.running()?.names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let state = self.running()?;
        Ok(self.handle(state.names.get(name).ok_or(ErrorKind::NotFound)?.clone(), state.boot))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (mut state, inode) = (self.changing()?, Inode::default());
        state.names.insert(name.to_owned(), inode.clone());
        state.directory_changes.push((None, Some((name.to_owned(), inode.clone()))));
        Ok(self.handle(inode, state.boot))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        let inode = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), inode.clone());
        state.directory_changes.push((Some(from.to_owned()), Some((to.to_owned(), inode))));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        state.names.remove(name).ok_or(ErrorKind::NotFound)?;
        state.directory_changes.push((Some(name.to_owned()), None));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.changing()?;
        state.directory_changes.clear();
        state.durable_names = state.names.clone();
        Ok(())
    }

    fn pause(&self, _: Duration) {}

    fn salt(&self) -> u64 {
        SplitMix64(self.operations()).next()
    }
}

struct Handle {
    disk: MemoryDisk,
    inode: Inode,
    boot: u64,
}

impl Handle {
    fn contents(&self) -> io::Result<MutexGuard<'_, Contents>> {
        let alive = self.disk.running()?.boot == self.boot;
        alive.then(|| self.inode.lock()).ok_or_else(crashed)
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, Contents>> {
        drop(self.contents()?);
        drop(self.disk.changing()?);
        self.contents()
    }
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.contents()?.bytes.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.0.lock().reads += 1;
        self.disk.0.lock().bytes_read += buffer.len() as u64;
        let contents = self.contents()?;
        let found = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(found.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.changing() {
            Ok(mut contents) => contents.write(offset as usize, bytes),
            Err(error) => {
                // A failed write may have been partly applied.
                self.contents()?.write(offset as usize, &bytes[..bytes.len() / 2]);
                return Err(error);
            }
        }
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut contents = self.changing()?;
        let end = contents.bytes.len();
        contents.save_undo(size as usize, end);
        contents.bytes.truncate(size as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.changing().map(|mut contents| contents.mark_durable()).inspect_err(|_| {
            // A crash is no failed sync: it leaves the contents out of reach.
            if let Ok(mut contents) = self.contents() {
                contents.fail_sync();
            }
        })
    }
}
