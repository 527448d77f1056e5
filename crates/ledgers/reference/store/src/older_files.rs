//! Compares two copies of the files of [older stores](crate::older_stores).
//!
//! No verification covers those files, since many were damaged when they were set aside. They no
//! longer change, so the better copy of one is that which has all intact frames of the other, and more.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::{Buf, Bytes};

use crate::disk::ReadOnly;
use crate::frame::OVERHEAD;
use crate::identity::Identity;
use crate::log::Log;
use crate::mirrored::is_equal;
use crate::quarantine::is_quarantined_file;
use crate::volume::{self, PERMANENT, Volume};
use crate::{Disk, Result};

/// The intact frames of a file, each with its offset.
type Frames = BTreeSet<(u64, Bytes)>;

/// Whether a file with this name is quarantined, or of a generation before the `current` one.
pub fn is_older_file(name: &str, current: u64) -> bool {
    is_quarantined_file(name)
        || volume::parse(name).is_some_and(|(_, it, _)| (PERMANENT + 1..current).contains(&it))
}

/// Each older file of which one disk has the better copy, with [`Ordering::Less`] if that is the second.
pub fn compare_older_files(disks: &[Arc<dyn Disk>; 2]) -> Result<BTreeMap<String, Ordering>> {
    let root = Volume::new(disks[0].clone());
    let current = Identity::read(&root).map_or(PERMANENT, |(_, it)| it.generation);
    let mut orders = BTreeMap::new();
    for name in root.names()?.into_iter().filter(|it| is_older_file(it, current)) {
        if let (Ok(ours), Ok(theirs)) = (disks[0].open(&name), disks[1].open(&name))
            && !is_equal(&*ours, &*theirs).unwrap_or(false)
            && let Some(order) = compare(disks, &name)?
        {
            orders.insert(name, order);
        }
    }
    Ok(orders)
}

fn compare(disks: &[Arc<dyn Disk>; 2], name: &str) -> Result<Option<Ordering>> {
    // A quarantined store has a prefix, and a salt, of its own.
    let (prefix, name) = name.split_at(name.find('.').map_or(0, |dot| dot + 1));
    let roots =
        disks.clone().map(|disk| Volume::new(Arc::new(ReadOnly { disk, prefix: prefix.into() })));
    let Some((_, identity)) = roots.iter().find_map(|it| Identity::read(it).ok()) else {
        return Ok(None);
    };
    let salt = if name.starts_with("identity") { 0 } else { identity.salt };
    let volumes = roots.map(|it| it.with(PERMANENT, salt));
    let intact = |volume| match name.strip_prefix("offsets") {
        Some(numbers) => listed_frames(volume, numbers, &volumes),
        None => intact_frames(volume, name),
    };
    let (ours, theirs) = (intact(&volumes[0])?, intact(&volumes[1])?);
    let order = ours.len().cmp(&theirs.len());
    Ok(Some(order).filter(|it| it.is_ne() && (ours.is_subset(&theirs) || theirs.is_subset(&ours))))
}

fn intact_frames(volume: &Volume, name: &str) -> Result<Frames> {
    let mut frames = Frames::new();
    Log::salvage(&volume.open(name)?, |offset, payload| _ = frames.insert((offset, payload)))?;
    Ok(frames)
}

/// An offset file has no checksums, so it counts as having each frame that it leads to in any copy
/// of its `pages`. Their payloads are left out.
fn listed_frames(volume: &Volume, numbers: &str, pages: &[Volume; 2]) -> Result<Frames> {
    let pages = Vec::from_iter(pages.iter().flat_map(|it| it.open(&format!("pages{numbers}"))));
    let is_frame = |at: &u64| {
        pages.iter().any(|it| it.bytes(*at, OVERHEAD).is_ok_and(|h| it.header(*at, &h).is_some()))
    };
    let file = volume.open(&format!("offsets{numbers}"))?;
    let offsets = (0..file.size()? / 8).flat_map(|entry| file.bytes(entry * 8, 8));
    Ok(offsets.map(|mut it| it.get_u64()).filter(is_frame).map(|at| (at, Bytes::new())).collect())
}
