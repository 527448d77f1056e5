//! The [`Connector`] for PostgreSQL. Each call is one statement, and so one transaction. After
//! `Open` and `Commit`, a second one raises the watermark up to which applications see the steps.
//!
//! Only `Open` makes a connection usable for `Commit` and `Poll`. So the agent learns of every new
//! connection, which may lead to a promoted standby or to a restored backup.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, LoadReply, LoadRequest, OpenRequest, PollReply,
    PollRequest, Record, StepResult, VERSION, async_trait,
};
use tokio_postgres::types::ToSql;

use crate::{
    database::Database,
    encoding::{request_json, signed, step_result},
    error::Error,
    session::Session,
};

/// How often a transaction is tried after deadlocks and lock timeouts, before the call fails.
const ATTEMPTS: usize = 5;

/// Ends the agent role's other sessions that hold the lease's lock. Such a session belongs to an
/// agent that is paused or cut off, or to a call that has timed out.
const END_LEASE_HOLDERS: &str = "
    select pg_terminate_backend(pid) from pg_locks join pg_stat_activity using (pid)
    where relation = 'tidewater_private.lease'::regclass and mode <> 'AccessShareLock'
      and datname = current_database() and usename = session_user and pid <> pg_backend_pid()";

/// The connector for a database in which [`install`](crate::install) has run.
pub struct PostgresConnector {
    database: Database,
    /// The session in which `Open` last succeeded.
    opened: Mutex<Option<Arc<Session>>>,
    /// The session for `Load` while no opened one works, as on a standby agent.
    unopened: tokio::sync::Mutex<Option<Arc<Session>>>,
}

impl PostgresConnector {
    /// Creates a connector, which connects on its first call.
    pub fn new(database: Database) -> Self {
        Self { database, opened: Mutex::default(), unopened: tokio::sync::Mutex::default() }
    }

    /// Returns the opened session. Without one it fails, as fenced if `lease` is no longer current.
    async fn opened_session(&self, lease: i64) -> Result<Arc<Session>, Error> {
        if let Some(session) = self.opened.lock().clone() {
            return Ok(session);
        }
        let session = self.any_session().await?;
        session.writer.query_one(&session.poll, &[&lease]).await?;
        Err(Error::Unavailable("this connection to the database has not been opened".into()))
    }

    async fn any_session(&self) -> Result<Arc<Session>, Error> {
        let works = |session: &Arc<Session>| !session.reader.is_closed();
        if let Some(session) = self.opened.lock().clone().filter(works) {
            return Ok(session);
        }
        let mut unopened = self.unopened.lock().await;
        if let Some(session) = unopened.clone().filter(works) {
            return Ok(session);
        }
        Ok(unopened.insert(Arc::new(Session::connect(&self.database).await?)).clone())
    }

    async fn take_lease(&self, request: OpenRequest) -> Result<StepResult, Error> {
        let session = Session::connect(&self.database).await?;
        let lease: i64 = signed(request.lease)?;
        let open = "select * from tidewater_private.open($1, $2)";
        let mut attempts = 1..ATTEMPTS;
        let row = loop {
            let result = session.writer.query_one(open, &[&lease, &request.ledger]).await;
            match result.map_err(Error::from) {
                Err(Error::Contended(_)) if attempts.next().is_some() => {
                    session.writer.batch_execute(END_LEASE_HOLDERS).await?;
                }
                Ok(row) if row.try_get::<_, Option<i64>>("step")?.is_none() => {
                    tracing::info!(
                        "the database is a copy, so its waiting sends are being reordered"
                    );
                }
                result => break result?,
            }
        };
        let result = step_result(&row)?;
        // The last agent may have stopped between a commit and its confirmation.
        session.confirm(result.step, true).await?;
        *self.opened.lock() = Some(Arc::new(session));
        if let Ok(mut unopened) = self.unopened.try_lock() {
            *unopened = None;
        }
        Ok(result)
    }

    async fn perform_step(&self, request: CommitRequest) -> Result<StepResult, Error> {
        let (lease, step): (i64, i64) = (signed(request.lease)?, signed(request.step)?);
        let session = self.opened_session(lease).await?;
        let records = || request.records.iter();
        let logs = records().map(|it| signed(it.log)).collect::<Result<Vec<i32>, _>>()?;
        let positions = records().map(|it| signed(it.position)).collect::<Result<Vec<i64>, _>>()?;
        let blobs: Vec<&[u8]> = records().map(|it| &it.data[..]).collect();
        let json = request_json(&request);
        let arguments: [&(dyn ToSql + Sync); 6] = [&lease, &step, &json, &logs, &positions, &blobs];
        let mut attempts = 1..ATTEMPTS;
        let row = loop {
            match session.writer.query_one(&session.commit, &arguments).await.map_err(Error::from) {
                Err(Error::Contended(cause)) if attempts.next().is_some() => {
                    tracing::warn!(step, "repeating a step: {cause}");
                }
                result => break result?,
            }
        };
        let CommitRequest { numbered, effects, returned, refused, settled, .. } = &request;
        let rows = numbered.len() + effects.len() + returned.len() + refused.len() + settled.len();
        session.confirm(request.step, rows > 0).await?;
        step_result(&row)
    }
}

#[async_trait]
impl Connector for PostgresConnector {
    async fn open(&self, request: OpenRequest) -> Result<StepResult, ConnectorError> {
        if request.version != VERSION {
            return Err(ConnectorError::Misconfigured(format!(
                "the agent uses version {} of the interface, and this connector version {VERSION}",
                request.version
            )));
        }
        Ok(self.take_lease(request).await?)
    }

    async fn commit(&self, request: CommitRequest) -> Result<StepResult, ConnectorError> {
        Ok(self.perform_step(request).await?)
    }

    async fn poll(&self, request: PollRequest) -> Result<PollReply, ConnectorError> {
        let lease: i64 = signed(request.lease)?;
        let session = self.opened_session(lease).await?;
        let row = session.writer.query_one(&session.poll, &[&lease]).await;
        Ok(PollReply { destinations: row.and_then(|row| row.try_get(0)).map_err(Error::from)? })
    }

    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError> {
        let LoadRequest { log, start, max_records, max_bytes } = request;
        let (sql_log, start): (i32, i64) = (signed(log)?, signed(start)?);
        let arguments: [&(dyn ToSql + Sync); 4] =
            [&sql_log, &start, &i64::from(max_records), &i64::from(max_bytes)];
        let session = self.any_session().await?;
        let rows = session.reader.query(&session.load, &arguments).await.map_err(Error::from)?;
        let record = |row: &tokio_postgres::Row| {
            let (position, data): (i64, Vec<u8>) = (row.try_get(0)?, row.try_get(1)?);
            Ok(Record { log, position: position.unsigned_abs(), data: data.into() })
        };
        Ok(LoadReply { records: rows.iter().map(record).collect::<Result<_, Error>>()? })
    }
}
