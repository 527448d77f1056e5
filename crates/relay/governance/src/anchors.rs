//! Decides whether an operator can make a plan's committee the trust anchor. A wrong one stops every lane.

use tidewater_aggregator::{CommitteeChain, TrustAnchor};

use crate::survey::Holding;

/// Whether there is no objection to `anchor`, in a folder that has the `stored` ones, the newest first, and
/// knows this `chain`. If `withdraws_later`, it would replace any anchor of a later epoch.
pub fn is_sound_anchor(
    anchor: &TrustAnchor,
    stored: &[TrustAnchor],
    chain: &CommitteeChain,
    holdings: &[Holding],
    withdraws_later: bool,
) -> bool {
    let (epoch, digest) = (anchor.epoch, anchor.committee.digest());
    let is_held = holdings.iter().any(|it| (it.epoch, it.committee) == (epoch, digest));
    if stored.first().is_some_and(|newest| epoch < newest.epoch) {
        // An earlier anchor overrules admissions, so a draft that was never used must not become one.
        !withdraws_later && !is_held && stored.iter().any(|it| it.is_same(anchor))
    } else {
        epoch > chain.epoch() || chain.contains(epoch, digest) || is_held
    }
}
