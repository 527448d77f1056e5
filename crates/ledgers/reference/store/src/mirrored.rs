//! A [`Disk`] that writes to two disks, and reads from the first. A sync returns only when both have
//! synced, so after a crash either holds everything that was called durable.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;

use crate::log::TEMP_SUFFIX;
use crate::{Disk, File, volume};

const COMPARED_AT_ONCE: u64 = 1 << 20;

/// The kinds of files that refer to others, each after those to which it refers.
const COPIED_LAST: [&str; 7] =
    ["pages", "history", "index", "snapshot", "certificate", "files", "identity"];

/// Two disks with the same files.
pub struct Mirrored {
    disks: [Arc<dyn Disk>; 2],
    /// Held shared while a name appears on one disk after the other, and exclusively to wait for that.
    naming: RwLock<()>,
    /// The same for the bytes of every file.
    writing: Arc<RwLock<()>>,
}

impl Mirrored {
    /// A file on a disk to which the other is being copied. The other then has all that this one had.
    pub const INCOMPLETE: &str = "incomplete";
    /// The name of a file while it is being copied.
    pub const DRAFT: &str = "incomplete.draft";

    /// Whether a crash has interrupted [`Self::new`] while it copied to `disk`.
    pub fn is_incomplete(disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list()?.iter().any(|name| name == Self::INCOMPLETE))
    }

    /// Makes the other disk equal to `disks[source]`, except for the files that are each disk's `own`.
    ///
    /// Only files that differ are written. Each is replaced atomically, after those to which it
    /// refers, and removals come last. So a crash leaves a store that was slightly behind intact.
    pub fn new(
        disks: [Arc<dyn Disk>; 2],
        source: usize,
        own: fn(&str) -> bool,
    ) -> io::Result<Self> {
        let (from, to) = (&*disks[source], &*disks[1 - source]);
        unmark(from)?;

        let list = |disk: &dyn Disk| {
            let is_shared = |name: &String| !own(name) && !name.starts_with(Self::INCOMPLETE);
            io::Result::Ok(BTreeSet::from_iter(disk.list()?.into_iter().filter(is_shared)))
        };
        let (mut wanted, present, mut differing) = (list(from)?, list(to)?, Vec::new());
        let mut equal = Vec::new();
        wanted.retain(|name| !name.ends_with(TEMP_SUFFIX));
        for name in &wanted {
            match present.contains(name).then(|| to.open(name)).transpose()? {
                Some(file) if is_equal(&*from.open(name)?, &*file)? => equal.push(file),
                _ => differing.push(name),
            }
        }
        differing.sort_by_cached_key(|name| (stage(name), numbers(name)));
        if !differing.is_empty() || wanted != present {
            to.create(Self::INCOMPLETE).and_then(|_| to.sync())?;
        }
        equal.iter().try_for_each(|file| file.sync())?;
        differing.into_iter().try_for_each(|name| copy(from, to, name, name))?;
        present.difference(&wanted).try_for_each(|name| to.remove(name))?;
        to.sync().and_then(|()| unmark(to))?;
        Ok(Self { disks, naming: RwLock::default(), writing: Arc::default() })
    }

    fn both(
        &self,
        open: impl Fn(&dyn Disk) -> io::Result<Arc<dyn File>>,
    ) -> io::Result<Arc<dyn File>> {
        let copies = [open(&*self.disks[0])?, open(&*self.disks[1])?];
        Ok(Arc::new(MirroredFile { copies, writing: self.writing.clone() }))
    }
}

fn stage(name: &str) -> Option<usize> {
    let (kind, ..) = volume::parse(name)?;
    COPIED_LAST.iter().position(|it| *it == kind)
}

fn numbers(name: &str) -> Option<Vec<u64>> {
    volume::parse(name).map(|(.., numbers)| numbers)
}

/// Durably removes the mark and the draft of a copy, if they are there.
fn unmark(disk: &dyn Disk) -> io::Result<()> {
    let mut left = disk.list()?.into_iter().filter(|name| name.starts_with(Mirrored::INCOMPLETE));
    left.try_for_each(|name| disk.remove(&name).and_then(|()| disk.sync()))
}

/// Reads a range of a file in pieces, each with its offset.
fn pieces(file: &dyn File, range: Range<u64>) -> impl Iterator<Item = io::Result<(u64, Vec<u8>)>> {
    let end = range.end;
    range.step_by(COMPARED_AT_ONCE as usize).map(move |offset| {
        let mut piece = vec![0; COMPARED_AT_ONCE.min(end - offset) as usize];
        file.read(offset, &mut piece).map(|()| (offset, piece))
    })
}

/// Whether `copy` can be read, and has the original's bytes.
pub fn is_equal(original: &dyn File, copy: &dyn File) -> io::Result<bool> {
    let size = original.size()?;
    Ok(is_equal_in(original, copy, 0..size)? && size == copy.size()?)
}

fn is_equal_in(original: &dyn File, copy: &dyn File, range: Range<u64>) -> io::Result<bool> {
    for piece in pieces(original, range) {
        let (offset, wanted) = piece?;
        let mut found = vec![0; wanted.len()];
        if copy.read(offset, &mut found).is_err() || found != wanted {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Copies a file atomically and durably.
pub fn copy(from: &dyn Disk, to: &dyn Disk, name: &str, new_name: &str) -> io::Result<()> {
    let (original, draft) = (from.open(name)?, to.create(Mirrored::DRAFT)?);
    for piece in pieces(&*original, 0..original.size()?) {
        piece.and_then(|(offset, bytes)| draft.write(offset, &bytes))?;
    }
    draft.sync()?;
    to.rename(Mirrored::DRAFT, new_name).and_then(|()| to.sync())
}

impl Disk for Mirrored {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disks[0].list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.both(|disk| disk.open(name)).or_else(|_| {
            let _settled = self.naming.write();
            self.both(|disk| disk.open(name))
        })
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let _naming = self.naming.read();
        self.both(|disk| disk.create(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let _naming = self.naming.read();
        self.disks.iter().try_for_each(|disk| disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disks.iter().try_for_each(|disk| disk.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.disks.iter().try_for_each(|disk| disk.sync())
    }

    fn pause(&self, time: Duration) {
        self.disks[0].pause(time);
    }

    fn salt(&self) -> u64 {
        self.disks[0].salt()
    }

    fn has_mirror(&self) -> bool {
        true
    }
}

struct MirroredFile {
    copies: [Arc<dyn File>; 2],
    writing: Arc<RwLock<()>>,
}

impl File for MirroredFile {
    fn size(&self) -> io::Result<u64> {
        self.copies[0].size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.copies[0].read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_parts(offset, &[bytes])
    }

    fn write_parts(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let _writing = self.writing.read();
        self.copies.iter().try_for_each(|file| file.write_parts(offset, parts))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.copies.iter().try_for_each(|file| file.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.copies.iter().try_for_each(|file| file.sync())
    }

    fn matches_mirror(&self, range: Range<u64>) -> io::Result<bool> {
        let compare = || is_equal_in(&*self.copies[0], &*self.copies[1], range.clone());
        if compare()? {
            return Ok(true);
        }
        // A write may have reached only the first copy so far.
        let _settled = self.writing.write();
        compare()
    }

    fn evict_from_cache(&self) {
        self.copies.iter().for_each(|file| file.evict_from_cache());
    }
}
