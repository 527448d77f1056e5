//! Decides when a certificate is submitted by itself, because it acknowledges new messages of the
//! reverse lane and no delivery has carried it in time.
//!
//! A connector gets it as soon as no delivery is left to carry it, since its applications learn outcomes
//! in no other way. Another ledger gets it promptly if it says that it awaits it. Otherwise the lane
//! waits for a turn, so that a ledger's cost does not grow with the number of its peers.

use std::time::Duration;

use tidewater_connector::InboundLane;
use tidewater_protocol::{LedgerId, Narrow, Submission, VerifiedCertificate};

use super::action::Action;
use crate::timing::TIMERS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    Unwanted,
    Wanted,
    Granted,
}

#[derive(Debug)]
pub(super) struct Acknowledger {
    to: LedgerId,
    /// The start of the wait for a delivery.
    since: Option<Duration>,
    due_at: Option<Duration>,
    turn: Turn,
    /// The oldest certificate that was submitted, and whose acknowledgement has not arrived.
    in_flight: Option<VerifiedCertificate>,
    /// The last count that was acknowledged without waiting, if the ledger gets each at once.
    prompt_count: Option<u64>,
}

/// The count in `certified` of the messages from `to`, if it would tell that ledger something new.
pub(super) fn new_count(
    certified: &VerifiedCertificate,
    to: LedgerId,
    inbound: &InboundLane,
) -> Option<u64> {
    // After a recovery, the count that the ledger has settled may be below the acknowledged one.
    let known =
        if is_delivered(certified, to, inbound) { inbound.settled } else { inbound.acknowledged };
    applied_count(certified, to).filter(|count| *count > known)
}

pub(super) fn applied_count(certified: &VerifiedCertificate, from: LedgerId) -> Option<u64> {
    certified.checkpoint().applied(from).map(|head| head.size)
}

fn is_delivered(certified: &VerifiedCertificate, to: LedgerId, inbound: &InboundLane) -> bool {
    certified.checkpoint().lane(to).is_some_and(|head| head.size == inbound.cursor.0)
}

impl Acknowledger {
    pub fn new(to: LedgerId, is_prompt: bool) -> Self {
        let (since, due_at, in_flight) = Default::default();
        Self {
            to,
            since,
            due_at,
            turn: Turn::Unwanted,
            in_flight,
            prompt_count: is_prompt.then_some(0),
        }
    }

    /// Starts the wait again, because the ledger's count has risen.
    pub fn on_acknowledged(&mut self) {
        (self.since, self.due_at, self.turn) = (None, None, Turn::Unwanted);
    }

    /// Forgets what was submitted, and wants no turn.
    pub fn reset(&mut self) {
        self.on_acknowledged();
        self.in_flight = None;
    }

    pub fn wants_turn(&self) -> bool {
        self.turn == Turn::Wanted
    }

    pub fn on_turn(&mut self) {
        self.turn = Turn::Granted;
    }

    /// When to poll again, unless an event or a turn comes first.
    pub fn deadline(&self) -> Option<Duration> {
        self.due_at
    }

    /// Appends the acknowledgement that is due. An earlier one that has had no effect goes first, since
    /// the ledger's clock reaches it sooner.
    pub fn poll(
        &mut self,
        now: Duration,
        newest: &VerifiedCertificate,
        inbound: &InboundLane,
        actions: &mut Vec<Action>,
    ) {
        let to = self.to;
        let Some(count) = new_count(newest, to, inbound) else { return self.reset() };
        let delay = match inbound.awaits_acknowledgement {
            true => TIMERS.urgent_acknowledgement_delay,
            false => TIMERS.acknowledgement_delay,
        };
        let needs_turn = !inbound.awaits_acknowledgement && self.prompt_count.is_none();
        self.due_at = Some(*self.since.get_or_insert(now) + delay).filter(|at| now < *at);
        if is_delivered(newest, to, inbound) && self.prompt_count.is_some_and(|it| it < count) {
            self.prompt_count = Some(count);
        } else if self.due_at.is_some() {
            return;
        } else if needs_turn && self.turn != Turn::Granted {
            self.turn = Turn::Wanted;
            return;
        }
        (self.since, self.due_at, self.turn) = (Some(now), Some(now + delay), Turn::Unwanted);
        self.in_flight.take_if(|it| applied_count(it, to) <= Some(inbound.acknowledged));
        let earlier = &*self.in_flight.get_or_insert_with(|| newest.clone());
        let earlier = Some(earlier).filter(|it| it.checkpoint() != newest.checkpoint());
        for certified in earlier.into_iter().chain([newest]) {
            let alone = Submission::Acknowledgement(certified.certificate().narrowed(to));
            actions.push(Action::Submit(to, Box::new(alone)));
        }
    }
}
