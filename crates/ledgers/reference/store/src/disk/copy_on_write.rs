//! A copy-on-write view of a disk, whose changes stay in memory.
//!
//! Opening a store truncates and removes files. On this view a store can be opened and verified
//! exactly as a replica would, while a copy that turns out to be damaged stays as it was.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;

use super::{Disk, File};

pub struct CopyOnWrite(RwLock<BTreeMap<String, Arc<dyn File>>>);

impl CopyOnWrite {
    pub fn new(disk: &dyn Disk) -> io::Result<Self> {
        let mut files = BTreeMap::<_, Arc<dyn File>>::new();
        for name in disk.list()? {
            let file = disk.open(&name)?;
            let size = file.size()?;
            let layers = Layers { original: Some((file, size)), writes: Vec::new(), size };
            files.insert(name, Arc::new(RwLock::new(layers)));
        }
        Ok(Self(RwLock::new(files)))
    }
}

impl Disk for CopyOnWrite {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.read().keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.0.read().get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.write().insert(name.into(), Arc::new(RwLock::new(Layers::default())));
        self.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.0.write();
        let file = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(self.0.write().remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn pause(&self, _: Duration) {}

    fn salt(&self) -> u64 {
        0
    }
}

#[derive(Default)]
struct Layers {
    /// The file on the disk, and how much of it has not been truncated.
    original: Option<(Arc<dyn File>, u64)>,
    /// Each write's offset and bytes, oldest first.
    writes: Vec<(u64, Vec<u8>)>,
    size: u64,
}

impl File for RwLock<Layers> {
    fn size(&self) -> io::Result<u64> {
        Ok(self.read().size)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (layers, end) = (self.read(), offset.saturating_add(buffer.len() as u64));
        if end > layers.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        buffer.fill(0);
        if let Some((file, kept)) = layers.original.as_ref().filter(|(_, kept)| offset < *kept) {
            file.read(offset, &mut buffer[..(end.min(*kept) - offset) as usize])?;
        }
        for (at, bytes) in &layers.writes {
            let (from, to) = (offset.max(*at), end.min(at + bytes.len() as u64));
            if from < to {
                buffer[(from - offset) as usize..(to - offset) as usize]
                    .copy_from_slice(&bytes[(from - at) as usize..(to - at) as usize]);
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut layers = self.write();
        layers.size = layers.size.max(offset + bytes.len() as u64);
        layers.writes.push((offset, bytes.into()));
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut layers = self.write();
        layers.size = size;
        if let Some((_, kept)) = &mut layers.original {
            *kept = size.min(*kept);
        }
        for (at, bytes) in &mut layers.writes {
            bytes.truncate(size.saturating_sub(*at) as usize);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
