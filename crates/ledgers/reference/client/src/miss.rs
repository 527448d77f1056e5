//! The ways in which one replica can fail to answer. None of them is yet the ledger's answer.

use tidewater_ledger_state::OutcomeError;
use tidewater_net::{
    Unanswered,
    tonic::{Code, Status},
};
use tidewater_protocol::{Malformed, Refusal};

/// Why one replica's reply is no answer.
#[derive(Debug)]
pub enum Miss {
    NotYet,
    Pruned,
    Failed(String),
}

impl Miss {
    pub fn unless(holds: bool, lie: &str) -> Result<(), Self> {
        holds.then_some(()).ok_or_else(|| Self::Failed(lie.to_owned()))
    }
}

impl From<Status> for Miss {
    fn from(status: Status) -> Self {
        match status.code() {
            Code::OutOfRange => Self::NotYet,
            Code::NotFound => Self::Pruned,
            _ => Self::Failed(status.message().to_owned()),
        }
    }
}

impl From<Unanswered> for Miss {
    fn from(unanswered: Unanswered) -> Self {
        match unanswered {
            Unanswered::NotYet => Self::NotYet,
            Unanswered::Pruned => Self::Pruned,
            Unanswered::Unavailable(why) => Self::Failed(why),
        }
    }
}

impl From<Malformed> for Miss {
    fn from(error: Malformed) -> Self {
        Self::Failed(format!("a malformed reply: {error}"))
    }
}

impl From<Refusal> for Miss {
    fn from(error: Refusal) -> Self {
        Self::Failed(format!("a false reply: {error}"))
    }
}

impl From<OutcomeError> for Miss {
    fn from(error: OutcomeError) -> Self {
        Self::Failed(format!("a false reply: {error}"))
    }
}
