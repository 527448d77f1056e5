//! The error of a request to one replica. [`Quorums`](super::Quorums) combines several into a
//! [`LedgerError`].

use crate::LedgerError;
use tidewater_net::tonic::{Code, Status};
use tidewater_protocol::{DecodeError, VerifyError};

/// Why one replica gave no usable reply.
#[derive(Clone, Debug)]
pub enum ReplicaError {
    /// The replica says that it has not reached what was asked for.
    NotYet,
    /// The replica says that it has pruned what was asked for.
    Pruned,
    /// The replica says that this key may not read what was asked for, in these words.
    Refused(String),
    /// The call failed, or the reply is invalid, for this reason.
    Failed(String),
}

impl ReplicaError {
    /// Fails with a description of the invalid reply unless the condition holds.
    pub fn unless(holds: bool, problem: &str) -> Result<(), Self> {
        holds.then_some(()).ok_or_else(|| Self::Failed(problem.to_owned()))
    }
}

impl From<Status> for ReplicaError {
    fn from(status: Status) -> Self {
        match status.code() {
            // tonic gives the same code to a reply that exceeds our own limit.
            Code::OutOfRange if !status.message().contains("message length too large") => {
                Self::NotYet
            }
            Code::NotFound => Self::Pruned,
            Code::PermissionDenied => Self::Refused(status.message().to_owned()),
            _ => Self::Failed(status.message().to_owned()),
        }
    }
}

impl From<LedgerError> for ReplicaError {
    fn from(unanswered: LedgerError) -> Self {
        match unanswered {
            LedgerError::NotYet => Self::NotYet,
            LedgerError::Pruned => Self::Pruned,
            LedgerError::Refused(why) => Self::Refused(why),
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
        Self::Failed(format!("an invalid reply: {error}"))
    }
}
