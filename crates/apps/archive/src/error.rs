//! Why an archive does not start, stops, or must try again.

use std::io;
use std::path::PathBuf;

use tidewater_connector::LedgerError;
use tidewater_net::{NetworkError, keyfile};
use tidewater_protocol::{DecodeError, Height};

use crate::StoreError;

/// An archive's error. It tries again after [`Self::Ledger`] and [`Self::DiskFull`], and stops after any other.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A ledger did not give what was asked for.
    #[error(transparent)]
    Ledger(#[from] tidewater_ledger_client::Error),
    /// The disk has less room than the configuration reserves.
    #[error(
        "its disk has less than `min_free_bytes` ({0}) left, so it stores nothing more: make room before the ledger prunes"
    )]
    DiskFull(u64),
    /// The network file is unusable.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// The key is unusable.
    #[error(transparent)]
    Key(#[from] keyfile::KeyError),
    /// A file or directory is unusable.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    /// The webhook of this name is unusable.
    #[error("cannot use the webhook {0:?}: {1}")]
    Webhook(String, String),
    /// A port could not be served.
    #[error(transparent)]
    Serve(io::Error),
    /// The store could not be opened, read or written.
    #[error("the archive's store has failed: {0}")]
    Store(#[from] StoreError),
    /// The store holds what this program cannot have written.
    #[error("the archive's store is damaged: {0}")]
    Damaged(#[from] DecodeError),
    /// The store is another archive's.
    #[error("this folder holds the archive of another network or ledger: give `data` another")]
    Foreign,
    /// The ledger has forked, and has gone on with the branch that the archive did not follow.
    #[error(
        "this archive's block {0} is on a branch that its ledger has abandoned in a fork. Move \
         its folder aside, and start it again: it then reads all that the ledger still has"
    )]
    Diverged(Height),
    /// The ledger pruned this block before the archive could compare it, and has been recovered.
    #[error(
        "this archive cannot tell whether a fork has undone its block {0}, since its ledger pruned \
         that block and has been recovered. Move its folder aside, and start it again: it then \
         reads all that the ledger still has"
    )]
    Uncompared(Height),
}

impl From<LedgerError> for Error {
    fn from(error: LedgerError) -> Self {
        Self::Ledger(error.into())
    }
}
