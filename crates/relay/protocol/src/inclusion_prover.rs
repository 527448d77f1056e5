//! Merkle inclusion proofs of a batch's parts, derived from the range proof of the whole batch.
//! With these a destination, which does not hold the lane's tree, can show what it applied.

use core::ops::Range;

use crate::{
    BatchWithProof, DecodeError, Message, MessageBatch, MessageId, Sequence, TreeHead,
    delivery::part_of, tree::PartialTree,
};

/// A verified batch of messages, with the part of the lane's tree that its proof reveals.
pub struct InclusionProver {
    messages: MessageBatch,
    tree: PartialTree,
}

impl InclusionProver {
    /// Hashes the batch once. `None` if it is not in the lane whose head is `head`.
    pub fn new(batch: &BatchWithProof, head: TreeHead) -> Option<Self> {
        Some(Self { messages: batch.messages.clone(), tree: batch.tree(&head).ok()? })
    }

    /// One message of the batch, with its proof under the same head.
    pub fn prove(&self, sequence: Sequence) -> Option<BatchWithProof> {
        self.messages
            .range()
            .contains(&sequence)
            .then(|| self.prove_part(sequence..sequence.next()))?
    }

    /// Consecutive messages of the batch, with their proof under the same head.
    pub fn prove_part(&self, part: Range<Sequence>) -> Option<BatchWithProof> {
        part_of(&self.messages, &self.tree, part)
    }
}

impl BatchWithProof {
    /// The batch's message, if it holds exactly one. This verifies nothing.
    pub fn only_message(&self) -> Result<Message, DecodeError> {
        let only = self.messages.iter().next().filter(|_| self.messages.len() == 1);
        let (sequence, body) = only.ok_or(DecodeError::Invalid("number of messages"))?;
        let id = MessageId { lane: self.messages.lane(), sequence };
        Ok(Message { id, body: self.messages.packed().slice_ref(body) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lane, LedgerId, MemoryTree, MessageBatchBuilder};

    #[test]
    fn every_part_of_every_batch_gets_the_proof_that_the_whole_tree_gives() {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let messages = |start: u64, end: u64| {
            let mut messages = MessageBatchBuilder::new(lane, Sequence(start));
            (start..end).for_each(|number| _ = messages.push(&number.to_be_bytes()));
            messages.finish()
        };
        for size in 1..20 {
            let tree: MemoryTree = messages(0, size).leaf_hashes().collect();
            let batch =
                |start, end| BatchWithProof::build(&tree, messages(start, end), size).unwrap();
            for (start, end) in (0..size).flat_map(|a| (a + 1..=size).map(move |b| (a, b))) {
                let head = tree.head_at(size).unwrap();
                let prover = InclusionProver::new(&batch(start, end), head).unwrap();
                for at in 0..size {
                    let expected = (start..end).contains(&at).then(|| batch(at, at + 1));
                    assert_eq!(prover.prove(Sequence(at)), expected);
                    for to in 0..=size {
                        let expected = (start <= at && at < to && to <= end).then(|| batch(at, to));
                        assert_eq!(prover.prove_part(Sequence(at)..Sequence(to)), expected);
                    }
                }
            }
        }
    }
}
