//! Each inbound message is applied once and in order, and only under a valid proof.

use tidewater_host::*;
use tidewater_protocol::{testing::certify_by, *};

use crate::network::*;

#[test]
fn overlapping_deliveries_apply_each_message_once_and_a_gap_applies_none() {
    let mut net = Network::new();
    net.send(A, (0..6).map(|n| transfer(B, BOB, 1 << n)));
    let deliveries = [3..6, 0..2, 0..2, 1..4, 5..6].map(|range| net.delivery(A, B, range).into());
    assert_eq!(net.execute_block(B, true, deliveries.into()).events.len(), 2);
    assert_eq!((net.cursor(A, B), net.balance(B, BOB)), (4, OPENING + 15));
}

#[test]
fn a_byzantine_leader_gets_no_bad_delivery_applied() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1), transfer(C, BOB, 1)]);
    let Submission::Delivery(honest) = net.delivery(A, B, 0..1) else { unreachable!() };
    let minority = certify_by(&honest.certificate.checkpoint, &net.keys.genesis.committee, 0..2);
    let invented = net.forge(&[transfer(B, BOB, 500).body(&ALICE.address()).to_bytes()]).batch;
    for bad in [
        Submission::Delivery(Delivery { certificate: minority, ..honest.clone() }),
        Submission::Delivery(Delivery { batch: invented, ..honest }),
        net.delivery(A, C, 0..1),
    ] {
        assert!(net.would_apply(B, &bad).is_err());
        assert_eq!(net.execute(B, bad).events, []);
    }
    assert_eq!(net.cursor(A, B), 0);
}

#[test]
fn a_byzantine_leader_cannot_hide_the_certificate_that_a_message_came_under() {
    for place in 0..3 {
        let mut net = Network::new();
        net.send(A, [transfer(B, BOB, 1)]);
        let Submission::Delivery(honest) = net.delivery(A, B, 0..1) else { unreachable!() };
        let minority =
            certify_by(&honest.certificate.checkpoint, &net.keys.genesis.committee, 0..2);
        let mut deliveries = vec![Delivery { certificate: minority, ..honest.clone() }; 2];
        deliveries.insert(place, honest.clone());
        let inputs = deliveries.iter().cloned().map(Submission::Delivery).map(Input::from);
        let executed = net.execute_block(B, true, inputs.collect());
        let found = net.of(B).relay_state().certificate_of(applied(&executed), deliveries.iter());
        assert_eq!(found, Some(&honest.certificate));
    }
}

#[test]
fn a_leader_cannot_turn_the_clock_back() {
    let mut net = Network::new();
    net.send(A, [SendRequest { expires_ms: Some(500), ..transfer(B, BOB, 7) }]);
    net.execute_block(B, true, vec![]);
    net.time_ms = 1;
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::Expired]);
}

#[test]
fn nobody_can_acknowledge_what_was_never_sent() {
    let net = Network::new();
    let mut byzantine = net.keys.source(B);
    byzantine.applied[A.index()].size = 1;
    let checkpoint = byzantine.cut().checkpoint();
    let acknowledgement = Submission::Acknowledgement(byzantine.certify(&checkpoint));
    assert_eq!(
        net.would_apply(A, &acknowledgement),
        Err(VerifyError::NeverSent { found: 1, sent: 0 })
    );
}

#[test]
fn a_block_executes_a_bounded_number_of_submissions() {
    let mut net = Network::new();
    net.send(A, vec![transfer(B, BOB, 1); 3]);
    let [first, second, third] = [0..1, 1..2, 2..3].map(|it| Input::from(net.delivery(A, B, it)));
    net.execute_block(B, true, [vec![first; MAX_SUBMISSIONS - 1], vec![second, third]].concat());
    assert_eq!(net.cursor(A, B), 2);
}
