//! The `Submit` and `Relay` streams, which bring transactions and submissions to admission.
//!
//! Each stream has a task of its own, so a caller that stops reading its answers holds no permit.
//! The bytes that a connection has in hand count against its quota.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{InvalidTransaction, Transaction};
use tidewater_net::tonic::{Status, Streaming};
use tidewater_protocol::{Decode, DecodeError, Delivery, Digest, Encode, MAX_MEMBERS, Submission};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, unconstrained};
use tokio_stream::wrappers::ReceiverStream;

use super::blocking::stopping;
use super::connection::{RELAYS, reply_queue};
use super::{Answer, Connection, Frames, RpcState};
use crate::mempool::admission;
use crate::mempool::block_limits;
use crate::p2p::compact_block::is_large;
use crate::{AdmissionError, Replica, Standing, SubmitResult};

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
        let room = visitor.stream()?;
        // A replica that is catching up must not look to the client as if it could be used.
        self.tip()?;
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
        self.tip()?;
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
                    false => visitor.quota.run_blocking(admit).await.ok_or_else(stopping)?,
                });
            }
            Ok(declines)
        };
        visitor.charged(total, take_chunks).await
    }

    pub(super) fn relay(
        self: Arc<Self>,
        visitor: Arc<Connection>,
        mut requests: Streaming<pb::SubmitRequest>,
    ) -> Answer<Frames<pb::SubmitReply>> {
        let room = visitor.stream()?;
        let (verdicts, sent) = mpsc::channel(4 * RELAYS as usize);
        visitor.quota.clone().spawn(async move {
            let _room = room;
            while let Ok(slot) = verdicts.clone().reserve_owned().await
                && let Ok(Some(request)) = requests.message().await
            {
                let pb::SubmitRequest { tag, submission, bundle } = request;
                if !bundle.is_empty() {
                    let size = bundle.iter().map(Bytes::len).sum();
                    match visitor.charged(size, self.take_bundle(&visitor, bundle)).await {
                        Ok(()) => continue,
                        Err(status) => return drop(slot.send(Err(status))),
                    }
                }
                let is_proven = *visitor.relayer.standing.lock() == Standing::Proven;
                let share = if is_proven { 1 } else { RELAYS };
                let turn =
                    async { Ok(visitor.relayer.relays.clone().acquire_many_owned(share).await) };
                let Ok(turn) = visitor.charged(submission.len(), turn).await else { return };
                let (parts, visitor) = (self.clone(), visitor.clone());
                visitor.quota.clone().spawn(async move {
                    let (_turn, size) = (turn, submission.len());
                    let result = visitor.charged(size, parts.take_submission(&visitor, submission));
                    slot.send(result.await.map(|result| verdict(tag, result)));
                });
            }
        });
        Ok(Box::pin(ReceiverStream::new(sent)))
    }

    async fn take_bundle(&self, visitor: &Connection, bundle: Vec<Bytes>) -> Answer<()> {
        let invalid = Status::invalid_argument;
        if bundle.len() >= self.replica.charter().genesis.ledgers.len() {
            return Err(invalid("a bundle holds more deliveries than there are lanes".into()));
        }
        let mut deliveries = Vec::new();
        for bytes in &bundle {
            // A copy, or one delivery in the pool would keep the whole request in memory.
            let delivery = Delivery::from_bytes(Bytes::copy_from_slice(bytes));
            let delivery = delivery.map_err(|malformed| invalid(malformed.to_string()))?;
            if is_large(&delivery) {
                return Err(invalid("a bundle holds a large delivery".into()));
            }
            deliveries.push(delivery);
        }
        let _permit = visitor.relayer.bundles.acquire().await;
        let (replica, mut standing) = (self.replica_for(visitor), *visitor.relayer.standing.lock());
        let relay =
            async move { (replica.relay_bundle(deliveries, &mut standing).await, standing) };
        let (_, standing) = unscheduled(relay).await?;
        visitor.relayer.update_standing(standing);
        Ok(())
    }

    fn replica_for(&self, visitor: &Connection) -> Replica {
        visitor.identity.map_or(&self.for_public, |_| &self.replica).clone()
    }

    /// Waits briefly for the finality proof of every block that has been executed so far.
    async fn are_books_sealed(&self) -> bool {
        let height = self.replica.books().header().height;
        self.sealed_through(height).await.is_ok()
    }

    async fn take_submission(
        self: &Arc<Self>,
        visitor: &Connection,
        bytes: Bytes,
    ) -> Answer<SubmitResult> {
        let submission = match bytes.first() {
            // Deliveries and acknowledgements.
            Some(0 | 1) => Submission::from_bytes(bytes),
            _ if bytes.len() > block_limits::RARE_SIZE => {
                Err(DecodeError::TooLong { found: bytes.len(), limit: block_limits::RARE_SIZE })
            }
            _ => {
                // A ledger that has lost blocks has no tip, and needs a recovery to get one.
                if self.replica.hold().is_none() {
                    self.tip()?;
                }
                // Only keys are slow to decode, and no submission holds more than one committee.
                let sitting = self.replica.books().relay_state().committee().len();
                let keys = if visitor.identity.is_some() { MAX_MEMBERS } else { 2 * sitting };
                self.query(visitor, move |_| Submission::with_keys_up_to(keys, bytes)).await?
            }
        };
        let mut standing = *visitor.relayer.standing.lock();
        let result = match submission {
            Ok(submission) => {
                let is_order = matches!(
                    submission,
                    Submission::LimitOrder(_)
                        | Submission::Recovery { .. }
                        | Submission::Adoption(_)
                );
                let large = match &submission {
                    Submission::Delivery(it) if is_large(it) => {
                        Some((it.lane().source, it.range().start))
                    }
                    _ => None,
                };
                let replica = self.replica_for(visitor);
                let relay =
                    async move { (replica.relay(submission, &mut standing).await, standing) };
                let result;
                (result, standing) = unscheduled(relay).await?;
                if let (SubmitResult::Accepted, Some(relayer), Some((source, first))) =
                    (&result, visitor.identity, large)
                {
                    self.replica.on_delivered(relayer, source, first);
                }
                // Governors take this verdict as confirmation, and the books are ahead of the disk.
                if is_order && result == SubmitResult::Redundant && !self.are_books_sealed().await {
                    SubmitResult::TryLater
                } else {
                    result
                }
            }
            Err(malformed) => {
                standing = Standing::Caught;
                SubmitResult::Invalid(malformed.into())
            }
        };
        visitor.relayer.update_standing(standing);
        // Until then it keeps what it can use, but its verdict might rest on an old cursor.
        Ok(if self.replica.knows_its_lanes() { result } else { SubmitResult::TryLater })
    }
}

/// Runs `work` outside its connection's share of the processor, so that it holds no permit while
/// its caller is overdrawn. Dropping this abandons it.
async fn unscheduled<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> Answer<T> {
    let done = JoinSet::from_iter([work]).join_next().await.and_then(Result::ok);
    done.ok_or_else(stopping)
}

fn verdict(tag: u64, result: SubmitResult) -> pb::SubmitReply {
    let (result, detail) = match result {
        SubmitResult::Accepted => (pb::SubmitResult::Accepted, String::new()),
        SubmitResult::Redundant => (pb::SubmitResult::Redundant, String::new()),
        SubmitResult::NotYet { awaited } => {
            (pb::SubmitResult::NotYet, format!("message {awaited} is awaited"))
        }
        SubmitResult::TryLater => (pb::SubmitResult::TryLater, String::new()),
        SubmitResult::Invalid(refusal) => (pb::SubmitResult::Invalid, refusal.to_string()),
    };
    pb::SubmitReply { tag, result: result.into(), detail }
}
