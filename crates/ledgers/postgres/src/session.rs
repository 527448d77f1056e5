//! The connector's three connections to one server, which are opened and closed together.

use std::time::{Duration, SystemTime};

use tokio::{sync::watch, task::AbortHandle};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Statement};

use crate::{database::Database, encoding::signed, error::Error, schema::check_version};

/// Settings that the connector relies on, whatever the database's defaults are. The lock timeout
/// makes a blocked step release its own locks. The agent puts a time limit on each call.
const SETTINGS: &str = "
    set search_path = pg_catalog, pg_temp; set default_transaction_isolation = 'read committed';
    set client_min_messages = warning; set lock_timeout = '1s'; set statement_timeout = 0;
    set idle_session_timeout = 0";

/// The time between two searches for applications' sessions that block the whole server.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// Aborts its tasks when it is dropped.
#[derive(Default)]
struct Tasks(Vec<AbortHandle>);

impl Drop for Tasks {
    fn drop(&mut self) {
        self.0.iter().for_each(AbortHandle::abort);
    }
}

/// The connections and their prepared statements.
pub(crate) struct Session {
    /// The connection for `Open`, `Commit` and `Poll`, which holds the sequencer's cursors.
    pub writer: Client,
    /// The connection for `Load`, so that reads do not delay a step.
    pub reader: Client,
    pub commit: Statement,
    confirm: Statement,
    pub poll: Statement,
    pub load: Statement,
    /// The newest durable step that applications should hear of.
    announced: watch::Sender<u64>,
    _tasks: Tasks,
}

impl Session {
    pub async fn connect(database: &Database) -> Result<Self, Error> {
        let mut tasks = Tasks::default();
        let mut connect = async || {
            let (client, task) = database.connect_abortable().await?;
            tasks.0.push(task);
            client.batch_execute(SETTINGS).await?;
            let started = client.query_one("select pg_postmaster_start_time()", &[]).await?;
            Ok::<(_, SystemTime), Error>((client, started.try_get(0)?))
        };
        let ((writer, server), (reader, readers_server)) = (connect().await?, connect().await?);
        let (notifier, _) = connect().await?;
        if server != readers_server {
            return Err(Error::Unavailable("the primary changed while connecting".into()));
        }
        check_version(&writer).await?;
        let commit = "select * from tidewater_private.commit($1, $2, $3::text::jsonb, $4, $5, $6)";
        let (announced, steps) = watch::channel(0);
        let background =
            async move { tokio::join!(notify(&notifier, steps), end_blocking_sessions(&notifier)) };
        tasks.0.push(tokio::spawn(background).abort_handle());
        Ok(Self {
            commit: writer.prepare(commit).await?,
            confirm: writer.prepare("select tidewater_private.confirm($1, $2)").await?,
            poll: writer.prepare("select tidewater_private.poll($1)").await?,
            load: reader.prepare("select * from tidewater_private.load($1, $2, $3, $4)").await?,
            writer,
            reader,
            announced,
            _tasks: tasks,
        })
    }

    /// Lets the views show a step that is known to be durable, and then notifies applications.
    pub async fn confirm(&self, step: u64, has_changed_views: bool) -> Result<(), Error> {
        let sql_step: i64 = signed(step)?;
        let row = self.writer.query_one(&self.confirm, &[&sql_step, &has_changed_views]).await?;
        if has_changed_views || row.try_get(0)? {
            self.announced.send_replace(step);
        }
        Ok(())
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
/// Such a session also blocks new connections. This connection is older, since the connector keeps a
/// failed session until it has opened the next.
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
