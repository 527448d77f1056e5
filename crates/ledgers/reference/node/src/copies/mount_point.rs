//! Replaces a store whose folder is a mount point, and so cannot be renamed.
//!
//! The files are moved one at a time, between that folder and its subfolders. The identity file and
//! the blocks leave first and arrive last. So an interruption leaves a store that is plainly damaged,
//! even with a backup's identity, and a repeated restore replaces it.

use std::ffi::OsString;
use std::path::Path;
use std::{fs, io};

use tidewater_net::durable_file;

use crate::store_seal;

/// What the names of those subfolders begin with, before a dot.
pub(super) const SUBFOLDER: &str = "store";

/// Whether a restore may have left this folder in a store or a mirror.
pub(super) fn is_subfolder(path: &Path) -> bool {
    path.file_stem().is_some_and(|it| it == SUBFOLDER) && path.is_dir()
}

/// Moves the store in the subfolder `new` to `folder`. Returns whether there was an earlier one,
/// which is then in the subfolder `aside`.
pub(super) fn replace_files(folder: &Path, new: &Path, aside: &Path) -> io::Result<bool> {
    store_seal::remove(folder)?;
    let old = files(folder)?;
    if !old.is_empty() {
        durable_file::create_private_folder(aside)?;
    }
    old.iter().try_for_each(|it| durable_file::rename(&folder.join(it), &aside.join(it)))?;
    for name in files(new)?.iter().rev() {
        durable_file::rename(&new.join(name), &folder.join(name))?;
    }
    fs::remove_dir_all(new).map(|()| !old.is_empty())
}

/// The names of a store's files, without its lock: its identity, its blocks, and then the rest.
fn files(folder: &Path) -> io::Result<Vec<OsString>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !entry.file_type()?.is_dir() && entry.file_name() != "lock" {
            names.push(entry.file_name());
        }
    }
    names.sort_by_key(|name| {
        ["identity", "blocks"].map(|it| !name.to_string_lossy().starts_with(it))
    });
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_is_replaced_in_its_folder_keeps_its_bytes_in_a_subfolder() {
        let folder = tempfile::tempdir().unwrap();
        let [new, aside] = ["store.new", "store.replaced-1"].map(|it| folder.path().join(it));
        fs::create_dir(&new).unwrap();
        let names = ["identity-0", "blocks-0-1-0", "archive-1-1-0-9-5"];
        for name in names {
            fs::write(folder.path().join(name), "old").unwrap();
            fs::write(new.join(name), "new").unwrap();
        }
        assert!(replace_files(folder.path(), &new, &aside).unwrap());
        for (at, contents) in [(folder.path(), "new"), (&aside, "old")] {
            assert_eq!(files(at).unwrap(), names);
            assert!(names.iter().all(|it| fs::read_to_string(at.join(it)).unwrap() == contents));
        }
        assert!(is_subfolder(&aside) && !new.exists());
    }
}
