//! The task that drives one source's [`SourceAggregator`].
//!
//! Requests to the source run concurrently with aggregation, so a slow source delays no
//! certificate.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use tidewater_connector::Source;
use tidewater_protocol::Attestation;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::{
    AggregatorEvent,
    evidence_builder::EvidenceBuilder,
    vote_streams::{ReceivedVote, VoteStreams},
};
use crate::timing::TIMERS;
use crate::{AggregationOutcome, SharedChain, SourceAggregator};

pub(super) struct SourceTask {
    source: Arc<dyn Source>,
    streams: Arc<VoteStreams>,
    evidence_builder: Arc<EvidenceBuilder>,
    events: mpsc::Sender<AggregatorEvent>,
    background: JoinSet<()>,
}

impl SourceTask {
    pub fn new(
        source: Arc<dyn Source>,
        streams: Arc<VoteStreams>,
        evidence_builder: Arc<EvidenceBuilder>,
        events: mpsc::Sender<AggregatorEvent>,
    ) -> Self {
        Self { source, streams, evidence_builder, events, background: JoinSet::new() }
    }

    pub async fn run(mut self, chain: SharedChain, mut inbox: mpsc::Receiver<ReceivedVote>) {
        let mut core = SourceAggregator::new(chain.get().genesis(), self.source.ledger());
        let start = Instant::now();
        let (mut arrivals, mut poll_at) = (Vec::new(), None);
        let (mut reading, mut read_at) = (JoinSet::new(), start - TIMERS.handover_poll);
        self.streams.update_members(core.committees());
        loop {
            tokio::select! {
                1.. = inbox.recv_many(&mut arrivals, 256) => {
                    arrivals.drain(..).for_each(|(from, vote)| core.on_vote(from, vote));
                }
                () = sleep_until(poll_at.unwrap_or(start)), if poll_at.is_some() => {}
                () = sleep_until(read_at + reading_interval(&core)), if reading.is_empty() => {
                    let (source, committees) = (self.source.clone(), core.committees().clone());
                    let chain = chain.clone();
                    reading.spawn(async move { chain.read_committees(committees, &*source).await });
                    read_at = Instant::now();
                }
                Some(read) = reading.join_next() => if let Ok(Err(error)) = &read {
                    tracing::debug!(source = %self.source.ledger(), %error, "cannot read the handovers");
                } else if let Ok(Ok(committees)) = read {
                    core.on_committees(committees);
                    self.streams.update_members(core.committees());
                    let source = self.source.ledger();
                    core.uncertified_handovers().for_each(|height| self.streams.request_votes(source, height));
                    self.offer_handovers(&core).await;
                },
            }
            let now = Instant::now();
            self.act_on(core.poll(now - start), &core).await;
            poll_at = core.deadline().map(|deadline| start + deadline);
        }
    }

    async fn act_on(&mut self, outcomes: Vec<AggregationOutcome>, core: &SourceAggregator) {
        while self.background.try_join_next().is_some() {}
        for outcome in outcomes {
            match outcome {
                AggregationOutcome::Certified(certified) => {
                    let is_handover = certified.checkpoint().next.is_some();
                    self.events.send(AggregatorEvent::Certified(certified)).await.ok();
                    if is_handover {
                        self.offer_handovers(core).await;
                    }
                }
                AggregationOutcome::Fork(one, other) => {
                    self.report_conflict(core, (&one).into(), (&other).into())
                }
                AggregationOutcome::Equivocation(one, other) => {
                    self.report_conflict(core, one.into(), other.into())
                }
                AggregationOutcome::Stalled => self.request_votes_at_tip(),
            }
        }
    }

    async fn offer_handovers(&self, core: &SourceAggregator) {
        for handover in core.certified_handovers() {
            self.events.send(AggregatorEvent::Handover(handover)).await.ok();
        }
    }

    /// Asks every validator to sign the source's newest checkpoint. The height comes from the
    /// source, because a height taken from votes could be a Byzantine validator's.
    fn request_votes_at_tip(&mut self) {
        let (source, streams) = (self.source.clone(), self.streams.clone());
        self.background.spawn(async move {
            let mut checkpoints = source.checkpoints(false);
            let tip = timeout(4 * TIMERS.certificate_timeout, checkpoints.next()).await;
            if let Ok(Some(tip)) = tip {
                streams.request_votes(source.ledger(), tip.finality.header().height);
            }
        });
    }

    fn report_conflict(&mut self, core: &SourceAggregator, one: Attestation, other: Attestation) {
        self.background.spawn(self.evidence_builder.clone().report_conflict(
            core.committees().clone(),
            one,
            other,
        ));
    }
}

/// How often to ask the source for handovers.
fn reading_interval(core: &SourceAggregator) -> Duration {
    if core.expects_handover() {
        TIMERS.hinted_handover_poll
    } else if core.committees().awaited().next().is_some() {
        2 * TIMERS.certificate_timeout
    } else {
        TIMERS.handover_poll
    }
}
