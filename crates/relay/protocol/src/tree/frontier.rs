//! The Merkle frontier, which is enough to append to a tree: one hash for each bit set in its size.

use alloc::vec::Vec;

use super::{MAX_DEPTH, Nodes, Sibling, TreeHead, node_hash, parents, path, peaks};
use crate::{Decode, DecodeError, Digest, Encode, Reader};

/// [`Frontier::append_all`] hashes the subtrees of this level side by side.
pub(super) const GROUP_LEVEL: u8 = 4;

/// The roots of the perfect subtrees that make up a tree, largest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    size: u64,
    peaks: Vec<Digest>,
}

impl Frontier {
    /// The frontier of an empty tree.
    pub fn new() -> Self {
        Self::default()
    }

    /// The frontier with these peaks, if there are as many as `size` needs.
    pub fn from_peaks(size: u64, peaks: Vec<Digest>) -> Option<Self> {
        (peaks.len() == size.count_ones() as usize).then_some(Self { size, peaks })
    }

    /// The frontier of the first `size` leaves, if its nodes are held.
    pub fn build(nodes: &(impl Nodes + ?Sized), size: u64) -> Option<Self> {
        let peaks = peaks(0..size).map(|(level, index)| nodes.node(level, index));
        Some(Self { size, peaks: peaks.collect::<Option<_>>()? })
    }

    /// How many leaves the tree has.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The level, index and hash of each peak, largest first.
    pub fn nodes(&self) -> impl Iterator<Item = (u8, u64, Digest)> {
        peaks(0..self.size).zip(&self.peaks).map(|((level, index), peak)| (level, index, *peak))
    }

    /// Appends a leaf's hash.
    #[inline]
    pub fn append(&mut self, leaf: Digest) {
        self.append_with(leaf, |_, _, _| {});
    }

    /// Appends a leaf's hash, and reports the level, index and hash of each node that it
    /// completes, from the leaf itself upwards.
    #[inline]
    pub fn append_with(&mut self, leaf: Digest, completed: impl FnMut(u8, u64, Digest)) {
        self.append_subtree(0, leaf, completed);
    }

    /// Appends many leaves' hashes. It reports nodes like [`Self::append_with`], but only those from
    /// [`GROUP_LEVEL`] up.
    pub(super) fn append_all(
        &mut self,
        leaves: &[Digest],
        mut completed: impl FnMut(u8, u64, Digest),
    ) {
        let mut report = |level, index, node| {
            if level >= GROUP_LEVEL {
                completed(level, index, node);
            }
        };
        let to_boundary = (self.size.wrapping_neg() % (1 << GROUP_LEVEL)) as usize;
        let (first, rest) = leaves.split_at(to_boundary.min(leaves.len()));
        let (groups, last) = rest.split_at(rest.len() >> GROUP_LEVEL << GROUP_LEVEL);
        first.iter().for_each(|leaf| self.append_with(*leaf, &mut report));
        for root in (1..GROUP_LEVEL).fold(parents(groups), |nodes, _| parents(&nodes)) {
            self.append_subtree(GROUP_LEVEL, root, &mut report);
        }
        last.iter().for_each(|leaf| self.append_with(*leaf, &mut report));
    }

    /// Appends a perfect subtree of `1 << level` leaves, given its root, and reports the nodes that
    /// it completes like [`Self::append_with`].
    ///
    /// # Panics
    /// If the tree's size is not a multiple of the subtree's.
    #[inline]
    pub fn append_subtree(
        &mut self,
        level: u8,
        root: Digest,
        mut completed: impl FnMut(u8, u64, Digest),
    ) {
        assert!(self.size.trailing_zeros() >= level.into(), "the subtree is not aligned");
        let mut node = root;
        completed(level, self.size >> level, node);
        let kept = self.peaks.len() - (self.size >> level).trailing_ones() as usize;
        for (level, left) in (level + 1..).zip(self.peaks[kept..].iter().rev()) {
            node = node_hash(left, &node);
            completed(level, self.size >> level, node);
        }
        self.peaks.truncate(kept);
        self.peaks.push(node);
        self.size += 1 << level;
    }

    /// The tree's size and root.
    pub fn head(&self) -> TreeHead {
        let root = self.peaks.iter().copied().rev().reduce(|right, left| node_hash(&left, &right));
        root.map_or_else(TreeHead::empty, |root| TreeHead { size: self.size, root })
    }

    /// Whether this non-empty tree, followed by the subtrees `right`, has the head `head`.
    pub(super) fn grows_into(&self, right: &[Digest], head: &TreeHead) -> bool {
        let (mut left, mut right) = (self.peaks.iter().rev(), right.iter());
        let Some(lowest) = left.next().filter(|_| self.size <= head.size) else { return false };
        let root = path(self.size, head.size).try_fold(*lowest, |node, sibling| match sibling {
            Sibling::Left(_) => Some(node_hash(left.next()?, &node)),
            Sibling::Right(_) => Some(node_hash(&node, right.next()?)),
        });
        root == Some(head.root) && right.next().is_none()
    }
}

impl Nodes for Frontier {
    fn node(&self, level: u8, index: u64) -> Option<Digest> {
        let above = self.size.checked_shr(level.into())?;
        let is_peak = above & 1 == 1 && index == above - 1;
        is_peak.then(|| self.peaks[above.count_ones() as usize - 1])
    }
}

impl Encode for Frontier {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.size, &self.peaks).encode(out);
    }
}

impl Decode for Frontier {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::from_peaks(reader.read()?, reader.list(MAX_DEPTH)?)
            .ok_or(DecodeError::Invalid("frontier"))
    }
}
