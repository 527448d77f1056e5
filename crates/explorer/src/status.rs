//! How far a message has come, and what it waits for.
//!
//! An outcome rests on a verified receipt. That there is none holds only as of a recent final block,
//! and the reason why is advice: it rests on what validators say of themselves.

use std::sync::Arc;

use futures::future::{join, join_all, join3};
use serde::Serialize;
use tidewater_books::{Entry, Receipt};
use tidewater_client::{Error, MessageStatus};
use tidewater_proof::{Header, Height, LedgerId, MessageId};
use tidewater_wire::Unanswered;
use utoipa::ToSchema;

use crate::{
    MessageBody, MessageReceipt, Observer, Waiting,
    observer::{Standing, sent},
    waiting::{Shortfall, Signs},
};

/// A point on a message's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It is in a final block of its source.
    Final,
    /// A quorum of validators has voted for it.
    Certified,
    /// It has taken effect on its destination.
    Applied,
    /// It has taken its number there, and had no effect.
    Refused,
    /// It was applied or refused so long ago that its receipt is gone.
    Pruned,
    /// Its source knows that it is settled. Only a timeline has this.
    Acknowledged,
    /// It was refused, and its value is back with its sender.
    Refunded,
}

/// A stage that a message has reached.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Step {
    /// Which.
    pub stage: Stage,
    /// The ledger whose block it concerns.
    pub ledger: u16,
    /// That block, if it is known.
    pub height: Option<u64>,
    /// When it was reached, if a header records that.
    pub time_ms: Option<u64>,
}

/// All that is known of a message.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Status {
    /// Its name.
    #[schema(value_type = String)]
    pub message: MessageId,
    /// How far it has come.
    pub stage: Stage,
    /// Whether its source knows that it is settled.
    pub acknowledged: bool,
    /// The stages that it has reached.
    pub timeline: Vec<Step>,
    /// Why it has not been applied yet.
    pub waiting: Option<Waiting>,
    /// What it says, unless that is pruned, out of reach or unreadable.
    pub body: Option<MessageBody>,
    /// The receipt that covers it.
    pub receipt: Option<MessageReceipt>,
}

impl Status {
    fn reach(&mut self, stage: Stage, ledger: LedgerId, block: Option<&Header>) -> &mut Step {
        let (height, time_ms) = block.map(|it| (it.height.0, it.time_ms)).unzip();
        if stage != Stage::Acknowledged {
            self.stage = stage;
        }
        self.timeline.push_mut(Step { stage, ledger: ledger.0, height, time_ms })
    }

    fn settle(&mut self, receipt: &Receipt) {
        let (MessageId { lane, sequence }, header) = (self.message, &receipt.finality.header);
        let Entry::Applied(applied) = &receipt.entry else { return };
        self.reach(Stage::Certified, lane.source, None).height = Some(applied.certified.0);
        let stage = applied.refusal(sequence).map_or(Stage::Applied, |_| Stage::Refused);
        self.reach(stage, lane.destination, Some(header));
        self.receipt = MessageReceipt::of(receipt);
    }
}

impl Observer {
    /// Fails with "not yet" if there is no such message so far.
    pub async fn status(&self, message: MessageId) -> Result<Status, Error> {
        let MessageId { lane, sequence } = message;
        self.ends(lane)?;
        let (from, to) = (self.standing(lane.source), self.standing(lane.destination));
        let (from, to, found) = join3(from, to, self.client.status(message)).await;
        let is_settled = matches!(found, Ok(MessageStatus::Applied(_) | MessageStatus::Pruned));
        let source = match &from {
            // A tip is shared for a moment, and the asker may have sent the message since.
            Some(from) if sent(&from.tip, lane.destination) <= sequence.0 => {
                Some(Arc::new(self.client.tip(lane.source).await?.header().clone()))
            }
            from => from.as_ref().map(|it| it.tip.clone()),
        };
        match &source {
            Some(tip) if !is_settled && sent(tip, lane.destination) <= sequence.0 => {
                return Err(Unanswered::NotYet.into());
            }
            None if found.is_err() => {
                return Err(Unanswered::Unavailable("neither ledger answers".into()).into());
            }
            _ => {}
        }
        let (block, body) = self.origin(message, source.as_ref()).await;
        let reverse = from.as_ref().and_then(|it| it.inbound(lane.destination));
        let acknowledged = reverse.is_some_and(|it| it.acknowledged > sequence.0);
        let (stage, timeline, waiting, receipt) = (Stage::Final, Vec::new(), None, None);
        let mut status = Status { message, stage, acknowledged, timeline, waiting, body, receipt };
        status.reach(Stage::Final, lane.source, block.as_deref());
        match found {
            Ok(MessageStatus::Applied(receipt)) => status.settle(&receipt),
            Ok(MessageStatus::Pruned) => _ = status.reach(Stage::Pruned, lane.destination, None),
            Ok(MessageStatus::Pending { .. }) | Err(_) => {
                let signs = self.signs(message, block.as_deref(), from.as_ref(), to.as_ref()).await;
                if block.is_some() && signs.shortfall.is_none() {
                    status.reach(Stage::Certified, lane.source, None);
                }
                status.waiting = Some(signs.explain(message));
            }
        }
        if acknowledged {
            status.reach(Stage::Acknowledged, lane.source, None);
        }
        if let Some(refund) = status.receipt.as_ref().and_then(|it| it.refusal(sequence)?.refund)
            && let Ok(MessageStatus::Applied(receipt)) = self.client.status(refund).await
        {
            status.reach(Stage::Refunded, lane.source, Some(&receipt.finality.header));
        }
        Ok(status)
    }

