//! The aggregation service: it reads every validator's vote stream, and emits verified
//! certificates, handovers and evidence.
//!
//! It keeps up with committee changes, and trusts no single validator: each is dialled under its
//! pinned identity and has its own rate limit. It submits nothing and stores nothing on disk.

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

/// A verified result of aggregation.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "findings are few, and are not stored")]
pub enum AggregatorEvent {
    /// A certificate higher than any before it of its source and epoch.
    Certified(VerifiedCertificate),
    /// A certified handover that its source still lacks. It is repeated until the source has it.
    Handover(Handover),
    /// Evidence against a validator or a committee that no earlier event accused.
    Evidence(Evidence),
}

/// A running aggregation service. Dropping it stops its tasks and closes its connections.
pub struct Subscription {
    events: mpsc::Receiver<AggregatorEvent>,
    tasks: Fuse<BoxFuture<'static, ()>>,
}

impl Subscription {
    /// The next event. This is cancel-safe, and no votes are aggregated while nobody calls it.
    ///
    /// Aggregation runs in the caller's task. So all certificates that one batch vote completes are
    /// ready before the first is returned, and can be submitted together.
    pub async fn next(&mut self) -> Option<AggregatorEvent> {
        poll_fn(|cx| {
            let _ = self.tasks.poll_unpin(cx);
            self.events.poll_recv(cx)
        })
        .await
    }
}

/// Starts aggregating the votes on `sources` by the committees on `chain`. Call it inside a Tokio
/// runtime. The sources share one task, so each batch vote is verified once for all of them.
pub fn subscribe(
    chain: impl Into<SharedChain>,
    dialer: Dialer,
    sources: Vec<Arc<dyn Source>>,
) -> Subscription {
    let chain = chain.into();
    let genesis = Arc::new(chain.get().current_genesis());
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
