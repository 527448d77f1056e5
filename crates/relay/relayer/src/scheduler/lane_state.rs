//! Carries one lane.
//!
//! Promises to upload what a certificate covers as soon as it has both, going on from what it sent
//! last without waiting for the cursor, and to start again from the cursor if that does not follow.
//! Assumes that the destination holds a delivery that comes a little early. Small live deliveries travel in
//! bundles. Large ones, those that were read and the hedge's travel alone, and get a verdict.

use std::{ops::Range, time::Duration};

use tidewater_connector::{InboundLane, LARGE_DELIVERY, SubmitResult};
use tidewater_protocol::{
    BatchWithProof, Delivery, Lane, Sequence, Submission, TreeHead, VerifiedCertificate,
};

use super::{
    Action, ClaimResponse, ReadRequest, backlog::Backlog, message_cache::MessageCache,
    retransmit::RetransmitTimer,
};
use crate::timing::TIMERS;

/// So few missing messages are read at once: a claim's round trip would cost more than duplicates do.
const SMALL_HOLE: u64 = 2048;

#[derive(Debug)]
pub(super) struct LaneState {
    lane: Lane,
    certified: Option<(VerifiedCertificate, TreeHead)>,
    inbound: Option<InboundLane>,
    /// All before it is applied, uploaded, or about to be read.
    sent: Sequence,
    /// The destination has said that it holds all before it.
    held: Sequence,
    /// Whether the messages after `sent` are shared out by claims.
    draining: bool,
    acknowledge_at: Option<Duration>,
    message_cache: MessageCache,
    backlog: Backlog,
    retransmit: RetransmitTimer,
}

impl LaneState {
    pub fn new(lane: Lane) -> Self {
        Self {
            lane,
            certified: None,
            inbound: None,
            sent: Sequence(0),
            held: Sequence(0),
            draining: false,
            acknowledge_at: None,
            message_cache: MessageCache::default(),
            backlog: Backlog::default(),
            retransmit: RetransmitTimer::default(),
        }
    }

    pub fn inbound(&self) -> Option<InboundLane> {
        self.inbound
    }

    /// The messages that are certified and not yet applied.
    pub fn awaited(&self) -> Range<Sequence> {
        let size = self.certified.as_ref().map_or(0, |(_, head)| head.size);
        self.inbound.map_or(Sequence(size), |inbound| inbound.cursor)..Sequence(size)
    }

    pub fn on_batch(&mut self, now: Duration, excerpt: BatchWithProof, head: TreeHead) {
        self.message_cache.keep(now, excerpt, head);
    }

    pub fn on_certified(&mut self, certified: &VerifiedCertificate) {
        let head = certified.checkpoint().lane(self.lane.destination);
        // In a new era, the same numbers may be those of other messages.
        if self
            .certified
            .as_ref()
            .is_some_and(|(it, _)| it.checkpoint().era != certified.checkpoint().era)
        {
            self.message_cache = MessageCache::default();
        }
        self.certified = head.map(|head| (certified.clone(), *head));
    }

    pub fn on_inbound(&mut self, inbound: InboundLane) {
        let before = self.inbound.replace(inbound).unwrap_or(inbound);
        let back_from_outage = before == inbound && self.retransmit.is_stuck_at(inbound.cursor);
        // Uploads that crossed a handover, a freeze or a pause were refused, and an outage lost them.
        let gates = |lane: InboundLane| (lane.era, lane.epoch, lane.frozen, lane.paused.is_some());
        if back_from_outage || gates(before) != gates(inbound) {
            self.restart_from(inbound.cursor);
            self.backlog.count_as_lost();
            self.retransmit = RetransmitTimer::default();
        }
        if inbound.acknowledged > before.acknowledged {
            self.acknowledge_at = None;
        }
        self.backlog.on_cursor(inbound.cursor);
    }

    pub fn on_claim(&mut self, now: Duration, response: ClaimResponse) {
        self.backlog.on_claim(now, response, self.sent..self.awaited().end);
    }

    pub fn on_submit_result(&mut self, sequences: &Range<Sequence>, result: &SubmitResult) {
        self.backlog.on_submit_result(sequences.end, *result == SubmitResult::TryLater);
        let adjoins = sequences.start <= self.held.max(self.awaited().start);
        if adjoins && matches!(result, SubmitResult::Accepted | SubmitResult::Redundant) {
            self.held = self.held.max(sequences.end);
        }
        if *result == SubmitResult::Accepted && self.retransmit.on_taken(sequences) {
            self.backlog.count_as_lost();
        }
    }

