//! What the archive's readers share.

use std::sync::Arc;

use tidewater_ledger_client::Client;
use tidewater_net::{Gauge, Metrics, Network};
use tokio::sync::watch;

use crate::committees::Committees;
use crate::freshness::Freshness;
use crate::store::{Cursor, Store};
use crate::{Config, Error};

/// One running archive.
pub struct Archive {
    pub config: Config,
    pub network: Network,
    pub client: Client,
    pub store: Store,
    pub committees: Committees,
    /// The cursor as it was last committed.
    pub cursor: watch::Sender<Cursor>,
    pub freshness: Arc<Freshness>,
    pub metrics: Metrics,
    pub gaps: Gauge,
}

impl Archive {
    /// Fails unless the disk has the room that the configuration reserves.
    pub fn check_room(&self) -> Result<(), Error> {
        let Config { data, min_free_bytes, .. } = &self.config;
        let disk = rustix::fs::statvfs(data).map_err(|it| Error::File(data.clone(), it.into()))?;
        let has_room = disk.f_bavail.saturating_mul(disk.f_frsize) >= *min_free_bytes;
        has_room.then_some(()).ok_or(Error::DiskFull(*min_free_bytes))
    }
}
