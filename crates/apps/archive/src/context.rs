//! What the archive's readers share.

use tidewater_ledger_client::Client;
use tidewater_net::{Gauge, Metrics, Network};
use tokio::sync::watch;

use crate::committees::Committees;
use crate::store::{Cursor, Store};

/// One running archive.
pub struct Archive {
    pub network: Network,
    pub client: Client,
    pub store: Store,
    pub committees: Committees,
    /// The cursor as it was last committed.
    pub cursor: watch::Sender<Cursor>,
    pub metrics: Metrics,
    pub gaps: Gauge,
}
