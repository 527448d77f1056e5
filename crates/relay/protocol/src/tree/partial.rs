//! The part of a Merkle tree that a range proof reveals. It is enough to prove the root of any
//! prefix that ends within the range, which turns a forged delivery into evidence against its
//! signers.

use alloc::vec::Vec;
use core::ops::{Range, RangeInclusive};

use super::range::spans_after;
use super::{ConsistencyProof, MemoryTree, Nodes, RangeProof, TreeHead, node_hash};
use crate::Digest;

/// A Merkle tree that is known only through one verified range proof.
pub(crate) struct PartialTree {
    head: TreeHead,
    start: u64,
    /// The tree up to the end of the range, pruned before its start.
    known: MemoryTree,
    after: Vec<(Range<u64>, Digest)>,
}

impl PartialTree {
    /// What `proof` and its `leaves` show of `head`, if they verify.
    pub(crate) fn new(
        head: TreeHead,
        start: u64,
        leaves: &[Digest],
        proof: &RangeProof,
    ) -> Option<Self> {
        let end = start.checked_add(leaves.len() as u64)?;
        proof.verify(start..end, leaves.iter().copied(), &head).ok()?;
        let mut known = MemoryTree::resume(proof.frontier(start)?);
        leaves.iter().for_each(|leaf| known.append(*leaf));
        let after = spans_after(end, head.size).zip(proof.right.iter().copied()).collect();
        Some(Self { head, start, known, after })
    }

    /// The sizes of the prefixes that can be proved.
    pub(crate) fn sizes(&self) -> RangeInclusive<u64> {
        self.start..=self.known.size()
    }

    /// The root of the first `size` leaves, and the proof that they begin the tree.
    pub(crate) fn prefix(&self, size: u64) -> Option<(Digest, ConsistencyProof)> {
        let proof = ConsistencyProof::assemble(size, self.head.size, |leaves| self.root(leaves))?;
        Some((self.known.head_at(size)?.root, proof))
    }

    /// The proof of a part of the range.
    pub(crate) fn part(&self, part: Range<u64>) -> Option<RangeProof> {
        let left = RangeProof::build(&self.known, part.clone(), part.end)?.left;
        let right = spans_after(part.end, self.head.size).map(|leaves| self.root(leaves));
        Some(RangeProof { left, right: right.collect::<Option<_>>()? })
    }

    fn root(&self, leaves: Range<u64>) -> Option<Digest> {
        if leaves.start >= self.known.size() {
            return self.after.iter().find(|(span, _)| *span == leaves).map(|(_, root)| *root);
        }
        let len = leaves.end - leaves.start;
        if len.is_power_of_two() && leaves.end <= self.known.size() {
            return self.known.node(len.ilog2() as u8, leaves.start / len);
        }
        let middle = leaves.start + (1 << (len - 1).ilog2());
        Some(node_hash(&self.root(leaves.start..middle)?, &self.root(middle..leaves.end)?))
    }
}
