//! A [`Connector`] through which an agent can replay a database of any version of the schema, and make
//! no step. The check before an upgrade uses it, since the upgrade of the schema cannot be undone.

use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, LoadReply, LoadRequest, OpenRequest, PollReply,
    PollRequest, StepResult, async_trait,
};
use tokio_postgres::{Client, Statement};

use crate::encoding::{signed, step_result};
use crate::session::{LOAD, OPEN, load};
use crate::{database::Database, error::Error};

/// A connector for replays alone, in any version of the schema.
pub struct ReplayConnector {
    client: Client,
    load: Statement,
}

impl ReplayConnector {
    /// Connects with the agent's login, or the owner's.
    pub async fn connect(database: &Database) -> Result<Self, Error> {
        let client = database.connect().await?;
        Ok(Self { load: client.prepare(LOAD).await?, client })
    }
}

fn makes_no_step() -> ConnectorError {
    ConnectorError::Misconfigured("this connection is only for a replay".into())
}

#[async_trait]
impl Connector for ReplayConnector {
    async fn open(&self, request: OpenRequest) -> Result<StepResult, ConnectorError> {
        let lease: i64 = signed(request.lease)?;
        // A database that was copied is mended in batches, and has no result before the last.
        loop {
            let row = self.client.query_one(OPEN, &[&lease, &request.ledger]).await;
            let row = row.map_err(Error::from)?;
            if row.try_get::<_, Option<i64>>("step").map_err(Error::from)?.is_some() {
                return Ok(step_result(&row)?);
            }
        }
    }

    async fn commit(&self, _: CommitRequest) -> Result<StepResult, ConnectorError> {
        Err(makes_no_step())
    }

    async fn poll(&self, _: PollRequest) -> Result<PollReply, ConnectorError> {
        Err(makes_no_step())
    }

    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError> {
        Ok(load(&self.client, &self.load, request).await?)
    }
}
