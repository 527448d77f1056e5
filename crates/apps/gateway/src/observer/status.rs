//! A message's status: the stage that it has reached, and what it is waiting for.
//!
//! An outcome rests on a verified receipt of the message's own bytes, from either end. "Not applied" needs a quorum
//! of the destination's replicas, and without one the stage is unknown. The stage `certified` and
//! the reason for waiting are only advice, because they rest on what validators report about
//! themselves.

use std::{sync::Arc, time::Duration};

use futures::future::{join, join3, ready};
use serde::Serialize;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, Resolution};
use tidewater_ledger_state::{BoundReceipt, LedgerEvent, MessageError, Outcome, OutcomeProof};
use tidewater_protocol::{Encode, Era, Header, MessageBatch, MessageId, MessageName, Register};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::{
    Cause, Clock, MessageBody, MessageReceipt, Observer, Stage, Step, Waiting,
    observer::diagnosis::Observations,
    observer::{LedgerSnapshot, REPLY_TIMEOUT, now_ms, sent},
};

/// The timeout for a search of headers. A lane's first search makes about forty requests in a row,
/// to replicas that may be distant or busy.
pub(super) const SEARCH: Duration = Duration::from_secs(10);

/// All that is known of a message.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Status {
    /// The message's id, as `SOURCE/DESTINATION/SEQUENCE`, with `@ERA` after a restore.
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

impl SourceOutcome {
    fn step(&self, message: MessageId) -> Step {
        let stage = if self.delivered { Stage::Applied } else { Stage::Refused };
        Step::by(stage, message.lane.destination, self.time_ms)
    }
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

    /// Drops what was learnt of the message's number, which another message may have taken.
    fn without_identity(self, is_pruned: bool) -> Self {
        let reason = "cannot tell whether it was sent: its source has had a recovery, and does not show whether it has used this number again".into();
        let (stage, waiting) = match is_pruned {
            true => (Stage::Pruned, None),
            false => (Stage::Unknown, Some(Waiting { cause: Cause::Source, reason })),
        };
        Self { stage, waiting, transaction: None, acknowledged: None, timeline: Vec::new(), ..self }
    }

