//! The ledgers' governors. A source's order a recovery, and a destination's adopt it, or open or close a lane.

use std::sync::Arc;

use tidewater_aggregator::CommitteeHistory;
use tidewater_ledger_state::LedgerState;
use tidewater_protocol::testing::{adoption, governor_key};
use tidewater_protocol::{
    AssetId, ConsistencyProof, Deadline, Epoch, Era, Lane, LaneOrder, LedgerId, LimitChange,
    LimitOrder, MemoryTree, MessageId, RecoveryProof, Resumption, Sequence, Submission,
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

/// Gives a lane that began with a join a cap on asset 0, and then ends its pause.
pub async fn open(world: Arc<World>, me: Name, lane: Lane) {
    let cap = LimitChange::SetCap { asset: AssetId(0), cap: 1_000_000_000_000 };
    for (number, change) in (0..).zip([cap, LimitChange::Resume]) {
        let mut order = LimitOrder::new(lane, number, change);
        for index in 0..2 {
            order.approve(world.genesis.network, index, &governor_key(lane.destination, index));
        }
        let packet = || Packet::Submission(Submission::LimitOrder(order.clone()));
        let is_executed = |books: &LedgerState| {
            books.host().limits().inbound(lane.source).is_some_and(|it| it.next_order() > number)
        };
        retry_until(Caller { world: world.clone(), me }, lane.destination, packet, is_executed)
            .await;
    }
}

/// Closes the lanes of `ledger` with the other founder, with claims from message `from` on.
pub async fn close(world: Arc<World>, me: Name, ledger: LedgerId, from: Sequence) {
    let (lanes, changes) = (vec![(other(ledger), 0)], vec![LimitChange::Close { from }]);
    let mut order = LaneOrder {
        destination: ledger,
        lanes,
        deadline: Deadline::LATEST,
        changes,
        revision: 0,
        approvals: Vec::new(),
    };
    let digest = order.digest(world.genesis.network);
    order.approvals.extend((0..2).map(|it| (it, governor_key(ledger, it).sign_digest(&digest))));
    let packet = || Packet::Submission(Submission::LaneOrder(order.clone()));
    let is_closed = |books: &LedgerState| books.relay_state().is_closed(other(ledger));
    retry_until(Caller { world, me }, ledger, packet, is_closed).await;
}

/// Resumes at the cursor as the referee has it. The destination refuses that if it has moved on.
fn resumption(world: &World, proof: &RecoveryProof) -> Resumption {
    let (source, invariants) = (proof.recovery.source, world.invariants.lock());
    let lane = Lane { source, destination: other(source) };
    let leaf = |(number, body): (u64, &Vec<u8>)| {
        MessageId { lane, sequence: Sequence(number) }.leaf_hash(body)
    };
    let tree = MemoryTree::from_iter(
        (0..).zip(&invariants.chains[source.index()].sent[lane.destination.index()]).map(leaf),
    );
    let cursor = invariants.chains[lane.destination.index()].applied[source.index()];
    let sent = proof.signed_header.header.outbound[lane.destination.index()].size;
    let prefix = tree.head_at(cursor).zip(ConsistencyProof::build(&tree, cursor, sent));
    prefix.map(|(from, proof)| Resumption::at(from, proof, Sequence(cursor))).unwrap_or_default()
}
