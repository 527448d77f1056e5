//! Snapshots. In addition, `Network` executes every block of every test on a restored snapshot.

use tidewater_ledger_state::*;
use tidewater_protocol::{Epoch, Submission};

use crate::network::*;

#[test]
fn a_snapshot_holds_only_what_differs_from_genesis() {
    let few = Network::new().of(A).snapshot();
    let many = Network::with(|config| config.keys = vec![0; 32 * 100_000].into()).of(A).snapshot();
    assert_eq!(few.len(), many.len());
}

#[test]
fn a_clone_does_not_see_later_blocks() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1), call(B, NETTING, netting::FUEL, netting::declare(1, b""))]);
    let (clone, before) = (net.of(B).clone(), net.of(B).snapshot());
    net.deliver_all(A, B);
    net.send(B, [transfer(A, BOB, 1)]);
    assert_eq!(clone.snapshot(), before);
}

#[test]
fn snapshots_fall_due_by_the_chain_alone() {
    let mut net =
        Network::with(|config| config.snapshots = SnapshotInterval { ms: 100, work: 4, blocks: 5 });
    let mut due = Vec::new();
    for (elapsed_ms, messages) in
        [(0, 9), (100, 0), (500, 0), (0, 3), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0)]
    {
        net.time_ms += elapsed_ms;
        let executed = net.send(A, vec![transfer(B, BOB, 0); messages]);
        due.extend(executed.snapshot_due.then_some(executed.header.height.0));
    }
    assert_eq!(due, [2, 4, 9]);
}

#[test]
fn a_foreign_or_torn_snapshot_is_refused() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let (config, snapshot) = (net.of(A).config(), net.of(A).snapshot());
    assert!(LedgerState::restore(net.of(B).config().clone(), snapshot.clone()).is_err());
    for len in (0..snapshot.len()).step_by(97) {
        assert!(LedgerState::restore(config.clone(), snapshot.slice(..len)).is_err());
    }
}

#[test]
fn a_snapshot_restores_after_any_number_of_followed_handovers() {
    let net = Network::new();
    let (mut source, mut state) = (net.keys.source(A), net.of(B).clone());
    let next = net.keys.genesis.committee.clone();
    let handovers =
        Vec::from_iter((0..4097).map(|_| Submission::Handover(source.hand_over(&next))));
    for some in handovers.chunks(32) {
        let items = some.iter().cloned().map(Item::from).collect();
        state.execute(&Block { items, ..Block::default() }, &mut net.verifier());
    }
    let restored =
        LedgerState::restore(state.config().clone(), state.snapshot()).expect("restores");
    assert_eq!(restored.light_clients()[A.index()].epoch(), Epoch(4097));
}
