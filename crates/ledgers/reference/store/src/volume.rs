//! A volume: one generation's view of the disk, with its file naming scheme and fail-stop writes.
//!
//! After a failed sync the kernel may have dropped the data, and still report the next sync as a
//! success. The first failure therefore poisons every volume of the store until it is reopened.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::{Disk, Error, Result};

/// The generation of the files that survive a state sync.
pub const PERMANENT: u64 = 0;

/// A segment's first height or sequence number, and the names of its files.
pub type SegmentFiles = (u64, Vec<String>);

/// The kind of a file, whose name has the form `kind-generation-number-number..`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Identity,
    Blocks,
    History,
    Index,
    Pages,
    Offsets,
    Snapshot,
    Archive,
    Certificate,
    /// The last positions of the lanes of a generation that a state sync has replaced, but kept.
    Ends,
    /// See [`crate::file_list`].
    Files,
}

const KINDS: [&str; 11] = [
    "identity",
    "blocks",
    "history",
    "index",
    "pages",
    "offsets",
    "snapshot",
    "archive",
    "certificate",
    "ends",
    "files",
];

/// Parses a file name into its kind, its generation and its remaining numbers.
pub fn parse(name: &str) -> Option<(&str, u64, Vec<u64>)> {
    let mut words = name.split('-');
    let kind = words.next().filter(|kind| KINDS.contains(kind))?;
    let generation = words.next()?.parse().ok()?;
    Some((kind, generation, words.map(|word| word.parse().ok()).collect::<Option<_>>()?))
}

#[derive(Clone)]
pub struct Volume {
    shared: Arc<Shared>,
    pub generation: u64,
    pub salt: u64,
}

struct Shared {
    disk: Arc<dyn Disk>,
    /// The first error's message, and whether it was corruption.
    first_failure: OnceLock<(String, bool)>,
    removals: AtomicU64,
    file_list: Mutex<FileList>,
}

/// The newest [file list](crate::file_list) on the disk.
#[derive(Default)]
pub struct FileList {
    pub salt: u64,
    pub number: u64,
    pub names: BTreeSet<String>,
}

impl Volume {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (first_failure, removals, file_list) = Default::default();
        let shared = Shared { disk, first_failure, removals, file_list };
        Self { shared: Arc::new(shared), generation: PERMANENT, salt: 0 }
    }

    pub fn with(&self, generation: u64, salt: u64) -> Self {
        Self { shared: self.shared.clone(), generation, salt }
    }

    pub fn name(&self, kind: Kind, numbers: &[u64]) -> String {
        let stem = format!("{}-{}", KINDS[kind as usize], self.generation);
        numbers.iter().fold(stem, |name, number| format!("{name}-{number}"))
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.shared.disk
    }

    pub fn shared_disk(&self) -> Arc<dyn Disk> {
        self.shared.disk.clone()
    }

    pub fn names(&self) -> Result<Vec<String>> {
        self.shared.disk.list().map_err(|cause| Error::disk("the folder", cause))
    }

    pub fn files_of(&self, generations: Range<u64>) -> Result<Vec<String>> {
        let belongs = |name: &String| parse(name).is_some_and(|name| generations.contains(&name.1));
        Ok(self.names()?.into_iter().filter(belongs).collect())
    }

    /// The numbers of this generation's files of one kind, in order.
    pub fn list<const N: usize>(&self, kind: Kind) -> Result<Vec<[u64; N]>> {
        let numbers = |name: &String| {
            let numbers = <[u64; N]>::try_from(parse(name)?.2).ok()?;
            (*name == self.name(kind, &numbers)).then_some(numbers)
        };
        let mut found: Vec<_> = self.names()?.iter().filter_map(numbers).collect();
        found.sort_unstable();
        Ok(found)
    }

    pub fn file_list(&self) -> MutexGuard<'_, FileList> {
        self.shared.file_list.lock()
    }

    /// Like [`Self::remove`], for a file that is not on the file list.
    pub fn remove_unlisted(&self, name: &str) -> Result<()> {
        self.shared.removals.fetch_add(1, SeqCst);
        self.change(name, |disk| match disk.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.sync(),
        })
    }

    pub fn sync(&self) -> Result<()> {
        self.change("the folder", |disk| disk.sync())
    }

    pub fn pause(&self, time: Duration) {
        self.shared.disk.pause(time);
    }

    /// Performs a write, and poisons the store if it fails. Every write must use this.
    pub fn change<T>(&self, name: &str, act: impl FnOnce(&dyn Disk) -> io::Result<T>) -> Result<T> {
        self.healthy()?;
        act(&*self.shared.disk).map_err(|cause| self.poison(Error::disk(name, cause)))
    }

    /// Performs a query. Every query must use this. Readers hold no lock against pruning, so a
    /// query that fails while files are being removed is retried, and then finds that its data was
    /// pruned.
    ///
    /// Pruning hides a file just before it counts the removal. A query that falls between the two is
    /// run once more, and can fail again only for the next file, by when this one has been counted.
    pub fn read<T>(&self, query: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            let removals = self.shared.removals.load(SeqCst);
            let again = |error: Error| if error.is_corruption() { query() } else { Err(error) };
            match query().or_else(again) {
                Err(_) if self.shared.removals.load(SeqCst) != removals => {}
                Err(error) if error.is_corruption() => return Err(self.poison(error)),
                answer => return answer,
            }
        }
    }

    pub fn healthy(&self) -> Result<()> {
        self.shared
            .first_failure
            .get()
            .cloned()
            .map_or(Ok(()), |(cause, is_corruption)| Err(Error::Poisoned { cause, is_corruption }))
    }

    pub fn poison(&self, error: Error) -> Error {
        self.shared.first_failure.get_or_init(|| (error.to_string(), error.is_corruption()));
        error
    }
}
