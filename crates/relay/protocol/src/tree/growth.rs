//! Appended subtrees: how a tree has grown, for a verifier that keeps its frontier (protocol.md,
//! the end of section 5). They take a hash or two where a consistency proof takes a whole path.

use alloc::vec::Vec;

use super::{ConsistencyProof, Frontier, Nodes, TreeHead};
use crate::{Digest, VerifyError};

/// A tree's frontier at one size, and what was appended up to a later one. It is unverified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Growth {
    /// The frontier at the earlier size.
    pub before: Frontier,
    /// The roots of the largest perfect subtrees between the two sizes, from left to right.
    pub appended: Vec<Digest>,
    size: u64,
}

impl Growth {
    /// The growth from `old` leaves to `new`. `None` if `old` is the greater, or a node is missing.
    pub fn build(nodes: &(impl Nodes + ?Sized), old: u64, new: u64) -> Option<Self> {
        let appended = appended_subtrees(old, new).map(|(level, index)| nodes.node(level, index));
        let before = Frontier::build(nodes, old).filter(|_| old <= new)?;
        Some(Self { before, appended: appended.collect::<Option<_>>()?, size: new })
    }

    /// The same as a consistency proof, for a verifier that has only the earlier root.
    pub fn consistency_proof(&self) -> Option<ConsistencyProof> {
        ConsistencyProof::build(self, self.before.size(), self.size)
    }
}

impl Nodes for Growth {
    fn node(&self, level: u8, index: u64) -> Option<Digest> {
        let mut appended = appended_subtrees(self.before.size(), self.size).zip(&self.appended);
        let found = appended.find(|(place, _)| *place == (level, index));
        found.map(|(_, root)| *root).or_else(|| self.before.node(level, index))
    }
}

/// The level and index of each subtree that is appended to `old` leaves to make `new`.
pub(crate) fn appended_subtrees(old: u64, new: u64) -> impl Iterator<Item = (u8, u64)> {
    let mut size = old;
    core::iter::from_fn(move || {
        let level = new.checked_sub(size)?.checked_ilog2()?.min(size.trailing_zeros());
        let index = size >> level;
        size += 1 << level;
        Some((level as u8, index))
    })
}

impl Frontier {
    /// The frontier of the tree with `head`, if that is this tree followed by the `appended` subtrees.
    pub fn grown_to(mut self, head: &TreeHead, appended: &[Digest]) -> Result<Self, VerifyError> {
        let mut roots = appended.iter();
        for (level, _) in appended_subtrees(self.size(), head.size) {
            self.append_subtree(level, *roots.next().ok_or(VerifyError::ProofShape)?, |_, _, _| {});
        }
        if roots.next().is_some() {
            return Err(VerifyError::ProofShape);
        }
        if self.head() == *head { Ok(self) } else { Err(VerifyError::WrongRoot) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryTree, leaf_hash};

    #[test]
    fn only_the_true_subtrees_lead_to_the_new_head_and_they_give_the_consistency_proof() {
        let tree = MemoryTree::from_iter((0..40u8).map(|it| leaf_hash(&[it])));
        for (old, new) in (0..=40).flat_map(|new| (0..=new).map(move |old| (old, new))) {
            let (growth, head) =
                (Growth::build(&tree, old, new).unwrap(), tree.head_at(new).unwrap());
            assert_eq!(growth.consistency_proof(), ConsistencyProof::build(&tree, old, new));
            let grow = |appended: &[Digest]| growth.before.clone().grown_to(&head, appended);
            assert_eq!(grow(&growth.appended).ok(), Frontier::build(&tree, new));
            let longer = [&growth.appended[..], &[Digest::default()]].concat();
            assert_eq!(grow(&longer), Err(VerifyError::ProofShape));
            for index in 0..growth.appended.len() {
                let mut altered = growth.appended.clone();
                altered[index].0[0] ^= 1;
                assert_eq!(grow(&altered), Err(VerifyError::WrongRoot));
                assert_eq!(grow(&growth.appended[..index]), Err(VerifyError::ProofShape));
            }
            let shorter = tree.head_at(old).unwrap();
            assert_eq!(grow(&growth.appended).unwrap().grown_to(&shorter, &[]).is_ok(), old == new);
        }
    }
}
