//! A message's status: the stage that it has reached, and what it is waiting for.
//!
//! An outcome rests on a verified receipt of the message's own bytes, from either end. "Not applied" needs a quorum
//! of the destination's replicas, and without one the stage is unknown. The stage `certified` and
//! the reason for waiting are only advice, because they rest on what validators report about
//! themselves.

mod decide;
mod read;

use std::time::Duration;

use serde::Serialize;
use tidewater_ledger_client::{Error, Resolution};
use tidewater_ledger_state::{BoundReceipt, LedgerEvent, MessageError, Outcome};
use tidewater_protocol::{Lane, MessageId, MessageName, Register};
use utoipa::ToSchema;

use self::decide::{AtDestination, Decision, Doubt};
use self::read::Readings;
use crate::{Cause, Clock, MessageBody, MessageReceipt, Observer, Stage, Step, Waiting};

/// The timeout for a search of headers. A lane's first search makes about forty requests in a row,
/// to replicas that may be distant or busy.
pub(super) const SEARCH: Duration = Duration::from_secs(10);

/// All that is known of a message.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Status {
    /// The message's id, as `SOURCE/DESTINATION/SEQUENCE`, perhaps with `@ERA` and `~DIGEST`.
    #[schema(value_type = String)]
    pub message: MessageName,
    /// The transaction that sent the message, unless that is pruned or its ledger does not answer.
    /// A refund or a reply has none.
    pub transaction: Option<String>,
    /// The furthest stage that the message has reached.
    pub stage: Stage,
    /// Whether the source has received the destination's acknowledgement. Null if the source does
    /// not answer.
    pub acknowledged: Option<bool>,
    /// The stages that are known to have been reached, in order.
    pub timeline: Vec<Step>,
    /// Why the message has not been applied yet, or why its stage is unknown.
    pub waiting: Option<Waiting>,
    /// The message's body, unless it is pruned, unavailable or invalid.
    pub body: Option<MessageBody>,
    /// The destination's receipt for the message.
    pub receipt: Option<MessageReceipt>,
    /// Whether the source has shown that it sent the bytes in `receipt`. If it is silent or has pruned them,
    /// they rest on the committee alone, and nothing would contradict a forgery. Null without a receipt.
    pub confirmed_by_source: Option<bool>,
    /// The outcome as the source has learnt it. Null while the source cannot tell.
    pub source_outcome: Option<SourceOutcome>,
}

/// A message's outcome, according to its source's verified receipt.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SourceOutcome {
    /// Whether the message took effect on its destination.
    pub delivered: bool,
    /// Why the destination refused the message, if it did.
    pub reason: Option<String>,
    /// The height of the source's block that recorded the outcome.
    pub height: u64,
    /// That block's time, in Unix milliseconds.
    pub time_ms: u64,
    /// The proof, in hex: a file that `tidewater verify` reads.
    pub proof: String,
}

impl Status {
    pub(super) fn reach(&mut self, step: Step) {
        if step.stage != Stage::Acknowledged {
            self.stage = step.stage;
        }
        self.timeline.push(step);
    }

    pub(super) fn cannot_tell(&mut self, why: Waiting) {
        (self.stage, self.waiting) = (Stage::Unknown, Some(why));
    }

    /// Adds the steps that the destination's receipt shows, of which the last is `outcome`.
    fn settle(
        &mut self,
        outcome: Stage,
        bound: &BoundReceipt,
        read: &Readings,
        register: &Register,
    ) {
        let (lane, header) = (self.message.id.lane, &bound.receipt.signed_header.header);
        let LedgerEvent::Applied(applied) = &bound.receipt.event else { return };
        let certified = Step::by(Stage::Certified, lane.source, header.time_ms);
        let certified = certified.refined(Clock::Votes, read.certified_ms);
        // The votes are for the block that sent the message. Its delivery may have a later certificate.
        let height = match certified.clock {
            Clock::Votes => read.block.as_ref().map(|it| it.height.0),
            _ => Some(applied.certified.number().0),
        };
        self.reach(Step { height, ..certified });
        self.reach(Step::at(outcome, header));
        self.receipt = MessageReceipt::bound(bound);
        let is_shown = read.as_sent.as_ref() == Some(&bound.batch.messages);
        self.confirmed_by_source = Some(is_shown || read.source_outcome.is_some());
        self.body =
            bound.batch.messages.iter().find_map(|(_, it)| MessageBody::parse(lane, it, register));
    }

    /// Lowers each time that is only an upper bound to the time of the following step.
    fn tighten(&mut self) {
        let mut later_ms = u64::MAX;
        for step in self.timeline.iter_mut().rev() {
            if step.clock == Clock::Bound {
                step.time_ms = step.time_ms.min(later_ms);
            }
            later_ms = step.time_ms;
        }
    }
}

pub(super) fn stage_of(outcome: Outcome) -> Stage {
    match outcome {
        Outcome::Delivered => Stage::Applied,
        Outcome::Failed(it) if it.reason == MessageError::Suspended => Stage::Suspended,
        Outcome::Failed(_) => Stage::Refused,
    }
}

