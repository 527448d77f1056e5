//! Gathers the [`Facts`] about a message, for a sender that holds its bytes and for the resolver of ids.
//!
//! One verified receipt is not enough. An adopted recovery reopens the numbers of a forged or lost
//! history, so a number can have two true receipts, and a stale replica serves the first.

use std::sync::Arc;

use tidewater_connector::{
    GrpcLedger, LedgerError, Source, pb,
    replicas::{ReplicaError, Replicas, Stub},
};
use tidewater_ledger_state::{Body, BoundReceipt};
use tidewater_protocol::{Decode, Encode, Message, MessageBatch, MessageId, SignedHeader};

use crate::fate::{AtDestination, AtSource, Facts, Fate};
use crate::{Error, MessageStatus, lookup::Lookups};

/// What became of a message on its destination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// It has not been applied yet.
    Pending,
    /// It was applied, and this is the verified receipt, which says whether it failed.
    Applied(Box<BoundReceipt>),
    /// The destination applied other bytes under its number, and this is their receipt.
    Displaced(Box<BoundReceipt>),
    /// The destination has passed its number, and has no record of it any more.
    Pruned,
}

/// What a message's two ledgers have answered about its number.
pub struct Answers {
    /// `Ok` if the source has the message, "not yet" if it has not sent it, or why it does not show it.
    pub source: Result<(), Error>,
    pub destination: MessageStatus,
    /// Whether the applied bytes are the message's, if they were compared.
    pub is_ours: Option<bool>,
    /// See [`Facts::may_reopen`].
    pub may_reopen: bool,
}

impl Answers {
    /// Returns the message's fate. If that is lost or unknown, the source's error says why.
    pub fn resolve(self) -> Result<Resolution, Error> {
        match (self.facts().fate(), self.destination) {
            (Fate::Applied, MessageStatus::Applied(it)) => Ok(Resolution::Applied(it)),
            (Fate::Displaced, MessageStatus::Applied(it)) => Ok(Resolution::Displaced(it)),
            (Fate::Pending, _) => Ok(Resolution::Pending),
            (Fate::Pruned, _) => Ok(Resolution::Pruned),
            _ => {
                self.source?;
                Err(LedgerError::Unavailable("the applied bytes were not compared".into()).into())
            }
        }
    }

    fn facts(&self) -> Facts {
        let source = match self.source {
            Ok(()) => AtSource::Kept,
            Err(Error::Ledger(LedgerError::NotYet)) => AtSource::Unsent,
            Err(Error::MayBeLost(_)) => AtSource::Lost,
            Err(Error::NumberReused { .. }) => AtSource::Reused,
            Err(_) => AtSource::Unknown,
        };
        let destination = match (&self.destination, self.is_ours) {
            (MessageStatus::Pending, _) => AtDestination::Nothing,
            (MessageStatus::Pruned, _) => AtDestination::Pruned,
            (MessageStatus::Applied(_), Some(true)) => AtDestination::Same,
            (MessageStatus::Applied(_), Some(false)) => AtDestination::Other,
            (MessageStatus::Applied(_), None) => AtDestination::Uncompared,
        };
        Facts { source, destination, may_reopen: self.may_reopen }
    }
}

/// Returns what became of exactly this `message`, which was final on its source.
pub async fn resolve_message(
    source: &Arc<Replicas>,
    destination: &Replicas,
    message: &Message,
) -> Result<Resolution, Error> {
    let shown = destination.find_message(message.id).await?;
    let is_ours = |it: &MessageBatch| is_exactly(it, message);
    judge(source, destination, message.id, shown, is_ours, check_kept(source, message)).await
}

fn is_exactly(batch: &MessageBatch, message: &Message) -> bool {
    batch.iter().eq([(message.id.sequence, &message.body[..])])
}

