//! The interface between the owner's agent and a ledger's connector.
//!
//! `proto/connector.proto` states every obligation of a connector. [`Connector`] is the same
//! interface for a connector that runs in the agent's process, and uses the same messages.

pub mod socket;

use tonic::{Code, Status};

#[allow(missing_docs)]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/tidewater.connector.v1.rs"));
}

pub use generated::{
    AssetInfo, CommitRequest, DescribeRequest, Effect, EffectKind, EffectRefusal, LedgerInfo,
    LoadReply, LoadRequest, LogPrefix, LogRange, Numbered, OpenGateReply, OpenGateRequest,
    OpenRequest, Outgoing, PollReply, PollRequest, Record, RefusalReason, Refused, ReplayReply,
    Returned, Settled, StepResult, StoreStatus, Take, UnpostedCredit,
};
pub use tonic::async_trait;

/// The version of the interface, for [`OpenRequest::version`].
pub const VERSION: u32 = 1;
/// The most bytes in an encoded request or reply.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// A ledger's connector. Each method is the call of the same name in `connector.proto`.
///
/// The agent drops a call's future when the call times out, and then calls [`open`](Self::open).
#[async_trait]
pub trait Connector: Send + Sync + 'static {
    /// Takes the lease, and returns the result of the last step.
    async fn open(&self, request: OpenRequest) -> Result<StepResult, ConnectorError>;

    /// Performs one step as one durable transaction.
    async fn commit(&self, request: CommitRequest) -> Result<StepResult, ConnectorError>;

    /// Reports which destinations have a waiting send.
    async fn poll(&self, request: PollRequest) -> Result<PollReply, ConnectorError>;

    /// Returns whether `lease` is known to be current, and `step` to be the last that is committed.
    /// Unlike [`Self::poll`], it may be called while a step runs. A connector that has no such call, as
    /// none behind a socket has, returns `None`.
    async fn is_current(&self, _lease: u64, _step: u64) -> Option<bool> {
        None
    }

    /// Reads records of one log. It may be called while any other call is running.
    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError>;

    /// Lets applications see the steps up to `step`, which the agent's journal now has. The agent calls
    /// it for its newest step, and begins the next one without waiting. A connector behind a socket has
    /// no such call.
    async fn show(&self, _step: u64) -> Result<(), ConnectorError> {
        Ok(())
    }

    /// Says that the agent holds no lease any more, so later calls may reach any server of the store.
    fn release(&self) {}

    /// Describes the store. It may be called while any other call is running.
    async fn describe(&self, _: DescribeRequest) -> Result<StoreStatus, ConnectorError> {
        Ok(StoreStatus::default())
    }

    /// Performs a recorded step, with its recorded result.
    async fn replay(&self, _: CommitRequest) -> Result<ReplayReply, ConnectorError> {
        Err(cannot_replay())
    }

    /// Lets applications send again after a replay.
    async fn open_gate(&self, _: OpenGateRequest) -> Result<OpenGateReply, ConnectorError> {
        Err(cannot_replay())
    }
}

fn cannot_replay() -> ConnectorError {
    ConnectorError::Misconfigured("it cannot replay steps".into())
}

/// The failure of a call to a connector. Each variant holds a message for the operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectorError {
    /// The lease is not the current one, or the step is not the next one. Nothing changed.
    #[error("the connector has fenced this agent: {0}")]
    Fenced(String),
    /// The operator must act, as for a wrong password or a store that does not sync.
    #[error("the connector is misconfigured: {0}")]
    Misconfigured(String),
    /// A passing failure. A step may or may not have been committed.
    #[error("the connector is unavailable: {0}")]
    Unavailable(String),
    /// A replayed send has the id, or the sender and key, of another send. Nothing changed.
    #[error("a recorded send conflicts with one in the store: {0}")]
    Conflict(String),
    /// The ledger can neither apply nor refuse an effect yet. Nothing changed, so the agent makes the
    /// step again without that lane. Over a socket it becomes [`Self::Unavailable`].
    #[error("the ledger cannot yet apply a message from {lane}: {message}")]
    Held {
        /// The effect's source.
        lane: String,
        /// The effect's sequence number, if it fails only together with earlier effects of the step.
        /// The agent then makes smaller steps at once.
        conflict: Option<u64>,
        /// The cause.
        message: String,
    },
}

/// Replaces the control characters in a connector's message, with which it could forge a log's lines.
pub fn one_line(message: &str) -> String {
    message.replace(char::is_control, " ")
}

impl From<ConnectorError> for Status {
    fn from(error: ConnectorError) -> Self {
        match error {
            ConnectorError::Fenced(message) => Self::aborted(message),
            ConnectorError::Misconfigured(message) => Self::failed_precondition(message),
            ConnectorError::Unavailable(message) => Self::unavailable(message),
            ConnectorError::Conflict(message) => Self::already_exists(message),
            held @ ConnectorError::Held { .. } => Self::unavailable(held.to_string()),
        }
    }
}

impl From<Status> for ConnectorError {
    fn from(status: Status) -> Self {
        let message = one_line(status.message());
        match status.code() {
            Code::Aborted => Self::Fenced(message),
            Code::FailedPrecondition => Self::Misconfigured(message),
            code => Self::Unavailable(format!("{message} ({code:?})")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connectors_message_cannot_add_a_line_to_the_log() {
        let error = ConnectorError::from(Status::aborted("a\nINFO the agent is active\x1b[0m"));
        assert!(!error.to_string().contains(char::is_control));
    }
}
