//! Disk faults: what happens to a killed node's data folder.
//!
//! A stale copy is the folder as it was at one instant, so it is old but never torn. Most of it is
//! copied while the node runs, and only what changed meanwhile is copied while the node is paused.

use std::fs;
use std::io::{ErrorKind, Result};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::seed::Stream;

const FLIPPED_BITS: usize = 3;
/// File times lag the clock by up to a tick of the kernel.
const TIME_GRAIN: Duration = Duration::from_millis(20);

/// Copies `data` to `copy`, calling `hold_still` before the part that must not race with a writer.
pub fn copy(data: &Path, copy: &Path, hold_still: impl FnOnce()) -> Result<()> {
    let began = SystemTime::now() - TIME_GRAIN;
    mirror(data, copy, SystemTime::UNIX_EPOCH)?;
    hold_still();
    mirror(data, copy, began)
}

/// Puts `copy` in the place of `data`.
pub fn put_back(copy: &Path, data: &Path) -> Result<()> {
    erase(data)?;
    fs::rename(copy, data)
}

/// Flips a few bits under `data`. Each is in a file drawn at random, and in a part of it that has
/// been written: a preallocated file is mostly zeros that nothing reads.
pub fn damage(data: &Path, random: &mut Stream) -> Result<()> {
    let mut files = Vec::new();
    list(data, &mut files)?;
    files.sort();
    for _ in 0..FLIPPED_BITS {
        let Some(path) = files.choose(random) else { break };
        let mut bytes = fs::read(path)?;
        let start = random.random_range(0..bytes.len());
        let at = (start..bytes.len()).chain(0..start).find(|&at| bytes[at] != 0).unwrap_or(start);
        bytes[at] ^= 1 << random.random_range(0..8);
        fs::OpenOptions::new().write(true).open(path)?.write_all_at(&bytes[at..=at], at as u64)?;
    }
    Ok(())
}

/// Adds the files under `folder` that are not empty.
fn list(folder: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    unless_gone(fs::read_dir(folder).and_then(|mut entries| {
        entries.try_for_each(|entry| {
            let path = entry?.path();
            let metadata = path.metadata()?;
            files.extend((metadata.is_file() && metadata.len() > 0).then(|| path.clone()));
            if metadata.is_dir() { list(&path, files) } else { Ok(()) }
        })
    }))
}

/// Removes a file or a folder, if it is there.
pub fn erase(path: &Path) -> Result<()> {
    unless_gone(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })
}

/// Makes `to` hold what `from` does, trusting the files in it that have not changed `since`.
fn mirror(from: &Path, to: &Path, since: SystemTime) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        if !from.join(entry.file_name()).exists() {
            erase(&entry.path())?;
        }
    }
    unless_gone(fs::read_dir(from).and_then(|mut entries| {
        entries.try_for_each(|entry| {
            let entry = entry?;
            unless_gone(mirror_entry(&entry, &to.join(entry.file_name()), since))
        })
    }))
}

fn mirror_entry(entry: &fs::DirEntry, to: &Path, since: SystemTime) -> Result<()> {
    let metadata = entry.metadata()?;
    if metadata.is_dir() {
        mirror(&entry.path(), to, since)?;
    } else if changed(&metadata) >= since || !to.exists() {
        fs::copy(entry.path(), to)?;
    }
    Ok(())
}

/// Unlike the time of modification, this moves when a file is renamed into place.
fn changed(file: &fs::Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH
        + Duration::from_secs(file.ctime().unsigned_abs())
        + Duration::from_nanos(file.ctime_nsec().unsigned_abs())
}

/// Ignores a missing file, since a running node may remove files during the copy.
fn unless_gone(result: Result<()>) -> Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_copy_is_the_folder_at_the_instant_when_it_was_held_still() {
        let folder = tempfile::tempdir().unwrap();
        let (data, stale) = (folder.path().join("data"), folder.path().join("stale"));
        fs::create_dir_all(data.join("log")).unwrap();
        for name in ["log/kept", "log/rewritten", "pruned"] {
            fs::write(data.join(name), "old").unwrap();
        }
        let last_moves = || {
            fs::write(data.join("log/rewritten"), "new").unwrap();
            fs::rename(data.join("pruned"), data.join("moved")).unwrap();
        };
        copy(&data, &stale, last_moves).unwrap();
        fs::write(data.join("later"), "lost").unwrap();
        put_back(&stale, &data).unwrap();

        let read = |name| fs::read_to_string(data.join(name)).ok();
        let found = ["log/kept", "log/rewritten", "moved", "pruned", "later"].map(read);
        assert_eq!(
            found.each_ref().map(Option::as_deref),
            [Some("old"), Some("new"), Some("old"), None, None]
        );
    }
}
