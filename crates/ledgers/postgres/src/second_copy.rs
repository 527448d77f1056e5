//! The check, after each commit, that a physical receiver of the WAL has flushed it.
//!
//! That a synchronous commit has returned proves nothing by itself. Its wait also ends when the list of
//! standbys is emptied, or when a logical receiver confirms it, which keeps no copy of the ledger.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio_postgres::{Client, Statement};

use crate::error::Error;

/// How long a receiver has to flush what the server had flushed just after the commit.
const CATCH_UP: Duration = Duration::from_secs(5);

/// A row of `tidewater_private.replication()`, which describes the fields.
#[derive(Clone)]
struct Replication {
    flushed: i64,
    copied: Option<i64>,
    has_hidden_copy: bool,
    decoded: Option<i64>,
    feeds: Vec<String>,
    standby_names: String,
    reloaded_at: SystemTime,
}

impl Replication {
    async fn read(client: &Client, statement: &Statement) -> Result<Self, Error> {
        let row = client.query_one(statement, &[]).await?;
        Ok(Self {
            flushed: row.try_get("flushed")?,
            copied: row.try_get("copied")?,
            has_hidden_copy: row.try_get("has_hidden_copy")?,
            decoded: row.try_get("decoded")?,
            feeds: row.try_get("feeds")?,
            standby_names: row.try_get("standby_names")?,
            reloaded_at: row.try_get("reloaded_at")?,
        })
    }

    /// What, other than a physical receiver, may have ended the wait of a commit since `before`.
    fn other_release(&self, before: &Self) -> Option<&'static str> {
        let names = self.standby_names.to_lowercase();
        let may_be_listed = |it: &String| names.contains('*') || names.contains(&it.to_lowercase());
        if self.reloaded_at != before.reloaded_at {
            Some("a reload of the server's settings")
        } else if self.feeds.iter().any(may_be_listed) || self.decoded > Some(before.flushed) {
            Some("a logical receiver")
        } else {
            None
        }
    }
}

/// The check for the commits of one connection.
pub(crate) struct SecondCopy {
    statement: Statement,
    /// What the server showed before the next commit to check.
    before: Mutex<Replication>,
}

impl SecondCopy {
    /// Fails if the server's commits wait for no standby.
    pub async fn new(client: &Client) -> Result<Self, Error> {
        let statement = client.prepare("select * from tidewater_private.replication()").await?;
        Ok(Self { before: Replication::read(client, &statement).await?.into(), statement })
    }

    /// Succeeds once a physical receiver has the connection's last commit.
    ///
    /// Where PostgreSQL hides a receiver's position, the commit's own wait is the evidence, provided that
    /// nothing else can have ended it.
    pub async fn check(&self, client: &Client) -> Result<(), Error> {
        let (before, began) = (self.before.lock().clone(), Instant::now());
        let mut now = Replication::read(client, &self.statement).await?;
        let committed = now.flushed;
        while now.copied < Some(committed) {
            let is_late = began.elapsed() >= CATCH_UP;
            match now.other_release(&before) {
                None if now.has_hidden_copy => break,
                Some(cause) if now.has_hidden_copy && (is_late || now.copied.is_none()) => {
                    return Err(Error::Unavailable(format!(
                        "{cause} may have ended a commit's wait for the second copy, whose position is \
                         hidden: give the standby a replication slot, or grant pg_read_all_stats to the \
                         schema's owner"
                    )));
                }
                _ if is_late => {
                    return Err(Error::Unavailable(
                        "a commit has no second copy: no standby or pg_receivewal has flushed it"
                            .into(),
                    ));
                }
                _ => tokio::time::sleep(began.elapsed() / 4).await,
            }
            now = Replication::read(client, &self.statement).await?;
        }
        *self.before.lock() = now;
        Ok(())
    }
}
