//! Carries one lane.
//!
//! Promises to upload what a certificate covers as soon as it has both, going on from what it sent
//! last without waiting for the cursor, and to start again from the cursor if that does not follow.
//! Assumes that the destination holds a delivery that comes a little early. Small live deliveries travel in
//! bundles. Large ones, those that were read and the hedge's travel alone, and get a verdict.

use std::{ops::Range, time::Duration};

use tidewater_net::{InboundLane, LARGE_DELIVERY, SubmitResult};
use tidewater_protocol::{
    BatchWithProof, Delivery, Lane, Sequence, Submission, TreeHead, VerifiedCertificate,
};

use super::{Errand, Grant, Reading, backlog::Backlog, hedge::Hedge, recent::Recent};
use crate::timing::TIMERS;

/// So few missing messages are read at once: a claim's round trip would cost more than duplicates do.
const SMALL_HOLE: u64 = 2048;

#[derive(Debug)]
pub(super) struct Route {
    lane: Lane,
    certified: Option<(VerifiedCertificate, TreeHead)>,
    standing: Option<InboundLane>,
    /// All before it is applied, uploaded, or about to be read.
    sent: Sequence,
    /// The destination has said that it holds all before it.
    held: Sequence,
    /// Whether the messages after `sent` are shared out by claims.
    draining: bool,
    acknowledge_at: Option<Duration>,
    recent: Recent,
    backlog: Backlog,
    hedge: Hedge,
}

impl Route {
    pub fn new(lane: Lane) -> Self {
        Self {
            lane,
            certified: None,
            standing: None,
            sent: Sequence(0),
            held: Sequence(0),
            draining: false,
            acknowledge_at: None,
            recent: Recent::default(),
            backlog: Backlog::default(),
            hedge: Hedge::default(),
        }
    }

    pub fn standing(&self) -> Option<InboundLane> {
        self.standing
    }

    /// The messages that are certified and not yet applied.
    pub fn awaited(&self) -> Range<Sequence> {
        let size = self.certified.as_ref().map_or(0, |(_, head)| head.size);
        self.standing.map_or(Sequence(size), |standing| standing.cursor)..Sequence(size)
    }

    pub fn on_excerpt(&mut self, now: Duration, excerpt: BatchWithProof, head: TreeHead) {
        self.recent.keep(now, excerpt, head);
    }

    pub fn on_certified(&mut self, certified: &VerifiedCertificate) {
        let head = certified.checkpoint().lane(self.lane.destination);
        // In a new era, the same numbers may be those of other messages.
        if self
            .certified
            .as_ref()
            .is_some_and(|(it, _)| it.checkpoint().era != certified.checkpoint().era)
        {
            self.recent = Recent::default();
        }
        self.certified = head.map(|head| (certified.clone(), *head));
    }

    pub fn on_standing(&mut self, standing: InboundLane) {
        let before = self.standing.replace(standing).unwrap_or(standing);
        let back_from_outage = before == standing && self.hedge.is_stuck_at(standing.cursor);
        // Uploads that crossed a handover, a freeze or a pause were refused, and an outage lost them.
        let gates = |lane: InboundLane| (lane.era, lane.epoch, lane.frozen, lane.paused.is_some());
        if back_from_outage || gates(before) != gates(standing) {
            self.start_again(standing.cursor);
            self.backlog.count_as_lost();
            self.hedge = Hedge::default();
        }
        if standing.acknowledged > before.acknowledged {
            self.acknowledge_at = None;
        }
        self.backlog.on_cursor(standing.cursor);
    }

    pub fn on_claim(&mut self, now: Duration, grant: Grant) {
        self.backlog.on_claim(now, grant, self.sent..self.awaited().end);
    }

    pub fn on_verdict(&mut self, sequences: &Range<Sequence>, verdict: &SubmitResult) {
        self.backlog.on_verdict(sequences.end, *verdict == SubmitResult::TryLater);
        let adjoins = sequences.start <= self.held.max(self.awaited().start);
        if adjoins && matches!(verdict, SubmitResult::Taken | SubmitResult::Redundant) {
            self.held = self.held.max(sequences.end);
        }
        if *verdict == SubmitResult::Taken && self.hedge.on_taken(sequences) {
            self.backlog.count_as_lost();
        }
    }

    pub fn on_read(
        &mut self,
        now: Duration,
        reading: Reading,
        excerpt: Option<BatchWithProof>,
    ) -> Option<Errand> {
        let excerpt = excerpt.filter(|_| self.admits(&reading.certified) && !self.is_paused());
        self.backlog.on_read(now, reading.sequences, excerpt.as_ref().map(|it| &it.run));
        let needed = excerpt.filter(|excerpt| excerpt.run.end() > self.awaited().start)?;
        Some(self.delivery(&reading.certified, needed))
    }

