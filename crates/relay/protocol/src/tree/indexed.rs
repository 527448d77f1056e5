//! Indexed paths: inclusion proofs in a tree of at most 1,024 leaves (protocol.md).
//!
//! The leaf's index and the number of leaves fix the path's length and the side of each step, so one
//! root opens to only one leaf at each index.

use alloc::vec::Vec;

use super::{Nodes, Sibling, node_hash, subtree_root};
use crate::{Digest, VerifyError, canonical};

/// The most hashes in a path.
const MAX_SIBLINGS: usize = 10;

/// The siblings of a leaf and of its ancestors, the leaf's own first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IndexedPath(pub Vec<Digest>);

canonical!(struct IndexedPath { 0 <= MAX_SIBLINGS });

impl IndexedPath {
    /// The path of leaf `index` in the tree of the first `count` leaves. `None` if that tree has no
    /// such leaf, or a node is not held.
    pub fn build(nodes: &(impl Nodes + ?Sized), index: u16, count: u16) -> Option<Self> {
        let root = |(Sibling::Left(leaves) | Sibling::Right(leaves))| subtree_root(nodes, leaves);
        (index < count).then(|| siblings(index, count).map(root).collect::<Option<_>>())?.map(Self)
    }

    /// The root to which the path leads from `leaf`, as leaf `index` of `count`.
    pub fn root(&self, leaf: Digest, index: u16, count: u16) -> Result<Digest, VerifyError> {
        if index >= count {
            let index = u64::from(index);
            return Err(VerifyError::OutsideTree { range: index..index + 1, size: count.into() });
        }
        if self.0.len() != siblings(index, count).count() {
            return Err(VerifyError::ProofShape);
        }
        Ok(siblings(index, count).zip(&self.0).fold(leaf, |node, (side, sibling)| match side {
            Sibling::Left(_) => node_hash(sibling, &node),
            Sibling::Right(_) => node_hash(&node, sibling),
        }))
    }
}

/// The steps from leaf `index` to the root of a tree of `count` leaves.
fn siblings(index: u16, count: u16) -> impl Iterator<Item = Sibling> {
    let (index, count) = (u64::from(index), u64::from(count));
    (0..u16::BITS).filter_map(move |level| {
        let start = ((index >> level) ^ 1) << level;
        let side = if start < index { Sibling::Left } else { Sibling::Right };
        (start < count).then(|| side(start..count.min(start + (1 << level))))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryTree, leaf_hash};

    #[test]
    fn a_path_leads_to_the_root_only_from_its_own_index() {
        let leaf = |index: u16| leaf_hash(&index.to_be_bytes());
        for count in 1..=33 {
            let tree = MemoryTree::from_iter((0..count).map(leaf));
            assert_eq!(IndexedPath::build(&tree, count, count), None);
            for index in 0..count {
                let mut path = IndexedPath::build(&tree, index, count).unwrap();
                for claimed in 0..=count {
                    let root = path.root(leaf(index), claimed, count);
                    assert_eq!(root == Ok(tree.head().root), claimed == index);
                }
                path.0.push(leaf(0));
                assert_eq!(path.root(leaf(index), index, count), Err(VerifyError::ProofShape));
            }
        }
    }
}
