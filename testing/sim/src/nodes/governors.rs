//! The governors of both ledgers: the source's order a recovery, and the destination's adopt it.

use std::sync::Arc;

use tidewater_aggregator::CommitteeHistory;
use tidewater_ledger_state::LedgerState;
use tidewater_protocol::testing::adoption;
use tidewater_protocol::{
    ConsistencyProof, Epoch, Era, Lane, LedgerId, MemoryTree, MessageId, RecoveryProof, Resumption,
    Sequence, Submission,
};

use super::client::retry_until;
use super::{Caller, REPEAT};
use crate::net::{Name, Packet};
use crate::world::{NETWORK, World, other};

/// Takes `source` and its lane into era 1, with the founding committee.
pub async fn recover(world: Arc<World>, me: Name, source: LedgerId) {
    world.note("recoveries", source);
    let caller = Caller { world: world.clone(), me };
    let recovery = NETWORK.recovery(source, Era(1), Epoch(0), &world.genesis.committee);
    let order =
        || Packet::Submission(Submission::Recovery { recovery: recovery.clone(), lost: None });
    retry_until(caller.clone(), source, order, |books| books.relay_state().era() == Era(1)).await;

    let proof = loop {
        let roster = caller.read_roster(CommitteeHistory::new(world.genesis.clone(), source)).await;
        match roster.ok().and_then(|roster| roster.recovery().cloned()) {
            Some(proof) => break proof,
            None => world.sleep(REPEAT).await,
        }
    };
    let adopt = || {
        let adoption = adoption(other(source), &proof, resumption(&world, &proof));
        Packet::Submission(Submission::Adoption(adoption))
    };
    let has_adopted = |books: &LedgerState| books.light_clients()[source.index()].era() == Era(1);
    retry_until(caller, other(source), adopt, has_adopted).await;
}

/// Resumes at the cursor as the referee has it. The destination refuses that if it has moved on.
fn resumption(world: &World, proof: &RecoveryProof) -> Resumption {
    let (source, invariants) = (proof.recovery.source, world.invariants.lock());
    let lane = Lane { source, destination: other(source) };
    let leaf = |(number, body): (u64, &Vec<u8>)| {
        MessageId { lane, sequence: Sequence(number) }.leaf_hash(body)
    };
    let tree = MemoryTree::from_iter((0..).zip(&invariants.chains[source.index()].sent).map(leaf));
    let cursor = invariants.chains[lane.destination.index()].applied;
    let sent = proof.signed_header.header.outbound[lane.destination.index()].size;
    let prefix = tree.head_at(cursor).zip(ConsistencyProof::build(&tree, cursor, sent));
    prefix.map(|(from, proof)| Resumption::at(from, proof, Sequence(cursor))).unwrap_or_default()
}
