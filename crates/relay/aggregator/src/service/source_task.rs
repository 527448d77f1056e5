//! The task that drives one source's [`SourceAggregator`].
//!
//! Requests to the source run concurrently with aggregation, so a slow source delays no
//! certificate.

use std::{sync::Arc, time::Duration};

use tidewater_connector::Source;
use tidewater_protocol::{Attestation, Height};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    AggregatorEvent,
    evidence_builder::EvidenceBuilder,
    source_votes::{SourceVotes, State},
    vote_streams::VoteStreams,
};
use crate::timing::TIMERS;
use crate::{AggregationOutcome, CommitteeHistory, SharedChain, SourceAggregator};

pub(super) struct SourceTask {
    source: Arc<dyn Source>,
    streams: Arc<VoteStreams>,
    evidence_builder: Arc<EvidenceBuilder>,
    events: mpsc::Sender<AggregatorEvent>,
    /// The events that are sent once the state is unlocked.
    unsent: Vec<AggregatorEvent>,
    background: JoinSet<()>,
}

impl SourceTask {
    pub fn new(
        source: Arc<dyn Source>,
        streams: Arc<VoteStreams>,
        evidence_builder: Arc<EvidenceBuilder>,
        events: mpsc::Sender<AggregatorEvent>,
    ) -> Self {
        let (unsent, background) = Default::default();
        Self { source, streams, evidence_builder, events, unsent, background }
    }

    pub async fn run(mut self, chain: SharedChain, votes: SourceVotes) {
        let (start, mut poll_at) = (votes.start(), None);
        let (mut reading, mut read_at) = (JoinSet::new(), start - TIMERS.handover_poll);
        self.streams.update_members(votes.lock().core.committees());
        loop {
            let next_read_at = read_at + reading_interval(&votes.lock());
            tokio::select! {
                () = votes.await_work() => {}
                () = sleep_until(poll_at.unwrap_or(start)), if poll_at.is_some() => {}
                () = sleep_until(next_read_at), if reading.is_empty() => {
                    let (source, chain) = (self.source.clone(), chain.clone());
                    let committees = votes.lock().core.committees().clone();
                    reading.spawn(async move { chain.read_committees(committees, &*source).await });
                    read_at = Instant::now();
                }
                Some(read) = reading.join_next() => if let Ok(Err(error)) = &read {
                    tracing::debug!(source = %self.source.ledger(), %error, "cannot read the handovers");
                } else if let Ok(Ok(committees)) = read {
                    self.on_committees(&mut votes.lock(), committees);
                },
            }
            poll_at = self.poll(&mut votes.lock(), &chain, start);
            for event in self.unsent.drain(..) {
                self.events.send(event).await.ok();
            }
        }
    }

    fn on_committees(&mut self, state: &mut State, committees: CommitteeHistory) {
        state.has_read = true;
        let core = &mut state.core;
        // The votes on a handover that has only just appeared are on their way.
        let overdue = Vec::from_iter(core.uncertified_handovers());
        core.on_committees(committees);
        self.streams.update_members(core.committees());
        for height in core.uncertified_handovers().filter(|it| overdue.contains(it)) {
            self.request_missing_votes(core, height);
        }
        self.offer_handovers(core);
    }

    /// Acts on all votes that have arrived, so a node that is behind skips heights. Returns when to poll
    /// again.
    fn poll(&mut self, state: &mut State, chain: &SharedChain, start: Instant) -> Option<Instant> {
        let now = Instant::now();
        if state.core.is_near_handover() {
            state.core.distrust(&chain.offenders.all(), &chain.offenders.recent(now));
        }
        let outcomes = state.core.poll(now - start);
        chain.offenders.on_caught(state.core.take_caught(), now);
        while self.background.try_join_next().is_some() {}
        outcomes.into_iter().for_each(|outcome| self.act_on(outcome, state, now - start));
        for (validator, height) in state.resolver.take_overdue(now - start) {
            self.streams.request_votes(self.source.ledger(), height, |it| *it == validator);
        }
        let deadline = state.core.deadline().into_iter().chain(state.resolver.deadline()).min();
        deadline.map(|deadline| start + deadline)
    }

    fn act_on(&mut self, outcome: AggregationOutcome, state: &mut State, now: Duration) {
        match outcome {
            AggregationOutcome::Certified(certified) => {
                state.resolver.on_certified(certified.checkpoint());
                let is_handover = certified.checkpoint().next.is_some();
                self.unsent.push(AggregatorEvent::Certified(certified));
                if is_handover {
                    self.offer_handovers(&state.core);
                }
            }
            AggregationOutcome::Fork(one, other) => {
                self.report_conflict(&state.core, (&one).into(), (&other).into())
            }
            AggregationOutcome::Equivocation(one, other) => {
                self.report_conflict(&state.core, one.into(), other.into())
            }
            AggregationOutcome::Stalled => self.ask_stalled_validators(state, now),
        }
    }

    fn offer_handovers(&mut self, core: &SourceAggregator) {
        self.unsent.extend(core.certified_handovers().into_iter().map(AggregatorEvent::Handover));
    }

    /// Asks for the missing votes on the source's newest checkpoint. A validator whose votes keep coming
    /// is only behind, and a request would put it further behind.
    fn ask_stalled_validators(&self, state: &mut State, now: Duration) {
        // The height comes from the source, since one from a vote could be a Byzantine validator's.
        let Some(tip) = state.resolver.tip() else { return };
        let patience = TIMERS.vote_patience * tip.ledgers() as u32;
        state.streamed_at.retain(|_, at| now < *at + patience);
        let voters = state.core.voters_at(tip.height);
        let is_stalled = |it: &_| !voters.contains(it) && !state.streamed_at.contains_key(it);
        self.streams.request_votes(self.source.ledger(), tip.height, is_stalled);
    }

    /// Asks for the votes at `height` that have not arrived.
    fn request_missing_votes(&self, core: &SourceAggregator, height: Height) {
        let voters = core.voters_at(height);
        self.streams.request_votes(self.source.ledger(), height, |it| !voters.contains(it));
    }

    fn report_conflict(&mut self, core: &SourceAggregator, one: Attestation, other: Attestation) {
        self.background.spawn(self.evidence_builder.clone().report_conflict(
            core.committees().clone(),
            one,
            other,
        ));
    }
}

/// How often to ask the source for handovers. Once it has read all that the source's checkpoints
/// point to, the sources only take turns.
fn reading_interval(State { core, has_read, .. }: &State) -> Duration {
    if core.expects_handover() {
        TIMERS.hinted_handover_poll
    } else if core.committees().awaited().next().is_some() {
        2 * TIMERS.certificate_timeout
    } else if *has_read && core.committees().is_on_chain() {
        let committees = core.committees();
        let sources = committees.committee_chain().genesis().lane_count(committees.current());
        TIMERS.handover_poll.max(TIMERS.handover_poll_spacing * sources as u32)
    } else {
        TIMERS.handover_poll
    }
}
