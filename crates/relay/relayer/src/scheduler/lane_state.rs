//! The delivery state machine of one lane.
//!
//! Messages are uploaded as soon as they and their certificate are both available. Uploads are
//! pipelined: they continue from the last one without waiting for the cursor, and restart from the
//! cursor if it does not follow. The destination must buffer a delivery that arrives a little
//! early.
//!
//! A destination refuses a certificate from too far ahead of its clock, and on a busy source the newest
//! one always is. So each waits until the destination's reported time allows it. In case that report is
//! wrong, a lane that makes no progress keeps to an older certificate until that is used up.
//!
//! Small deliveries of new messages travel in bundles. Large deliveries, those that were read from
//! the source, and retransmissions travel alone and get a result.

use std::{ops::Range, time::Duration};

use tidewater_connector::{InboundLane, LARGE_DELIVERY, SubmitResult};
use tidewater_protocol::{
    BatchWithProof, Delivery, Lane, LedgerKind, Sequence, Submission, TreeHead, VerifiedCertificate,
};

use super::{
    action::{Action, ClaimResponse, ReadRequest},
    backlog::Backlog,
    early_certificates::EarlyCertificates,
    message_cache::MessageCache,
    retransmit::RetransmitTimer,
};
use crate::timing::TIMERS;

/// A gap of up to this many messages is read without a claim, because the claim's round trip would
/// cost more than duplicates do.
const SMALL_GAP: u64 = 2048;

#[derive(Debug)]
pub(super) struct LaneState {
    lane: Lane,
    early: EarlyCertificates,
    certified: Option<(VerifiedCertificate, TreeHead)>,
    /// The certificate of the first retransmission whose messages are not all applied yet, and whether a
    /// second retransmission has made the lane keep to it.
    overdue: Option<((VerifiedCertificate, TreeHead), bool)>,
    /// The oldest certificate that was submitted by itself, and whose acknowledgement has not arrived.
    unacknowledged: Option<VerifiedCertificate>,
    inbound: Option<InboundLane>,
    /// Every message before this one is applied, uploaded, or about to be read.
    sent: Sequence,
    /// The destination has confirmed that it holds every message before this one.
    held: Sequence,
    /// Whether the messages after `sent` are a backlog, which relayers divide among themselves by
    /// claims.
    draining: bool,
    acknowledge_at: Option<Duration>,
    /// The last count that was acknowledged without waiting, if the destination is behind a
    /// connector. Its applications learn outcomes in no other way.
    acknowledged_at_once: Option<u64>,
    message_cache: MessageCache,
    backlog: Backlog,
    retransmit: RetransmitTimer,
}

impl LaneState {
    pub fn new(lane: Lane, destination: LedgerKind) -> Self {
        Self {
            lane,
            early: EarlyCertificates::default(),
            certified: None,
            overdue: None,
            unacknowledged: None,
            inbound: None,
            sent: Sequence(0),
            held: Sequence(0),
            draining: false,
            acknowledge_at: None,
            acknowledged_at_once: (destination == LedgerKind::Connector).then_some(0),
            message_cache: MessageCache::default(),
            backlog: Backlog::default(),
            retransmit: RetransmitTimer::default(),
        }
    }

    pub fn inbound(&self) -> Option<InboundLane> {
        self.inbound
    }

    /// The messages that are certified and not yet applied.
    pub fn pending_messages(&self) -> Range<Sequence> {
        let size = self.certified.as_ref().map_or(0, |(_, head)| head.size);
        self.inbound.map_or(Sequence(size), |inbound| inbound.cursor)..Sequence(size)
    }

    /// The certificate under which messages are delivered now.
    fn in_use(&self) -> Option<&(VerifiedCertificate, TreeHead)> {
        let kept = self.overdue.as_ref().filter(|(_, is_kept)| *is_kept);
        kept.map(|(certified, _)| certified).or(self.certified.as_ref())
    }

    /// The pending messages that this certificate covers.
    fn deliverable(&self) -> Range<Sequence> {
        self.pending_messages().start..Sequence(self.in_use().map_or(0, |(_, head)| head.size))
    }

    pub fn on_batch(&mut self, now: Duration, batch: BatchWithProof, head: TreeHead) {
        self.message_cache.insert(now, batch, head);
    }

