//! The reasons why an agent's session ends.

use std::io;
use std::path::{Path, PathBuf};

use tidewater_connector::api::ConnectorError;
use tidewater_net::{NetworkError, keyfile};
use tidewater_protocol::LedgerId;

use crate::ReplayError;

/// A failure of the agent.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum AgentError {
    #[error("cannot use {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Key(#[from] keyfile::KeyError),
    #[error(
        "the network file does not list this key as that of ledger {0}'s only agent, or of a sealer"
    )]
    ForeignKey(LedgerId),
    #[error("ledger {0} is an EVM chain, so it needs `tidewater evm sealer`")]
    NeedsSealer(LedgerId),
    #[error(transparent)]
    OwnKey(#[from] tidewater_aggregator::OwnKeyError),
    /// Not a failure: the process starts again with the new keys.
    #[error("this ledger's keys have been revised")]
    KeysRevised,
    #[error(
        "{path} is damaged, so the agent cannot tell what it last signed. Make sure that the store has \
         not been restored to an earlier time, and then run `rm {path}`",
        path = .0.display()
    )]
    LastSignedDamaged(PathBuf),
    #[error(
        "{} {state}, so the agent cannot tell what it last signed. Make sure that the store has not \
         been restored to an earlier time, and then run `touch {}`. If it may have been, give no word, \
         and start the agent that has the current files",
        .path.display(), .word.display()
    )]
    LastSignedMissing { path: PathBuf, state: String, word: PathBuf },
    /// Not a failure: the next session checks the store again.
    #[error("the last signed header, or the operator's word, is now there")]
    LastSignedFound,
    #[error(
        "{} holds a header of rules {rules}, which this program lacks. Nothing was changed: run the \
         release that wrote it",
        .path.display()
    )]
    LaterRules { path: PathBuf, rules: u16 },
    #[error(
        "an earlier release made step {0}, which this one cannot replay. Nothing was changed. Run the \
         earlier release for ten minutes without sends or relayers, and then `tidewater upgrade`"
    )]
    EarlierStep(u64),
    #[error(
        "this ledger has no snapshot from after the end of an earlier release's restore. Nothing was \
         changed. Run that release until the restore is reconciled and adopted, its lanes have drained, \
         and ten more minutes have passed. If that cannot be done, leave the ledger out with `tidewater \
         upgrade --without`: see docs/operating/upgrade.md"
    )]
    UnfinishedRestore,
    #[error("another agent or a replay is using the journal in {}", .0.display())]
    JournalInUse(PathBuf),
    #[error("{} belongs to the journal of another ledger or network", .0.display())]
    ForeignJournal(PathBuf),
    #[error("{} holds no journal with a step", .0.display())]
    EmptyJournal(PathBuf),
    #[error(
        "no backup can have step {step}, since the journal ends at step {newest}. Nothing was deleted"
    )]
    FutureBackup { step: u64, newest: u64 },
    #[error(transparent)]
    Replay(#[from] ReplayError),
    /// A failure to listen, or to start a thread.
    #[error(transparent)]
    System(#[from] io::Error),
    #[error(transparent)]
    Connector(#[from] ConnectorError),
    #[error("the connector is broken: its result of step {step} {problem}")]
    BadResult { step: u64, problem: String },
    #[error("the connector's store cannot be used: record {position} of log {log} {problem}")]
    BadRecord { log: u32, position: u64, problem: String },
}

impl AgentError {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |error| Self::File(path.into(), error)
    }
}
