//! Snapshots. In addition, `Network` executes every block of every test on a restored snapshot.

use std::collections::BTreeMap;

use tidewater_ledger_state::*;
use tidewater_protocol::{Encode, Epoch, Era, Submission, testing::Testnet};

use crate::contracts::deploy;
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

/// Each `step` takes a second, and returns a block of ledger B. Counts them up to its first snapshot.
fn steps_until_snapshot(
    net: &mut Network,
    mut step: impl FnMut(&mut Network) -> ExecutedBlock,
) -> Option<usize> {
    (1..=100).find(|_| {
        net.time_ms += 1000;
        step(net).snapshot_due
    })
}

#[test]
fn a_restart_burns_no_more_than_200_million_fuel_again_even_of_calls_that_failed() {
    let mut net = Network::new();
    let burner = deploy(&mut net, B, "(loop br 0)");
    let steps = steps_until_snapshot(&mut net, |net| {
        net.send(A, vec![call(B, burner, MAX_FUEL, ""); 8]);
        let executed = net.deliver_all(A, B);
        net.execute(A, Submission::Acknowledgement(net.certificate(B)));
        executed
    });
    assert_eq!(steps, Some(24));
}

#[test]
fn a_restart_compiles_no_more_than_200_million_fuel_of_contracts_again() {
    let deployment = Action::Deploy { code: vec![0; 100_000].into() };
    let steps = steps_until_snapshot(&mut Network::new(), |net| net.act(B, deployment.clone()));
    assert_eq!(steps, Some(31));
}

#[test]
fn a_restart_verifies_no_more_than_a_few_hundred_certificates_of_a_full_committee_again() {
    let mut net = Network::under(Testnet::new(40, 3), |_| {});
    net.send(A, [transfer(B, BOB, 1)]);
    let items = vec![Item::from(net.delivery(A, B, 0..1)); 20];
    let steps = steps_until_snapshot(&mut net, |net| net.execute_block(B, true, items.clone()));
    assert!(steps.is_some_and(|steps| (25..=32).contains(&steps)), "{steps:?}");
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

/// The snapshot is this release's, with the version and the ending that `2fe935e7` gave it after a restore.
#[test]
fn a_living_accounts_debt_in_an_earlier_releases_snapshot_is_kept_and_repaid() {
    let (mut net, eur) = (Network::new(), AssetId(0));
    net.execute(B, net.sign(B, BOB, 0, Action::Send(vec![transfer(C, BOB, OPENING)])));
    let mut earlier = net.of(B).snapshot().to_vec();
    earlier[0] = 10;
    let debts = BTreeMap::from([((BOB, eur), 500_u128)]);
    let (first_free_slots, liable) =
        (vec![(5_u64, 1_u64)], BTreeMap::from([((NOBODY, eur), vec![(ALICE, 7_u128)])]));
    (Era(1), debts, first_free_slots, liable).encode(&mut earlier);
    net.state[B.index()] =
        LedgerState::restore(net.of(B).config().clone(), earlier.into()).unwrap();

    let mut after_credit = |amount| {
        net.send(A, [transfer(B, BOB, amount)]);
        net.deliver_all(A, B);
        let account = net.of(B).account(BOB).unwrap();
        (account.balances[0], account.debts[0])
    };
    assert_eq!([200, 400].map(&mut after_credit), [(0, 300), (100, 0)]);
}
