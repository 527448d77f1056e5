//! Adds another copy of a ledger to a store's folder, as a read-only *source*.
//!
//! A source is a [quarantined](crate::quarantine) store: all of its files have one prefix, which no
//! other copy's files have. So no file of one copy ever replaces a file of another. The repair and the
//! backfill read the sources, and verify each block and message that they take.

use std::io;
use std::sync::Arc;

use crate::disk::ReadOnly;
use crate::error::EIO;
use crate::mirrored::{Mirrored, copy, is_equal};
use crate::quarantine::{REPLACED, is_replaced, numbers, prefix};
use crate::{Disk, Error, Result, Store, volume};

/// What a store takes from a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceRole {
    /// Any data. The store counts as being repaired until it has every block of the source.
    Repair,
    /// Only what lies before the store's own oldest data.
    Past,
}

impl Store {
    /// Adds the store on `from` to the sources of `disk`, unless one has all of its files. It can be
    /// repeated after a crash. No store may be open on the disk.
    pub fn add_source(from: &dyn Disk, disk: &dyn Disk, role: SourceRole) -> Result<()> {
        add_copy(from, disk, role).map_err(|cause| Error::disk("the folder", cause))
    }

    /// Does the same for each source on `from`. One whose repair has not ended gets the `role`.
    pub fn add_sources_of(from: &Arc<dyn Disk>, disk: &dyn Disk, role: SourceRole) -> Result<()> {
        let names = from.list().map_err(|cause| Error::disk("the folder", cause))?;
        numbers(&names).into_iter().try_for_each(|number| {
            let role = if is_replaced(&names, number) { SourceRole::Past } else { role };
            Self::add_source(&ReadOnly { disk: from.clone(), prefix: prefix(number) }, disk, role)
        })
    }
}

fn add_copy(from: &dyn Disk, disk: &dyn Disk, role: SourceRole) -> io::Result<()> {
    let (present, mut names) = (disk.list()?, from.list()?);
    names.retain(|name| volume::parse(name).is_some());
    let (is_past, taken) = (role == SourceRole::Past, numbers(&present));
    let mut number = taken.last().map_or(1, |last| last + 1);
    for other in taken {
        let own = present.iter().filter_map(|it| it.strip_prefix(&prefix(other)));
        let own = Vec::from_iter(own.filter(|it| *it != REPLACED));
        let is_same = |name: &str| {
            let files =
                from.open(name).and_then(|it| Ok((it, disk.open(&(prefix(other) + name))?)));
            files.and_then(|(original, copy)| is_equal(&*original, &*copy)).unwrap_or(false)
        };
        let shared = own.iter().filter(|it| is_same(it)).count();
        if shared == names.len() {
            return Ok(());
        } else if shared == own.len() && is_replaced(&present, other) == is_past {
            // An interrupted copy is completed.
            number = other;
        }
    }
    if is_past && !names.is_empty() {
        disk.create(&(prefix(number) + REPLACED)).and_then(|_| disk.sync())?;
    }
    names.retain(|name| !present.contains(&(prefix(number) + name)));
    names.iter().try_for_each(|name| copy_readable(from, disk, name, &(prefix(number) + name)))
}

/// Like [`copy`], but a sector that cannot be read becomes zeros, which no checksum accepts.
fn copy_readable(from: &dyn Disk, to: &dyn Disk, name: &str, new_name: &str) -> io::Result<()> {
    const SECTOR: u64 = 512;
    let is_unreadable = |cause: &io::Error| cause.raw_os_error() == Some(EIO);
    match copy(from, to, name, new_name) {
        Err(cause) if is_unreadable(&cause) => {}
        copied => return copied,
    }
    let (original, draft) = (from.open(name)?, to.create(Mirrored::DRAFT)?);
    let size = original.size()?;
    for offset in (0..size).step_by(SECTOR as usize) {
        let mut sector = vec![0; SECTOR.min(size - offset) as usize];
        match original.read(offset, &mut sector) {
            Err(cause) if is_unreadable(&cause) => sector.fill(0),
            read => read?,
        }
        draft.write(offset, &sector)?;
    }
    draft.sync()?;
    to.rename(Mirrored::DRAFT, new_name).and_then(|()| to.sync())
}
