//! Follows every validator's stream of votes, and yields certificates.
//!
//! Promises that all it yields is verified, and that it keeps up with changes of committee.
//! Assumes nothing of any one validator: each is dialled under its pinned identity and throttled alone.
//! It submits nothing and keeps nothing on disk.

mod desk;
mod links;
mod prosecutor;

use std::{future::poll_fn, sync::Arc};

use desk::Desk;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse},
    stream::FuturesUnordered,
};
use links::Links;
use prosecutor::Prosecutor;
use tidewater_connector::Source;
use tidewater_net::Dialer;
use tidewater_protocol::{Evidence, Handover, VerifiedCertificate};
use tokio::sync::mpsc;

use crate::SharedChain;

/// The most votes or certificates in one frame.
pub(crate) const FRAME_ITEMS: usize = 128;

/// The most bytes in one frame, in a network of so many ledgers.
pub(crate) fn largest_frame(ledgers: usize) -> usize {
    // A vote's seat, signature and path, or an aggregate and its bitmap, take less than 288 bytes.
    FRAME_ITEMS * (288 + crate::journal::largest_checkpoint(ledgers))
}

/// What a follower found.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "findings are few, and are not stored")]
pub enum Finding {
    /// A certificate higher than any before it of its source and epoch.
    Certified(VerifiedCertificate),
    /// A handover whose source awaits its certificate. It is repeated until the source has it.
    Handover(Handover),
    /// Evidence that names somebody whom no earlier finding named.
    Evidence(Evidence),
}

/// A running follower. Dropping it stops its tasks and closes its connections.
pub struct Follower {
    findings: mpsc::Receiver<Finding>,
    desks: Fuse<BoxFuture<'static, ()>>,
}

impl Follower {
    /// The next finding. Cancel-safe. While nobody calls it, no votes are read.
    ///
    /// The votes are counted in the caller's task. So all certificates that one batch vote completes
    /// are ready before the first is returned, and can travel in one bundle.
    pub async fn next(&mut self) -> Option<Finding> {
        poll_fn(|cx| {
            let _ = self.desks.poll_unpin(cx);
            self.findings.poll_recv(cx)
        })
        .await
    }
}

/// Starts following the committees of `sources` that are on `chain`. Call it inside a runtime.
/// Since the sources take turns, the first to meet a batch vote verifies it for all.
pub fn follow(
    chain: impl Into<SharedChain>,
    dialer: Dialer,
    sources: Vec<Arc<dyn Source>>,
) -> Follower {
    let chain = chain.into();
    let genesis = chain.get().genesis().clone();
    let (found, findings) = mpsc::channel(256);
    let (links, inboxes) = Links::new(&genesis, dialer, &sources);
    let (links, prosecutor) = (Arc::new(links), Prosecutor::new(genesis.clone(), found.clone()));
    let desks =
        FuturesUnordered::from_iter(sources.into_iter().zip(inboxes).map(|(source, inbox)| {
            let desk = Desk::new(source, links.clone(), prosecutor.clone(), found.clone());
            desk.run(chain.clone(), inbox)
        }));
    Follower { findings, desks: desks.collect::<()>().boxed().fuse() }
}
