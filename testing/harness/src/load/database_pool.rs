//! An application's pool of connections to one database.
//!
//! The database's address is read again for each login, as a name would be resolved, so that the pool
//! follows a failover.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tidewater_deploy::NetworkDir;
use tidewater_protocol::LedgerId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::database::{self, Connection};

/// The wait after a failed login or transaction.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct DatabasePool {
    dir: NetworkDir,
    ledger: LedgerId,
    /// One permit for each connection. There are none until the pool is filled.
    slots: Arc<Semaphore>,
    idle: Mutex<Vec<Connection>>,
    /// When the last login failed, unless one has succeeded since.
    failed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl DatabasePool {
    /// An empty pool. Fails if the database has no address.
    pub(super) fn new(dir: &NetworkDir, ledger: LedgerId) -> Result<Self> {
        database::url(dir, ledger)?;
        let (slots, (idle, failed_at)) = (Arc::new(Semaphore::new(0)), <_>::default());
        Ok(Self { dir: dir.clone(), ledger, slots, idle, failed_at })
    }

    pub(super) fn url(&self) -> Result<String> {
        database::url(&self.dir, self.ledger)
    }

    /// Opens the pool's connections. Call it until it succeeds, and not again.
    pub(super) async fn fill(&self, size: usize) -> Result<()> {
        let url = self.url()?;
        let opened = futures::future::try_join_all((0..size).map(|_| Connection::open(&url)));
        *self.idle.lock() = opened.await?;
        self.slots.add_permits(size);
        Ok(())
    }

    /// Waits for the right to one connection. `None` once the pool is closed.
    pub(super) async fn slot(&self) -> Option<OwnedSemaphorePermit> {
        self.slots.clone().acquire_owned().await.ok()
    }

    pub(super) fn close(&self) {
        self.slots.close();
    }

    pub(super) fn is_closed(&self) -> bool {
        self.slots.is_closed()
    }

    /// An idle connection, or else a new one. The caller must hold a [slot](Self::slot).
    pub(super) async fn take(&self) -> Result<Connection> {
        let open = std::iter::from_fn(|| self.idle.lock().pop()).find(|it| !it.client.is_closed());
        match open {
            Some(connection) => Ok(connection),
            // Boxed, because otherwise every waiting transaction holds kilobytes for a login.
            None => Box::pin(self.log_in()).await,
        }
    }

    pub(super) fn put_back(&self, connection: Connection) {
        self.idle.lock().push(connection);
    }

    /// While the database is down only one caller at a time tries, since a login to each of its standbys is costly.
    async fn log_in(&self) -> Result<Connection> {
        let failed_at = self.failed_at.lock().await;
        ensure!(failed_at.is_none_or(|it| it.elapsed() >= RETRY_INTERVAL), "the database is down");
        let only_caller = failed_at.is_some().then_some(failed_at);
        let result = Connection::open(&self.url()?).await;
        let mut failed_at = match only_caller {
            Some(held) => held,
            None => self.failed_at.lock().await,
        };
        *failed_at = result.is_err().then(Instant::now);
        result
    }
}
