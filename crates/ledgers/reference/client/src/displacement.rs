//! Decides whether a message was displaced, once a replica has shown other bytes under its number.
//!
//! One verified receipt is not enough. An adopted recovery reopens the numbers of a forged or lost
//! history, so a number can have two true receipts, and a stale replica serves the first.

use tidewater_connector::{
    LedgerError, pb,
    replicas::{ReplicaError, Replicas, Stub},
};
use tidewater_ledger_state::BoundReceipt;
use tidewater_protocol::{Decode, Message, MessageBatch, MessageId, SignedHeader};

use crate::{MessageStatus, lookup::Lookups};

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

impl From<MessageStatus> for Resolution {
    /// Takes whichever bytes were applied for the message's own.
    fn from(status: MessageStatus) -> Self {
        match status {
            MessageStatus::Pending => Self::Pending,
            MessageStatus::Applied(bound) => Self::Applied(bound),
            MessageStatus::Pruned => Self::Pruned,
        }
    }
}

/// Returns what became of exactly this `message`.
pub async fn resolve_message(
    source: &Replicas,
    destination: &Replicas,
    message: &Message,
) -> Result<Resolution, LedgerError> {
    let shown = destination.find_message(message.id).await?;
    let is_ours = |it: &MessageBatch| it.iter().eq([(message.id.sequence, &message.body[..])]);
    judge(source, destination, message.id, shown, is_ours).await
}

/// Returns what became of the message whose bytes `is_ours` accepts, given what one replica has `shown`
/// under its number.
pub async fn judge(
    source: &Replicas,
    destination: &Replicas,
    id: MessageId,
    shown: MessageStatus,
    is_ours: impl Fn(&MessageBatch) -> bool,
) -> Result<Resolution, LedgerError> {
    if !matches!(&shown, MessageStatus::Applied(it) if !is_ours(&it.batch.messages)) {
        return Ok(shown.into());
    }
    Ok(match current_status(source, destination, id, &is_ours).await? {
        MessageStatus::Applied(it) if !is_ours(&it.batch.messages) => Resolution::Displaced(it),
        status => status.into(),
    })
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

/// Returns what the destination holds under `id` now, by the word of f + 1 current replicas. Bytes
/// other than `is_ours` accepts are returned only if the source has no recovery that waits for the
/// destination's adoption. Until then the message is pending.
pub async fn current_status(
    source: &Replicas,
    destination: &Replicas,
    id: MessageId,
    is_ours: impl Fn(&MessageBatch) -> bool,
) -> Result<MessageStatus<BoundReceipt>, LedgerError> {
    let era = source.newest().await?.header().era;
    let adopted = destination.newest().await?.header().adopted.get(id.lane.source.index()).copied();
    Ok(match agreed_status(destination, id).await? {
        MessageStatus::Applied(it) if !is_ours(&it.batch.messages) && adopted < Some(era) => {
            MessageStatus::Pending
        }
        status => status,
    })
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
