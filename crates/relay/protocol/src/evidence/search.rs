//! Builds evidence from two attestations, if they conflict. The inputs are untrusted, and whatever
//! is returned has been verified.

use alloc::vec::Vec;
use core::ops::RangeInclusive;

use super::{Attestation, ConflictKind, Evidence, Prefix, VerifiedEvidence};
use crate::tree::PartialTree;
use crate::{BatchWithProof, Checkpoint, Committee, Genesis, LedgerId, TreeHead};

impl Evidence {
    /// Looks for evidence in two attestations about one source, in either order. If they do not
    /// conflict, no signature is verified.
    ///
    /// `committee` is the one that signed, unless both are signed headers. Across a switch, it is
    /// the earlier one.
    ///
    /// `batches` are needed only to show that lanes of different sizes diverge. Give the shorter
    /// lane's last message under the longer lane's head, or else one differing message under each
    /// head.
    pub fn find(
        genesis: &Genesis,
        a: impl Into<Attestation>,
        b: impl Into<Attestation>,
        committee: Option<&Committee>,
        batches: &[BatchWithProof],
    ) -> Option<(Self, VerifiedEvidence)> {
        let evidence = Self::build_unverified(&a.into(), &b.into(), batches)?;
        let evidence = Self { committee: committee.map(|it| it.signers().clone()), ..evidence };
        evidence.verify(genesis).ok().map(|verified| (evidence, verified))
    }

    /// The unverified evidence, without its committee.
    pub(super) fn build_unverified(
        a: &Attestation,
        b: &Attestation,
        batches: &[BatchWithProof],
    ) -> Option<Self> {
        let in_order = a.checkpoint().height <= b.checkpoint().height;
        let (first, second) =
            a.is_comparable(b).then_some(if in_order { (a, b) } else { (b, a) })?;
        let (old, new) = (first.checkpoint(), second.checkpoint());
        let past_halt = matches!(first, Attestation::Halt(_)).then_some(ConflictKind::TimeFell);
        let conflict = past_halt.or_else(|| ConflictKind::between(&old, &new)).or_else(|| {
            batches
                .iter()
                .find_map(|e| divergence(&old, &new, e.messages.lane().destination, batches))
        })?;
        let [first, second] = [first, second].map(|it| match conflict.peer(old.source) {
            Some(peer) => it.narrowed(peer),
            None => it.clone().without_rows(),
        });
        Some(Self { first, second, conflict, committee: None })
    }
}

/// Compares the two versions of a lane at the greatest sizes at which both roots can be proved.
fn divergence(
    old: &Checkpoint,
    new: &Checkpoint,
    destination: LedgerId,
    batches: &[BatchWithProof],
) -> Option<ConflictKind> {
    let old = View::all(*old.lane(destination)?, batches);
    let new = View::all(*new.lane(destination)?, batches);
    old.iter().flat_map(|old| new.iter().map(move |new| (old, new))).find_map(|(old, new)| {
        let size = *old.sizes().end().min(new.sizes().end());
        let (first, second) = (old.prefix(size)?, new.prefix(size)?);
        (first.root != second.root).then_some(ConflictKind::LanesDiverge {
            destination,
            size,
            first,
            second,
        })
    })
}

/// What is known of one version of a lane's tree: its head, or the part that a range proof reveals.
enum View {
    Head(TreeHead),
    Partial(PartialTree),
}

impl View {
    fn all(head: TreeHead, batches: &[BatchWithProof]) -> Vec<Self> {
        let partial = batches.iter().filter_map(|batch| batch.tree(&head).ok());
        partial.map(Self::Partial).chain([Self::Head(head)]).collect()
    }

    fn sizes(&self) -> RangeInclusive<u64> {
        match self {
            Self::Head(head) => head.size..=head.size,
            Self::Partial(partial) => partial.sizes(),
        }
    }

    fn prefix(&self, size: u64) -> Option<Prefix> {
        match self {
            _ if !self.sizes().contains(&size) => None,
            Self::Head(head) => Some(Prefix::whole(head)),
            Self::Partial(partial) => {
                partial.prefix(size).map(|(root, proof)| Prefix { root, proof })
            }
        }
    }
}
