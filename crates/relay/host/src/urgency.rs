//! Which acknowledgements and confirmations a ledger needs at once, because they end a wait or prevent
//! one. Relayers bring the others at a slow fixed rate, and they cause no block.

use tidewater_protocol::{LaneState, LedgerId};

use crate::Host;

/// This many unconfirmed messages are worth a confirmation of their own. Their destination holds their
/// leaves in memory, and their source cannot prune them.
const MANY_UNCONFIRMED: u64 = 1 << 15;
/// A lane is filling when it holds this fraction of its limit.
const FILLING: u64 = 8;

impl Host {
    /// Whether the lane to `peer` needs each new acknowledgement promptly.
    pub fn is_acknowledgement_urgent(&self, peer: LedgerId) -> bool {
        self.awaits_acknowledgement(peer)
            || self.relay_state.lane_state(peer) == LaneState::Closing
            || self.unacknowledged(peer).is_some_and(|it| it > self.config.lane_limit / FILLING)
    }

    /// Whether the lanes to and from `peer` need a confirmation promptly.
    pub fn is_confirmation_urgent(&self, peer: LedgerId) -> bool {
        let state = &self.relay_state;
        let acknowledged = state.light_client(peer).map_or(0, |client| client.acknowledged());
        let entry = state.genesis().ledger(self.config.ledger);
        let most_received = entry.map_or(0, |it| u64::from(it.limits().max_unconfirmed));
        let many_sent = MANY_UNCONFIRMED.min(self.config.lane_limit / FILLING);
        self.awaits_confirmation(peer)
            || state.unconfirmed_weight(peer) > MANY_UNCONFIRMED.min(most_received / FILLING)
            || acknowledged.saturating_sub(state.confirmed(peer)) > many_sent
    }
}
