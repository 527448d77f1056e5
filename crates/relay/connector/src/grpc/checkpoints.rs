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
    BatchWithProof, ConsistencyProof, Decode, Era, Header, Height, LedgerId, SignedHeader,
    VerifiedHeader,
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
/// From this many lanes with messages, a lone replica's late checkpoint does not count as congestion.
const MANY_LANES: usize = 8;
/// How long the reader subscribes without messages after congestion.
const CONGESTION_PAUSE: Duration = Duration::from_secs(30);

pub fn checkpoints(
    replicas: Arc<Replicas>,
    forks: Arc<ForkWatch>,
    with_messages: bool,
    destinations: &[LedgerId],
) -> BoxStream<'static, CheckpointUpdate> {
    follow(
        replicas.clone(),
        Checkpoints {
            replicas,
            with_messages,
            destinations: destinations.iter().map(|it| it.0.into()).collect(),
            forks,
            last: None,
            queueing: with_messages.then(QueueingDelay::new),
        },
    )
}

struct Checkpoints {
    replicas: Arc<Replicas>,
    with_messages: bool,
    destinations: Vec<u32>,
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

    /// Takes a checkpoint's time. Its lateness counts only if its messages `may_be_cause` of that.
    fn on_checkpoint(&mut self, time_ms: u64, may_be_cause: bool) {
        let delay_ms = (self.since.elapsed().as_millis() as i64).saturating_sub_unsigned(time_ms);
        self.least_delay_ms = self.least_delay_ms.min(delay_ms);
        let is_late = delay_ms.saturating_sub(self.least_delay_ms) > LATE_MS;
        self.late_in_a_row =
            if is_late { self.late_in_a_row.saturating_add(may_be_cause.into()) } else { 0 };
    }
}

impl Feed for Checkpoints {
    type Raw = pb::CheckpointUpdate;
    type Item = CheckpointUpdate;

    fn open(&mut self, _: usize, stub: Stub) -> Opening<pb::CheckpointUpdate> {
        let request = pb::CheckpointsRequest {
            with_messages: self.with_messages,
            destinations: self.destinations.clone(),
            ..Default::default()
        };
        let lanes = if self.with_messages { self.replicas.ledger_count() } else { 0 };
        let largest = self.replicas.largest_checkpoint_reply() + lanes * MAX_BATCH_BYTES;
        let stub = stub.max_decoding_message_size(largest);
        Box::pin(async move { stub.relay().checkpoints(request).await })
    }

    fn position(raw: &pb::CheckpointUpdate) -> Result<Position, ReplicaError> {
        Ok((Era(raw.era), Height(raw.height)))
    }

    fn cost(&self, raw: &pb::CheckpointUpdate) -> Duration {
        cost(&self.replicas, raw)
    }

    fn verify(
        &mut self,
        _: usize,
        raw: pb::CheckpointUpdate,
    ) -> Result<CheckpointUpdate, ReplicaError> {
        let finality = verify_header(&self.replicas, &raw)?;
        let header = finality.header();
        let last = self.last.as_ref().map(VerifiedHeader::header);
        let previous = last.filter(|last| raw.previous == Some(last.height.0));
        let consistency_proofs = previous.and_then(|previous| match self.destinations.is_empty() {
            true => consistency_proofs(&raw, previous, header),
            false => trail_proof(&raw, previous, header).map(|proof| vec![proof]),
        });
        let reads_may_help = reads_may_help(self.replicas.len(), &raw);
        let batch = |bytes| {
            let batch = BatchWithProof::from_bytes(bytes)?;
            batch.verify_under(finality.checkpoint())?;
            Ok::<_, ReplicaError>(batch)
        };
        let batches = raw.batches.into_iter().map(batch).collect::<Result<Vec<_>, _>>()?;
        if let Some(queueing) = &mut self.queueing {
            queueing.on_checkpoint(header.time_ms, reads_may_help);
        }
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

/// Whether a reader that gets `raw` late would gain by reading its messages instead. Reads take more time
/// from a reader that is late for the lack of it, so they must save many of the stream's bytes. A lone
/// replica sends each message once, so reading many lanes from it saves none.
fn reads_may_help(replicas: usize, raw: &pb::CheckpointUpdate) -> bool {
    let attached: usize = raw.batches.iter().map(|it| it.len()).sum();
    attached > raw.finality.len() && (replicas > 1 || raw.batches.len() < MANY_LANES)
}

/// The cost of an update against its replica's rate limit.
pub(super) fn cost(replicas: &Replicas, raw: &pb::CheckpointUpdate) -> Duration {
    let parts = raw.batches.iter().chain(&raw.consistency_proofs).chain(&raw.frontiers);
    let parts = parts.chain([&raw.finality, &raw.delta, &raw.appended]);
    let kib: usize = parts.map(|part| 1 + part.len() / 1024).sum();
    (replicas.checkpoint_interval / 2).min(MAX_COST_PER_CHECKPOINT) + COST_PER_KIB * kib as u32
}

/// Verifies an update's header.
pub(super) fn verify_header(
    replicas: &Replicas,
    raw: &pb::CheckpointUpdate,
) -> Result<VerifiedHeader, ReplicaError> {
    let finality = SignedHeader::from_bytes(raw.finality.clone())?;
    let header = &finality.header;
    ReplicaError::unless(
        header.position() == Checkpoints::position(raw)?,
        "an era or height that is not the header's",
    )?;
    ReplicaError::unless(header.is_checkpoint, "a header that is no checkpoint")?;
    ReplicaError::unless(raw.batches.len() <= header.outbound.len(), "more batches than lanes")?;
    replicas.verify(&finality)
}

/// Verifies the attached consistency proofs. A failure is not blamed on the replica: on a forked
/// ledger honest proofs fail too, and the reader must still see that header.
pub(super) fn consistency_proofs(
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

/// Like [`consistency_proofs`], for an update that has only the proof of the trail.
fn trail_proof(raw: &pb::CheckpointUpdate, old: &Header, new: &Header) -> Option<ConsistencyProof> {
    let proof = ConsistencyProof::from_bytes(raw.consistency_proofs.first()?.clone()).ok()?;
    proof.verify(&old.lane_head(new.ledger), &new.lane_head(new.ledger)).is_ok().then_some(proof)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_checkpoints_show_congestion_only_if_messages_are_most_of_their_bytes() {
        let is_congested = |batch_bytes: usize| {
            let (finality, batches) = (vec![0; 9000].into(), vec![vec![0; batch_bytes].into(); 4]);
            let raw = pb::CheckpointUpdate { finality, batches, ..Default::default() };
            let mut queueing = QueueingDelay::new();
            for time_ms in [1 << 40, 0, 0, 0, 0] {
                queueing.on_checkpoint(time_ms, reads_may_help(1, &raw));
            }
            queueing.late_in_a_row >= LATE_IN_A_ROW
        };
        assert_eq!([500, 5000].map(is_congested), [false, true]);
    }
}
