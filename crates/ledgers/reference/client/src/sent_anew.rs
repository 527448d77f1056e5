//! Tells a lost message's receipt from that of an equal message that a restored source has sent since.
//!
//! After a forgery, equal bytes under one number are one message. After the announcement `Restored`
//! they are a new one, with its own debit and outcome (protocol.md, section 6, "After a restore").

use std::sync::Arc;

use tidewater_connector::{GrpcLedger, LedgerError, Source, replicas::Replicas};
use tidewater_ledger_state::{Body, BoundReceipt, Content};
use tidewater_protocol::{Announcement, Era, Header, LedgerId, MessageId, Sequence};

use crate::{MessageStatus, displacement::agreed_status, lost_transfers::lost_transfers};

/// How far after the backup's last message `Restored` is sought. No user sends before it.
const ANNOUNCEMENTS: u64 = 256;
const MAX_BYTES: usize = 1 << 20;

/// Returns `status`, unless its receipt is of a lost message that the source has sent anew. It then
/// returns the status of the new one. Nobody is asked unless the source has been seen in a later era
/// than the receipt's.
pub async fn unless_sent_anew(
    source: &Arc<Replicas>,
    destination: &Replicas,
    id: MessageId,
    status: MessageStatus,
) -> Result<MessageStatus, LedgerError> {
    let era_of = |it: &BoundReceipt| adopted(&it.receipt.signed_header.header, source.ledger);
    let seen = source.seen_era();
    let bound = match &status {
        MessageStatus::Applied(bound) if era_of(bound) < seen => bound,
        _ => return Ok(status),
    };
    let restored = match sent_anew_in(source, id, bound, era_of(bound)).await {
        Ok(Some(era)) => era,
        Ok(None) | Err(LedgerError::Pruned) => return Ok(status),
        // After the adoption no current replica shows a lost receipt, so the source may be silent.
        Err(_) if adopted(destination.newest().await?.header(), source.ledger) >= seen => {
            return Ok(status);
        }
        Err(why) => return Err(LedgerError::Unavailable(format!("cannot ask the source: {why}"))),
    };
    Ok(match agreed_status(destination, id).await? {
        MessageStatus::Applied(it) if era_of(&it) < restored => MessageStatus::Pending,
        status => status,
    })
}

fn adopted(header: &Header, source: LedgerId) -> Era {
    header.adopted.get(source.index()).copied().unwrap_or_default()
}

/// The era of the source's last restore, if that is after `applied_in` and the source has since sent
/// the bytes of `bound` under their number.
async fn sent_anew_in(
    source: &Arc<Replicas>,
    MessageId { lane, sequence }: MessageId,
    bound: &BoundReceipt,
    applied_in: Era,
) -> Result<Option<Era>, LedgerError> {
    let to = lane.destination;
    let head = source.newest().await?.header().lane_head(to);
    let (_, mut next) = lost_transfers(source, to, u64::MAX).await?.sent;
    if sequence <= next || head.size <= sequence.0 {
        return Ok(None);
    }
    let ledger = GrpcLedger::new(source.clone());
    if ledger.read(to, sequence..sequence.next(), head, 0).await?.messages != bound.batch.messages {
        return Ok(None);
    }
    // A ledger that was never restored reports an empty backup, so only the announcement tells.
    let end = sequence.min(Sequence(next.0.saturating_add(ANNOUNCEMENTS)));
    while next < end {
        let messages = ledger.read(to, next..end, head, MAX_BYTES).await?.messages;
        for (number, bytes) in messages.iter() {
            match Body::parse(bytes).map(|it| it.content) {
                Some(Content::Announcement(Announcement::Restored { era })) if era > applied_in => {
                    return Ok(Some(era));
                }
                Some(Content::Announcement(_)) => next = number.next(),
                _ => return Ok(None),
            }
        }
    }
    Ok(None)
}
