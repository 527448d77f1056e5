//! Why a store does not open, or has stopped.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// A failure of the archive's store.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A file or folder is unusable.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    /// Another process has the folder open.
    #[error("another archive is using {0}")]
    InUse(PathBuf),
    /// The index is unreadable.
    #[error("its index is damaged ({0}). The next start builds that again from its log")]
    IndexDamaged(String),
    /// This segment of the log is unreadable.
    #[error("segment {0} of its log is damaged. The next start writes that again from its index")]
    LogDamaged(u64),
    /// Both copies of some commits are unreadable.
    #[error(
        "segment {0} of its log is damaged, and so is the other copy of that. Put back a copy of \
         `data`, or move that folder aside to begin anew"
    )]
    BothDamaged(u64),
    /// A copy of the store would take the room that is reserved on its disk.
    #[error("it must be copied, which needs {0} bytes free beyond `min_free_bytes`: make room")]
    NoRoom(u64),
    /// The store is in a later release's format.
    #[error("it has version {0}, which needs a later release")]
    UnknownVersion(u64),
    /// An earlier release's store is unreadable.
    #[error("it is an earlier release's, and cannot be converted: {0}")]
    FirstFormat(#[from] fjall::Error),
    /// An earlier failure, with this text, has stopped the store.
    #[error("{0}")]
    Stopped(String),
}

impl StoreError {
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File(path.into(), error)
    }

    /// Tells damage to the index in `folder` from a lack of room, of rights or of descriptors.
    pub(crate) fn of_index(folder: &Path) -> impl FnOnce(lsm_tree::Error) -> Self {
        move |error| match error {
            lsm_tree::Error::Io(error) if !is_damage(&error) => Self::File(folder.into(), error),
            error => Self::IndexDamaged(error.to_string()),
        }
    }
}

/// Whether a read has failed because of what the disk holds, or no longer holds.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        Some(errno) => {
            [Errno::NOENT, Errno::IO, Errno::INVAL, Errno::UCLEAN, Errno::BADMSG].contains(&errno)
        }
        None => error.kind() != ErrorKind::OutOfMemory,
    }
}
