//! The part of a Merkle tree that a range proof reveals. It is enough to prove any part of the range,
//! and the root of any prefix that ends within it, without hashing a message again.

use alloc::vec::Vec;
use core::ops::{Range, RangeInclusive};

use super::frontier::GROUP_LEVEL;
use super::range::spans_after;
use super::{ConsistencyProof, Frontier, Nodes, RangeProof, TreeHead, node_hash};
use crate::{Digest, VerifyError};

/// A Merkle tree that is known only through one verified range proof.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct PartialTree {
    head: TreeHead,
    /// The frontier at the start of the range.
    before: Frontier,
    leaves: Vec<Digest>,
    /// The nodes from [`GROUP_LEVEL`] up that the leaves complete, sorted by their end and their
    /// level. A lower node is computed when it is needed.
    upper: Vec<((u64, u8), Digest)>,
    /// The subtrees after the range, nearest first.
    after: Vec<Digest>,
}

impl PartialTree {
    /// What `proof` and its `leaves` show of `head`, if they verify.
    pub(crate) fn new(
        head: TreeHead,
        range: Range<u64>,
        leaves: Vec<Digest>,
        proof: &RangeProof,
    ) -> Result<Self, VerifyError> {
        let before = proof.frontier_before(&range, &head)?;
        let mut upper = Vec::with_capacity(leaves.len() >> (GROUP_LEVEL - 1));
        let keep = |level, index: u64, node| upper.push((((index + 1) << level, level), node));
        proof.walk(range, &leaves, &head, keep)?;
        Ok(Self { head, before, leaves, upper, after: proof.right.clone() })
    }

    /// Like [`Self::new`], for the leaves that this tree has in `part`. The head may be another.
    pub(crate) fn with_same_leaves(
        &self,
        head: TreeHead,
        part: Range<u64>,
        proof: &RangeProof,
    ) -> Option<Self> {
        let (leaves, before) = (self.leaves(part.clone())?, self.frontier_at(part.start)?);
        // Section 2: the same frontier and the same leaves give the same nodes, which must lead to the root.
        let is_valid = proof.frontier_before(&part, &head).ok()? == before
            && self.frontier_at(part.end)?.grows_into(&proof.right, &head);
        let upper = self.upper.iter().filter(|((end, _), _)| part.contains(&(end - 1)));
        is_valid.then(|| Self {
            head,
            before,
            leaves: leaves.to_vec(),
            upper: upper.copied().collect(),
            after: proof.right.clone(),
        })
    }

    /// The sizes of the prefixes that can be proved.
    pub(crate) fn sizes(&self) -> RangeInclusive<u64> {
        self.before.size()..=self.end()
    }

    /// The hashes of some leaves of the range.
    pub(crate) fn leaves(&self, part: Range<u64>) -> Option<&[Digest]> {
        let index = |leaf: u64| usize::try_from(leaf.checked_sub(self.before.size())?).ok();
        self.leaves.get(index(part.start)?..index(part.end)?)
    }

    /// The frontier of the first `size` leaves.
    pub(crate) fn frontier_at(&self, size: u64) -> Option<Frontier> {
        self.sizes().contains(&size).then(|| Frontier::build(self, size))?
    }

    /// The root of the first `size` leaves, and the proof that they begin the tree.
    pub(crate) fn prefix(&self, size: u64) -> Option<(Digest, ConsistencyProof)> {
        let root = self.frontier_at(size)?.head().root;
        Some((root, ConsistencyProof::assemble(size, self.head.size, |leaves| self.root(leaves))?))
    }

    /// The proof of a part of the range.
    pub(crate) fn part(&self, part: Range<u64>) -> Option<RangeProof> {
        let left = RangeProof::build(self, part.clone(), part.end)?.left;
        let right = spans_after(part.end, self.head.size).map(|leaves| self.root(leaves));
        Some(RangeProof { left, right: right.collect::<Option<_>>()? })
    }

    fn end(&self) -> u64 {
        self.before.size() + self.leaves.len() as u64
    }

    fn root(&self, leaves: Range<u64>) -> Option<Digest> {
        if leaves.start >= self.end() {
            let position = spans_after(self.end(), self.head.size).position(|it| it == leaves)?;
            return self.after.get(position).copied();
        }
        let len = leaves.end - leaves.start;
        if len.is_power_of_two() && leaves.end <= self.end() {
            return self.node(len.ilog2() as u8, leaves.start / len);
        }
        let middle = leaves.start + (1 << (len - 1).ilog2());
        Some(node_hash(&self.root(leaves.start..middle)?, &self.root(middle..leaves.end)?))
    }
}

impl Nodes for PartialTree {
    fn node(&self, level: u8, index: u64) -> Option<Digest> {
        let end = (index + 1) << level;
        if end <= self.before.size() {
            self.before.node(level, index)
        } else if level == 0 {
            self.leaves(index..end)?.first().copied()
        } else if level < GROUP_LEVEL {
            let child = |side| self.node(level - 1, 2 * index + side);
            Some(node_hash(&child(0)?, &child(1)?))
        } else {
            let position = self.upper.binary_search_by_key(&(end, level), |it| it.0).ok()?;
            Some(self.upper[position].1)
        }
    }
}
