//! The stand-in ledger behind the two interfaces that validators and relayers know ledgers by.

mod destination;
mod handovers;
mod hearsay;
pub mod inbound;
mod source;
mod testimony;
mod uplinks;

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_net::{Destination, Dialer, Network, Source};
use tidewater_protocol::RecoveryProof;

use self::uplinks::Uplinks;
use crate::{rate_limit::RateLimit, replicas::Replicas};

/// Every ledger as a source and as a destination, each list by id.
pub type StandIns = (Vec<Arc<dyn Source>>, Vec<Arc<dyn Destination>>);

/// A network's ledgers. Callers with different `salt` favour different replicas.
/// Nothing is dialled until it is used.
pub fn stand_ins(network: &Network, dialer: &Dialer, salt: u64) -> StandIns {
    let both = |replicas| {
        let ledger = Arc::new(StandIn::new(replicas));
        (ledger.clone() as Arc<dyn Source>, ledger as Arc<dyn Destination>)
    };
    Replicas::of_all(network, dialer, salt).into_iter().map(both).unzip()
}

pub(crate) struct StandIn {
    replicas: Arc<Replicas>,
    uplinks: OnceLock<Uplinks>,
    /// On other connections than `uplinks`, so that no bundle waits behind a backlog.
    bundle_links: OnceLock<Uplinks>,
    /// Limits the time that this ledger's lists of handovers take to decode and verify.
    handover_limit: Arc<Mutex<RateLimit>>,
    /// The newest recovery that has been verified, so that reading it again is cheap.
    recovery: Arc<Mutex<Option<RecoveryProof>>>,
}

impl StandIn {
    pub fn new(replicas: Arc<Replicas>) -> Self {
        let handover_limit = Arc::new(Mutex::new(RateLimit::new(tokio::time::Instant::now())));
        Self {
            replicas,
            uplinks: OnceLock::new(),
            bundle_links: OnceLock::new(),
            handover_limit,
            recovery: Arc::default(),
        }
    }
}
