//! A ledger's checkpoints at rising heights. Finality, growth and excerpts are all verified, so a
//! replica that is first with a true header cannot slip in false attachments. It can withhold them.
//!
//! Each replica's stream has a rate limit, so a captured ledger takes a bounded share of its reader's
//! time and of a validator's votes. A stream that exceeds it is opened anew, at the newest checkpoint.
//!
//! Every reader gets the excerpts from f + 1 replicas. On a link that is too narrow for that they only
//! fall behind, so the reader does without them for a while, and relayers read what they need once.

use std::{sync::Arc, time::Duration};

use crate::{
    CheckpointUpdate, pb,
    replicas::{Feed, Opening, Position, ReplicaError, Replicas, Stub, follow},
};
use futures::stream::BoxStream;
use tidewater_protocol::{
    BatchWithProof, ConsistencyProof, Decode, Era, Header, Height, SignedHeader, VerifiedHeader,
};
use tokio::time::Instant;

/// A replica may send at least 25 checkpoints a second, and twice as many as a ledger cuts.
const MAX_COST_PER_CHECKPOINT: Duration = Duration::from_millis(40);
/// Or 64 MiB of messages a second.
const COST_PER_KIB: Duration = Duration::from_micros(15);
/// Twice as much as a replica attaches to a checkpoint for one lane.
const LARGEST_EXCERPT: usize = 1 << 20;
/// A checkpoint is late if it spent so long in queues.
const LATE_MS: i64 = 400;
/// A link is too narrow for excerpts if so many in a row are late.
const LATE_IN_A_ROW: u32 = 4;
/// How long the reader then does without them.
const WITHOUT_EXCERPTS: Duration = Duration::from_secs(30);

pub fn checkpoints(
    replicas: Arc<Replicas>,
    with_excerpts: bool,
) -> BoxStream<'static, CheckpointUpdate> {
    follow(
        replicas.clone(),
        Checkpoints {
            replicas,
            with_excerpts,
            last: None,
            queueing: with_excerpts.then(Queueing::new),
        },
    )
}

struct Checkpoints {
    replicas: Arc<Replicas>,
    with_excerpts: bool,
    last: Option<VerifiedHeader>,
    /// `None` for a reader that never wants excerpts.
    queueing: Option<Queueing>,
}

/// Measures the time that checkpoints spend in queues as LEDBAT does (RFC 6817): by how much their
/// delay exceeds the least that was seen. So the source's clock need not agree with ours.
struct Queueing {
    since: Instant,
    least_delay_ms: i64,
    late_in_a_row: u32,
}

impl Queueing {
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
        let request = pb::CheckpointsRequest { with_excerpts: self.with_excerpts };
        let lanes = if self.with_excerpts { self.replicas.genesis.ledgers.len() } else { 0 };
        let largest = self.replicas.largest_checkpoint_reply() + lanes * LARGEST_EXCERPT;
        let stub = stub.max_decoding_message_size(largest);
        Box::pin(async move { stub.relay().checkpoints(request).await })
    }

    fn position(raw: &pb::CheckpointUpdate) -> Result<Position, ReplicaError> {
        Ok((Era(raw.era), Height(raw.height)))
    }

    fn cost(&self, raw: &pb::CheckpointUpdate) -> Duration {
        let parts = raw.excerpts.iter().chain(&raw.growth).chain([&raw.finality]);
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
            raw.excerpts.len() <= header.outbound.len(),
            "more excerpts than lanes",
        )?;
        let finality = self.replicas.verify(&finality)?;
        let header = finality.header();
        let last = self.last.as_ref().map(VerifiedHeader::header);
        let previous = last.filter(|last| raw.previous == Some(last.height.0));
        let growth = previous.and_then(|previous| growth(&raw, previous, header));
        let excerpt = |bytes| {
            let excerpt = BatchWithProof::from_bytes(bytes)?;
            excerpt.verify_under(&header.checkpoint())?;
            Ok::<_, ReplicaError>(excerpt)
        };
        let excerpts = raw.excerpts.into_iter().map(excerpt).collect::<Result<_, _>>()?;
        self.queueing.iter_mut().for_each(|it| it.on_checkpoint(header.time_ms));
        self.last = Some(finality.clone());
        Ok(CheckpointUpdate { finality, growth, excerpts })
    }

    fn has_changed(&mut self) -> bool {
        let Some(queueing) = &mut self.queueing else { return false };
        let has_changed = match self.with_excerpts {
            true => queueing.late_in_a_row >= LATE_IN_A_ROW,
            false => queueing.since.elapsed() >= WITHOUT_EXCERPTS,
        };
        if has_changed {
            (self.with_excerpts, *queueing) = (!self.with_excerpts, Queueing::new());
        }
        has_changed
    }
}

/// A failure here is not held against the replica: on a forked ledger the true proofs fail too, and
/// the reader needs to see that header.
fn growth(raw: &pb::CheckpointUpdate, old: &Header, new: &Header) -> Option<Vec<ConsistencyProof>> {
    let proof = |(destination, new)| {
        let proof =
            ConsistencyProof::from_bytes(raw.growth.get::<usize>(destination)?.clone()).ok()?;
        proof.verify(old.outbound.get(destination)?, new).is_ok().then_some(proof)
    };
    new.outbound.iter().enumerate().map(proof).collect()
}
