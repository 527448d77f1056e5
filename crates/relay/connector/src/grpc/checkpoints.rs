//! The stream of a ledger's checkpoints, at rising heights.
//!
//! The finality proof, the consistency proofs and the attached messages are all verified. A
//! Byzantine replica that is first with a true header can withhold attachments, but cannot forge
//! them.
//!
//! A second header for a height is compared with the first, and a fork is [reported](ForkWatch).
//!
//! Each replica's stream is rate-limited, so a captured ledger takes a bounded share of the
//! reader's time and of a validator's votes. A stream over its limit is reopened at the newest
//! checkpoint.
//!
//! Attached messages arrive f + 1 times, once from each followed replica. If that congests the
//! link, the reader subscribes without them for a while, and relayers fetch each message once
//! instead.

use std::{sync::Arc, time::Duration};

use super::fork_watch::ForkWatch;
use crate::{
    CheckpointUpdate, pb,
    replicas::{Feed, Opening, Position, ReplicaError, Replicas, Stub, follow},
};
use futures::stream::BoxStream;
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Decode, Era, Header, Height, SignedHeader, VerifiedHeader,
};
use tokio::time::Instant;

/// The rate limit's cost of one checkpoint. It allows at least 25 a second, and twice as many as
/// the ledger's checkpoint interval produces.
const MAX_COST_PER_CHECKPOINT: Duration = Duration::from_millis(40);
/// The rate limit's cost of size. It allows 64 MiB a second.
const COST_PER_KIB: Duration = Duration::from_micros(15);
/// The most bytes of attached messages for one lane: twice what an honest replica attaches.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// The queueing delay above which a checkpoint is late.
const LATE_MS: i64 = 400;
/// How many late checkpoints in a row show that the link is congested.
const LATE_IN_A_ROW: u32 = 4;
/// How long the reader subscribes without messages after congestion.
const CONGESTION_PAUSE: Duration = Duration::from_secs(30);

pub fn checkpoints(
    replicas: Arc<Replicas>,
    forks: Arc<ForkWatch>,
    with_messages: bool,
) -> BoxStream<'static, CheckpointUpdate> {
    follow(
        replicas.clone(),
        Checkpoints {
            replicas,
            with_messages,
            forks,
            last: None,
            queueing: with_messages.then(QueueingDelay::new),
        },
    )
}

struct Checkpoints {
    replicas: Arc<Replicas>,
    with_messages: bool,
    forks: Arc<ForkWatch>,
    last: Option<VerifiedHeader>,
    /// The congestion detector, unless the reader never wants messages.
    queueing: Option<QueueingDelay>,
}

/// Estimates queueing delay as LEDBAT does (RFC 6817): a checkpoint's one-way delay, less the
/// smallest delay seen. The source's clock therefore need not agree with ours.
struct QueueingDelay {
    since: Instant,
    least_delay_ms: i64,
    late_in_a_row: u32,
}

impl QueueingDelay {
    fn new() -> Self {
        Self { since: Instant::now(), least_delay_ms: i64::MAX, late_in_a_row: 0 }
    }

    fn on_checkpoint(&mut self, time_ms: u64) {
        let delay_ms = (self.since.elapsed().as_millis() as i64).saturating_sub_unsigned(time_ms);
        self.least_delay_ms = self.least_delay_ms.min(delay_ms);
        let is_late = delay_ms.saturating_sub(self.least_delay_ms) > LATE_MS;
        self.late_in_a_row = if is_late { self.late_in_a_row.saturating_add(1) } else { 0 };
    }
}

impl Feed for Checkpoints {
    type Raw = pb::CheckpointUpdate;
    type Item = CheckpointUpdate;

    fn open(&mut self, _: usize, stub: Stub) -> Opening<pb::CheckpointUpdate> {
        let request = pb::CheckpointsRequest { with_messages: self.with_messages };
        let lanes = if self.with_messages { self.replicas.ledger_count() } else { 0 };
        let largest = self.replicas.largest_checkpoint_reply() + lanes * MAX_BATCH_BYTES;
        let stub = stub.max_decoding_message_size(largest);
        Box::pin(async move { stub.relay().checkpoints(request).await })
    }

    fn position(raw: &pb::CheckpointUpdate) -> Result<Position, ReplicaError> {
        Ok((Era(raw.era), Height(raw.height)))
    }

    fn cost(&self, raw: &pb::CheckpointUpdate) -> Duration {
        let parts = raw.batches.iter().chain(&raw.consistency_proofs).chain([&raw.finality]);
        let kib: usize = parts.map(|part| 1 + part.len() / 1024).sum();
        (self.replicas.checkpoint_interval / 2).min(MAX_COST_PER_CHECKPOINT)
            + COST_PER_KIB * kib as u32
    }

    fn verify(
        &mut self,
        _: usize,
        raw: pb::CheckpointUpdate,
    ) -> Result<CheckpointUpdate, ReplicaError> {
        let finality = SignedHeader::from_bytes(raw.finality.clone())?;
        let header = &finality.header;
        ReplicaError::unless(
            header.position() == Self::position(&raw)?,
            "an era or height that is not the header's",
        )?;
        ReplicaError::unless(header.is_checkpoint, "a header that is no checkpoint")?;
        ReplicaError::unless(
            raw.batches.len() <= header.outbound.len(),
            "more batches than lanes",
        )?;
        let finality = self.replicas.verify(&finality)?;
        let header = finality.header();
        let last = self.last.as_ref().map(VerifiedHeader::header);
        let previous = last.filter(|last| raw.previous == Some(last.height.0));
        let consistency_proofs =
            previous.and_then(|previous| consistency_proofs(&raw, previous, header));
        let batch = |bytes| {
            let batch = BatchWithProof::from_bytes(bytes)?;
            batch.verify_under(&header.checkpoint())?;
            Ok::<_, ReplicaError>(batch)
        };
        let batches = raw.batches.into_iter().map(batch).collect::<Result<_, _>>()?;
        self.queueing.iter_mut().for_each(|it| it.on_checkpoint(header.time_ms));
        self.forks.on_checkpoint(&finality);
        self.last = Some(finality.clone());
        Ok(CheckpointUpdate { finality, consistency_proofs, batches })
    }

    fn compare(&mut self, raw: pb::CheckpointUpdate) -> Result<(), ReplicaError> {
        self.forks.on_copy(&self.replicas, Self::position(&raw)?, raw.finality)
    }

    fn has_changed(&mut self) -> bool {
        let Some(queueing) = &mut self.queueing else { return false };
        let has_changed = match self.with_messages {
            true => queueing.late_in_a_row >= LATE_IN_A_ROW,
            false => queueing.since.elapsed() >= CONGESTION_PAUSE,
        };
        if has_changed {
            (self.with_messages, *queueing) = (!self.with_messages, QueueingDelay::new());
        }
        has_changed
    }
}

/// Verifies the attached consistency proofs. A failure is not blamed on the replica: on a forked
/// ledger honest proofs fail too, and the reader must still see that header.
fn consistency_proofs(
    raw: &pb::CheckpointUpdate,
    old: &Header,
    new: &Header,
) -> Option<Vec<ConsistencyProof>> {
    let proof = |(destination, new)| {
        let proof =
            ConsistencyProof::from_bytes(raw.consistency_proofs.get::<usize>(destination)?.clone())
                .ok()?;
        proof.verify(old.outbound.get(destination)?, new).is_ok().then_some(proof)
    };
    new.outbound.iter().enumerate().map(proof).collect()
}
