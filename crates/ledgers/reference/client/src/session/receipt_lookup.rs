//! Fetches proof of whether a receipt is for the bytes that a session sent, when the headers that
//! it has followed do not show that. A session stores no messages, only the lane heads that include
//! them.

use std::{ops::Range, sync::Arc};

use futures::future::join_all;
use tidewater_connector::{GrpcLedger, LedgerError, Source, replicas::Replicas};
use tidewater_ledger_state::{LedgerEvent, Receipt};
use tidewater_protocol::{Message, MessageId, Sequence};

use super::receipts::SentRange;
use crate::{MessageStatus, Resolution, displacement::resolve_message, lookup::Lookups};

/// The most messages, and the most bytes, that one lookup compares individually.
const COMPARED: u64 = 16;
const COMPARED_BYTES: usize = 1 << 20;

/// The result of a lookup for some of the session's messages.
pub enum Finding {
    /// The receipt covers their sequence numbers, but its bytes are unknown.
    Unproven(Receipt),
    /// The receipt is for the bytes that were sent under these sequence numbers.
    Proven(Receipt, Range<Sequence>),
    Displaced(MessageId),
    TooOld(MessageId),
}

/// Looks up the outcome of the first message in `ours`, and of the following ones where that is
/// cheap.
pub async fn look_up(
    source: Arc<Replicas>,
    destination: &Replicas,
    ours: SentRange,
) -> Vec<Finding> {
    let SentRange { lane, sequences, anchor, .. } = ours;
    let first = MessageId { lane, sequence: sequences.start };
    let receipt = match destination.find_number(first, false).await {
        Ok(MessageStatus::Applied(mut receipts)) => receipts.remove(0),
        Ok(MessageStatus::Pruned) => return vec![Finding::TooOld(first)],
        Ok(MessageStatus::Pending) | Err(_) => return Vec::new(),
    };
    let LedgerEvent::Applied(applied) = &receipt.event else { return Vec::new() };
    let covered = sequences.start..sequences.end.min(applied.sequences.end);

    // Both heads include these messages. If one tree extends the other, they hold the same bytes
    // (protocol.md, section 2).
    let (replicas, source) = (&source, GrpcLedger::new(source.clone()));
    let (old, new) = (anchor.min(applied.head), anchor.max(applied.head));
    if source.consistency(lane.destination, old, new).await.is_ok() {
        return vec![Finding::Proven(receipt, covered)];
    }

    // Otherwise the lane may be forged, and a forged tree may hold some of our messages too.
    let wanted = covered.start..covered.end.min(Sequence(covered.start.0 + COMPARED));
    let sent = match source.read(lane.destination, wanted, anchor, COMPARED_BYTES).await {
        Ok(sent) => sent.messages,
        Err(LedgerError::Pruned) => {
            return vec![Finding::Unproven(receipt), Finding::TooOld(first)];
        }
        Err(_) => return vec![Finding::Unproven(receipt)],
    };
    let messages = sent.iter().map(|(sequence, body)| Message {
        id: MessageId { lane, sequence },
        body: sent.packed().slice_ref(body),
    });
    let messages = Vec::from_iter(messages);
    join_all(messages.iter().map(|it| compare(replicas, destination, it)))
        .await
        .into_iter()
        .flatten()
        .collect()
}

async fn compare(
    source: &Arc<Replicas>,
    destination: &Replicas,
    sent: &Message,
) -> Option<Finding> {
    let MessageId { sequence, .. } = sent.id;
    match resolve_message(source, destination, sent).await {
        Ok(Resolution::Applied(bound)) => {
            Some(Finding::Proven(bound.receipt, sequence..sequence.next()))
        }
        Ok(Resolution::Displaced(_)) => Some(Finding::Displaced(sent.id)),
        Ok(Resolution::Pruned) => Some(Finding::TooOld(sent.id)),
        Ok(Resolution::Pending) => None,
        Err(error) => error.is_loss().then_some(Finding::TooOld(sent.id)),
    }
}
