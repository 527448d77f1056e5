//! The other nodes that a ledger knows.

use tidewater_net::Contact;

use crate::ledger::LiveState;
use crate::validator_poll::Sockets;
use crate::witness::replicas_of;

/// Returns the members of the ledger's committee, and the replicas of every ledger in its register.
pub fn known_nodes(ledger: &impl LiveState, sockets: &Sockets) -> Vec<Contact> {
    ledger.with_recent_relay_state(|state| {
        let mut nodes = Contact::of_committee(state.committee(), state.addresses());
        let ledgers = state.genesis().ledger_ids();
        nodes.extend(ledgers.flat_map(|it| replicas_of(state, Some(sockets), it)));
        nodes
    })
}
