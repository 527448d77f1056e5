//! The room that a transfer finds on a lane (limits.md, "Room"). Each end knows a part of it.

use tidewater_protocol::canonical;

/// What one ledger knows of the room for one asset, on its lanes with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssetRoom {
    /// The most that the ledger lets its own accounts send to the peer.
    pub outbound: u128,
    /// The most that it credits from the peer, if that is less than its cap allows. An asset's home
    /// releases no more than it has locked.
    pub inbound: Option<u128>,
}

canonical!(struct AssetRoom { outbound, inbound });

impl AssetRoom {
    /// The largest transfer that this ledger sends and its `peer` credits, after those `in_flight`.
    pub fn towards(self, peer: Self, in_flight: u128) -> u128 {
        peer.inbound.map_or(self.outbound, |it| it.saturating_sub(in_flight).min(self.outbound))
    }
}
