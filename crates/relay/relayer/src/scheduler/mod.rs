//! The delivery scheduler: a state machine that decides what to upload to which ledger, and when.
//!
//! Every certified message reaches its destination once both ledgers are reachable, whatever other
//! relayers do and whatever is lost in transit. Memory is bounded. All inputs but the responses to
//! claims must have been verified. Nothing is stored, because a restarted scheduler resumes from
//! the destinations' cursors.

mod action;
mod backlog;
mod early_certificates;
mod handover_sender;
mod lane_state;
mod message_cache;
mod pending_certificates;
mod reread_limit;
mod retransmit;

use std::{collections::BTreeMap, ops::Range, time::Duration};

pub use action::{Action, CHUNK_BYTES, ClaimResponse, ReadRequest};
use handover_sender::HandoverSender;
use lane_state::LaneState;
use pending_certificates::PendingCertificates;
use tidewater_connector::{CheckpointUpdate, InboundLane, SubmitResult};
use tidewater_protocol::{
    BatchWithProof, Epoch, Era, Genesis, Handover, Lane, LedgerId, Sequence, Submission,
    VerifiedCertificate,
};

/// The longest interval between calls of [`DeliveryScheduler::poll`]. Only retries depend on it.
pub const TICK: Duration = Duration::from_millis(25);

/// The state of one source and its outbound lanes.
#[derive(Debug)]
struct SourceState {
    pending: PendingCertificates,
    /// How far its certificates' time may be ahead of a destination's.
    max_clock_skew_ms: u64,
    /// The source's handovers, by the era and epoch that each ends.
    handovers: BTreeMap<(Era, Epoch), Handover>,
    lanes: BTreeMap<LedgerId, (LaneState, HandoverSender)>,
}

/// Schedules the deliveries of every lane in a network. Pass it events, then [`poll`](Self::poll)
/// it.
#[derive(Debug)]
pub struct DeliveryScheduler {
    sources: BTreeMap<LedgerId, SourceState>,
    /// Each destination's time in Unix milliseconds, and when it was reported.
    times: BTreeMap<LedgerId, (u64, Duration)>,
    /// The newest era of each ledger that has been recovered.
    eras: BTreeMap<LedgerId, Era>,
    actions: Vec<Action>,
}

impl DeliveryScheduler {
    /// Creates a scheduler that knows no cursor and no certificate.
    pub fn new(genesis: &Genesis) -> Self {
        let source_state = |source| {
            let lane_state = |destination| {
                let kind = genesis.register.ledger(destination).map(|it| it.kind);
                LaneState::new(Lane { source, destination }, kind.unwrap_or_default())
            };
            let destinations = genesis.ledger_ids().filter(|destination| *destination != source);
            let lanes =
                destinations.map(|id| (id, (lane_state(id), HandoverSender::default()))).collect();
            (
                source,
                SourceState {
                    pending: PendingCertificates::default(),
                    max_clock_skew_ms: genesis.ledger(source).map_or(0, |it| it.max_clock_skew_ms),
                    handovers: BTreeMap::new(),
                    lanes,
                },
            )
        };
        Self {
            sources: genesis.ledger_ids().map(source_state).collect(),
            times: BTreeMap::new(),
            eras: BTreeMap::new(),
            actions: Vec::new(),
        }
    }

    /// Handles a checkpoint that a source has finalized.
    pub fn on_finalized(&mut self, now: Duration, finalized: CheckpointUpdate) {
        let header = finalized.finality.header();
        let Some(source_state) = self.sources.get_mut(&header.ledger) else { return };
        source_state.pending.on_checkpoint(header.height);
        for batch in finalized.batches {
            let destination = batch.messages.lane().destination;
            let head = header.outbound.get(destination.index());
            if let Some(((lane_state, _), head)) =
                source_state.lanes.get_mut(&destination).zip(head)
            {
                lane_state.on_batch(now, batch, *head);
            }
        }
    }

    /// Handles a certificate that was aggregated from the validators' votes.
    pub fn on_certified(&mut self, now: Duration, certified: VerifiedCertificate) {
        if let Some(source_state) = self.sources.get_mut(&certified.checkpoint().source) {
            source_state.pending.on_certified(now, certified);
        }
    }

    /// Handles a source's handover to its next committee.
    pub fn on_handover(&mut self, handover: Handover) {
        if let Some(SourceState { handovers, .. }) = self.sources.get_mut(&handover.source()) {
            handovers.insert((handover.era(), handover.epoch()), handover);
        }
    }

