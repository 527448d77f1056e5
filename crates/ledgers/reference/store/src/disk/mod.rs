//! The file system interface of the store: one flat directory of files.
//!
//! A file's contents are durable once the file is synced, and its name once the directory is
//! synced. Until then, a crash may keep any part of a change.

mod contents;
mod copy_on_write;
mod directory;
mod memory;
mod read_only;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use copy_on_write::CopyOnWrite;
pub use directory::{Directory, is_mount_point};
pub use memory::{Fault, MemoryDisk};
pub(crate) use read_only::ReadOnly;

/// A directory that one store uses exclusively.
pub trait Disk: Send + Sync {
    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file that exists.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Creates an empty file, replacing any file with that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Renames a file atomically, replacing any file with the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file. Open handles can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the directory's entries durable.
    fn sync(&self) -> io::Result<()>;
    /// Sleeps between the pieces of a large write, to leave the disk to other writers.
    fn pause(&self, time: Duration);
    /// An unpredictable number, with which the store salts its checksums.
    fn salt(&self) -> u64;
    /// Whether each file has a second copy, with which [`File::matches_mirror`] compares it.
    fn has_mirror(&self) -> bool {
        false
    }
}

/// An open file. Reads do not wait for a sync.
pub trait File: Send + Sync {
    /// The length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills the whole buffer, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all the bytes, and extends the file if necessary.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Writes `parts` one after another, as [`Self::write`] would write them joined.
    fn write_parts(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        match parts {
            [only] => self.write(offset, only),
            _ => self.write(offset, &parts.concat()),
        }
    }
    /// Shortens the file.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes the contents durable.
    fn sync(&self) -> io::Result<()>;
    /// Advises that the synced contents will rarely be read, so they can leave the page cache.
    fn evict_from_cache(&self) {}
    /// Whether the file's mirror, if it has one, can be read and has the same bytes in this range.
    fn matches_mirror(&self, _: Range<u64>) -> io::Result<bool> {
        Ok(true)
    }
}
