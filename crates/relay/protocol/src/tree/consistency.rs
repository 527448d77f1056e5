//! Merkle consistency proofs, as in RFC 9162: one tree is a prefix of another (protocol.md, section
//! 2).
//!
//! Beyond the RFC, the empty tree is a prefix of every tree and each tree is a prefix of itself,
//! both with an empty proof.

use alloc::vec::Vec;
use core::ops::Range;

use super::{MAX_DEPTH, Nodes, Sibling, TreeHead, node_hash, path, subtree_root};
use crate::{Digest, VerifyError, canonical};

/// The hashes that lead from an old root to a new one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConsistencyProof(pub Vec<Digest>);

canonical!(struct ConsistencyProof { 0 <= MAX_DEPTH + 1 });

impl ConsistencyProof {
    /// Proves that the first `old` leaves are a prefix of the first `new`. `None` if `old` is the
    /// greater, or a node is missing.
    pub fn build(nodes: &(impl Nodes + ?Sized), old: u64, new: u64) -> Option<Self> {
        Self::assemble(old, new, |leaves| subtree_root(nodes, leaves))
    }

    /// Builds the proof from a function that gives the root over a node's span of leaves.
    pub(super) fn assemble(
        old: u64,
        new: u64,
        root: impl Fn(Range<u64>) -> Option<Digest>,
    ) -> Option<Self> {
        if old == 0 || old >= new {
            return (old <= new).then(Self::default);
        }
        let start = (!old.is_power_of_two()).then_some(old & (old - 1)..old);
        let siblings =
            path(old, new).map(|(Sibling::Left(leaves) | Sibling::Right(leaves))| leaves);
        start.into_iter().chain(siblings).map(root).collect::<Option<_>>().map(Self)
    }

    /// Checks that `old` is a prefix of `new`.
    pub fn verify(&self, old: &TreeHead, new: &TreeHead) -> Result<(), VerifyError> {
        if old.size > new.size {
            return Err(VerifyError::OutsideTree { range: 0..old.size, size: new.size });
        }
        let mut hashes = self.0.iter();
        let roots = if old.size == new.size {
            (if old.size == 0 { TreeHead::empty().root } else { old.root }, old.root)
        } else if old.size == 0 {
            (TreeHead::empty().root, new.root)
        } else {
            let mut next = || hashes.next().copied().ok_or(VerifyError::ProofShape);
            let start = if old.size.is_power_of_two() { old.root } else { next()? };
            path(old.size, new.size).try_fold((start, start), |(old, new), sibling| {
                next().map(|hash| match sibling {
                    Sibling::Left(_) => (node_hash(&hash, &old), node_hash(&hash, &new)),
                    Sibling::Right(_) => (old, node_hash(&new, &hash)),
                })
            })?
        };
        if hashes.next().is_some() {
            return Err(VerifyError::ProofShape);
        }
        (roots == (old.root, new.root)).then_some(()).ok_or(VerifyError::WrongRoot)
    }
}
