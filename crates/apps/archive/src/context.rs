//! What the archive's readers share.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger_client::Client;
use tidewater_net::{Metrics, Network};
use tokio::sync::{Notify, watch};

use crate::committees::Committees;
use crate::condition::Monitor;
use crate::freshness::Freshness;
use crate::store::{Cursor, Store};
use crate::{Archives, Config, Error};

/// One running archive.
pub struct Archive {
    pub config: Config,
    pub network: Network,
    pub client: Client,
    pub archives: Archives,
    pub store: Store,
    pub committees: Committees,
    /// The cursor as it was last committed.
    pub cursor: watch::Sender<Cursor>,
    pub freshness: Arc<Freshness>,
    pub metrics: Metrics,
    pub monitor: Arc<Monitor>,
    /// Tells the backfill that a gap was added.
    pub new_gap: Notify,
    /// Held during a [`change`](Self::change).
    pub changing: Arc<Mutex<()>>,
}

impl Archive {
    /// Runs `commit` with the newest cursor, which it may move, and while no other change runs. Every
    /// commit that adds rows, or changes a gap, goes through this.
    pub async fn change<T: Send + 'static>(
        &self,
        commit: impl FnOnce(&Store, &mut Cursor) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (changing, committed) = (self.changing.clone(), self.cursor.clone());
        let work = move |store: &Store| {
            let _alone = changing.lock();
            let mut cursor = committed.borrow().clone();
            if let Some(it) = cursor.abandoned {
                return Err(Error::Diverged(it.height));
            }
            let result = commit(store, &mut cursor)?;
            committed.send_replace(cursor);
            Ok(result)
        };
        self.store.blocking(work).await
    }

    /// Fails unless the disk has the room that the configuration reserves.
    pub fn check_room(&self) -> Result<(), Error> {
        let Config { data, min_free_bytes, .. } = &self.config;
        let disk = rustix::fs::statvfs(data).map_err(|it| Error::File(data.clone(), it.into()))?;
        let has_room = disk.f_bavail.saturating_mul(disk.f_frsize) >= *min_free_bytes;
        self.monitor.disk_short.set((!has_room).into());
        has_room.then_some(()).ok_or(Error::DiskFull(*min_free_bytes))
    }
}
