//! The position between two ledgers that have both ended.
//!
//! Their copies are of different moments, so neither's position is final. A transfer counts if either
//! copy shows that it was delivered, and any other is returned. Both successions compute this from the
//! same two copies, so their positions are opposite.

use tidewater_protocol::AssetId;

use super::lanes::are_comparable;
use super::records::LaneEnd;

/// What the ledger of `own` has gained from that of `other` in the end, net.
pub(super) fn gain(own: &LaneEnd, other: &LaneEnd, asset: AssetId) -> i128 {
    match (own.is_closed, other.is_closed) {
        // An end that was closed has decided its claims, or still holds them.
        (true, false) => own.gain(asset),
        (false, true) => other.gain(asset).saturating_neg(),
        _ => delivered(other, own, asset).saturating_sub(delivered(own, other, asset)),
    }
}

/// The total of the transfers from `source` that either copy shows as delivered.
fn delivered(source: &LaneEnd, destination: &LaneEnd, asset: AssetId) -> i128 {
    let decided = source.outcomes.decided;
    if decided <= destination.applied || !are_comparable(source, destination) {
        let received = destination.assets.get(asset.index()).map_or(0, |it| it.received);
        return i128::try_from(received).unwrap_or(i128::MAX);
    }
    // The source knows more, and has the refunds of all that it has decided.
    let undecided = source.transfers().filter(|it| it.0 >= decided && it.1.asset == asset);
    let sent = source.assets.get(asset.index()).map_or(0, |it| it.sent());
    undecided.fold(sent, |rest, (_, it)| rest.saturating_sub(it.amount))
}
