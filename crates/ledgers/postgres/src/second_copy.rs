//! The check, after each commit, that a physical receiver of the WAL has flushed it.
//!
//! That a synchronous commit has returned proves nothing. Its wait also ends when the list of standbys is
//! emptied, or when a logical receiver or a base backup confirms it. Just after the list is set, it may not wait.

use std::time::{Duration, Instant};

use tokio_postgres::{Client, Statement};

use crate::error::Error;

/// How long a receiver has to flush what the server had flushed just after the commit.
const CATCH_UP: Duration = Duration::from_secs(5);

/// The check for the commits of one connection.
pub(crate) struct SecondCopy {
    replication: Statement,
}

impl SecondCopy {
    /// Fails if the server's commits wait for no standby.
    pub async fn new(client: &Client) -> Result<Self, Error> {
        let replication = client.prepare("select * from tidewater_private.replication()").await?;
        client.query_one(&replication, &[]).await?;
        Ok(Self { replication })
    }

    /// Succeeds once a physical receiver is seen to have the connection's last commit.
    pub async fn check(&self, client: &Client) -> Result<(), Error> {
        let began = Instant::now();
        let mut now = client.query_one(&self.replication, &[]).await?;
        let committed: i64 = now.try_get("flushed")?;
        while now.try_get::<_, Option<i64>>("copied")? < Some(committed) {
            if began.elapsed() >= CATCH_UP {
                let cause = match now.try_get("is_hidden")? {
                    true => {
                        "PostgreSQL hides its receivers from the schema's owner: grant \
                         pg_read_all_stats to that role, or give each standby a replication slot"
                    }
                    false => "no standby or pg_receivewal has flushed it",
                };
                return Err(Error::Unavailable(format!("a commit shows no second copy: {cause}")));
            }
            tokio::time::sleep(began.elapsed() / 4).await;
            now = client.query_one(&self.replication, &[]).await?;
        }
        Ok(())
    }
}
