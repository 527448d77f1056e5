//! A ledger's checkpoints at rising heights. Finality, growth and excerpts are all verified, so a
//! replica that is first with a true header cannot slip in false attachments. It can withhold them.

use std::sync::Arc;

use futures::stream::BoxStream;
use tidewater_proof::{ConsistencyProof, Decode, Excerpt, Final, Finality, Header, Height};
use tidewater_wire::{Finalized, pb};

use crate::{
    follow::{Feed, Opening, follow},
    miss::Miss,
    replicas::{Replicas, Stub},
};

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

    fn open(&mut self, _: usize, mut stub: Stub) -> Opening<pb::FinalCheckpoint> {
        let request = pb::CheckpointsRequest { with_excerpts: self.with_excerpts };
        Box::pin(async move { stub.checkpoints(request).await })
    }

    fn height(raw: &pb::FinalCheckpoint) -> Result<Height, Miss> {
        Ok(Height(raw.height))
    }

    fn verify(&mut self, _: usize, raw: pb::FinalCheckpoint) -> Result<Finalized, Miss> {
        let finality = Finality::from_bytes(raw.finality.clone())?;
        let header = &finality.header;
        Miss::unless(header.height.0 == raw.height, "a height that is not the header's")?;
        Miss::unless(header.is_checkpoint, "a header that is no checkpoint")?;
        let last = self.last.as_ref().map(Final::header);
        let previous = last.filter(|last| raw.previous == Some(last.height.0));
        let growth = previous.and_then(|previous| growth(&raw, previous, header));
        let excerpt = |bytes| {
            let excerpt = Excerpt::from_bytes(bytes)?;
            excerpt.verify_under(&header.checkpoint())?;
            Ok::<_, Miss>(excerpt)
        };
        let excerpts = raw.excerpts.into_iter().map(excerpt).collect::<Result<_, _>>()?;
        let finality = self.replicas.verify(&finality)?;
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
