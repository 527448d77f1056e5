//! The commands with which an operator sets up a database's standbys and promotes one. It follows
//! "Standby and failover" in `docs/building/postgres.md`, and changes no setting that is not named there.

use std::{
    fs::{self, OpenOptions},
    io::Write,
    net::SocketAddr,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidewater_net::durable_file;
use tidewater_postgres::ServerPrograms;
use tidewater_postgres::tokio_postgres::{self, Client, NoTls};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

/// How long a server may take to start, to be promoted or to follow its primary.
const PATIENCE: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The wait before a failed base backup is tried again, and for a machine that may have no power.
const RETRY: Duration = Duration::from_millis(250);

/// The line of `pg_hba.conf` that admits standbys from other machines.
const ADMIT_STANDBYS: &str = "host replication postgres all scram-sha-256\n";

const WAL_BYTES: &str =
    "select (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint";

/// A superuser's session on a primary or a standby.
pub struct Administrator(Client);

/// The `application_name` under which a database's server of this number follows its primary.
fn application_name(server: usize) -> String {
    format!("server{server}")
}

/// The `primary_conninfo` with which the server of this number follows the one at `primary_url`.
pub fn primary_conninfo(primary_url: &str, server: usize) -> String {
    format!("{primary_url}&application_name={}", application_name(server))
}

/// Lets standbys follow the server in `data`, from its next start.
pub fn admit_standbys(data: &Path) -> Result<()> {
    append(&data.join("pg_hba.conf"), ADMIT_STANDBYS)
}

/// Whether [`admit_standbys`] has been done.
pub fn admits_standbys(data: &Path) -> Result<bool> {
    Ok(fs::read_to_string(data.join("pg_hba.conf"))?.contains(ADMIT_STANDBYS))
}

/// Copies the primary at `address` into the new folder `data`, as a standby that will follow it with
/// `primary_conninfo`. It waits for a primary that is still starting.
pub fn create_standby(
    data: &Path,
    (address, password): (SocketAddr, &str),
    primary_conninfo: &str,
) -> Result<()> {
    let (programs, began) = (ServerPrograms::find()?, Instant::now());
    durable_file::create_private_folder(data)?;
    programs.give(data)?;
    let mut backup = programs.command("pg_basebackup", data);
    backup.args(["-h", &address.ip().to_string(), "-p", &address.port().to_string()]);
    backup.args(["--username=postgres", "--checkpoint=fast", "--no-manifest"]);
    backup.env("PGPASSWORD", password).env("PGCONNECT_TIMEOUT", "10");
    loop {
        let output = backup.output()?;
        if output.status.success() {
            break;
        }
        let cause = String::from_utf8_lossy(&output.stderr);
        ensure!(began.elapsed() < PATIENCE, "cannot copy the primary at {address}: {cause}");
        thread::sleep(RETRY);
    }
    fs::write(data.join("standby.signal"), "")?;
    programs.give(&data.join("standby.signal"))?;
    append(
        &data.join("postgresql.auto.conf"),
        &format!("primary_conninfo = '{primary_conninfo}'\n"),
    )
}

fn append(file: &Path, line: &str) -> Result<()> {
    let mut file = OpenOptions::new().append(true).open(file)?;
    file.write_all(line.as_bytes())?;
    Ok(file.sync_all()?)
}

impl Administrator {
    /// Connects, and waits for a server that is still starting.
    pub async fn connect(url: &str) -> Result<Self> {
        let began = Instant::now();
        loop {
            match tokio_postgres::connect(url, NoTls).await {
                Ok((client, connection)) => {
                    tokio::spawn(connection);
                    return Ok(Self(client));
                }
                Err(_) if began.elapsed() < PATIENCE => sleep(LOOK_EVERY).await,
                Err(error) => return Err(error).context("a database's server does not answer"),
            }
        }
    }

    /// From the primary's next start, each commit waits for one of the other `servers`. Its copies
    /// inherit the settings.
    pub async fn require_a_standby(&self, servers: usize) -> Result<()> {
        let names = Vec::from_iter((0..servers).map(application_name)).join(", ");
        self.0.batch_execute("grant pg_read_all_stats to ledger_owner").await?;
        self.set("synchronous_standby_names", &format!("ANY 1 ({names})")).await?;
        self.set("wal_keep_size", "512MB").await?;
        self.set("wal_retrieve_retry_interval", "500ms").await
    }

    /// Gives every login that the bench uses this `password`, which other hosts know.
    pub async fn set_passwords(&self, password: &str) -> Result<()> {
        let statements = ["postgres", "ledger_agent", "ledger_app"]
            .map(|login| format!("alter role {login} password '{password}';"));
        Ok(self.0.batch_execute(&statements.concat()).await?)
    }

    pub async fn promote(&self) -> Result<()> {
        let seconds = PATIENCE.as_secs() as i32;
        let row = self.0.query_one("select pg_promote(true, $1)", &[&seconds]).await?;
        ensure!(row.get::<_, bool>(0), "a standby was not promoted within {PATIENCE:?}");
        Ok(())
    }

    /// Makes this standby follow another primary.
    pub async fn follow(&self, primary_conninfo: &str) -> Result<()> {
        self.set("primary_conninfo", primary_conninfo).await?;
        Ok(self.0.batch_execute("select pg_reload_conf()").await?)
    }

    /// Waits until so many standbys can confirm this primary's commits.
    pub async fn await_standbys(&self, count: usize) -> Result<()> {
        let query = "select count(*) from pg_stat_replication where state = 'streaming' and sync_state = 'quorum'";
        let began = Instant::now();
        while self.0.query_one(query, &[]).await?.get::<_, i64>(0) < count as i64 {
            ensure!(began.elapsed() < PATIENCE, "a standby does not follow its primary");
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    async fn set(&self, setting: &str, value: &str) -> Result<()> {
        Ok(self.0.batch_execute(&format!("alter system set {setting} = '{value}'")).await?)
    }
}

/// Waits until the primary at `address`, which another host may be about to kill, takes no connection.
pub async fn await_death(address: SocketAddr) -> Result<()> {
    let began = Instant::now();
    while let Ok(Ok(_)) = timeout(RETRY, TcpStream::connect(address)).await {
        ensure!(began.elapsed() < PATIENCE, "the primary at {address} is still running");
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// The place of the standby that has the most WAL, once none of them receives any more.
pub async fn furthest(standbys: &[Administrator]) -> Result<usize> {
    let read = async |it: &Administrator| {
        anyhow::Ok(it.0.query_one(WAL_BYTES, &[]).await?.get::<_, i64>(0))
    };
    let mut before = Vec::new();
    loop {
        let now = try_join_all(standbys.iter().map(read)).await?;
        if now == before {
            return (0..now.len()).max_by_key(|&place| now[place]).context("no standby is left");
        }
        before = now;
        sleep(LOOK_EVERY).await;
    }
}