    /// Does whatever is due, and returns the lane's part of the destination's bundle.
    pub fn advance(&mut self, now: Duration, errands: &mut Vec<Errand>) -> Option<Delivery> {
        let cursor = self.standing.map_or(Sequence(0), |standing| standing.cursor);
        self.recent.forget(now, cursor);
        let admitted = self.certified.clone().filter(|(certified, _)| self.admits(certified));
        let (certified, head) = admitted?;

        if self.is_paused() {
            errands.extend(self.acknowledgement(now, &certified));
            return None;
        }

        let patient = self.draining || cursor < self.held;
        let slack = if self.draining { self.backlog.slack() } else { Duration::ZERO };
        let rescue = self.hedge.rescue(now, self.awaited(), patient, slack);
        if rescue.is_some() {
            self.start_again(cursor);
        }
        self.sent = self.sent.max(cursor);
        // What follows a rescue that moved nothing would be lost as well.
        let mut bundled = None;
        if (rescue.is_some() || !self.hedge.is_stuck_at(cursor))
            && let Some(excerpt) = self.go_on(&head)
        {
            if rescue.is_some() || excerpt.run.packed().len() >= LARGE_DELIVERY {
                errands.push(self.delivery(&certified, excerpt));
            } else {
                bundled = Some(Delivery { certificate: certified.certificate().clone(), excerpt });
            }
        }
        if let Some(rescue) = rescue.filter(|_| self.draining) {
            self.sent = rescue.end;
            self.backlog.want(rescue);
        }

        while let Some(sequences) = self.backlog.next_read(now, cursor) {
            let (lane, certified) = (self.lane, certified.clone());
            errands.push(Errand::Read(Reading { lane, sequences, head, certified }));
        }
        while self.draining && self.backlog.next_claim(now) {
            errands.push(Errand::Claim { lane: self.lane, size: head.size });
        }
        errands.extend(self.acknowledgement(now, &certified));
        bundled
    }

    fn start_again(&mut self, cursor: Sequence) {
        (self.sent, self.held) = (cursor, cursor);
        self.backlog.abandon();
    }

    /// Moves `sent` up to `head` and returns what is at hand of that, unless a backlog lies between.
    fn go_on(&mut self, head: &TreeHead) -> Option<BatchWithProof> {
        let hole = self.sent..self.recent.reach(head);
        let missing = hole.end.0.saturating_sub(hole.start.0);
        self.draining = missing > if self.draining { 0 } else { SMALL_HOLE };
        if self.draining || self.sent.0 >= head.size {
            return None;
        }
        self.backlog.want(hole);
        let from = std::mem::replace(&mut self.sent, Sequence(head.size));
        self.recent.join(from, head)
    }

    /// The certificate alone, if its count of the reverse lane has had no delivery to travel with.
    fn acknowledgement(
        &mut self,
        now: Duration,
        certified: &VerifiedCertificate,
    ) -> Option<Errand> {
        let applied = *certified.checkpoint().applied.get(self.lane.destination.index())?;
        if applied <= self.standing?.acknowledged {
            self.acknowledge_at = None;
            return None;
        }
        if *self.acknowledge_at.get_or_insert(now + TIMERS.acknowledgement_delay) > now {
            return None;
        }
        self.acknowledge_at = Some(now + TIMERS.acknowledgement_delay);
        let alone = Submission::Acknowledgement(certified.certificate().clone());
        Some(Errand::Submit(self.lane.destination, Box::new(alone)))
    }

    /// A paused lane takes acknowledgements and handovers, but no messages.
    fn is_paused(&self) -> bool {
        self.standing.is_some_and(|standing| standing.paused.is_some())
    }

    /// Whether the destination, as last seen, takes this certificate.
    fn admits(&self, certified: &VerifiedCertificate) -> bool {
        let checkpoint = certified.checkpoint();
        self.standing.is_some_and(|standing| {
            let followed = checkpoint.next.is_some() && checkpoint.epoch.next() == standing.epoch;
            !standing.frozen
                && checkpoint.era == standing.era
                && (checkpoint.epoch == standing.epoch || followed)
        })
    }

    fn delivery(&self, certified: &VerifiedCertificate, excerpt: BatchWithProof) -> Errand {
        let delivery = Delivery { certificate: certified.certificate().clone(), excerpt };
        Errand::Submit(self.lane.destination, Box::new(Submission::Delivery(delivery)))
    }
}
