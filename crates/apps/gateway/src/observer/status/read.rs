//! Reads what a message's two ledgers and the validators show of it, and draws the [`Facts`] from that.

use std::sync::Arc;

use futures::future::{join, join3, ready};
use tidewater_connector::{InboundLane, LedgerError};
use tidewater_ledger_client::{Error, Resolution};
use tidewater_ledger_state::{LedgerEvent, OutcomeProof};
use tidewater_protocol::{Encode, Era, Header, MessageBatch, MessageId, MessageName, TreeHead};
use tokio::time::timeout;

use super::decide::{AtDestination, Facts};
use super::{SEARCH, stage_of};
use crate::observer::diagnosis::Observations;
use crate::observer::{LedgerSnapshot, REPLY_TIMEOUT, sent};
use crate::{Kind, MessageBody, Observer, SourceOutcome, Step};

/// All that was read about one message.
pub struct Readings {
    pub facts: Facts,
    /// What the destination has under the message's number.
    pub found: Result<Resolution, Error>,
    /// A header of the source, which includes the message unless a ledger has lost it.
    pub tip: Option<Arc<Header>>,
    /// The block that sent the message.
    pub block: Option<Arc<Header>>,
    /// The age of the destination's newest block.
    pub destination_age_ms: Option<u64>,
    /// The source's newest era that the destination was seen to have adopted.
    pub adopted: Era,
    /// The destination's report on the lane.
    pub inbound: Option<InboundLane>,
    /// The source's report on the reverse lane.
    pub reverse: Option<InboundLane>,
    /// The message as its source has shown it.
    pub as_sent: Option<MessageBatch>,
    pub body: Option<MessageBody>,
    /// The transaction that sent the message, and its arrival.
    pub submission: Option<(String, Step)>,
    /// When a quorum had voted for `block`.
    pub certified_ms: Option<u64>,
    /// What holds the message up, if it is known to wait.
    pub observations: Option<Observations>,
    /// Whether the source has settled the message's number.
    pub is_settled_at_source: bool,
    pub source_outcome: Option<SourceOutcome>,
}

/// How far a source's clock is ahead of its destination's. The destination's last block shows only
/// that its clock had come that far.
fn clock_lead_ms(source_block_ms: u64, destination_block_ms: u64, now_ms: u64) -> u64 {
    source_block_ms.saturating_sub(destination_block_ms.max(now_ms))
}

