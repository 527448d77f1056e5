//! The aggregation service: it reads every validator's vote stream, and emits verified
//! certificates, handovers and evidence.
//!
//! It keeps up with committee changes, and trusts no single validator: each is dialled under its
//! pinned identity and has its own rate limit. It submits nothing and stores nothing on disk.

mod evidence_builder;
mod source_task;
mod source_votes;
mod vote_streams;

use std::{collections::BTreeMap, future::poll_fn, sync::Arc};

use evidence_builder::EvidenceBuilder;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse, join},
    stream::FuturesUnordered,
};
use source_task::SourceTask;
pub use source_votes::SourceVotes;
use tidewater_connector::Source;
use tidewater_net::Dialer;
use tidewater_protocol::{Evidence, Handover, LedgerId, VerifiedCertificate};
use tokio::{
    sync::mpsc,
    task::{JoinSet, yield_now},
    time::Instant,
};
use vote_streams::{Frame, QUEUED_FRAMES, VoteStreams};

use crate::{SharedChain, SourceAggregator};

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
    /// The tasks that read the sources' checkpoints, unless the caller does that.
    readers: JoinSet<()>,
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

    /// The events that are ready now. This aggregates nothing more.
    pub fn ready(&mut self) -> Vec<AggregatorEvent> {
        (0..self.events.len()).map_while(|_| self.events.try_recv().ok()).collect()
    }
}

/// Starts aggregating the votes on `sources` by the committees on `chain`. Call it inside a Tokio
/// runtime. The sources share one task, so each batch vote is verified once for all of them.
pub fn subscribe(
    chain: impl Into<SharedChain>,
    dialer: Dialer,
    sources: Vec<Arc<dyn Source>>,
) -> Subscription {
    let (mut subscription, all_votes) = subscribe_to_votes(chain, dialer, sources.clone());
    for (source, votes) in sources.into_iter().zip(all_votes) {
        let mut updates = source.compact_checkpoints();
        subscription.readers.spawn(async move {
            while let Some(update) = updates.next().await {
                votes.on_checkpoint(&update.finality);
            }
        });
    }
    subscription
}

/// Like [`subscribe`], for a caller that reads the sources' checkpoints anyway. It must pass them to the
/// [`SourceVotes`] that are returned, in the order of `sources`.
pub fn subscribe_to_votes(
    chain: impl Into<SharedChain>,
    dialer: Dialer,
    sources: Vec<Arc<dyn Source>>,
) -> (Subscription, Vec<SourceVotes>) {
    let chain = chain.into();
    let genesis = Arc::new(chain.get().current_genesis());
    let (sender, events) = mpsc::channel(256);
    let (streams, frames) = VoteStreams::new(&genesis, dialer, &sources);
    let new_votes = |id| SourceVotes::new(SourceAggregator::new(chain.get().genesis(), id));
    let ids = sources.iter().map(|it| it.ledger());
    let all_votes = Vec::from_iter(ids.clone().map(new_votes));
    let dispatching = dispatch(frames, ids.zip(all_votes.clone()).collect());
    let (streams, evidence_builder) =
        (Arc::new(streams), EvidenceBuilder::new(genesis.clone(), sender.clone()));
    let tasks =
        FuturesUnordered::from_iter(sources.into_iter().zip(&all_votes).map(|(source, votes)| {
            let task =
                SourceTask::new(source, streams.clone(), evidence_builder.clone(), sender.clone());
            task.run(chain.clone(), votes.clone())
        }));
    let tasks = join(dispatching, tasks.collect::<()>()).map(drop).boxed().fuse();
    (Subscription { events, tasks, readers: JoinSet::new() }, all_votes)
}

/// Passes the votes of `frames` to their sources. It sorts all that have arrived by source, so the further
/// it is behind, the more votes each of its steps takes.
async fn dispatch(mut frames: mpsc::Receiver<Frame>, sources: BTreeMap<LedgerId, SourceVotes>) {
    let (mut arrived, mut by_source) = (Vec::new(), BTreeMap::new());
    by_source.extend(sources.into_iter().map(|(id, source)| (id, (source, Vec::new()))));
    while frames.recv_many(&mut arrived, QUEUED_FRAMES).await > 0 {
        for (from, votes) in arrived.drain(..) {
            for vote in votes {
                if let Some((_, sorted)) = by_source.get_mut(&vote.source()) {
                    sorted.push((from, vote));
                }
            }
        }
        let now = Instant::now();
        for (source, sorted) in by_source.values_mut().filter(|(_, it)| !it.is_empty()) {
            source.on_votes(sorted.drain(..), now);
        }
        // The sources' tasks share this one, and must have their turn however many frames come.
        yield_now().await;
    }
}
