//! The check, after each commit, that a standby has flushed it.
//!
//! That a synchronous commit has returned proves nothing. Its wait also ends when the list of standbys is
//! emptied, or when a logical receiver or a base backup confirms it. Just after the list is set, it may not wait.

use std::time::{Duration, Instant};

use tokio_postgres::{Client, Statement};

use crate::error::Error;

/// How long a standby has to flush what the server had flushed just after the commit.
const CATCH_UP: Duration = Duration::from_secs(5);

/// PostgreSQL may show the standbys to the agent's role, or else to the schema's owner.
const REPLICATION: &str = "
    select * from tidewater_private.replication() where pg_has_role('pg_read_all_stats', 'usage')
    union all
    select * from tidewater_private.replication_as_owner() where not pg_has_role('pg_read_all_stats', 'usage')";

/// The check for the commits of one connection.
pub(crate) struct SecondCopy {
    replication: Statement,
    /// Whether the server showed any standby when the connection was made.
    pub had_standby: bool,
}

/// One reading of the positions in the WAL.
pub(crate) struct Progress {
    flushed: i64,
    /// The greatest position that a standby has flushed.
    copied: Option<i64>,
}

impl SecondCopy {
    /// Fails if the server's commits wait for no standby.
    pub async fn new(client: &Client) -> Result<Self, Error> {
        let mut check =
            Self { replication: client.prepare(REPLICATION).await?, had_standby: false };
        check.had_standby = check.read(client).await?.copied.is_some();
        Ok(check)
    }

    /// Succeeds once a standby is seen to have each commit that preceded the `first` reading.
    pub async fn await_copy(&self, client: &Client, first: Progress) -> Result<(), Error> {
        let (began, Progress { flushed, mut copied }) = (Instant::now(), first);
        while copied < Some(flushed) {
            if began.elapsed() >= CATCH_UP {
                let problem = "a commit shows no second copy: no standby has flushed it";
                return Err(Error::Unavailable(problem.into()));
            }
            tokio::time::sleep(began.elapsed() / 4).await;
            copied = self.read(client).await?.copied;
        }
        Ok(())
    }

    pub async fn read(&self, client: &Client) -> Result<Progress, Error> {
        let row = client.query_one(&self.replication, &[]).await?;
        if row.try_get("is_hidden")? {
            return Err(Error::Unavailable(
                "the server shows no second copy, because PostgreSQL hides its receivers: grant \
                 pg_read_all_stats to the role that `tidewater postgres install` names"
                    .into(),
            ));
        }
        Ok(Progress { flushed: row.try_get("flushed")?, copied: row.try_get("copied")? })
    }
}