    fn settle(&mut self, bound: &BoundReceipt, certified_ms: Option<u64>, register: &Register) {
        let receipt = &bound.receipt;
        let (MessageId { lane, sequence }, header) =
            (self.message.id, &receipt.signed_header.header);
        let LedgerEvent::Applied(applied) = &receipt.event else { return };
        let certified = Step::by(Stage::Certified, lane.source, header.time_ms);
        let certified = certified.refined(Clock::Votes, certified_ms);
        self.reach(Step { height: Some(applied.certified.number().0), ..certified });
        self.reach(Step::at(stage_of(applied.outcome(sequence)), header));
        self.receipt = MessageReceipt::bound(bound);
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

/// How far a source's clock is ahead of its destination's. The destination's last block shows only
/// that its clock had come that far.
fn clock_lead_ms(source_block_ms: u64, destination_block_ms: u64, now_ms: u64) -> u64 {
    source_block_ms.saturating_sub(destination_block_ms.max(now_ms))
}

impl Observer {
    /// Returns a message's status. Fails with "not yet" if the source has not sent such a message.
    pub async fn status(&self, name: impl Into<MessageName>) -> Result<Status, Error> {
        let name = name.into();
        let message @ MessageId { lane, sequence } = name.id;
        self.ends(lane)?;
        let (from, to) = (self.snapshot(lane.source), self.snapshot(lane.destination));
        let (from, to, found) = join3(from, to, self.resolution(name)).await;
        if let Err(error) = &found
            && (error.is_loss() || error.is_refusal())
        {
            return Err(error.clone());
        }
        // ledger.md, "Ids": what the source held in an earlier era may have been lost since.
        let is_behind = from.as_ref().is_some_and(|it| it.tip.era < name.era);
        if is_behind
            && self.client.newest(lane.source).await.is_ok_and(|it| it.header().era < name.era)
        {
            return Err(LedgerError::NotYet.into());
        }
        let from = from.filter(|_| !is_behind);
        // A message that was skipped has no receipt either.
        let (found, is_skipped) = match found {
            Ok(Resolution::Pruned) if to.as_ref().is_none_or(|it| it.tip.era > Era(0)) => {
                match self.is_skipped(message).await {
                    Ok(is_skipped) => (found, is_skipped),
                    Err(error) => (Err(error), false),
                }
            }
            found => (found, false),
        };
        let is_settled = matches!(found, Ok(Resolution::Applied(_) | Resolution::Pruned));
        let is_displaced = matches!(found, Ok(Resolution::Displaced(_)));
        let tip = match &from {
            // The cached header may be older than the message, so ask the source again.
            Some(from) if sent(&from.tip, lane.destination) <= sequence.0 => {
                match self.client.tip_including(message).await {
                    Ok(tip) => Some(Arc::new(tip.header().clone())),
                    Err(_) if is_settled || is_displaced => Some(from.tip.clone()),
                    Err(error) => return self.client.unless_lost(name, Err(error)).await,
                }
            }
            from => from.as_ref().map(|it| it.tip.clone()),
        };
        let inbound = to.as_ref().and_then(|it| it.inbound(lane.source));
        let (block, as_sent) = match &tip {
            Some(tip) => self.origin(message, tip).await,
            None if found.is_err() && inbound.is_none() => {
                return Err(LedgerError::Unavailable("neither ledger answers".into()).into());
            }
            None => (None, None),
        };
        if let Some((sent, tip)) = as_sent.as_ref().zip(tip.as_ref()) {
            self.client.check_identity(name, sent, tip.era).await?;
        }
        let mut bodies = as_sent.iter().flat_map(MessageBatch::iter);
        let body = bodies.find_map(|(_, it)| MessageBody::parse(lane, it, self.network.register()));
        let block = block.as_deref();
        let submission = async {
            let (block, id) = (block?, self.client.sender(message).await.ok()?);
            Some((id.to_string(), self.submitted(id, block).await))
        };
        let voting = async { self.certified_ms(block?, tip.as_deref()?).await };
        // A message is known to be waiting only if a quorum of its destination says so and its
        // source shows that it exists.
        let is_waiting = is_displaced || tip.is_some() && matches!(found, Ok(Resolution::Pending));
        let observations = async {
            Some(
                is_waiting
                    .then(|| self.observations(message, block, from.as_ref(), to.as_ref()))?
                    .await,
            )
        };
        let reverse = from.as_ref().and_then(|it| it.inbound(lane.destination));
        let is_known = !is_skipped && reverse.is_some_and(|it| it.settled > sequence.0);
        let source_outcome = async { is_known.then(|| self.source_outcome(name))?.await };
        let (submission, certified_ms, observations, source_outcome) =
            futures::join!(submission, voting, observations, source_outcome);

        let (transaction, submitted) = submission.unzip();
        let waiting = observations
            .as_ref()
            .map(|observations| observations.explain(message, self.network.register()));
        let mut status = Status {
            message: name,
            transaction,
            stage: Stage::Unknown,
            // If the message still waits, any acknowledgement of its sequence number was for a
            // forgery.
            acknowledged: reverse
                .map(|it| !is_waiting && !is_skipped && it.acknowledged > sequence.0),
            timeline: Vec::from_iter(submitted),
            waiting: waiting.filter(|it| !is_displaced || it.cause == Cause::Frozen),
            body,
            receipt: None,
            source_outcome: source_outcome.clone(),
        };
        // Without its bytes, all that is known of this number may be about a later message.
        let has_bytes = as_sent.is_some()
            || source_outcome.is_some()
            || matches!(found, Ok(Resolution::Applied(_)));
        if !has_bytes
            && tip.as_ref().is_some_and(|it| it.era > name.era)
            && self.client.was_restored(lane.source).await != Ok(false)
        {
            return Ok(status.without_identity(matches!(found, Ok(Resolution::Pruned))));
        }
        let by_now = |stage, ledger| Step::by(stage, ledger, now_ms());
        if tip.is_some() || is_settled || is_displaced {
            let step = block.map(|it| Step::at(Stage::Final, it));
            status.reach(step.unwrap_or(by_now(Stage::Final, lane.source)));
        }
        let adopted = to.as_ref().and_then(|it| it.tip.adopted.get(lane.source.index()));
        let is_unadopted = tip.as_ref().zip(adopted).is_some_and(|(tip, era)| tip.era > *era);
        let repeated = match &found {
            Ok(Resolution::Applied(bound)) => {
                let era = bound.receipt.signed_header.header.era;
                bound.repeated_refusal().map(|it| it.in_era(era))
            }
            _ => None,
        };
        match found {
            Ok(Resolution::Applied(bound)) => {
                status.settle(&bound, certified_ms, self.network.register())
            }
            Ok(Resolution::Displaced(_)) => {
                status.reach(by_now(Stage::Displaced, lane.destination))
            }
            Ok(_) if is_skipped => status.reach(by_now(Stage::Skipped, lane.destination)),
            Ok(Resolution::Pruned) | Err(_) if source_outcome.is_some() => {
                source_outcome.iter().for_each(|known| status.reach(known.step(message)));
                // Only the destination's receipt names a refund, which may have arrived long ago.
                let may_be_refunded = status.stage == Stage::Refused
                    && status
                        .body
                        .as_ref()
                        .is_none_or(|it| matches!(it.kind, crate::body::Kind::Transfer));
                if may_be_refunded && found.is_ok() {
                    status.stage = Stage::Pruned;
                } else if may_be_refunded {
                    let name = self.ledger_name(lane.destination);
                    let age_ms = to.as_ref().map(LedgerSnapshot::block_age_ms);
                    status.cannot_tell(Waiting::unknown(
                        "was refunded",
                        Cause::Destination,
                        &name,
                        age_ms,
                    ));
                }
            }
            Ok(Resolution::Pruned) => status.reach(by_now(Stage::Pruned, lane.destination)),
            _ if tip.is_none() => {
                status.cannot_tell(Waiting::unknown(
                    "was sent",
                    Cause::Source,
                    &self.ledger_name(lane.source),
                    None,
                ));
            }
            Err(_)
                if to.as_ref().is_some_and(|it| it.tip.outbound.len() <= lane.source.index()) =>
            {
                let [source, destination] =
                    [lane.source, lane.destination].map(|it| self.ledger_name(it));
                let reason = format!(
                    "cannot tell whether it was applied: ledger {destination} was last seen without the change that admits {source}, which a relayer carries"
                );
                status.cannot_tell(Waiting { cause: Cause::Relayer, reason });
            }
            Err(_) if inbound.is_some_and(|it| it.frozen && it.cursor > sequence) => {
                let source = self.ledger_name(lane.source);
                let reason = format!(
                    "cannot tell whether it was applied: the bytes under its number may be forged, since its lane is frozen, and could not be compared with those that ledger {source} sent"
                );
                status.cannot_tell(Waiting { cause: Cause::Source, reason });
            }
            Err(_) if is_unadopted && inbound.is_some_and(|it| it.cursor > sequence) => {
                let source = self.ledger_name(lane.source);
                let reason = format!(
                    "cannot tell whether it was applied: ledger {source} has had a recovery that its destination has not adopted, and does not show whether it has used this number again"
                );
                status.cannot_tell(Waiting { cause: Cause::Source, reason });
            }
            Err(_) => {
                let (cause, age_ms) =
                    (Cause::Destination, to.as_ref().map(LedgerSnapshot::block_age_ms));
                status.cannot_tell(Waiting::unknown(
                    "was applied",
                    cause,
                    &self.ledger_name(lane.destination),
                    age_ms,
                ));
            }
            _ => match (block, observations.and_then(|it| it.vote_count)) {
                (Some(_), Some(votes)) if votes.is_certified() => status.reach(
                    by_now(Stage::Certified, lane.source).refined(Clock::Votes, certified_ms),
                ),
                (Some(_), Some(votes)) if !votes.may_be_certified() => {}
                _ => {
                    status.stage = Stage::Unknown;
                    status.waiting = status.waiting.map(Waiting::with_unknown_certification);
                }
            },
        }
        self.follow_back(&mut status, tip.as_ref()).await;
        if let Some(refusal) = repeated {
            self.follow_repeated_refusal(&mut status, refusal).await;
        }
        if !is_known
            && matches!(
                status.stage,
                Stage::Final | Stage::Certified | Stage::Refused | Stage::Unknown
            )
            && let Some(why) = self.explain_closure(message, status.stage, reverse, inbound).await
        {
            status.waiting = Some(why);
        }
        status.tighten();
        Ok(status)
    }

    /// Asks the source alone for a message's outcome. `None` if it cannot tell, or does not answer.
    async fn source_outcome(&self, message: MessageName) -> Option<SourceOutcome> {
        let asked = timeout(REPLY_TIMEOUT, self.client.source_receipt(message));
        let (receipt, verified) = asked.await.ok()?.ok()?;
        let Header { height, time_ms, .. } = receipt.signed_header.header;
        let as_read = || ready(Ok(OutcomeProof::FromSource(receipt.clone())));
        let proof = self.client.proof_file(as_read).await.ok()?;
        Some(SourceOutcome {
            delivered: verified.refusal.is_none(),
            reason: verified.refusal.map(|reason| reason.to_string()),
            height: height.0,
            time_ms,
            proof: hex::encode(proof.to_bytes()),
        })
    }

    /// Finds the block that sent a message, and the message's body. If the block is pruned, so is
    /// the body.
    async fn origin(
        &self,
        MessageId { lane, sequence }: MessageId,
        tip: &Arc<Header>,
    ) -> (Option<Arc<Header>>, Option<MessageBatch>) {
        let (chain, to) = (&self.ledgers[lane.source.index()].chain, lane.destination);
        let block = chain.exactly_first(tip, |it| sent(it, to) > sequence.0);
        let body = async {
            let head = *tip.outbound.get(to.index()).filter(|head| head.size > sequence.0)?;
            let batch = chain.source.read(to, sequence..sequence.next(), head, 0).await.ok()?;
            Some(batch.messages)
        };
        join(block, body).await
    }

    async fn observations(
        &self,
        MessageId { lane, .. }: MessageId,
        block: Option<&Header>,
        from: Option<&LedgerSnapshot>,
        to: Option<&LedgerSnapshot>,
    ) -> Observations {
        let block_age_ms = to.filter(|it| it.is_current()).map(LedgerSnapshot::block_age_ms);
        let mut observations = Observations {
            lane: self.lane(lane, from, to, SEARCH).await,
            block_age_ms,
            finality_lag_ms: [from, to]
                .into_iter()
                .flatten()
                .map(LedgerSnapshot::finality_lag_ms)
                .fold(0, u64::saturating_add),
            can_hold: !self.network.register().is_reference(lane.destination),
            ..Observations::default()
        };
        if let Some(from) = from {
            observations.is_off_chain =
                !self.committee_history(lane.source, Some(&from.tip)).await.is_on_chain();
            observations.vote_count = self.vote_count(block.unwrap_or(&from.tip), &from.tip).await;
        }
        let lead_ms = from
            .zip(to)
            .map(|(from, to)| clock_lead_ms(from.tip.time_ms, to.tip.time_ms, now_ms()));
        let skew_ms = self.network.register().ledger(lane.source).map(|it| it.max_clock_skew_ms);
        observations.clock_lead_ms = lead_ms.filter(|&ms| Some(ms) > skew_ms);
        observations
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_destination_that_pauses_is_not_said_to_have_a_slow_clock() {
        assert_eq!(clock_lead_ms(10_000, 6_000, 10_020), 0);
        assert_eq!(clock_lead_ms(14_000, 9_980, 10_000), 4_000);
    }
}
