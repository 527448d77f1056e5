//! A read-only view of the files whose names begin with a prefix.
//!
//! Changes are ignored instead of failing. The code that opens a store truncates torn tails and
//! removes surplus files, and can thus open a quarantined store without altering it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::{Disk, File};

pub struct ReadOnly {
    pub disk: Arc<dyn Disk>,
    pub prefix: String,
}

impl Disk for ReadOnly {
    fn list(&self) -> io::Result<Vec<String>> {
        let names = self.disk.list()?;
        Ok(names.iter().filter_map(|name| Some(name.strip_prefix(&self.prefix)?.into())).collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ReadOnlyFile(self.disk.open(&format!("{}{name}", self.prefix))?)))
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn pause(&self, _: Duration) {}

    fn salt(&self) -> u64 {
        self.disk.salt()
    }
}

struct ReadOnlyFile(Arc<dyn File>);

impl File for ReadOnlyFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read(offset, buffer)
    }

    fn write(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