    /// Takes the source's `new` certificate, if any, and moves on to the newest whose time is at most
    /// `latest_ms`.
    pub fn take_certificates(&mut self, new: Option<&VerifiedCertificate>, latest_ms: u64) {
        new.into_iter().for_each(|it| self.early.push(it.clone()));
        let Some(certified) = self.early.release(latest_ms) else { return };
        let head = certified.checkpoint().lane(self.lane.destination).copied();
        // In a new era, the same sequence numbers may belong to other messages.
        if self
            .certified
            .as_ref()
            .is_some_and(|(it, _)| it.checkpoint().era != certified.checkpoint().era)
        {
            self.message_cache = MessageCache::default();
            (self.overdue, self.unacknowledged) = (None, None);
        }
        self.certified = head.map(|head| (certified, head));
    }

    pub fn on_inbound(&mut self, inbound: InboundLane) {
        let before = self.inbound.replace(inbound).unwrap_or(inbound);
        let back_from_outage = before == inbound && self.retransmit.is_stuck_at(inbound.cursor);
        // Uploads that were in flight during a handover, a freeze, a pause or an outage are lost.
        let admission_state =
            |lane: InboundLane| (lane.era, lane.epoch, lane.frozen, lane.paused.is_some());
        if back_from_outage || admission_state(before) != admission_state(inbound) {
            self.restart_from(inbound.cursor);
            self.backlog.count_as_lost();
            self.retransmit = RetransmitTimer::default();
            (self.overdue, self.unacknowledged) = (None, None);
        }
        self.overdue.take_if(|((_, head), _)| head.size <= inbound.cursor.0);
        if inbound.acknowledged > before.acknowledged {
            self.acknowledge_at = None;
        }
        self.backlog.on_cursor(inbound.cursor);
    }

    pub fn on_destination_recovery(&mut self) {
        self.backlog.on_destination_recovery();
    }

    pub fn on_claim(&mut self, now: Duration, response: ClaimResponse) {
        self.backlog.on_claim(now, response, self.sent..self.deliverable().end);
    }

    pub fn on_submit_result(&mut self, sequences: &Range<Sequence>, result: &SubmitResult) {
        let is_in_doubt = matches!(result, SubmitResult::TryLater | SubmitResult::NotYet);
        self.backlog.on_submit_result(sequences.end, is_in_doubt);
        let adjoins = sequences.start <= self.held.max(self.pending_messages().start);
        if adjoins && matches!(result, SubmitResult::Accepted | SubmitResult::Redundant) {
            self.held = self.held.max(sequences.end);
        }
        if *result == SubmitResult::Accepted && self.retransmit.on_accepted(sequences) {
            self.backlog.count_as_lost();
        }
    }

    pub fn on_read(
        &mut self,
        now: Duration,
        request: ReadRequest,
        batch: Option<BatchWithProof>,
    ) -> Option<Action> {
        let batch = batch.filter(|_| self.is_acceptable(&request.certified) && !self.is_paused());
        self.backlog.on_read(now, request.sequences, batch.as_ref().map(|it| &it.messages));
        let needed = batch.filter(|batch| batch.messages.end() > self.pending_messages().start)?;
        Some(self.delivery(&request.certified, needed))
    }

