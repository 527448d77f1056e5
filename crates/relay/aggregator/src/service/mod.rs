//! Follows every validator's stream of votes, and yields certificates.
//!
//! Promises that all it yields is verified, and that it keeps up with changes of committee.
//! Assumes nothing of any one validator: each is dialled under its pinned identity and throttled alone.
//! It submits nothing and keeps nothing on disk.

mod evidence_builder;
mod source_task;
mod vote_streams;

use std::{future::poll_fn, sync::Arc};

use evidence_builder::EvidenceBuilder;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse},
    stream::FuturesUnordered,
};
use source_task::SourceTask;
use tidewater_connector::Source;
use tidewater_net::Dialer;
use tidewater_protocol::{Evidence, Handover, VerifiedCertificate};
use tokio::sync::mpsc;
use vote_streams::VoteStreams;

use crate::SharedChain;

/// What a follower found.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "findings are few, and are not stored")]
pub enum AggregatorEvent {
    /// A certificate higher than any before it of its source and epoch.
    Certified(VerifiedCertificate),
    /// A handover whose source awaits its certificate. It is repeated until the source has it.
    Handover(Handover),
    /// Evidence that names somebody whom no earlier finding named.
    Evidence(Evidence),
}

/// A running follower. Dropping it stops its tasks and closes its connections.
pub struct Subscription {
    events: mpsc::Receiver<AggregatorEvent>,
    tasks: Fuse<BoxFuture<'static, ()>>,
}

impl Subscription {
    /// The next finding. Cancel-safe. While nobody calls it, no votes are read.
    ///
    /// The votes are counted in the caller's task. So all certificates that one batch vote completes
    /// are ready before the first is returned, and can travel in one bundle.
    pub async fn next(&mut self) -> Option<AggregatorEvent> {
        poll_fn(|cx| {
            let _ = self.tasks.poll_unpin(cx);
            self.events.poll_recv(cx)
        })
        .await
    }
}

/// Starts following the committees of `sources` that are on `chain`. Call it inside a runtime.
/// Since the sources take turns, the first to meet a batch vote verifies it for all.
pub fn subscribe(
    chain: impl Into<SharedChain>,
    dialer: Dialer,
    sources: Vec<Arc<dyn Source>>,
) -> Subscription {
    let chain = chain.into();
    let genesis = chain.get().genesis().clone();
    let (sender, events) = mpsc::channel(256);
    let (streams, inboxes) = VoteStreams::new(&genesis, dialer, &sources);
    let (streams, evidence_builder) =
        (Arc::new(streams), EvidenceBuilder::new(genesis.clone(), sender.clone()));
    let tasks =
        FuturesUnordered::from_iter(sources.into_iter().zip(inboxes).map(|(source, inbox)| {
            let task =
                SourceTask::new(source, streams.clone(), evidence_builder.clone(), sender.clone());
            task.run(chain.clone(), inbox)
        }));
    Subscription { events, tasks: tasks.collect::<()>().boxed().fuse() }
}