    /// The block that sent a message, and what it says. Where that block is pruned, so is the body.
    async fn origin(
        &self,
        MessageId { lane, sequence }: MessageId,
        tip: Option<&Arc<Header>>,
    ) -> (Option<Arc<Header>>, Option<MessageBody>) {
        let Some(tip) = tip else { return (None, None) };
        let (chain, to) = (&self.ledgers[lane.source.index()].chain, lane.destination);
        let block = async {
            let first = chain.first(tip, |it| sent(it, to) > sequence.0).await?;
            let before = Height(first.height.0.saturating_sub(1));
            (before == Height(0) || chain.at(before).await.is_some()).then_some(first)
        };
        let body = async {
            let head = *tip.outbound.get(to.index()).filter(|head| head.size > sequence.0)?;
            let excerpt = chain.source.read(to, sequence..sequence.next(), head, 0).await.ok()?;
            excerpt.run.iter().find_map(|(_, bytes)| MessageBody::parse(lane, bytes))
        };
        join(block, body).await
    }

    async fn signs(
        &self,
        MessageId { lane, .. }: MessageId,
        block: Option<&Header>,
        from: Option<&Standing>,
        to: Option<&Standing>,
    ) -> Signs {
        let block_age_ms = to.map(Standing::block_age_ms);
        let mut signs =
            Signs { lane: self.lane(lane, from, to).await, block_age_ms, ..Signs::default() };
        if let Some(from) = from {
            signs.shortfall = self.shortfall(block.unwrap_or(&from.tip), &from.tip).await;
        }
        if signs.lane.frozen
            && let Ok(charges) = self.charges().await
        {
            let grave = charges.iter().filter(|it| it.freezes && it.source == lane.source.0);
            signs.evidence = grave.max_by_key(|it| it.height).map(|it| it.id.clone());
        }
        signs
    }

    /// None if `block` has a quorum of votes, or a certificate from when it had.
    async fn shortfall(&self, block: &Header, tip: &Header) -> Option<Shortfall> {
        let (source, roster) = (tip.ledger, self.roster(tip.ledger, Some(tip)).await);
        // Until a handover is certified, it is the outgoing committee that everything waits for.
        let (committee, height) = match roster.awaited().next().map(|it| it.finality.header()) {
            Some(last) => (roster.committee(last.epoch)?, last.height.min(block.height)),
            None => (roster.sitting(), block.height),
        };
        let (answers, quorum) = (self.roll.call(committee).await, committee.quorum());
        let (mut missing, mut shown) = (Vec::new(), Vec::new());
        for (member, answer) in committee.members().iter().zip(&answers) {
            match answer {
                Some(answer) if answer.certified(source) >= height => {
                    shown.push(self.roll.shows_certificate(member, &roster, height))
                }
                _ => {}
            }
            if answer.as_ref().is_none_or(|answer| answer.signed(source) < height) {
                missing.push(member.name.clone());
            }
        }
        let votes = committee.len() - missing.len();
        let is_certified = votes >= quorum || join_all(shown).await.contains(&true);
        (!is_certified).then_some(Shortfall { votes, quorum, missing })
    }
}
