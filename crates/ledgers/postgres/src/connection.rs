//! One of the connector's connections, which knows the server that it has reached.

use std::time::SystemTime;

use tokio::task::AbortHandle;
use tokio_postgres::Client;

use crate::{database::Database, error::Error};

/// Settings that the connector relies on, whatever the database's defaults are. The lock timeout
/// makes a blocked step release its own locks. The agent puts a time limit on each call.
const SETTINGS: &str = "
    set search_path = pg_catalog, pg_temp; set default_transaction_isolation = 'read committed';
    set client_min_messages = warning; set lock_timeout = '1s'; set statement_timeout = 0;
    set idle_session_timeout = 0;
    select set_config('transaction_timeout', '0', false)
    where current_setting('transaction_timeout', true) is not null";

/// One run of one server, identified by the microsecond at which it started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ServerId(SystemTime);

/// Aborts a task when it is dropped.
pub(crate) struct Task(pub AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Dropping it closes the connection, even while a statement is running.
pub(crate) struct Connection {
    pub client: Client,
    pub server: ServerId,
    driver: Task,
}

impl Connection {
    pub async fn new(database: &Database) -> Result<Self, Error> {
        let (client, driver) = database.connect_abortable().await?;
        let driver = Task(driver);
        client.batch_execute(&format!("{SETTINGS}; {}", database.keepalive_settings())).await?;
        let started = client.query_one("select pg_postmaster_start_time()", &[]).await?;
        Ok(Self { client, server: ServerId(started.try_get(0)?), driver })
    }

    /// Fails if the database's address now leads to another server.
    pub async fn to_server(database: &Database, server: ServerId) -> Result<Self, Error> {
        let connection = Self::new(database).await?;
        match connection.server == server {
            true => Ok(connection),
            false => Err(Error::Unavailable("the primary changed while connecting".into())),
        }
    }

    pub fn close(&self) {
        self.driver.0.abort();
    }
}
