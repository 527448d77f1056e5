//! A flat folder of files: all that the store asks of the machine.
//!
//! A file's contents last once the file is synced, and its name once the folder is.
//! Until then a crash may keep any part of a change, or none.

mod contents;
mod directory;
mod memory;
mod read_only;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use directory::Folder;
pub use memory::{Fault, MemoryDisk};
pub(crate) use read_only::ReadOnly;

/// A folder that one store has to itself.
pub trait Disk: Send + Sync {
    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file that exists.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Makes an empty file, in place of any that has the name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Gives a file another name in one step, in place of any that has it.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a name. Whoever has the file open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the names durable.
    fn sync(&self) -> io::Result<()>;
    /// Leaves the disk to others for about so long, between the pieces of a large write.
    fn pause(&self, time: Duration);
    /// A number that no stranger can guess.
    fn salt(&self) -> u64;
}

/// An open file. Reads do not wait for a sync.
pub trait File: Send + Sync {
    /// The length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills the whole buffer, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all the bytes, and grows the file if it must.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Shortens the file.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes the contents durable.
    fn sync(&self) -> io::Result<()>;
    /// Says that the synced contents will seldom be read, so the memory that caches them can go.
    fn retire(&self) {}
}
