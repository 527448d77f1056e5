//! The errors that stop a replica. A replica stops rather than confirm anything that may be wrong.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use tidewater_net::NetworkError;
use tidewater_net::keyfile::KeyError;
use tidewater_protocol::{DecodeError, Height, LedgerId, Rules, SignedHeader, VerifyError};

/// The reason why a replica cannot start or cannot continue.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum FatalError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("this key does not belong to a replica of ledger {0}: check `key` and `ledger`")]
    ForeignKey(LedgerId),
    #[error(transparent)]
    OwnKey(#[from] tidewater_aggregator::OwnKeyError),
    #[error("cannot listen on {0}: {1}; stop what uses it, or change the address")]
    Listen(SocketAddr, io::Error),
    #[error("cannot use {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error("cannot write the consensus write-ahead log: {0}")]
    Wal(io::Error),
    #[error("cannot open the store with its mirror: {0}")]
    Mirror(Box<dyn std::error::Error + Send + Sync>),
    #[error(
        "block {0} takes this ledger to rules {1}, which this program lacks: install a release that has them, and start the replica again"
    )]
    UnsupportedRules(Height, Rules),
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
    #[error(transparent)]
    Store(#[from] tidewater_ledger_store::Error),
    #[error("the snapshot on disk cannot be read: {0}")]
    Snapshot(#[from] DecodeError),
    #[error("the stored data failed verification: {0}")]
    InvalidData(#[from] VerifyError),
    #[error("block {0} is missing from the disk")]
    MissingBlock(Height),
    #[error(
        "executing block {0} produced a header that differs from the one that a quorum signed. Run the \
         same release as the other replicas, and move this one's `store` folder away"
    )]
    Diverged(Height),
    #[error(
        "this ledger has forked: the peers' final header at height {} contradicts a block that this \
         replica made final. Its data is unchanged, and may be the last copy of that branch",
        .0.header.height
    )]
    Forked(Box<SignedHeader>),
    #[error(
        "this replica holds another branch of its ledger than its peers, as {} shows. Keep its data \
         folder as evidence. To join the peers' branch, move the folder away",
        .0.display()
    )]
    ForkRecorded(PathBuf),
    #[error(
        "this replica holds blocks up to height {0} of a history that its ledger's governors have given \
         up. Its data folder may be their last copy, so keep it. To rejoin, move the folder away"
    )]
    Abandoned(Height),
    #[error(
        "the other replicas were upgraded from the snapshot at height {0}, and this one from an earlier \
         state, so it may compute other results. Move its `store` folder away"
    )]
    OtherUpgrade(Height),
    #[error(
        "an earlier release made this copy during a restore, or before the next snapshot, so this one \
         cannot compute its balances. Give a later copy"
    )]
    EarlierRestore,
    #[error("a task of the replica has stopped; see the log above")]
    Stopped,
}

impl FatalError {
    /// Whether the store is damaged, so that the replica should quarantine and rebuild it.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Store(error) => error.is_corruption(),
            other => matches!(other, Self::MissingBlock(_)),
        }
    }
}
