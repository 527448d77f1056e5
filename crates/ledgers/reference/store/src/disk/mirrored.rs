//! A [`Disk`] that writes to two disks, and reads from the first. A sync returns only when both have
//! synced, so after a crash either holds everything that was called durable.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::{Disk, File};

const COMPARED_AT_ONCE: u64 = 1 << 20;

/// Two disks with the same files.
pub struct Mirrored([Arc<dyn Disk>; 2]);

impl Mirrored {
    /// A file on a disk that is being overwritten, and so holds no usable store.
    pub const INCOMPLETE: &str = "incomplete";

    /// Whether a crash has interrupted [`Self::new`] while it overwrote `disk`.
    pub fn is_incomplete(disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list()?.iter().any(|name| name == Self::INCOMPLETE))
    }

    /// Makes the other disk equal to `disks[source]`, except for the files that are each disk's `own`.
    pub fn new(
        disks: [Arc<dyn Disk>; 2],
        source: usize,
        own: fn(&str) -> bool,
    ) -> io::Result<Self> {
        let (from, to) = (&disks[source], &disks[1 - source]);
        let list = |disk: &Arc<dyn Disk>| {
            let names = disk.list()?.into_iter();
            io::Result::Ok(Vec::from_iter(
                names.filter(|name| !own(name) && name != Self::INCOMPLETE),
            ))
        };
        let (wanted, present) = (list(from)?, list(to)?);
        to.create(Self::INCOMPLETE).and_then(|_| to.sync())?;
        let mut surplus = present.iter().filter(|name| wanted.binary_search(name).is_err());
        surplus.try_for_each(|name| to.remove(name))?;
        for name in &wanted {
            let exists = present.binary_search(name).is_ok();
            let copy = if exists { to.open(name) } else { to.create(name) }?;
            make_equal(&*from.open(name)?, &*copy)?;
        }
        to.sync()?;
        to.remove(Self::INCOMPLETE).and_then(|()| to.sync())?;
        Ok(Self(disks))
    }

    fn both(
        &self,
        open: impl Fn(&dyn Disk) -> io::Result<Arc<dyn File>>,
    ) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(MirroredFile([open(&*self.0[0])?, open(&*self.0[1])?])))
    }
}

/// Durably writes the pieces of `copy` that differ from the original's.
fn make_equal(original: &dyn File, copy: &dyn File) -> io::Result<()> {
    let size = original.size()?;
    for offset in (0..size).step_by(COMPARED_AT_ONCE as usize) {
        let mut wanted = vec![0; COMPARED_AT_ONCE.min(size - offset) as usize];
        let mut found = wanted.clone();
        original.read(offset, &mut wanted)?;
        if copy.read(offset, &mut found).is_err() || found != wanted {
            copy.write(offset, &wanted)?;
        }
    }
    copy.truncate(size).and_then(|()| copy.sync())
}

impl Disk for Mirrored {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0[0].list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.both(|disk| disk.open(name))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.both(|disk| disk.create(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.iter().try_for_each(|disk| disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.iter().try_for_each(|disk| disk.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.iter().try_for_each(|disk| disk.sync())
    }

    fn pause(&self, time: Duration) {
        self.0[0].pause(time);
    }

    fn salt(&self) -> u64 {
        self.0[0].salt()
    }
}

struct MirroredFile([Arc<dyn File>; 2]);

impl File for MirroredFile {
    fn size(&self) -> io::Result<u64> {
        self.0[0].size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0[0].read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.iter().try_for_each(|file| file.write(offset, bytes))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.iter().try_for_each(|file| file.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.iter().try_for_each(|file| file.sync())
    }

    fn evict_from_cache(&self) {
        self.0.iter().for_each(|file| file.evict_from_cache());
    }
}
