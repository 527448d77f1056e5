//! The private handover attack. The Byzantine validators withhold their votes on a handover from
//! the relayers, and complete its certificate in private. A Byzantine replica shows that
//! certificate to validators as if its ledger held it.
//!
//! Once the attackers are gone, the handover needs the vote of every honest validator, including
//! those that were deceived and have moved to the next epoch.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_connector::Handovers;
use tidewater_protocol::testing::certify_by;
use tidewater_protocol::{Handover, Vote};

use crate::invariants::{QUORUM, committee_of};
use crate::net::Name;
use crate::world::World;

/// Returns the `votes` that validator `from` does not withhold.
pub fn public_votes(world: &World, from: Name, mut votes: Vec<Vote>) -> Vec<Vote> {
    let is_corrupt = matches!(from, Name::Validator { number, .. } if world.setup.byzantine_validators.contains(&number));
    if is_corrupt && world.withholds_handovers.load(Relaxed) {
        votes.retain(|vote| vote.checkpoint.next.is_none());
    }
    votes
}

/// Adds the certificates that the attackers can make to a Byzantine replica's reply to a validator.
pub fn reveal(world: &World, (from, to): (Name, Name), reply: &mut Handovers) {
    let Name::Replica { ledger, index, .. } = from else { return };
    let is_traitor = world.setup.byzantine_replicas.contains(&(ledger, index));
    if !(is_traitor && to.is_validator() && world.withholds_handovers.load(Relaxed)) {
        return;
    }
    for awaited in &reply.awaited {
        let last = awaited.finality.header().checkpoint();
        // A genesis validator's index equals its number.
        let mut seats = BTreeSet::clone(&world.setup.byzantine_validators);
        let cast = world.invariants.lock().votes.cast.get(&last).cloned().unwrap_or_default();
        seats.extend(cast.keys().map(|seat| seat.0));
        if seats.len() >= QUORUM {
            world.note("attacks: a private handover", (from, to));
            let certificate = certify_by(&last, committee_of(&last), seats);
            reply.certified.push(Handover::certified(
                certificate,
                committee_of(&last),
                &awaited.next,
            ));
        }
    }
}
