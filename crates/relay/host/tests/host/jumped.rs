//! The committee changes that a recovery jumps over.

use tidewater_protocol::testing::{adding, governor_key, ledger_info, reseating};
use tidewater_protocol::*;

use crate::network::*;
use crate::switch::sent;

const D: LedgerId = LedgerId(3);

/// Recovers B to `committee`, of epoch 2, over `changes`.
fn recover(net: &mut Network, committee: &Committee, changes: &[CommitteeChange]) {
    let era = net.of(B).relay_state().era().next();
    let mut recovery = net.keys.recovery(B, era, Epoch(2), committee);
    recovery.jumped = Jumped::new(vec![ChangeRun { anchor: None, changes: changes.into() }]);
    (0..2).for_each(|it| recovery.approve(net.keys.genesis.network, it, &governor_key(B, it)));
    net.execute(B, sent(Submission::Recovery { recovery, lost: None }));
    net.time_ms += net.keys.genesis.recovery_delay_ms;
    assert_eq!(net.execute_block(B, true, Vec::new()).header.era, era);
}

#[test]
fn a_ledger_serves_the_changes_that_it_jumped_over_and_follows_a_newcomer_from_its_join() {
    let mut net = Network::of_keys(testing::Testnet::under(Rules::TWO, 4, 3), |_| {});
    let (join, joined) = net.step(A, |it| adding(it, &[ledger_info(D)], &[]));
    let rotated = reseating(&joined, 4..8);
    let changes = [join.clone(), net.keys.change(Epoch(1), &joined, &rotated)];
    let handover = net.keys.newcomer(D, &Admission(vec![join])).hand_over(&rotated);

    recover(&mut net, &rotated, &changes);
    assert_eq!(net.of(B).relay_state().light_client(D).unwrap().committee(), &joined);
    net.execute(B, sent(Submission::Handover(handover)));
    let chain = net.of(B).relay_state().lane_chain(D).unwrap();
    let reached = EpochState::from_chain(&net.keys.genesis, D, &chain).unwrap();
    assert_eq!(reached.committee(), &rotated);

    // A second recovery that carries the same changes adds no copy.
    recover(&mut net, &rotated, &changes);
    assert!(net.of(B).relay_state().changes_through(Era(2)).eq(&changes));
}
