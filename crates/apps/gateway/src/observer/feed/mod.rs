//! The feed: the recent receipts of the lanes that callers use, from which streams and polls are answered.
//!
//! One [`follower`] for each destination verifies its blocks, and puts their receipts in a [`ring`].
//! So do the lookups of whatever the ring lacks. The ring is only a cache, and its absences prove nothing.
//!
//! A request may take an entry if both of these hold:
//! - The ledger showed it after the request arrived, or within the lane's [`lease`]. So nobody reads what
//!   the ledger would refuse this gateway's key.
//! - It is of the destination's present [`Eras`] and keys. So no recovery has reopened its numbers.

mod entry;
mod follower;
mod lease;
pub mod records;
mod ring;

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_ledger_client::Client;
use tidewater_ledger_state::Receipt;
use tidewater_net::Network;
use tidewater_protocol::{Era, Header, Lane, LedgerId, MessageId};
use tokio::time::Instant;

pub use self::entry::ReceiptEvent;
use self::{entry::Entry, follower::Following, lease::Leases, ring::Ring};

const RING_BYTES: usize = 64 << 20;
const RING_AGE: Duration = Duration::from_secs(60);

/// A lane's eras, as a header of its destination has them. A recovery of either ledger raises them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Eras {
    pub destination: Era,
    /// The era of the source that the destination has adopted.
    pub adopted: Era,
}

impl Eras {
    pub fn of(header: &Header, source: LedgerId) -> Self {
        let adopted = header.adopted.get(source.index()).copied().unwrap_or_default();
        Self { destination: header.era, adopted }
    }
}

/// When a ledger showed a receipt at the earliest, and the oldest revision of its keys that can have signed it.
#[derive(Clone, Copy)]
pub struct Sighting {
    at: Instant,
    revision: u32,
}

pub struct Feed {
    client: Client,
    network: Network,
    ring: Mutex<Ring<Arc<Entry>>>,
    leases: Mutex<Leases>,
    following: Mutex<HashMap<LedgerId, Following>>,
}

impl Feed {
    pub fn new(network: &Network, client: &Client) -> Arc<Self> {
        Arc::new(Self {
            client: client.clone(),
            network: network.clone(),
            ring: Mutex::new(Ring::new(RING_BYTES, RING_AGE)),
            leases: Mutex::default(),
            following: Mutex::default(),
        })
    }

    /// The sighting of whatever a lookup finds that begins now.
    pub fn before_lookup(&self, destination: LedgerId) -> Sighting {
        Sighting { at: Instant::now(), revision: self.revision(destination) }
    }

    /// Keeps a verified receipt, and returns its event. `None` if it covers no message.
    pub fn keep(&self, receipt: Receipt, sighting: Sighting) -> Option<ReceiptEvent> {
        let entry = Entry::new(receipt, sighting.revision)?;
        let (lane, numbers, event) = (entry.lane, entry.numbers.clone(), entry.event.clone());
        let bytes = entry.bytes();
        self.ring.lock().insert(lane, numbers, Arc::new(entry), bytes, sighting.at);
        Some(event)
    }

    /// The event that covers `id`, for a stream that was `opened` in these `eras`.
    pub fn event(&self, id: MessageId, eras: Eras, opened: Instant) -> Option<ReceiptEvent> {
        let (entry, shown) = self.ring.lock().find(id)?;
        (shown > opened && self.is_current(&entry, eras)).then(|| entry.event.clone())
    }

    fn is_current(&self, entry: &Entry, eras: Eras) -> bool {
        entry.eras == eras && entry.revision == self.revision(entry.lane.destination)
    }

    fn revision(&self, ledger: LedgerId) -> u32 {
        self.network.latest_genesis().ring.number(ledger)
    }

    fn find(&self, id: MessageId) -> Option<(Arc<Entry>, Instant)> {
        self.ring.lock().find(id)
    }

    /// The start of the lane's lease, unless this request must ask the ledger.
    fn leased_since(&self, lane: Lane) -> Option<Instant> {
        self.leases.lock().since(lane, Instant::now())
    }
}
