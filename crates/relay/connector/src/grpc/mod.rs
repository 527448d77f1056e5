//! [`Source`] and [`Destination`] for any ledger that serves `relay.proto`.

mod checkpoints;
mod compact_checkpoints;
mod coverage;
mod destination;
mod fork_watch;
mod handovers;
mod inbound;
mod recovery_cache;
mod report_filter;
mod response_filter;
mod source;
mod uploads;

use std::sync::{Arc, OnceLock};

use self::{fork_watch::ForkWatch, recovery_cache::RecoveryCache, uploads::Uploads};
use crate::{
    Destination, Source,
    replicas::{RateLimit, Replicas},
};
use parking_lot::Mutex;
use tidewater_net::{Dialer, Network};

/// Every ledger as a source and as a destination. Both lists are indexed by ledger id.
pub type Ledgers = (Vec<Arc<dyn Source>>, Vec<Arc<dyn Destination>>);

/// Returns all ledgers of a network. Callers with different `salt` prefer different replicas.
/// Connections are opened on first use.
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
    forks: Arc<ForkWatch>,
    uploads: OnceLock<Uploads>,
    /// The streams for bundles. They use other connections than `uploads`, so that no bundle waits
    /// behind a backlog.
    bundle_uploads: OnceLock<Uploads>,
    /// Limits the time that this ledger's lists of handovers take to decode and verify.
    handover_limit: Arc<Mutex<RateLimit>>,
    recovery: Arc<Mutex<RecoveryCache>>,
}

impl GrpcLedger {
    /// Wraps the connections to one ledger's replicas.
    pub fn new(replicas: Arc<Replicas>) -> Self {
        let handover_limit = Arc::new(Mutex::new(RateLimit::new(tokio::time::Instant::now())));
        Self {
            replicas,
            forks: Arc::default(),
            uploads: OnceLock::new(),
            bundle_uploads: OnceLock::new(),
            handover_limit,
            recovery: Arc::default(),
        }
    }
}
