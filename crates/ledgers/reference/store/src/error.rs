//! The store's errors. Absent data is not an error: see [`crate::Lookup`].

use std::io;
use std::path::PathBuf;

use tidewater_protocol::{Height, LedgerId, NetworkId, SignedHeader};

/// The operating system's error for a sector that cannot be read.
pub const EIO: i32 = 5;

/// The result of a store operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A storage error, after which the replica must stop.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message explains its fields")]
pub enum Error {
    /// Data that had been synced is gone or changed. See [`crate::Store::quarantine`].
    #[error("{file} is corrupt ({problem})")]
    Corrupt { file: String, problem: String },
    /// Damage is appearing faster than it is repaired.
    #[error(
        "the disk is failing: four damaged stores already await repair. Copy the folder to a sound \
         disk, and move its `damaged-*` files away if the ledger's other replicas are healthy"
    )]
    FailingDisk,
    /// The directory holds the store of another network or ledger.
    #[error("this folder holds ledger {ledger} of network {network}; choose another folder")]
    Foreign { network: NetworkId, ledger: LedgerId },
    /// The store was made with other accounts or parameters.
    #[error(
        "this folder's ledger began with other accounts or parameters than the network file gives"
    )]
    OtherGenesis,
    /// The data was written by another release.
    #[error(
        "{what} has version {found}, and this release reads version {known}. Nothing was changed: \
         run the release that wrote it"
    )]
    UnknownVersion { what: &'static str, found: u16, known: u16 },
    /// The store is an earlier release's. See [`crate::EarlierStore`].
    #[error(
        "an earlier release wrote this store. Nothing was changed, so that release still runs on \
         it. To upgrade, follow \"Upgrading\" in the changelog, which leads to `tidewater upgrade`"
    )]
    NotUpgraded,
    /// An earlier release's store is still being rebuilt from quarantined ones.
    #[error("the store is being repaired. Run the earlier release until `storage_repairing` is 0")]
    UnfinishedRepair,
    /// Another process has locked the directory.
    #[error("another process is using {folder}; stop it or choose another folder")]
    Locked { folder: PathBuf },
    /// The operating system reported an I/O error.
    #[error("the disk failed at {file}: {cause}")]
    Disk { file: String, cause: io::Error },
    /// An earlier failure left the disk in an unknown state.
    #[error("the store writes nothing after a failure ({cause}); start the replica again")]
    Poisoned { cause: String, is_corruption: bool },
    /// The caller skipped a required step.
    #[error("height {height} is out of order: {missing}")]
    OutOfOrder { height: Height, missing: &'static str },
    /// The peers' snapshot, which has this header, is of another branch than the store's history.
    #[error("the peers' snapshot at height {} does not descend from this store's blocks", .0.header.height)]
    OtherBranch(Box<SignedHeader>),
    /// The caller's header contradicts what is stored.
    #[error("the header at height {height} is not the one that this store's history leads to")]
    Diverged { height: Height },
}

impl Error {
    pub(crate) fn corrupt(file: &str, problem: impl ToString) -> Self {
        Self::Corrupt { file: file.to_owned(), problem: problem.to_string() }
    }

    pub(crate) fn disk(file: &str, cause: io::Error) -> Self {
        Self::Disk { file: file.to_owned(), cause }
    }

    /// Classifies a read error. The store reads only what it has written, so missing or
    /// unreadable data is corruption.
    pub(crate) fn reading(file: &str, cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::NotFound => Self::corrupt(file, "it is missing"),
            io::ErrorKind::UnexpectedEof => Self::corrupt(file, "it is too short"),
            _ if cause.raw_os_error() == Some(EIO) => Self::corrupt(file, cause),
            _ => Self::disk(file, cause),
        }
    }

    /// Whether the store must be quarantined and rebuilt.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Poisoned { is_corruption: true, .. })
    }
}
