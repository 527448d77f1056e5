//! Turns two attestations into evidence, if they or the handovers behind them clash.
//! Trusts none of its input: whatever it returns has been verified. Fetches nothing.

use alloc::vec::Vec;
use core::ops::RangeInclusive;

use super::{Attestation, Clash, Conviction, Evidence, Prefix};
use crate::tree::Revealed;
use crate::{Chain, Checkpoint, Digest, Excerpt, Genesis, Handover, LedgerId, TreeHead};

impl Evidence {
    /// Looks for evidence in two attestations about one source, in either order.
    /// When nothing clashes, no signature is checked.
    ///
    /// `known` should hold the handovers, in any order, that lead to each attestation's committee, forged
    /// or not. Attestations of different committees are reduced through them to two of one.
    ///
    /// `excerpts` are needed only to show that lanes of different sizes diverge. Give the shorter
    /// lane's last message under the longer's head, or else one differing message under each head.
    pub fn find(
        genesis: &Genesis,
        a: impl Into<Attestation>,
        b: impl Into<Attestation>,
        known: &Chain,
        excerpts: &[Excerpt],
    ) -> Option<(Self, Conviction)> {
        let (a, b) = (a.into(), b.into());
        let judge = |a: &Attestation, b: &Attestation| {
            let evidence = Self::accuse(a, b, known, excerpts)?;
            evidence.verify(genesis).ok().map(|conviction| (evidence, conviction))
        };
        let ancestors = |attestation: &Attestation| -> Vec<_> {
            let chain = known.leading_to(&attestation.checkpoint());
            chain.iter().flat_map(|chain| &chain.handovers).map(Handover::attestation).collect()
        };
        judge(&a, &b).or_else(|| {
            let known: Vec<_> = known.handovers.iter().map(Handover::attestation).collect();
            let (before_a, before_b) = (ancestors(&a), ancestors(&b));
            let direct = known.iter().flat_map(|handover| [(&a, handover), (&b, handover)]);
            let parted = before_a.iter().flat_map(|a| before_b.iter().map(move |b| (a, b)));
            direct.chain(parted).find_map(|(a, b)| judge(a, b))
        })
    }

    fn accuse(
        a: &Attestation,
        b: &Attestation,
        known: &Chain,
        excerpts: &[Excerpt],
    ) -> Option<Self> {
        let in_order = a.checkpoint().height <= b.checkpoint().height;
        let (first, second) =
            a.is_comparable(b).then_some(if in_order { (a, b) } else { (b, a) })?;
        let (old, new) = (first.checkpoint(), second.checkpoint());
        let clash = Clash::between(&old, &new).or_else(|| {
            excerpts.iter().find_map(|e| divergence(&old, &new, e.run.lane().destination, excerpts))
        })?;
        let (first, second) = (first.clone(), second.clone());
        let mut evidence = Self { first, second, clash, chain: Chain::EMPTY };
        if !(a.is_finality() && b.is_finality()) {
            evidence.chain = known.leading_to(&evidence.subject())?;
        }
        Some(evidence)
    }
}

/// Compares the two versions of a lane at the greatest sizes at which both roots can be proved.
fn divergence(
    old: &Checkpoint,
    new: &Checkpoint,
    destination: LedgerId,
    excerpts: &[Excerpt],
) -> Option<Clash> {
    let old = View::all(*old.lane(destination)?, excerpts);
    let new = View::all(*new.lane(destination)?, excerpts);
    old.iter().flat_map(|old| new.iter().map(move |new| (old, new))).find_map(|(old, new)| {
        let size = *old.sizes().end().min(new.sizes().end());
        let (first, second) = (old.prefix(size)?, new.prefix(size)?);
        (first.root != second.root).then_some(Clash::LanesDiverge {
            destination,
            size,
            first,
            second,
        })
    })
}

/// Something that is known about one version of a lane.
enum View {
    Head(TreeHead),
    Excerpt(Revealed),
}

impl View {
    fn all(head: TreeHead, excerpts: &[Excerpt]) -> Vec<Self> {
        let revealed = excerpts.iter().filter_map(|Excerpt { run, proof }| {
            let leaves: Vec<Digest> = run.leaf_hashes().collect();
            Revealed::new(head, run.first().0, &leaves, proof)
        });
        revealed.map(Self::Excerpt).chain([Self::Head(head)]).collect()
    }

    fn sizes(&self) -> RangeInclusive<u64> {
        match self {
            Self::Head(head) => head.size..=head.size,
            Self::Excerpt(revealed) => revealed.sizes(),
        }
    }

    fn prefix(&self, size: u64) -> Option<Prefix> {
        match self {
            _ if !self.sizes().contains(&size) => None,
            Self::Head(head) => Some(Prefix::whole(head)),
            Self::Excerpt(revealed) => {
                revealed.prefix(size).map(|(root, proof)| Prefix { root, proof })
            }
        }
    }
}
