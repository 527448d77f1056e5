//! Merkle inclusion proofs of single messages, derived from the range proof of a batch.
//! With these a destination, which does not hold the lane's tree, can show what it applied.

use alloc::vec::Vec;

use crate::{Excerpt, Malformed, Message, MessageId, Run, Sequence, TreeHead, tree::Revealed};

/// A verified batch of messages, with the part of the lane's tree that its proof reveals.
pub struct InclusionProver {
    run: Run,
    tree: Revealed,
}

impl InclusionProver {
    /// Hashes the batch once. `None` if it is not in the lane whose head is `head`.
    pub fn new(batch: &Excerpt, head: TreeHead) -> Option<Self> {
        let leaves = Vec::from_iter(batch.run.leaf_hashes());
        let tree = Revealed::new(head, batch.run.first().0, &leaves, &batch.proof)?;
        Some(Self { run: batch.run.clone(), tree })
    }

    /// One message of the batch, with its proof under the same head.
    pub fn prove(&self, sequence: Sequence) -> Option<Excerpt> {
        let rest = self.run.range().contains(&sequence).then(|| self.run.skip_to(sequence))?;
        Some(Excerpt { run: rest.split_at(sequence.next()).0, proof: self.tree.leaf(sequence.0)? })
    }
}

impl Excerpt {
    /// The excerpt's message, if it holds exactly one. This verifies nothing.
    pub fn only_message(&self) -> Result<Message, Malformed> {
        let only = self.run.iter().next().filter(|_| self.run.len() == 1);
        let (sequence, body) = only.ok_or(Malformed::Invalid("number of messages"))?;
        let id = MessageId { lane: self.run.lane(), sequence };
        Ok(Message { id, body: self.run.packed().slice_ref(body) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lane, LedgerId, MemoryTree, RunBuilder};

    #[test]
    fn every_message_of_every_batch_gets_the_proof_that_the_whole_tree_gives() {
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let run = |start: u64, end: u64| {
            let mut run = RunBuilder::new(lane, Sequence(start));
            (start..end).for_each(|number| _ = run.push(&number.to_be_bytes()));
            run.finish()
        };
        for size in 1..20 {
            let tree: MemoryTree = run(0, size).leaf_hashes().collect();
            let excerpt = |start, end| Excerpt::build(&tree, run(start, end), size).unwrap();
            for (start, end) in (0..size).flat_map(|a| (a + 1..=size).map(move |b| (a, b))) {
                let head = tree.head_at(size).unwrap();
                let prover = InclusionProver::new(&excerpt(start, end), head).unwrap();
                for at in 0..size {
                    let expected = (start..end).contains(&at).then(|| excerpt(at, at + 1));
                    assert_eq!(prover.prove(Sequence(at)), expected);
                }
            }
        }
    }
}
