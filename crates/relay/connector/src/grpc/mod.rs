//! The stand-in ledger behind the two interfaces that validators and relayers know ledgers by.

mod checkpoints;
mod destination;
mod handovers;
mod inbound;
mod report_filter;
mod response_filter;
mod source;
mod uploads;

use std::sync::{Arc, OnceLock};

use self::uploads::Uplinks;
use crate::{
    Destination, Source,
    replicas::{RateLimit, Replicas},
};
use parking_lot::Mutex;
use tidewater_net::{Dialer, Network};
use tidewater_protocol::RecoveryProof;

/// Every ledger as a source and as a destination, each list by id.
pub type Ledgers = (Vec<Arc<dyn Source>>, Vec<Arc<dyn Destination>>);

/// A network's ledgers. Callers with different `salt` favour different replicas.
/// Nothing is dialled until it is used.
pub fn connect_all(network: &Network, dialer: &Dialer, salt: u64) -> Ledgers {
    let both = |replicas| {
        let ledger = Arc::new(GrpcLedger::new(replicas));
        (ledger.clone() as Arc<dyn Source>, ledger as Arc<dyn Destination>)
    };
    Replicas::of_all(network, dialer, salt).into_iter().map(both).unzip()
}

/// A ledger that is reached through the `Relay` service of its replicas.
pub struct GrpcLedger {
    replicas: Arc<Replicas>,
    uplinks: OnceLock<Uplinks>,
    /// On other connections than `uplinks`, so that no bundle waits behind a backlog.
    bundle_links: OnceLock<Uplinks>,
    /// Limits the time that this ledger's lists of handovers take to decode and verify.
    handover_limit: Arc<Mutex<RateLimit>>,
    /// The newest recovery that has been verified, so that reading it again is cheap.
    recovery: Arc<Mutex<Option<RecoveryProof>>>,
}

impl GrpcLedger {
    /// Wraps the connections to one ledger's replicas.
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
