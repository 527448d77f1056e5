//! Stops the agent at the first poll in which its connector declares no second copy of its store.

use std::sync::Arc;

use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, DescribeRequest, LoadReply, LoadRequest, OpenRequest,
    PollReply, PollRequest, StepResult, StoreStatus, async_trait,
};

/// A connector whose `Poll` fails unless it has `has_second_copy`.
pub struct WithSecondCopy(pub Arc<dyn Connector>);

#[async_trait]
impl Connector for WithSecondCopy {
    async fn open(&self, request: OpenRequest) -> Result<StepResult, ConnectorError> {
        self.0.open(request).await
    }

    async fn commit(&self, request: CommitRequest) -> Result<StepResult, ConnectorError> {
        self.0.commit(request).await
    }

    async fn poll(&self, request: PollRequest) -> Result<PollReply, ConnectorError> {
        match self.0.poll(request).await? {
            reply if reply.has_second_copy => Ok(reply),
            _ => Err(ConnectorError::Misconfigured(
                "it declares no synchronous second copy of its store, so a lost disk would lose \
                 signed payments. Give it one and set `has_second_copy` in its replies to Poll, or \
                 write `single_copy = true` in the agent's configuration"
                    .into(),
            )),
        }
    }

    async fn is_current(&self, lease: u64, step: u64) -> Option<bool> {
        self.0.is_current(lease, step).await
    }

    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError> {
        self.0.load(request).await
    }

    async fn show(&self, step: u64) -> Result<(), ConnectorError> {
        self.0.show(step).await
    }

    fn release(&self) {
        self.0.release();
    }

    async fn describe(&self, request: DescribeRequest) -> Result<StoreStatus, ConnectorError> {
        self.0.describe(request).await
    }
}
