//! The connector's third connection, which notifies applications and ends those that block the server.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio_postgres::{Client, types::Type};

use crate::connection::{Connection, ServerId, Task};
use crate::{database::Database, error::Error};

/// The time between two searches for applications' sessions that block the whole server.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Watcher {
    connection: Arc<Connection>,
    /// The newest durable step that applications should hear of.
    announced: watch::Sender<u64>,
    _task: Task,
}

impl Watcher {
    pub async fn connect(database: &Database, server: ServerId) -> Result<Self, Error> {
        let connection = Arc::new(Connection::to_server(database, server).await?);
        let ((announced, steps), shared) = (watch::channel(0), connection.clone());
        let task = tokio::spawn(async move {
            tokio::join!(notify(&shared.client, steps), end_blocking_sessions(&shared.client))
        });
        Ok(Self { connection, announced, _task: Task(task.abort_handle()) })
    }

    pub fn is_watching(&self, server: ServerId) -> bool {
        self.connection.server == server && !self.connection.client.is_closed()
    }

    pub fn announce(&self, step: u64) {
        self.announced.send_replace(step);
    }
}

/// Notifies the channel `tidewater` of new steps, skipping those that it is too slow for.
///
/// This is not part of the step, because `NOTIFY` takes a server-wide lock at commit, and fails once
/// a listener that never reads has let the queue fill.
async fn notify(client: &Client, mut steps: watch::Receiver<u64>) {
    let mut was_failing = false;
    while steps.changed().await.is_ok() {
        let step = *steps.borrow_and_update();
        let result = client.batch_execute(&format!("notify tidewater, '{step}'")).await;
        let is_failing = result.is_err();
        if let (Err(error), false) = (result, was_failing) {
            tracing::warn!("cannot notify applications: {}", Error::from(error));
        }
        was_failing = is_failing;
    }
}

/// Ends the applications' sessions that block the whole server, if `install --confine-apps` has run.
///
/// Such a session also blocks new connections. This connection is older, since it outlasts a failed
/// session.
async fn end_blocking_sessions(client: &Client) {
    let is_confined = "select to_regnamespace('tidewater_superuser') is not null";
    let end = "select login::text, cause from tidewater_superuser.end_blocking_sessions($1)";
    while !client.is_closed() {
        if client.query_typed(is_confined, &[]).await.is_ok_and(|rows| rows[0].get(0)) {
            // The logins are logged first. Once their sessions end, the connector may reconnect and
            // abort this task before any reply arrives.
            let report_and_end = async {
                let mut logins: Vec<String> = Vec::new();
                for row in client.query_typed(end, &[(&logins, Type::TEXT_ARRAY)]).await? {
                    let (login, cause): (&str, &str) = (row.get(0), row.get(1));
                    tracing::warn!("ending a session of {login}, because {cause}");
                    logins.push(login.into());
                }
                if !logins.is_empty() {
                    client.query_typed(end, &[(&logins, Type::TEXT_ARRAY)]).await?;
                }
                Ok::<_, Error>(())
            };
            if let Err(error) = report_and_end.await {
                tracing::warn!("cannot look for blocking sessions: {error}");
            }
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}
