//! The check, after each commit, that a standby or a `pg_receivewal --synchronous` has flushed it.
//!
//! That a synchronous commit has returned proves nothing. Its wait also ends when the list of standbys is
//! emptied, or when a logical receiver or a base backup confirms it. Just after the list is set, it may not wait.
//!
//! No view marks the WAL stream of a `pg_basebackup` that has a standby's name and slot, and it can outlive
//! its backup. But it reports a flush only at the end of a segment, or when the server asks, which that does after
//! half of `wal_sender_timeout` without a report. So a receiver counts once it is seen to flush more often.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_postgres::{Client, Statement};

use crate::error::Error;

/// How long a receiver has to flush what the server had flushed just after the commit.
const CATCH_UP: Duration = Duration::from_secs(5);

/// The flushes inside a segment that a receiver must report in one window. A backup reports one, and one at its end.
const PROMPT_FLUSHES: u32 = 3;

/// PostgreSQL may show the receivers to the agent's role, or else to the schema's owner.
/// A reload can change the server's timeout at any time, so each reading has it.
const REPLICATION: &str = "
    select *, nullif(extract(epoch from current_setting('wal_sender_timeout')::interval) * 1000, 0)::bigint as timeout_ms
    from (select * from tidewater_private.replication() where pg_has_role('pg_read_all_stats', 'usage')
          union all
          select * from tidewater_private.replication_as_owner() where not pg_has_role('pg_read_all_stats', 'usage')) shown";

const SEGMENT_BYTES: &str =
    "select setting::bigint from pg_settings where name = 'wal_segment_size'";

/// The check for the commits of one connection.
pub(crate) struct SecondCopy {
    replication: Statement,
    segment_bytes: i64,
    /// The physical receivers, by the process id of their WAL senders.
    receivers: Mutex<BTreeMap<i32, Receiver>>,
}

#[derive(Clone, Copy)]
struct Receiver {
    position: i64,
    /// The flushes inside a segment that it has reported after `since`.
    flushes: u32,
    since: Instant,
    /// The window that was in force at `since`.
    window: Duration,
}

impl Receiver {
    fn counts(&self) -> bool {
        self.flushes >= PROMPT_FLUSHES
    }
}

/// One reading of the positions in the WAL.
struct Progress {
    flushed: i64,
    /// The greatest position of a receiver that counts.
    copied: Option<i64>,
    /// Whether a receiver is shown that does not count yet.
    has_candidate: bool,
    is_hidden: bool,
    /// A time in which the server asks a receiver for at most one report.
    window: Duration,
}

impl SecondCopy {
    /// Fails if the server's commits wait for no standby.
    pub async fn new(client: &Client) -> Result<Self, Error> {
        let check = Self {
            replication: client.prepare(REPLICATION).await?,
            segment_bytes: client.query_one(SEGMENT_BYTES, &[]).await?.try_get(0)?,
            receivers: Mutex::default(),
        };
        check.read(client).await?;
        Ok(check)
    }

    /// Whether the last reading showed any physical receiver.
    pub fn has_receiver(&self) -> bool {
        !self.receivers.lock().is_empty()
    }

    /// Succeeds once a receiver that counts is seen to have the connection's last commit.
    pub async fn check(&self, client: &Client) -> Result<(), Error> {
        let began = Instant::now();
        let mut now = self.read(client).await?;
        let committed = now.flushed;
        while now.copied < Some(committed) {
            if began.elapsed() >= CATCH_UP {
                let cause = match now.is_hidden {
                    true => {
                        "PostgreSQL hides its receivers: grant pg_read_all_stats to the role that \
                         `tidewater postgres install` names, or give each standby a replication slot"
                    }
                    false => "no standby or pg_receivewal has flushed it",
                };
                return Err(Error::Unavailable(format!("a commit shows no second copy: {cause}")));
            }
            let pause = began.elapsed() / 4;
            if now.has_candidate {
                client.batch_execute("select tidewater_private.advance_wal()").await?;
            }
            // One window must have room for more readings than a receiver needs.
            tokio::time::sleep(pause.min(now.window / (4 * PROMPT_FLUSHES))).await;
            now = self.read(client).await?;
        }
        Ok(())
    }

    /// Reads the positions, and counts the receivers' flushes.
    async fn read(&self, client: &Client) -> Result<Progress, Error> {
        let asked = Instant::now();
        let row = client.query_one(&self.replication, &[]).await?;
        let pids: Vec<i32> = row.try_get("pids")?;
        let positions: Vec<i64> = row.try_get("positions")?;
        let timeout_ms: Option<i64> = row.try_get("timeout_ms")?;
        let window = timeout_ms
            .map_or(CATCH_UP, |it| Duration::from_millis(it.unsigned_abs() / 2).min(CATCH_UP));
        let mut receivers = self.receivers.lock();
        let earlier = std::mem::take(&mut *receivers);
        for (pid, position) in pids.into_iter().zip(positions) {
            let receiver = match earlier.get(&pid) {
                Some(&it) if it.counts() => Receiver { position, ..it },
                Some(&it) if it.since.elapsed() < window.min(it.window) => {
                    let has_flushed = position > it.position && position % self.segment_bytes != 0;
                    Receiver { position, flushes: it.flushes + u32::from(has_flushed), ..it }
                }
                _ => Receiver { position, flushes: 0, since: asked, window },
            };
            receivers.insert(pid, receiver);
        }
        Ok(Progress {
            flushed: row.try_get("flushed")?,
            copied: receivers.values().filter(|it| it.counts()).map(|it| it.position).max(),
            has_candidate: receivers.values().any(|it| !it.counts()),
            is_hidden: row.try_get("is_hidden")?,
            window,
        })
    }
}
