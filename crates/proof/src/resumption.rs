//! Where a lane resumes when its destination adopts a recovery (protocol.md, section 7).
//!
//! The cursor falls freely to the size of the source's lane, since higher numbers were never sent.
//! It falls further only over leaves that are proved to be those that were applied, and a message
//! with such a leaf is not applied again. So no governors can have a true message applied twice.

use alloc::vec::Vec;
use core::ops::Range;

use crate::{ConsistencyProof, Digest, Nodes, RangeProof, Refusal, Sequence, TreeHead, canonical};

/// The most numbers that one adoption may open again. Their leaves must fit in a block.
pub const MAX_REOPENED: usize = 50_000;

/// A new position for a lane's cursor, with its proofs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Resumption {
    /// The tree of the source's messages before the new cursor.
    pub from: TreeHead,
    /// The proof that `from` begins the lane in the recovery's header.
    pub proof: ConsistencyProof,
    /// The leaves that were applied from the new cursor on, as far as the source's lane goes.
    pub reopened: Vec<Digest>,
    /// The proof of those leaves in the tree of what was applied. Empty if there are none.
    pub reopened_proof: RangeProof,
}

canonical!(struct Resumption { from, proof, reopened <= MAX_REOPENED, reopened_proof });

impl Resumption {
    /// Resumes after `from`, which `proof` shows to begin the source's lane, and reopens nothing.
    pub fn at(from: TreeHead, proof: ConsistencyProof) -> Self {
        Self { from, proof, ..Self::default() }
    }

    /// Lists the leaves from the new cursor on. `applied` is the destination's tree of `cursor`
    /// leaves, and `sent` the size of the source's lane. `None` if a node is not held.
    pub fn reopening(self, applied: &impl Nodes, cursor: u64, sent: u64) -> Option<Self> {
        let numbers = self.from.size..cursor.min(sent);
        if numbers.is_empty() {
            return Some(self);
        }
        let reopened =
            numbers.clone().map(|index| applied.node(0, index)).collect::<Option<_>>()?;
        Some(Self {
            reopened,
            reopened_proof: RangeProof::build(applied, numbers, cursor)?,
            ..self
        })
    }

    /// Checks it against the trees that were `applied` and `sent`. Returns the reopened numbers.
    pub(crate) fn verify(
        &self,
        applied: &TreeHead,
        sent: &TreeHead,
    ) -> Result<Range<Sequence>, Refusal> {
        // The lane goes on from a beginning of the true one, so that a later adoption cannot pass
        // off a true message as one that was never applied.
        self.proof.verify(&self.from, sent)?;
        // The cursor never moves forward, and every number that was both sent and applied is listed.
        let numbers = self.from.size..applied.size.min(sent.size);
        if numbers.end.checked_sub(numbers.start) != Some(self.reopened.len() as u64) {
            return Err(Refusal::CannotReopen { cursor: Sequence(applied.size) });
        }
        // The listed leaves are those that were applied.
        if !numbers.is_empty() {
            self.reopened_proof.verify(numbers.clone(), self.reopened.iter().copied(), applied)?;
        } else if self.reopened_proof != RangeProof::default() {
            return Err(Refusal::ProofShape);
        }
        Ok(Sequence(numbers.start)..Sequence(numbers.end))
    }
}
