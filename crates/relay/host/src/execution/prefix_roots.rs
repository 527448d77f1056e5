//! The roots of a lane's prefixes that end within one delivery, which refusals carry.
//!
//! Nothing is hashed until a root is asked for, and then each message is hashed at most once.

use tidewater_protocol::{BatchWithProof, Digest, Frontier, MessageBatch, Sequence};

/// A cursor over a batch whose range proof has been verified.
pub(super) struct PrefixRoots<'a> {
    batch: &'a BatchWithProof,
    /// The tree of the messages that are hashed, and the messages after those.
    progress: Option<(Frontier, MessageBatch)>,
}

impl<'a> PrefixRoots<'a> {
    pub fn new(batch: &'a BatchWithProof) -> Self {
        Self { batch, progress: None }
    }

    /// The root of the lane up to and including `sequence`, which must rise with each call.
    pub fn through(&mut self, sequence: Sequence) -> Digest {
        let BatchWithProof { messages, proof } = self.batch;
        let (frontier, rest) = self.progress.get_or_insert_with(|| {
            (proof.frontier(messages.first().0).expect("the proof was verified"), messages.clone())
        });
        let (due, later) = rest.split_at(sequence.next());
        due.leaf_hashes().for_each(|leaf| frontier.append(leaf));
        *rest = later;
        frontier.head().root
    }
}
