//! The `SubmitTransactions` stream, which decodes transactions and passes them to the mempool.
//!
//! Each stream has its own task, so a caller that stops reading its responses holds no permit. The
//! bytes that are being processed count against the connection's quota.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{InvalidTransaction, Transaction};
use tidewater_net::Scope;
use tidewater_net::tonic::Streaming;
use tidewater_protocol::{Decode, Digest, Encode};
use tidewater_server::rpc::Connection;
use tokio::task::unconstrained;

use super::context::{ReplyStream, RpcResult, RpcState};
use super::reply_queue::reply_queue;
use crate::mempool::admission;
use crate::{AdmissionError, Replica};

/// The approximate memory overhead of one transaction, or of the error that declines it.
const OVERHEAD: usize = 256;
/// Up to this many bytes are decoded on the calling thread, which is faster than waking a worker.
const INLINE: usize = 128 << 10;
/// How many of one stream's full batches are checked at once.
const BATCHES_AT_ONCE: usize = 6;
/// The size of a signature batch. A signature then costs half as much as in a batch of 200.
const CHUNK: usize = 1024;
/// The batch size for unauthenticated clients, whose steps of work must be short.
const PUBLIC_CHUNK: usize = 64;
/// The wait that is advised for a transaction whose account, destination or asset is missing.
const NOT_YET_RETRY_MS: u64 = 1000;

fn decline(id: Digest, reason: pb::Declined, detail: impl ToString) -> pb::Decline {
    pb::Decline {
        id: id.to_bytes(),
        reason: reason.into(),
        detail: detail.to_string(),
        retry_after_ms: 0,
    }
}

fn to_decline(id: Digest, declined: AdmissionError) -> pb::Decline {
    match declined {
        AdmissionError::TryLater => {
            let detail =
                "the sender's share of the mempool is full; try again after the next block";
            decline(id, pb::Declined::TryLater, detail)
        }
        AdmissionError::BadSignature => {
            decline(id, pb::Declined::BadSignature, "the signature is invalid")
        }
        AdmissionError::Invalid(error @ InvalidTransaction::NonceUsed { .. }) => {
            decline(id, pb::Declined::NonceUsed, error)
        }
        AdmissionError::NotYet(error @ InvalidTransaction::NonceInDoubt { .. }) => pb::Decline {
            // An earlier release's client takes this reason for "try later".
            retry_after_ms: NOT_YET_RETRY_MS,
            ..decline(id, pb::Declined::NonceInDoubt, error)
        },
        AdmissionError::NotYet(error) => pb::Decline {
            retry_after_ms: NOT_YET_RETRY_MS,
            ..decline(id, pb::Declined::TryLater, format!("{error} yet"))
        },
        AdmissionError::Invalid(InvalidTransaction::OverLimit(over)) => pb::Decline {
            retry_after_ms: over.retry_after_ms,
            ..decline(id, pb::Declined::TryLater, over)
        },
        AdmissionError::Invalid(error) => decline(id, pb::Declined::Invalid, error),
    }
}

/// Decodes and admits a batch on the calling thread, and returns the declined transactions.
fn admit(replica: &Replica, batch: Vec<Bytes>, may_read: bool) -> Vec<pb::Decline> {
    let (mut transactions, mut declines) = (Vec::with_capacity(batch.len()), Vec::new());
    for bytes in batch {
        match Transaction::from_bytes(bytes.clone()) {
            Ok(transaction) => transactions.push(transaction),
            Err(error) => {
                declines.push(decline(Digest::of(&bytes), pb::Declined::Malformed, error))
            }
        }
    }
    let ids = Vec::from_iter(transactions.iter().map(Transaction::id));
    let copies = (!may_read).then(|| transactions.clone());
    let mut declined = replica.admit(transactions);
    // Admission reads the state before it checks signatures, and its errors show nonces and the room
    // under a cap. So a caller that may not read the ledger is told those only for what is signed.
    if let Some(copies) = copies {
        let suspects = Vec::from_iter(declined.iter().map(|(at, _)| copies[*at].clone()));
        let verdicts = Transaction::verify_batch(replica.config().genesis.network, &suspects);
        for ((_, error), _) in declined.iter_mut().zip(verdicts).filter(|(_, signed)| !signed) {
            *error = AdmissionError::BadSignature;
        }
    }
    declines.extend(declined.into_iter().map(|(position, error)| to_decline(ids[position], error)));
    declines
}

/// Merges in the batches that have already arrived, so that a stream which falls behind becomes
/// cheaper to serve and catches up.
fn merge_ready_batches(
    first: pb::Transactions,
    batches: &mut Streaming<pb::Transactions>,
) -> RpcResult<Vec<Bytes>> {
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
        connection: Arc<Connection>,
        mut batches: Streaming<pb::Transactions>,
    ) -> RpcResult<ReplyStream<pb::Declines>> {
        let permit = connection.stream_permit()?;
        // A replica that is catching up must not appear usable to the client.
        self.frontend.tip()?;
        let (answers, sent) = reply_queue(BATCHES_AT_ONCE);
        connection.quota.clone().spawn(async move {
            let _permit = permit;
            while let Ok(slot) = answers.clone().reserve_owned().await
                && let Some(batch) = batches.message().await.transpose()
            {
                let batch = match batch.and_then(|first| merge_ready_batches(first, &mut batches)) {
                    Ok(batch) => batch,
                    Err(status) => return drop(slot.send(Err(status))),
                };
                let (rpc, its_connection, count) = (self.clone(), connection.clone(), batch.len());
                let answer = async move {
                    match rpc.take_batch(&its_connection, batch).await {
                        Ok(declines) if declines.is_empty() => {}
                        taken => {
                            slot.send(taken.map(|declines| {
                                let charge = its_connection.quota.charge(declines.len() * OVERHEAD);
                                (pb::Declines { declines }, charge)
                            }));
                        }
                    }
                };
                // A partial batch is awaited, so that the next one grows meanwhile.
                if count < CHUNK {
                    answer.await;
                } else {
                    connection.quota.spawn(answer);
                }
            }
        });
        Ok(sent)
    }

    async fn take_batch(
        self: &Arc<Self>,
        connection: &Connection,
        batch: Vec<Bytes>,
    ) -> RpcResult<Vec<pb::Decline>> {
        self.frontend.tip()?;
        let size = |batch: &[Bytes]| batch.iter().map(|bytes| bytes.len() + OVERHEAD).sum();
        let (total, mut rest) = (size(&batch), batch.into_iter());
        let chunk_size = if connection.identity.is_some() { CHUNK } else { PUBLIC_CHUNK };
        let may_read = self.frontend.rights(connection).allow(Scope::Ledger);
        let take_chunks = async {
            let mut declines = Vec::new();
            while rest.len() > 0 {
                let chunk = Vec::from_iter(rest.by_ref().take(chunk_size));
                let is_small = chunk.len() <= admission::INLINE && size(&chunk) <= INLINE;
                let rpc = self.clone();
                let admit = move || admit(&rpc.replica, chunk, may_read);
                declines.extend(match is_small {
                    true => admit(),
                    false => connection.run_blocking(admit).await?,
                });
            }
            Ok(declines)
        };
        connection.charged(total, take_chunks).await
    }
}
