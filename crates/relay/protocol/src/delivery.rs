//! Deliveries: a batch of messages, one Merkle range proof and one certificate (protocol.md,
//! section 7).
//!
//! The proof and the certificate are verified separately, because many deliveries share a
//! certificate. The light client requires both.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use crate::tree::PartialTree;
use crate::{
    Certificate, Checkpoint, ConsistencyProof, Digest, Encode, Frontier, Lane, MessageBatch, Nodes,
    RangeProof, Sequence, TreeHead, VerifyError, canonical,
};

/// Consecutive messages, with a Merkle range proof of their position in a lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchWithProof {
    /// The messages.
    pub messages: MessageBatch,
    /// The range proof.
    pub proof: RangeProof,
}

canonical!(struct BatchWithProof { messages, proof });

impl BatchWithProof {
    /// Builds the proof of `messages` in the first `size` leaves of their lane's tree.
    pub fn build(nodes: &(impl Nodes + ?Sized), messages: MessageBatch, size: u64) -> Option<Self> {
        RangeProof::build(nodes, messages.first().0..messages.end().0, size)
            .map(|proof| Self { messages, proof })
    }

    /// Checks that the messages are in the lane whose head is `head`.
    pub fn verify(&self, head: &TreeHead) -> Result<(), VerifyError> {
        let numbers = self.messages.first().0..self.messages.end().0;
        self.proof.verify(numbers, self.messages.leaf_hashes(), head)
    }

    /// The head of the messages before these, with its consistency proof to `head`. `None` if the
    /// batch does not verify.
    pub fn prefix(&self, head: &TreeHead) -> Option<(TreeHead, ConsistencyProof)> {
        self.prefix_at(self.messages.first(), head)
    }

    fn prefix_at(&self, end: Sequence, head: &TreeHead) -> Option<(TreeHead, ConsistencyProof)> {
        let leaves = Vec::from_iter(self.messages.leaf_hashes());
        let partial = PartialTree::new(*head, self.messages.first().0, &leaves, &self.proof)?;
        partial.prefix(end.0).map(|(root, proof)| (TreeHead { size: end.0, root }, proof))
    }

    /// Checks that the messages are under their lane's root in `checkpoint`.
    pub fn verify_under(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        self.verify(self.head_in(checkpoint)?)
    }

    fn head_in<'a>(&self, checkpoint: &'a Checkpoint) -> Result<&'a TreeHead, VerifyError> {
        let lane = self.messages.lane();
        // Section 7: the batch is from the checkpoint's source, and the checkpoint has its lane.
        let head = checkpoint.lane(lane.destination).filter(|_| lane.source == checkpoint.source);
        head.ok_or(VerifyError::WrongLane { found: lane })
    }
}

/// An unverified proof that a source sent some messages.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The certificate of a checkpoint that covers the messages.
    pub certificate: Certificate,
    /// The messages and their proof.
    pub batch: BatchWithProof,
}

canonical!(struct Delivery { certificate, batch });

impl Delivery {
    /// The messages' lane.
    pub fn lane(&self) -> Lane {
        self.batch.messages.lane()
    }

    /// The messages' sequence numbers.
    pub fn range(&self) -> Range<Sequence> {
        self.batch.messages.range()
    }

    /// Whether the batch ends with the last message that the certificate covers.
    pub fn is_complete(&self) -> bool {
        let head = self.batch.head_in(&self.certificate.checkpoint);
        head.is_ok_and(|head| head.size == self.range().end.0)
    }

    /// A digest of everything but the message bodies. Once [`prove`](Self::prove) succeeds it
    /// determines the bodies too. An unproved delivery can have the same id as another.
    pub fn id(&self) -> Digest {
        let without_bodies = (&self.certificate, self.lane(), self.range(), &self.batch.proof);
        Digest::tagged("tidewater/delivery/1", &without_bodies.to_bytes())
    }

    /// Verifies the range proof against the certificate's checkpoint. This does not verify the
    /// certificate.
    pub fn prove(self) -> Result<ProvenDelivery, VerifyError> {
        let head = *self.batch.head_in(&self.certificate.checkpoint)?;
        // Section 7: the range proof is valid against that lane's head.
        let BatchWithProof { messages, proof } = &self.batch;
        let leaves = Vec::from_iter(messages.leaf_hashes());
        let numbers = messages.first().0..messages.end().0;
        let frontier = proof.walk(numbers, leaves.iter().copied(), &head)?;
        Ok(ProvenDelivery(Arc::new(ProvenParts { delivery: self, head, frontier, leaves })))
    }
}

/// A delivery whose range proof has been verified. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenDelivery(Arc<ProvenParts>);

#[derive(Debug, PartialEq, Eq)]
struct ProvenParts {
    delivery: Delivery,
    /// The lane's head in the checkpoint.
    head: TreeHead,
    /// The lane's frontier after the last message.
    frontier: Frontier,
    /// The messages' leaf hashes.
    leaves: Vec<Digest>,
}

impl ProvenDelivery {
    /// The delivery.
    pub fn delivery(&self) -> &Delivery {
        &self.0.delivery
    }

    /// The delivery's messages.
    pub fn messages(&self) -> &MessageBatch {
        &self.delivery().batch.messages
    }

    /// The checkpoint that covers the messages.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.delivery().certificate.checkpoint
    }

    /// The leaf hashes of `sequences`, if the batch has them all.
    pub fn leaves(&self, sequences: Range<Sequence>) -> Option<&[Digest]> {
        let index =
            |it: Sequence| usize::try_from(it.0.checked_sub(self.messages().first().0)?).ok();
        self.0.leaves.get(index(sequences.start)?..index(sequences.end)?)
    }

    /// The head of the lane's messages before `sequence`, which is within the batch or at its end.
    pub fn head_at(&self, sequence: Sequence) -> Option<TreeHead> {
        self.frontier_at(sequence).map(|frontier| frontier.head())
    }

    /// The frontier of those same messages.
    pub fn frontier_at(&self, sequence: Sequence) -> Option<Frontier> {
        let mut frontier = self.delivery().batch.proof.frontier(self.messages().first().0)?;
        let before = self.leaves(self.messages().first()..sequence)?;
        before.iter().for_each(|leaf| frontier.append(*leaf));
        Some(frontier)
    }

    /// The head of the messages before `end`, with its consistency proof to the checkpoint's lane.
    /// No message is hashed if `end` is the end of the batch.
    pub(crate) fn prefix(&self, end: Sequence) -> Option<(TreeHead, ConsistencyProof)> {
        let ProvenParts { delivery, head, frontier, .. } = &*self.0;
        let BatchWithProof { messages, proof } = &delivery.batch;
        if end == messages.end() {
            return Some((frontier.head(), frontier.consistency(&proof.right, head.size)?));
        }
        delivery.batch.prefix_at(end, head)
    }
}