    pub fn on_read(
        &mut self,
        now: Duration,
        read_request: ReadRequest,
        excerpt: Option<BatchWithProof>,
    ) -> Option<Action> {
        let excerpt =
            excerpt.filter(|_| self.is_acceptable(&read_request.certified) && !self.is_paused());
        self.backlog.on_read(now, read_request.sequences, excerpt.as_ref().map(|it| &it.messages));
        let needed = excerpt.filter(|excerpt| excerpt.messages.end() > self.awaited().start)?;
        Some(self.delivery(&read_request.certified, needed))
    }

    /// Does whatever is due, and returns the lane's part of the destination's bundle.
    pub fn advance(&mut self, now: Duration, actions: &mut Vec<Action>) -> Option<Delivery> {
        let cursor = self.inbound.map_or(Sequence(0), |inbound| inbound.cursor);
        self.message_cache.forget(now, cursor);
        let admitted =
            self.certified.clone().filter(|(certified, _)| self.is_acceptable(certified));
        let (certified, head) = admitted?;

        if self.is_paused() {
            actions.extend(self.acknowledgement(now, &certified));
            return None;
        }

        let patient = self.draining || cursor < self.held;
        let slack = if self.draining { self.backlog.slack() } else { Duration::ZERO };
        let retransmission = self.retransmit.retransmission(now, self.awaited(), patient, slack);
        if retransmission.is_some() {
            self.restart_from(cursor);
        }
        self.sent = self.sent.max(cursor);
        // What follows a rescue that moved nothing would be lost as well.
        let mut bundled = None;
        if (retransmission.is_some() || !self.retransmit.is_stuck_at(cursor))
            && let Some(excerpt) = self.next_batch(&head)
        {
            if retransmission.is_some() || excerpt.messages.packed().len() >= LARGE_DELIVERY {
                actions.push(self.delivery(&certified, excerpt));
            } else {
                bundled =
                    Some(Delivery { certificate: certified.certificate().clone(), batch: excerpt });
            }
        }
        if let Some(retransmission) = retransmission.filter(|_| self.draining) {
            self.sent = retransmission.end;
            self.backlog.want(retransmission);
        }

        while let Some(sequences) = self.backlog.next_read(now, cursor) {
            let (lane, certified) = (self.lane, certified.clone());
            actions.push(Action::Read(ReadRequest { lane, sequences, head, certified }));
        }
        while self.draining && self.backlog.next_claim(now) {
            actions.push(Action::Claim { lane: self.lane, size: head.size });
        }
        actions.extend(self.acknowledgement(now, &certified));
        bundled
    }

    fn restart_from(&mut self, cursor: Sequence) {
        (self.sent, self.held) = (cursor, cursor);
        self.backlog.abandon();
    }

    /// Moves `sent` up to `head` and returns what is at hand of that, unless a backlog lies between.
    fn next_batch(&mut self, head: &TreeHead) -> Option<BatchWithProof> {
        let hole = self.sent..self.message_cache.reach(head);
        let missing = hole.end.0.saturating_sub(hole.start.0);
        self.draining = missing > if self.draining { 0 } else { SMALL_HOLE };
        if self.draining || self.sent.0 >= head.size {
            return None;
        }
        self.backlog.want(hole);
        let from = std::mem::replace(&mut self.sent, Sequence(head.size));
        self.message_cache.join(from, head)
    }

    /// The certificate alone, if its count of the reverse lane has had no delivery to travel with.
    fn acknowledgement(
        &mut self,
        now: Duration,
        certified: &VerifiedCertificate,
    ) -> Option<Action> {
        let applied = *certified.checkpoint().applied.get(self.lane.destination.index())?;
        if applied <= self.inbound?.acknowledged {
            self.acknowledge_at = None;
            return None;
        }
        if *self.acknowledge_at.get_or_insert(now + TIMERS.acknowledgement_delay) > now {
            return None;
        }
        self.acknowledge_at = Some(now + TIMERS.acknowledgement_delay);
        let alone = Submission::Acknowledgement(certified.certificate().clone());
        Some(Action::Submit(self.lane.destination, Box::new(alone)))
    }

    /// A paused lane takes acknowledgements and handovers, but no messages.
    fn is_paused(&self) -> bool {
        self.inbound.is_some_and(|inbound| inbound.paused.is_some())
    }

    /// Whether the destination, as last seen, takes this certificate.
    fn is_acceptable(&self, certified: &VerifiedCertificate) -> bool {
        let checkpoint = certified.checkpoint();
        self.inbound.is_some_and(|inbound| {
            let followed = checkpoint.next.is_some() && checkpoint.epoch.next() == inbound.epoch;
            !inbound.frozen
                && checkpoint.era == inbound.era
                && (checkpoint.epoch == inbound.epoch || followed)
        })
    }

    fn delivery(&self, certified: &VerifiedCertificate, excerpt: BatchWithProof) -> Action {
        let delivery = Delivery { certificate: certified.certificate().clone(), batch: excerpt };
        Action::Submit(self.lane.destination, Box::new(Submission::Delivery(delivery)))
    }
}
