//! The `SubmitTransactions` stream, which decodes transactions and passes them to the mempool.
//!
//! Each stream has a task of its own, so a caller that stops reading its answers holds no permit.
//! The bytes that a connection has in hand count against its quota.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{InvalidTransaction, Transaction};
use tidewater_net::tonic::Streaming;
use tidewater_protocol::{Decode, Digest, Encode};
use tokio::task::unconstrained;

use super::reply_queue::reply_queue;
use super::{Answer, Connection, Frames, RpcState};
use crate::mempool::admission;
use crate::{AdmissionError, Replica};

/// About what an item takes beside its bytes, as a transaction or as the reason why it is none.
const OVERHEAD: usize = 256;
/// So few bytes are parsed sooner than another thread wakes.
const INLINE: usize = 128 << 10;
/// How many of one stream's full batches are checked at once.
const BATCHES_AT_ONCE: usize = 6;
/// So many are checked at a time: a signature then costs half as much as among 200.
const CHUNK: usize = 1024;
/// The same for the public, whose steps must be short.
const PUBLIC_CHUNK: usize = 64;

fn decline(id: Digest, reason: pb::Declined, detail: impl ToString) -> pb::Decline {
    pb::Decline {
        id: id.to_bytes(),
        reason: reason.into(),
        detail: detail.to_string(),
        retry_after_ms: 0,
    }
}

fn explain(id: Digest, declined: AdmissionError) -> pb::Decline {
    match declined {
        AdmissionError::TryLater => {
            let detail =
                "the sender's share of the mempool is full; try again after the next block";
            decline(id, pb::Declined::TryLater, detail)
        }
        AdmissionError::BadSignature => {
            decline(id, pb::Declined::BadSignature, "the signature is invalid")
        }
        AdmissionError::TurnedAway(why @ InvalidTransaction::NonceUsed { .. }) => {
            decline(id, pb::Declined::NonceUsed, why)
        }
        AdmissionError::TurnedAway(why @ InvalidTransaction::UnknownAccount { .. }) => {
            decline(id, pb::Declined::UnknownAccount, why)
        }
        AdmissionError::TurnedAway(InvalidTransaction::OverLimit(over)) => pb::Decline {
            retry_after_ms: over.retry_after_ms,
            ..decline(id, pb::Declined::TryLater, over)
        },
        AdmissionError::TurnedAway(why) => decline(id, pb::Declined::Invalid, why),
    }
}

/// Parses and checks a batch on one thread, and returns the refusals.
fn admit(replica: &Replica, batch: Vec<Bytes>) -> Vec<pb::Decline> {
    let (mut transactions, mut declines) = (Vec::with_capacity(batch.len()), Vec::new());
    for bytes in batch {
        // A copy, or one transaction in the pool would keep its whole batch in memory.
        match Transaction::from_bytes(Bytes::copy_from_slice(&bytes)) {
            Ok(transaction) => transactions.push(transaction),
            Err(why) => declines.push(decline(Digest::of(&bytes), pb::Declined::Malformed, why)),
        }
    }
    let ids = Vec::from_iter(transactions.iter().map(Transaction::id));
    let declined = replica.admit(transactions);
    declines.extend(declined.into_iter().map(|(position, why)| explain(ids[position], why)));
    declines
}

/// Adds the batches that have already arrived, so that a stream which falls behind gets cheaper
/// to serve and catches up.
fn with_those_ready(
    first: pb::Transactions,
    batches: &mut Streaming<pb::Transactions>,
) -> Answer<Vec<Bytes>> {
    let size = |batch: &[Bytes]| batch.iter().map(|bytes| bytes.len() + size_of::<Bytes>()).sum();
    let mut all = first.transactions;
    let mut bytes: usize = size(&all);
    while all.len() < CHUNK
        && bytes < 8 * INLINE
        && let Some(ready) = unconstrained(batches.message()).now_or_never()
        && let Some(next) = ready?
    {
        bytes += size(&next.transactions).max(1);
        all.extend(next.transactions);
    }
    Ok(all)
}

impl RpcState {
    pub(super) fn submit(
        self: Arc<Self>,
        visitor: Arc<Connection>,
        mut batches: Streaming<pb::Transactions>,
    ) -> Answer<Frames<pb::Declines>> {
        let room = visitor.stream_permit()?;
        // A replica that is catching up must not look to the client as if it could be used.
        self.frontend.tip()?;
        let (answers, sent) = reply_queue(BATCHES_AT_ONCE);
        visitor.quota.clone().spawn(async move {
            let _room = room;
            while let Ok(slot) = answers.clone().reserve_owned().await
                && let Some(batch) = batches.message().await.transpose()
            {
                let batch = match batch.and_then(|first| with_those_ready(first, &mut batches)) {
                    Ok(batch) => batch,
                    Err(status) => return drop(slot.send(Err(status))),
                };
                let (parts, its_visitor, count) = (self.clone(), visitor.clone(), batch.len());
                let answer = async move {
                    match parts.take_batch(&its_visitor, batch).await {
                        Ok(declines) if declines.is_empty() => {}
                        taken => {
                            slot.send(taken.map(|declines| {
                                let charge = its_visitor.quota.charge(declines.len() * OVERHEAD);
                                (pb::Declines { declines }, charge)
                            }));
                        }
                    }
                };
                // While a smaller batch is checked, the next one grows.
                if count < CHUNK {
                    answer.await;
                } else {
                    visitor.quota.spawn(answer);
                }
            }
        });
        Ok(sent)
    }

    async fn take_batch(
        self: &Arc<Self>,
        visitor: &Connection,
        batch: Vec<Bytes>,
    ) -> Answer<Vec<pb::Decline>> {
        self.frontend.tip()?;
        let size = |batch: &[Bytes]| batch.iter().map(|bytes| bytes.len() + OVERHEAD).sum();
        let (total, mut rest) = (size(&batch), batch.into_iter());
        let chunk_size = if visitor.identity.is_some() { CHUNK } else { PUBLIC_CHUNK };
        let take_chunks = async {
            let mut declines = Vec::new();
            while rest.len() > 0 {
                let chunk = Vec::from_iter(rest.by_ref().take(chunk_size));
                let is_small = chunk.len() <= admission::INLINE && size(&chunk) <= INLINE;
                let parts = self.clone();
                let admit = move || admit(&parts.replica, chunk);
                declines.extend(match is_small {
                    true => admit(),
                    false => visitor.run_blocking(admit).await?,
                });
            }
            Ok(declines)
        };
        visitor.charged(total, take_chunks).await
    }
}