impl Observer {
    /// Returns a message's status. Fails with "not yet" if the source has not sent such a message.
    pub async fn status(&self, name: impl Into<MessageName>) -> Result<Status, Error> {
        let name = name.into();
        let read = Box::pin(self.read_message(name)).await;
        let adopted = read.as_ref().map(|it| it.adopted).unwrap_or_default();
        let read = self.client.unless_ambiguous(name, adopted, read).await?;
        // That a message waits is true of both branches of a fork, but an outcome is only one's.
        let lane = name.id.lane;
        let witness = match read.found {
            Ok(Resolution::Applied(_) | Resolution::Displaced(_)) => {
                read.facts.is_frozen.then_some(lane.destination)
            }
            _ => read.source_outcome.as_ref().map(|_| lane.source),
        };
        if let Some(witness) = witness {
            Box::pin(self.client.check_not_forked(name, witness, witness == lane.destination))
                .await?;
        }
        let mut status = self.describe(name, &read, read.facts.decide());
        if read.facts.may_be_renumbered {
            return Ok(Status {
                transaction: None,
                acknowledged: None,
                timeline: Vec::new(),
                ..status
            });
        }
        self.follow_back(&mut status, read.tip.as_ref()).await;
        if let Ok(Resolution::Applied(bound)) = &read.found
            && let Some(refusal) = bound.repeated_refusal()
        {
            let era = bound.receipt.signed_header.header.era;
            self.follow_repeated_refusal(&mut status, refusal.in_era(era)).await;
        }
        let (reverse, inbound) = (read.reverse.as_ref(), read.inbound.as_ref());
        if !read.is_settled_at_source
            && matches!(
                status.stage,
                Stage::Final | Stage::Certified | Stage::Refused | Stage::Unknown
            )
            && let Some(why) = self.explain_closure(name.id, status.stage, reverse, inbound).await
        {
            status.waiting = Some(why);
        }
        status.tighten();
        Ok(status)
    }

    /// Gives a decision its timeline and its words.
    fn describe(&self, name: MessageName, read: &Readings, decision: Decision) -> Status {
        let (MessageId { lane, sequence }, register) = (name.id, self.network.register());
        let (transaction, submitted) = read.submission.clone().unzip();
        let is_displaced = read.facts.destination == AtDestination::Displaced;
        let waiting = read.observations.as_ref().map(|it| it.explain(name.id, register));
        // If the message still waits, any acknowledgement of its sequence number was for a forgery.
        let may_be_acknowledged =
            waiting.is_none() && read.facts.destination != AtDestination::Skipped;
        let mut status = Status {
            message: name,
            transaction,
            stage: Stage::Unknown,
            acknowledged: read
                .reverse
                .map(|it| may_be_acknowledged && it.acknowledged > sequence.0),
            timeline: Vec::from_iter(submitted),
            waiting: waiting.filter(|it| !is_displaced || it.cause == Cause::Frozen),
            body: read.body.clone(),
            receipt: None,
            confirmed_by_source: None,
            source_outcome: read.source_outcome.clone(),
        };
        let by_now = |stage, ledger| Step::by(stage, ledger, self.now_ms(ledger));
        if let Some(reached) = decision.reached {
            let step = read.block.as_ref().map(|it| Step::at(Stage::Final, it));
            status.reach(step.unwrap_or(by_now(Stage::Final, lane.source)));
            match (reached, &read.found, &read.source_outcome) {
                (Stage::Final, ..) => {}
                (Stage::Certified, ..) => status.reach(
                    by_now(Stage::Certified, lane.source).refined(Clock::Votes, read.certified_ms),
                ),
                (_, Ok(Resolution::Applied(bound)), _) => {
                    status.settle(reached, bound, read, register)
                }
                (Stage::Applied | Stage::Refused, _, Some(known)) => {
                    status.reach(Step::by(reached, lane.destination, known.time_ms));
                }
                _ => status.reach(by_now(reached, lane.destination)),
            }
        }
        match decision.stage {
            Ok(stage) => status.stage = stage,
            Err(doubt) => {
                let why = self.explain(doubt, lane, read.destination_age_ms, status.waiting.take());
                (status.stage, status.waiting) = (Stage::Unknown, why);
            }
        }
        status
    }

    /// Says why a stage is unknown. `waiting` is what holds the message up, if that is known.
    fn explain(
        &self,
        doubt: Doubt,
        lane: Lane,
        destination_age_ms: Option<u64>,
        waiting: Option<Waiting>,
    ) -> Option<Waiting> {
        let [source, destination] = [lane.source, lane.destination].map(|it| self.ledger_name(it));
        let silent = |has_happened| {
            Waiting::unknown(has_happened, Cause::Destination, &destination, destination_age_ms)
        };
        let (cause, reason) = match doubt {
            Doubt::Certification => return waiting.map(Waiting::with_unknown_certification),
            Doubt::SilentSource => return Some(Waiting::unknown("was sent", Cause::Source, &source, None)),
            Doubt::SilentDestination => return Some(silent("was applied")),
            Doubt::Refund => return Some(silent("was refunded")),
            Doubt::Renumbered => (
                Cause::Source,
                "was sent: its source has had a recovery, and does not show whether it has used this number again".into(),
            ),
            Doubt::Admission => (
                Cause::Relayer,
                format!("was applied: ledger {destination} was last seen without the change that admits {source}, which a relayer carries"),
            ),
            Doubt::Frozen => (
                Cause::Source,
                format!("was applied: the bytes under its number may be forged, since its lane is frozen, and could not be compared with those that ledger {source} sent"),
            ),
            Doubt::Unadopted => (
                Cause::Source,
                format!("was applied: ledger {source} has had a recovery that its destination has not adopted, and does not show whether it has used this number again"),
            ),
        };
        Some(Waiting { cause, reason: format!("cannot tell whether it {reason}") })
    }
}
