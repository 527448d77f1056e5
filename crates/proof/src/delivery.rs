//! What a relayer carries: a run of messages, one range proof and one certificate.
//! The hashes and the signature are checked apart, since many deliveries share a certificate.
//! The light client insists on both.

use alloc::sync::Arc;
use core::ops::Range;

use crate::{
    Certificate, Checkpoint, Digest, Encode, Lane, Nodes, RangeProof, Refusal, Run, Sequence,
    TreeHead, canonical,
};

/// A run of messages and the proof of its place in a lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    /// The messages.
    pub run: Run,
    /// The subtrees around them.
    pub proof: RangeProof,
}

canonical!(struct Excerpt { run, proof });

impl Excerpt {
    /// Proves `run` in its lane's tree as it was at `size`.
    pub fn build(nodes: &(impl Nodes + ?Sized), run: Run, size: u64) -> Option<Self> {
        RangeProof::build(nodes, run.first().0..run.end().0, size).map(|proof| Self { run, proof })
    }

    /// Checks that the messages are in the lane whose head is `head`.
    pub fn verify(&self, head: &TreeHead) -> Result<(), Refusal> {
        self.proof.verify(self.run.first().0..self.run.end().0, self.run.leaf_hashes(), head)
    }

    /// Checks that the messages are in their lane as `checkpoint` has it.
    pub fn verify_under(&self, checkpoint: &Checkpoint) -> Result<(), Refusal> {
        let lane = self.run.lane();
        let head = checkpoint.lane(lane.destination).filter(|_| lane.source == checkpoint.source);
        self.verify(head.ok_or(Refusal::WrongLane { found: lane })?)
    }
}

/// A claim that a source sent some messages.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The committee's word on the lane.
    pub certificate: Certificate,
    /// The messages and their proof.
    pub excerpt: Excerpt,
}

canonical!(struct Delivery { certificate, excerpt });

impl Delivery {
    /// The messages' lane.
    pub fn lane(&self) -> Lane {
        self.excerpt.run.lane()
    }

    /// The messages' numbers.
    pub fn range(&self) -> Range<Sequence> {
        self.excerpt.run.range()
    }

    /// A digest of all but the bodies. Among deliveries that [prove](Self::prove) themselves it
    /// fixes the bodies too; a delivery that has not been proved can borrow another's id.
    pub fn id(&self) -> Digest {
        let outline = (&self.certificate, self.lane(), self.range(), &self.excerpt.proof);
        Digest::tagged("tidewater/delivery/1", &outline.to_bytes())
    }

    /// Checks that the messages are under the certificate's checkpoint, but not its signature.
    pub fn prove(self) -> Result<Proven, Refusal> {
        self.excerpt.verify_under(&self.certificate.checkpoint)?;
        Ok(Proven(Arc::new(self)))
    }
}

/// A delivery whose messages are known to be under its checkpoint. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven(Arc<Delivery>);

impl Proven {
    /// The delivery.
    pub fn delivery(&self) -> &Delivery {
        &self.0
    }

    /// Its messages.
    pub fn run(&self) -> &Run {
        &self.0.excerpt.run
    }

    /// The checkpoint that they are under.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.0.certificate.checkpoint
    }
}
