//! Where a lane resumes when its destination adopts a recovery (protocol.md, section 7).
//!
//! The cursor moves back over leaves that are proved to be the applied ones, and a message with
//! such a leaf is not applied again. A long list of leaves comes in pages, the last leaves first.
//! Only numbers beyond the source's lane may stay unlisted, for a destination that has pruned them.

use alloc::vec::Vec;

use crate::{
    ConsistencyProof, Digest, Nodes, RangeProof, Sequence, TreeHead, VerifyError, canonical,
};

/// The most leaves in one page, which must fit in a block.
pub const MAX_REOPENED: usize = 16_384;
/// The same for an EVM ledger, where a page must fit in one transaction.
pub const MAX_EVM_REOPENED: usize = 256;

/// A new position for a lane's cursor, with its proof and one page of the applied leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Resumption {
    /// The tree of the source's messages before the new cursor.
    pub from: TreeHead,
    /// The consistency proof from `from` to the lane's head in the recovery's header.
    pub proof: ConsistencyProof,
    /// The pages together list every applied leaf from this number on.
    pub list_from: Sequence,
    /// The number of this page's first leaf.
    pub first: Sequence,
    /// This page's leaves.
    pub reopened: Vec<Digest>,
    /// The proof of those leaves in the tree of what was applied. Empty if there are none.
    pub reopened_proof: RangeProof,
}

canonical!(struct Resumption {
    from, proof, list_from, first, reopened <= MAX_REOPENED, reopened_proof
});

impl Resumption {
    /// A resumption after `from` that lists no leaves yet. `proof` shows that `from` is a prefix of
    /// the source's lane.
    pub fn at(from: TreeHead, proof: ConsistencyProof, list_from: Sequence) -> Self {
        Self { from, proof, list_from, first: list_from, ..Self::default() }
    }

    /// The pages, in the order in which they must be submitted. `applied` is the destination's tree
    /// of `cursor` leaves. `None` if a node is not held.
    pub fn pages(&self, applied: &impl Nodes, cursor: u64) -> Option<Vec<Self>> {
        self.pages_of(MAX_REOPENED, applied, cursor)
    }

    /// Like [`pages`](Self::pages), with at most so many `leaves` on each.
    pub fn pages_of(&self, leaves: usize, applied: &impl Nodes, cursor: u64) -> Option<Vec<Self>> {
        if self.list_from.0 >= cursor {
            return Some([self.clone()].into());
        }
        let page = |first: u64| {
            let numbers = first..cursor.min(first + leaves as u64);
            Some(Self {
                first: Sequence(first),
                reopened: numbers.clone().map(|it| applied.node(0, it)).collect::<Option<_>>()?,
                reopened_proof: RangeProof::build(applied, numbers, cursor)?,
                ..self.clone()
            })
        };
        let firsts = Vec::from_iter((self.list_from.0..cursor).step_by(leaves));
        firsts.into_iter().rev().map(page).collect()
    }

    /// Whether this page completes the list.
    pub fn is_last_page(&self) -> bool {
        self.first == self.list_from
    }

    /// Whether this last page, if it is valid, shows that `from` is a prefix of `applied`.
    pub fn continues(&self, applied: &TreeHead) -> bool {
        let before =
            self.reopened_proof.frontier(self.first.0).filter(|_| !self.reopened.is_empty());
        self.from == *applied || before.is_some_and(|it| it.head() == self.from)
    }

    /// Verifies the page against the heads of the `applied` and the `sent` messages. Earlier pages
    /// have listed the leaves from `listed` on.
    pub(crate) fn verify(
        &self,
        applied: &TreeHead,
        sent: &TreeHead,
        listed: Sequence,
        skips_an_era: bool,
    ) -> Result<(), VerifyError> {
        // Section 7, adoption: the lane resumes from a prefix of the source's lane. Otherwise a
        // later adoption could present an applied message as a new one.
        self.proof.verify(&self.from, sent)?;
        let page = self.first.0..self.first.0.saturating_add(self.reopened.len() as u64);
        // Section 7, adoption: the cursor never moves forward, and the pages leave no gap.
        let is_ordered = [self.from.size, self.list_from.0, page.start].is_sorted()
            && (listed.0..=applied.size).contains(&page.end);
        // Section 7, adoption: every number that was both sent and applied is listed. What was
        // sent in a skipped era is new, whatever was applied under its numbers.
        let omits_none_sent = self.list_from.0 == self.from.size || self.from.size == sent.size;
        if !is_ordered || !(omits_none_sent || skips_an_era) {
            return Err(VerifyError::CannotReopen { cursor: Sequence(applied.size) });
        }
        // Section 7, adoption: the listed leaves are the applied ones.
        if page.is_empty() {
            return (self.reopened_proof == RangeProof::default())
                .then_some(())
                .ok_or(VerifyError::ProofShape);
        }
        self.reopened_proof.verify(page, self.reopened.iter().copied(), applied)
    }
}
