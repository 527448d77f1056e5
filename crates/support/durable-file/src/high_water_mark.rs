//! [`HighWaterMark`]: how far a log has been synced, recorded outside that log.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A file that holds the position of a log's last sync. A log that ends before it has been replaced
/// by an older copy, which a [seal](crate::seal) misses if the copy is very recent or was never sealed.
///
/// The mark is written after the log's sync and is not synced itself, so it delays nothing. A power
/// cut can only lower it, which raises no false alarm.
#[derive(Debug, Default)]
pub struct HighWaterMark(Option<File>);

impl HighWaterMark {
    /// The position at `path`, or 0 if the file is missing or damaged.
    pub fn read(path: &Path) -> u128 {
        let bytes = fs::read(path).unwrap_or_default();
        let position = bytes.first_chunk().map(|it| u128::from_be_bytes(*it));
        position.filter(|it| encode(*it) == bytes).unwrap_or(0)
    }

    /// Durably begins a mark at `position`. On a read-only file system the mark records nothing.
    pub fn create(path: &Path, position: u128) -> io::Result<Self> {
        let created = crate::create_public(path, &encode(position));
        match created.and_then(|()| File::options().write(true).open(path)) {
            Ok(file) => Ok(Self(Some(file))),
            Err(error) => match error.kind() {
                ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => Ok(Self(None)),
                _ => Err(error),
            },
        }
    }

    /// Records that the log has been synced up to `position`.
    pub fn raise(&self, position: u128) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |file| file.write_all_at(&encode(position), 0))
    }
}

/// The position, and then its complement, which shows damage.
fn encode(position: u128) -> Vec<u8> {
    [position.to_be_bytes(), (!position).to_be_bytes()].concat()
}