/// Whether `batch` is `message` without its stamp, as an earlier release would have sent it.
pub fn is_unstamped(batch: &MessageBatch, message: &Message) -> bool {
    let unstamped = Body::parse(&message.body).map(|it| it.to_bytes());
    unstamped.is_some_and(|body| batch.iter().eq([(message.id.sequence, &body[..])]))
}

/// Fails unless `source`, on which `message` was once final, has kept it through every recovery since.
pub async fn check_kept(source: &Arc<Replicas>, message: &Message) -> Result<(), Error> {
    let id @ MessageId { lane, sequence } = message.id;
    let name = id.in_era(Body::era(&message.body));
    if source.era().await? <= name.era {
        return Ok(());
    }
    let head = source.newest().await?.header().lane_head(lane.destination);
    if head.size <= sequence.0 {
        return Err(Error::MayBeLost(name));
    }
    let source = GrpcLedger::new(source.clone());
    let sent = source.read(lane.destination, sequence..sequence.next(), head, 0).await;
    let sent = sent.map_err(Error::of_sent_message)?.messages;
    if is_exactly(&sent, message) || is_unstamped(&sent, message) {
        return Ok(());
    }
    let era = sent.iter().map(|(_, body)| Body::era(body)).next().unwrap_or_default();
    Err(Error::NumberReused { asked: name, by: id.in_era(era) })
}

/// Returns what became of the message whose bytes `is_ours` accepts, given what one replica has `shown`
/// under its number. `at_source` gives [`Answers::source`], and runs only if that can matter.
pub async fn judge(
    source: &Replicas,
    destination: &Replicas,
    id: MessageId,
    shown: MessageStatus,
    is_ours: impl Fn(&MessageBatch) -> bool,
    at_source: impl Future<Output = Result<(), Error>>,
) -> Result<Resolution, Error> {
    let compare = |status: &MessageStatus| match status {
        MessageStatus::Applied(it) => Some(is_ours(&it.batch.messages)),
        MessageStatus::Pending | MessageStatus::Pruned => None,
    };
    let (mut status, mut may_reopen) = (shown, false);
    if compare(&status) == Some(false) {
        // The eras are read first, so that an adoption in between cannot be missed.
        let era = source.newest().await?.header().era;
        let tip = destination.newest().await?;
        may_reopen = tip.header().adopted.get(id.lane.source.index()) < Some(&era);
        status = agreed_status(destination, id).await?;
    }
    let is_ours = compare(&status);
    let is_settled = is_ours == Some(true) || status == MessageStatus::Pruned;
    let source = if is_settled { Ok(()) } else { at_source.await };
    Answers { source, destination: status, is_ours, may_reopen }.resolve()
}

/// A replica's answer, compared without the signatures, of which each replica may hold others.
struct Answer(MessageStatus);

impl PartialEq for Answer {
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (MessageStatus::Applied(a), MessageStatus::Applied(b)) => {
                (&a.batch.messages, &a.receipt.event) == (&b.batch.messages, &b.receipt.event)
            }
            (a, b) => a == b,
        }
    }
}

/// Returns what the destination holds under `id` now, by the word of f + 1 current replicas.
pub async fn agreed_status(
    destination: &Replicas,
    id: MessageId,
) -> Result<MessageStatus<BoundReceipt>, LedgerError> {
    let request_fn = |stub: Stub| async move {
        let status = stub.clone().relay().status(pb::StatusRequest {}).await?.into_inner();
        let height = SignedHeader::from_bytes(status.finality)?.header.height;
        let answer = match destination.bound_receipt(stub, id, false).await {
            Ok((bound, _)) => MessageStatus::Applied(bound.into()),
            Err(ReplicaError::NotYet) => MessageStatus::Pending,
            Err(error) => return Err(error),
        };
        Ok((height, Answer(answer)))
    };
    Ok(match destination.agree(request_fn).await {
        Ok(Answer(status)) => status,
        Err(LedgerError::Pruned) => MessageStatus::Pruned,
        Err(unanswered) => return Err(unanswered),
    })
}