    /// Drops the handovers of the eras before `era`, which `source` has begun. It may have been
    /// restored from a backup, so the messages to it may be read again at full speed, once for each era.
    pub fn on_recovery(&mut self, source: LedgerId, era: Era) {
        if let Some(SourceState { handovers, .. }) = self.sources.get_mut(&source) {
            handovers.retain(|(of, _), _| *of >= era);
        }
        let known = self.eras.entry(source).or_default();
        if std::mem::replace(known, era.max(*known)) < era {
            let inbound = self.sources.values_mut().filter_map(|it| it.lanes.get_mut(&source));
            inbound.for_each(|(lane_state, _)| lane_state.on_destination_recovery());
        }
    }

    /// Handles a report from `destination` on the state of one inbound lane.
    pub fn on_inbound(&mut self, destination: LedgerId, inbound: InboundLane) {
        if let Some(lane_state) = self.lane_state(Lane { source: inbound.source, destination }) {
            lane_state.on_inbound(inbound);
        }
    }

    /// Handles a report of the time that `destination` would give a block now. Until the first, no
    /// certificate is held back.
    pub fn on_time(&mut self, now: Duration, destination: LedgerId, time_ms: u64) {
        self.times.insert(destination, (time_ms, now));
    }

    /// Handles the response to an [`Action::Claim`].
    pub fn on_claim(&mut self, now: Duration, lane: Lane, response: ClaimResponse) {
        if let Some(lane_state) = self.lane_state(lane) {
            lane_state.on_claim(now, response);
        }
    }

    /// Handles the destination's result for a delivery. Without results a backlog still drains, but
    /// more slowly.
    pub fn on_submit_result(
        &mut self,
        lane: Lane,
        sequences: &Range<Sequence>,
        result: &SubmitResult,
    ) {
        if let Some(lane_state) = self.lane_state(lane) {
            lane_state.on_submit_result(sequences, result);
        }
    }

    /// Handles the response to an [`Action::Read`], which is `None` if the read failed.
    pub fn on_read(&mut self, now: Duration, request: ReadRequest, batch: Option<BatchWithProof>) {
        let lane_state = self.lane_state(request.lane);
        let delivery = lane_state.and_then(|lane_state| lane_state.on_read(now, request, batch));
        self.actions.extend(delivery);
    }

    /// Returns the actions that are due, in order. All small deliveries for one destination share a
    /// bundle.
    pub fn poll(&mut self, now: Duration) -> Vec<Action> {
        let mut actions = std::mem::take(&mut self.actions);
        let mut bundles = BTreeMap::new();
        for SourceState { pending, max_clock_skew_ms, handovers, lanes } in
            self.sources.values_mut()
        {
            let certified = pending.release(now);
            for (destination, (lane_state, handover_sender)) in lanes {
                let latest_ms = self.times.get(destination).map_or(u64::MAX, |(time_ms, at)| {
                    let passed_ms = now.saturating_sub(*at).as_millis() as u64;
                    time_ms.saturating_add(passed_ms).saturating_add(*max_clock_skew_ms)
                });
                lane_state.take_certificates(certified.as_ref(), latest_ms);
                if let Some(delivery) = lane_state.advance(now, &mut actions) {
                    bundles.entry(*destination).or_insert_with(Vec::new).push(delivery);
                }
                let inbound = lane_state.inbound();
                if let Some(handover) =
                    inbound.and_then(|it| handover_sender.next(now, it, handovers))
                {
                    let handover = Box::new(Submission::Handover(handover.clone()));
                    actions.push(Action::Submit(*destination, handover));
                }
            }
        }
        let bundles = bundles
            .into_iter()
            .map(|(destination, deliveries)| Action::Bundle { destination, deliveries });
        bundles.chain(actions).collect()
    }

    /// The number of messages that are certified and not yet applied, over all lanes.
    pub fn pending_messages(&self) -> u64 {
        let lanes = self.lanes().map(LaneState::pending_messages);
        lanes.fold(0, |sum, it| sum.saturating_add(it.end.0.saturating_sub(it.start.0)))
    }

    /// Whether every destination has reported the state of its inbound lanes.
    pub fn knows_every_cursor(&self) -> bool {
        self.lanes().all(|lane_state| lane_state.inbound().is_some())
    }

    fn lanes(&self) -> impl Iterator<Item = &LaneState> {
        self.sources
            .values()
            .flat_map(|source_state| source_state.lanes.values().map(|(lane_state, _)| lane_state))
    }

    fn lane_state(&mut self, lane: Lane) -> Option<&mut LaneState> {
        Some(&mut self.sources.get_mut(&lane.source)?.lanes.get_mut(&lane.destination)?.0)
    }
}
