//! Why a backup or a restore failed.

use std::io;
use std::path::{Path, PathBuf};

use tidewater_protocol::Height;

use crate::error::FatalError;

/// Why a backup or a restore failed. No store has been harmed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum CopyError {
    #[error(transparent)]
    Fatal(#[from] FatalError),
    #[error("cannot use {}: {}", .0.display(), .1)]
    Unusable(PathBuf, Box<FatalError>),
    #[error("{} is damaged: {}", .0.display(), .1)]
    Damaged(PathBuf, Box<FatalError>),
    #[error("{} is damaged, or of a later release. To go on without that backup, leave it out", .0.display())]
    UnreadableManifest(PathBuf),
    #[error("no intact store of this ledger was found")]
    NoStore,
    #[error(
        "this ledger joined the network later, and no intact `admission` file lies beside its stores. \
         Each of its backups has one, and a replica fetches one when it starts"
    )]
    NoAdmission,
    #[error(
        "{} and {} have different blocks at height {height}, so the ledger has forked. Leave out the \
         branch that its peers have not accepted",
        .first.display(), .second.display()
    )]
    Conflict { first: PathBuf, second: PathBuf, height: Height },
    #[error(
        "{0}. It has newer blocks than any intact copy. To use what is left of them, put it in place \
         of a replica's `store` folder. To give them up, leave it out"
    )]
    NewerDamaged(Box<Self>),
    #[error("{0}. The other copy may be older. To go on with that one, move these files away")]
    MaybeNewer(Box<Self>),
    #[error("{} is no file of a store. Give the mirror a folder of its own", .0.display())]
    ForeignFile(PathBuf),
    #[error("{} holds another ledger's store. Give each store and mirror a folder of its own", .0.display())]
    OtherLedger(PathBuf),
    #[error(
        "the mirror {} had a volume of its own, and is now on the store's. Mount that volume. To keep \
         both copies on one volume, remove {}",
        .mirror.display(), .record.display()
    )]
    Unmounted { mirror: PathBuf, record: PathBuf },
    #[error("{} is being repaired", .0.display())]
    Repairing(PathBuf),
    #[error("replicas {0:?} are running on older data")]
    Running(Vec<u16>),
}

impl CopyError {
    /// Classifies the failure of reading the store in `folder`.
    pub(super) fn of_store(folder: &Path, error: impl Into<FatalError>) -> Self {
        match error.into() {
            error if error.is_damage() => Self::Damaged(folder.into(), error.into()),
            error => Self::Unusable(folder.into(), error.into()),
        }
    }

    pub(super) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |error| FatalError::File(path.into(), error).into()
    }
}
