//! The journal's medium on a real disk.
//!
//! The file is filled with zeros once, so that no later sync has to touch the file system's metadata.
//! It is locked, because two processes with one journal would each forget the other's votes.

use std::{
    fs::File,
    io::{self, Read, Seek},
    os::unix::fs::FileExt,
    path::Path,
};

use super::Medium;
use crate::durable_file;

/// A preallocated file, held by this process alone.
#[derive(Debug)]
pub struct JournalFile(File);

impl JournalFile {
    /// Opens the file at `path`, or makes one of `length` zeros.
    pub fn open(path: &Path, length: usize) -> io::Result<Self> {
        if !path.try_exists()? {
            durable_file::create(path, &vec![0; length])?;
        }
        let file = File::options().read(true).write(true).open(path)?;
        file.try_lock().map_err(|_| io::Error::other("another process is using it"))?;
        Ok(Self(file))
    }
}

impl Medium for JournalFile {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut image = Vec::new();
        self.0.rewind()?;
        self.0.read_to_end(&mut image)?;
        Ok(image)
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset as u64)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }
}
