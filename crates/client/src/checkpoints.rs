//! A ledger's checkpoints at rising heights. Finality, growth and excerpts are all verified, so a
//! replica that is first with a true header cannot slip in false attachments. It can withhold them.
//!
//! Each replica's stream has a rate limit, so a captured ledger takes a bounded share of its reader's
//! time and of a validator's votes. A stream that exceeds it is opened anew, at the newest checkpoint.

use std::{sync::Arc, time::Duration};

use futures::stream::BoxStream;
use tidewater_proof::{ConsistencyProof, Decode, Era, Excerpt, Final, Finality, Header, Height};
use tidewater_wire::{Finalized, pb};

use crate::{
    follow::{Feed, Opening, Position, follow},
    miss::Miss,
    replicas::{Replicas, Stub},
};

/// A replica may send at least 25 checkpoints a second, and twice as many as a ledger cuts.
const MAX_COST_PER_CHECKPOINT: Duration = Duration::from_millis(40);
/// Or 64 MiB of messages a second.
const COST_PER_KIB: Duration = Duration::from_micros(15);
/// Twice as much as a replica attaches to a checkpoint for one lane.
const LARGEST_EXCERPT: usize = 1 << 20;

pub fn checkpoints(replicas: Arc<Replicas>, with_excerpts: bool) -> BoxStream<'static, Finalized> {
    follow(replicas.clone(), Checkpoints { replicas, with_excerpts, last: None })
}

struct Checkpoints {
    replicas: Arc<Replicas>,
    with_excerpts: bool,
    last: Option<Final>,
}

impl Feed for Checkpoints {
    type Raw = pb::FinalCheckpoint;
    type Item = Finalized;

    fn open(&mut self, _: usize, stub: Stub) -> Opening<pb::FinalCheckpoint> {
        let request = pb::CheckpointsRequest { with_excerpts: self.with_excerpts };
        let lanes = if self.with_excerpts { self.replicas.genesis.ledgers.len() } else { 0 };
        let largest = self.replicas.largest_checkpoint_reply() + lanes * LARGEST_EXCERPT;
        let mut stub = stub.max_decoding_message_size(largest);
        Box::pin(async move { stub.checkpoints(request).await })
    }

    fn position(raw: &pb::FinalCheckpoint) -> Result<Position, Miss> {
        Ok((Era(raw.era), Height(raw.height)))
    }

    fn cost(&self, raw: &pb::FinalCheckpoint) -> Duration {
        let parts = raw.excerpts.iter().chain(&raw.growth).chain([&raw.finality]);
        let kib: usize = parts.map(|part| 1 + part.len() / 1024).sum();
        (self.replicas.checkpoint_interval / 2).min(MAX_COST_PER_CHECKPOINT)
            + COST_PER_KIB * kib as u32
    }

    fn verify(&mut self, _: usize, raw: pb::FinalCheckpoint) -> Result<Finalized, Miss> {
        let finality = Finality::from_bytes(raw.finality.clone())?;
        let header = &finality.header;
        Miss::unless(
            header.position() == Self::position(&raw)?,
            "an era or height that is not the header's",
        )?;
        Miss::unless(header.is_checkpoint, "a header that is no checkpoint")?;
        Miss::unless(raw.excerpts.len() <= header.outbound.len(), "more excerpts than lanes")?;
        let finality = self.replicas.verify(&finality)?;
        let header = finality.header();
        let last = self.last.as_ref().map(Final::header);
        let previous = last.filter(|last| raw.previous == Some(last.height.0));
        let growth = previous.and_then(|previous| growth(&raw, previous, header));
        let excerpt = |bytes| {
            let excerpt = Excerpt::from_bytes(bytes)?;
            excerpt.verify_under(&header.checkpoint())?;
            Ok::<_, Miss>(excerpt)
        };
        let excerpts = raw.excerpts.into_iter().map(excerpt).collect::<Result<_, _>>()?;
        self.last = Some(finality.clone());
        Ok(Finalized { finality, growth, excerpts })
    }
}

/// A failure here is not held against the replica: on a forked ledger the true proofs fail too, and
/// the reader needs to see that header.
fn growth(raw: &pb::FinalCheckpoint, old: &Header, new: &Header) -> Option<Vec<ConsistencyProof>> {
    let proof = |(destination, new)| {
        let proof =
            ConsistencyProof::from_bytes(raw.growth.get::<usize>(destination)?.clone()).ok()?;
        proof.verify(old.outbound.get(destination)?, new).is_ok().then_some(proof)
    };
    new.outbound.iter().enumerate().map(proof).collect()
}
