//! The ways in which one replica can fail to answer. None of them is yet the ledger's answer.

use tidewater_ledger_state::OutcomeError;
use tidewater_net::{
    LedgerError,
    tonic::{Code, Status},
};
use tidewater_protocol::{DecodeError, VerifyError};

/// Why one replica's reply is no answer.
#[derive(Debug)]
pub enum ReplicaError {
    NotYet,
    Pruned,
    Failed(String),
}

impl ReplicaError {
    pub fn unless(holds: bool, lie: &str) -> Result<(), Self> {
        holds.then_some(()).ok_or_else(|| Self::Failed(lie.to_owned()))
    }
}

impl From<Status> for ReplicaError {
    fn from(status: Status) -> Self {
        match status.code() {
            Code::OutOfRange => Self::NotYet,
            Code::NotFound => Self::Pruned,
            _ => Self::Failed(status.message().to_owned()),
        }
    }
}

impl From<LedgerError> for ReplicaError {
    fn from(unanswered: LedgerError) -> Self {
        match unanswered {
            LedgerError::NotYet => Self::NotYet,
            LedgerError::Pruned => Self::Pruned,
            LedgerError::Unavailable(why) => Self::Failed(why),
        }
    }
}

impl From<DecodeError> for ReplicaError {
    fn from(error: DecodeError) -> Self {
        Self::Failed(format!("a malformed reply: {error}"))
    }
}

impl From<VerifyError> for ReplicaError {
    fn from(error: VerifyError) -> Self {
        Self::Failed(format!("a false reply: {error}"))
    }
}

impl From<OutcomeError> for ReplicaError {
    fn from(error: OutcomeError) -> Self {
        Self::Failed(format!("a false reply: {error}"))
    }
}