impl Observer {
    /// Fails with "not yet" if the source has not sent such a message.
    pub(super) async fn read_message(&self, name: MessageName) -> Result<Readings, Error> {
        let message @ MessageId { lane, sequence } = name.id;
        self.ends(lane)?;
        let (from, to) = (self.snapshot(lane.source), self.snapshot(lane.destination));
        let (from, to, found) = join3(from, to, self.resolution(name)).await;
        if let Err(error) = &found
            && (error.is_loss() || error.is_refusal() || matches!(error, Error::Ambiguous { .. }))
        {
            return Err(error.clone());
        }
        // With the destination silent, only the source can refuse a key that may not read the lane.
        if found.is_err()
            && from.is_some()
            && let Err(error) = self.client.sent(message, TreeHead::default()).await
            && error.is_refusal()
        {
            return Err(error);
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
        let submission = async {
            let (block, id) = (block.as_deref()?, self.client.sender(message).await.ok()?);
            Some((id.to_string(), self.submitted(id, block).await))
        };
        let voting = async { self.certified_ms(block.as_deref()?, tip.as_deref()?).await };
        // A message is known to be waiting only if a quorum of its destination says so and its
        // source shows that it exists.
        let is_waiting = is_displaced || tip.is_some() && matches!(found, Ok(Resolution::Pending));
        let observations = async {
            Some(
                is_waiting
                    .then(|| {
                        self.observations(message, block.as_deref(), from.as_ref(), to.as_ref())
                    })?
                    .await,
            )
        };
        let reverse = from.as_ref().and_then(|it| it.inbound(lane.destination));
        let is_known = !is_skipped && reverse.is_some_and(|it| it.settled > sequence.0);
        let source_outcome = async { is_known.then(|| self.source_outcome(name))?.await };
        let (submission, certified_ms, observations, source_outcome) =
            futures::join!(submission, voting, observations, source_outcome);

        // Without its bytes, all that is known of this number may be about a later message.
        let has_bytes = as_sent.is_some()
            || source_outcome.is_some()
            || matches!(found, Ok(Resolution::Applied(_)));
        let may_be_renumbered = !has_bytes
            && tip.as_ref().is_some_and(|it| it.era > name.era)
            && (name.digest.is_some() || self.client.was_restored(lane.source).await != Ok(false));
        let adopted = to.as_ref().and_then(|it| it.tip.adopted.get(lane.source.index()));
        let votes = block.as_ref().and(observations.as_ref()).and_then(|it| it.vote_count.as_ref());
        let facts = Facts {
            destination: at_destination(message, &found, is_skipped),
            source_answers: tip.is_some(),
            delivered_by_source: source_outcome.as_ref().map(|it| it.delivered),
            may_be_transfer: body.as_ref().is_none_or(|it| matches!(it.kind, Kind::Transfer)),
            may_be_renumbered,
            is_certified: votes
                .filter(|it| it.is_certified() || !it.may_be_certified())
                .map(|it| it.is_certified()),
            lacks_admission: to
                .as_ref()
                .is_some_and(|it| it.tip.outbound.len() <= lane.source.index()),
            is_number_taken: inbound.is_some_and(|it| it.cursor > sequence),
            is_frozen: inbound.is_some_and(|it| it.frozen),
            is_unadopted: tip.as_ref().zip(adopted).is_some_and(|(tip, era)| tip.era > *era),
        };
        // The receipt may be newer than the cached header.
        let applied_in = match &found {
            Ok(Resolution::Applied(it)) => {
                it.receipt.signed_header.header.adopted.get(lane.source.index())
            }
            _ => None,
        };
        Ok(Readings {
            adopted: adopted.max(applied_in).copied().unwrap_or_default(),
            facts,
            found,
            tip,
            block,
            destination_age_ms: to.as_ref().map(LedgerSnapshot::block_age_ms),
            inbound: inbound.copied(),
            reverse: reverse.copied(),
            as_sent,
            body,
            submission,
            certified_ms,
            observations,
            is_settled_at_source: is_known,
            source_outcome,
        })
    }

    /// Asks the source alone for a message's outcome. `None` if it cannot tell, or does not answer.
    async fn source_outcome(&self, message: MessageName) -> Option<SourceOutcome> {
        let asked = timeout(REPLY_TIMEOUT, self.client.kept_source_receipt(message));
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
        let lead_ms = from.zip(to).map(|(from, to)| {
            clock_lead_ms(from.tip.time_ms, to.tip.time_ms, self.now_ms(lane.destination))
        });
        let skew_ms = self.network.register().ledger(lane.source).map(|it| it.max_clock_skew_ms);
        observations.clock_lead_ms = lead_ms.filter(|&ms| Some(ms) > skew_ms);
        observations
    }
}

fn at_destination(
    message: MessageId,
    found: &Result<Resolution, Error>,
    is_skipped: bool,
) -> AtDestination {
    match found {
        Ok(Resolution::Applied(bound)) => match &bound.receipt.event {
            LedgerEvent::Applied(it) => {
                AtDestination::Receipt(stage_of(it.outcome(message.sequence)))
            }
            _ => AtDestination::Unknown,
        },
        Ok(Resolution::Displaced(_)) => AtDestination::Displaced,
        Ok(Resolution::Pruned) if is_skipped => AtDestination::Skipped,
        Ok(Resolution::Pruned) => AtDestination::Pruned,
        Ok(Resolution::Pending) => AtDestination::Pending,
        Err(_) => AtDestination::Unknown,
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
