//! Notices that a mirror's volume is not mounted. Its mount point is then an empty folder, like a new
//! mirror, so the data folder records that the mirror has had a volume of its own.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tidewater_net::durable_file;

use super::error::CopyError;

/// The file in the data folder that holds the path of such a mirror.
const RECORD: &str = "mirror-volume";

/// Fails if the mirror is on the store's volume, and was on another at an earlier start.
pub(super) fn check_mounted([store, mirror]: [&Path; 2], data: &Path) -> Result<(), CopyError> {
    let device = |folder| fs::metadata(folder).map(|it| it.dev()).map_err(CopyError::file(folder));
    let (record, path) = (data.join(RECORD), mirror.as_os_str().as_bytes());
    let was_apart = record.exists() && fs::read(&record).map_err(CopyError::file(&record))? == path;
    match (was_apart, device(store)? != device(mirror)?) {
        (true, false) => Err(CopyError::Unmounted { mirror: mirror.into(), record }),
        (false, true) => durable_file::create(&record, path).map_err(CopyError::file(&record)),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_that_has_left_its_own_volume_needs_the_operators_word() {
        let data = tempfile::tempdir().unwrap();
        let (data, mirror) = (data.path(), data.path().join("mirror"));
        let check = || check_mounted([data, &mirror], data);
        // This stands for another volume. Only its device number is read.
        std::os::unix::fs::symlink("/dev", &mirror).unwrap();
        check().and_then(|()| check()).unwrap();

        fs::remove_file(&mirror).and_then(|()| fs::create_dir(&mirror)).unwrap();
        assert!(matches!(check(), Err(CopyError::Unmounted { .. })));
        fs::remove_file(data.join(RECORD)).unwrap();
        check().and_then(|()| check()).unwrap();
    }
}