    /// Appends the actions that are due, and returns this lane's part of the destination's bundle.
    pub fn advance(&mut self, now: Duration, actions: &mut Vec<Action>) -> Option<Delivery> {
        let cursor = self.inbound.map_or(Sequence(0), |inbound| inbound.cursor);
        self.message_cache.evict(now, cursor);
        let newest = self.certified.clone().filter(|(it, _)| self.is_acceptable(it))?;

        if self.is_paused() {
            self.acknowledge(now, &newest.0, actions);
            return None;
        }

        let use_long_timeout = self.draining || cursor < self.held;
        let extra_timeout =
            if self.draining { self.backlog.extra_timeout() } else { Duration::ZERO };
        let retransmission = self.retransmit.retransmission(
            now,
            self.deliverable(),
            use_long_timeout,
            extra_timeout,
        );
        if retransmission.is_some() {
            self.restart_from(cursor);
            self.overdue =
                Some(self.overdue.take().map_or((newest.clone(), false), |it| (it.0, true)));
        }
        let (certified, head) = self.in_use()?.clone();
        let retransmission = retransmission.map(|it| it.start..it.end.min(Sequence(head.size)));
        self.sent = self.sent.max(cursor);
        // If a retransmission did not move the cursor, later uploads would be lost as well.
        let mut bundled = None;
        if (retransmission.is_some() || !self.retransmit.is_stuck_at(cursor))
            && let Some(batch) = self.next_batch(&head)
        {
            if retransmission.is_some() || batch.messages.packed().len() >= LARGE_DELIVERY {
                actions.push(self.delivery(&certified, batch));
            } else {
                bundled = Some(Delivery { certificate: certified.certificate().clone(), batch });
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
            actions.push(Action::Claim {
                lane: self.lane,
                size: head.size,
                max_messages: self.backlog.read_limit(),
            });
        }
        self.acknowledge(now, &newest.0, actions);
        bundled
    }

    /// Appends the acknowledgement that is due. An earlier one that has had no effect goes first, since
    /// the destination's clock reaches it sooner.
    fn acknowledge(
        &mut self,
        now: Duration,
        newest: &VerifiedCertificate,
        actions: &mut Vec<Action>,
    ) {
        let Some(due) = self.acknowledgement(now, newest) else { return };
        let (to, known) = (self.lane.destination, self.inbound.map_or(0, |it| it.acknowledged));
        self.unacknowledged.take_if(|it| {
            it.checkpoint().applied.get(to.index()).is_none_or(|head| head.size <= known)
        });
        let earlier = self.unacknowledged.get_or_insert_with(|| newest.clone());
        if earlier.checkpoint() != newest.checkpoint() {
            let alone = Submission::Acknowledgement(earlier.certificate().clone());
            actions.push(Action::Submit(to, Box::new(alone)));
        }
        actions.push(due);
    }

    fn restart_from(&mut self, cursor: Sequence) {
        (self.sent, self.held) = (cursor, cursor);
        self.backlog.abandon();
    }

    /// Advances `sent` to `head`, and returns the cached part of that range. Does nothing if there
    /// is a backlog.
    fn next_batch(&mut self, head: &TreeHead) -> Option<BatchWithProof> {
        let gap = self.sent..self.message_cache.contiguous_start(head);
        let missing = gap.end.0.saturating_sub(gap.start.0);
        self.draining = missing > if self.draining { 0 } else { SMALL_GAP };
        if self.draining || self.sent.0 >= head.size {
            return None;
        }
        self.backlog.want(gap);
        let from = std::mem::replace(&mut self.sent, Sequence(head.size));
        self.message_cache.join(from, head)
    }

    /// Submits the certificate by itself, if it acknowledges new messages of the reverse lane and
    /// no delivery has carried it in time. A connector gets it as soon as no delivery is left to carry it.
    fn acknowledgement(
        &mut self,
        now: Duration,
        certified: &VerifiedCertificate,
    ) -> Option<Action> {
        let applied = certified.checkpoint().applied.get(self.lane.destination.index())?.size;
        let inbound = self.inbound?;
        // After a recovery, the count that the ledger has settled may be below the acknowledged one.
        let is_delivered =
            certified.checkpoint().lane(self.lane.destination)?.size == inbound.cursor.0;
        if applied <= if is_delivered { inbound.settled } else { inbound.acknowledged } {
            self.acknowledge_at = None;
            return None;
        }
        if is_delivered && self.acknowledged_at_once.is_some_and(|count| count < applied) {
            self.acknowledged_at_once = Some(applied);
        } else if *self.acknowledge_at.get_or_insert(now + TIMERS.acknowledgement_delay) > now {
            return None;
        }
        self.acknowledge_at = Some(now + TIMERS.acknowledgement_delay);
        let alone = Submission::Acknowledgement(certified.certificate().clone());
        Some(Action::Submit(self.lane.destination, Box::new(alone)))
    }

    /// Whether the lane is paused. A paused lane accepts acknowledgements and handovers, but no
    /// messages.
    fn is_paused(&self) -> bool {
        self.inbound.is_some_and(|inbound| inbound.paused.is_some())
    }

    /// Whether the destination, in its last reported state, accepts this certificate (protocol.md,
    /// section 7).
    fn is_acceptable(&self, certified: &VerifiedCertificate) -> bool {
        let checkpoint = certified.checkpoint();
        self.inbound.is_some_and(|inbound| {
            let followed = checkpoint.next.is_some() && checkpoint.epoch.next() == inbound.epoch;
            !inbound.frozen
                && checkpoint.era == inbound.era
                && (checkpoint.epoch == inbound.epoch || followed)
        })
    }

    fn delivery(&self, certified: &VerifiedCertificate, batch: BatchWithProof) -> Action {
        let delivery = Delivery { certificate: certified.certificate().clone(), batch };
        Action::Submit(self.lane.destination, Box::new(Submission::Delivery(delivery)))
    }
}
