//! A ledger that leaves by a revision, and the confirmation that closes its drained lanes.

use tidewater_host::*;
use tidewater_protocol::testing::{adoption, endorse, finalize, revise};
use tidewater_protocol::*;

use crate::closing::{close, govern, network, page};
use crate::lane_orders::check;
use crate::network::*;
use crate::switch::sent;

/// Has each of `ledgers` carry out the change by which B leaves, and A and B follow each other.
fn announce_leaving(net: &mut Network, ledgers: &[LedgerId]) {
    let genesis = &net.keys.genesis;
    let revisions = revise(genesis, B, |terms| terms.is_leaving = true);
    let (change, next) = endorse(genesis.network, Epoch(0), &genesis.committee, &revisions);
    for &ledger in ledgers {
        net.execute(ledger, Submission::CommitteeChange(change.clone()));
        net.execute(
            if ledger == A { B } else { A },
            Submission::Handover(net.handover_to(ledger, &next)),
        );
    }
}

/// The newest header of `peer`, with what `ledger` needs in order to close.
fn closing(net: &Network, ledger: LedgerId, peer: LedgerId) -> JointConfirmation {
    let header = net.of(peer).header();
    JointConfirmation {
        log: header.log_opening(ledger),
        ..JointConfirmation::new(&finalize(header), ledger, None, None)
    }
}

fn closes(net: &mut Network, ledger: LedgerId, peer: LedgerId) -> bool {
    let confirmation = sent(Submission::JointConfirmation(closing(net, ledger, peer)));
    net.execute(ledger, confirmation).header.lane_state(peer) == LaneState::Closed
}

fn acknowledge(net: &mut Network, ledger: LedgerId, peer: LedgerId) {
    net.execute(ledger, Submission::Acknowledgement(net.certificate(peer)));
}

#[test]
fn a_leavers_lanes_close_only_when_every_payment_has_its_outcome() {
    let mut net = network();
    net.send(A, [transfer(B, BOB, 1), transfer(B, NOBODY, 2)]);
    announce_leaving(&mut net, &[A, B]);
    for (source, destination) in [(A, B), (B, A), (B, C)] {
        let failure = Event::Transaction(Sent(Err(SendError::Leaving { destination }.into())));
        assert_eq!(net.send(source, [transfer(destination, BOB, 4)]).events, [failure]);
    }
    assert!(net.of(A).relay_state().is_open(C));
    govern(&mut net, LimitChange::SetCap { asset: AssetId(0), cap: 9 });
    assert_eq!(net.sent(A, B), 2, "an order was announced");

    assert!(!closes(&mut net, A, B) && !closes(&mut net, B, A), "the payments are not applied");
    net.deliver_all(A, B);
    assert!(!closes(&mut net, A, B) && !closes(&mut net, B, A), "the refund is on its way");
    net.deliver_all(B, A);
    assert!(closes(&mut net, A, B));
    assert!(!closes(&mut net, B, A), "no certificate has settled its lane");
    acknowledge(&mut net, B, A);
    assert!(closes(&mut net, B, A));
    assert_eq!((net.in_flight(), net.of(A).relay_state().prunable(B)), (0, 2));

    assert_eq!(check(&net, &close(&net, 0)), Err(VerifyError::Closed { ledger: B }));
    assert!(matches!(
        net.of(A).check_close_page(&page(&net, 0..2)),
        Err(VerifyError::WrongLane { .. })
    ));
}

#[test]
fn empty_lanes_stay_open_while_either_end_may_still_send() {
    let mut net = network();
    announce_leaving(&mut net, &[B]);
    assert!(!closes(&mut net, A, B) && !closes(&mut net, B, A));
    announce_leaving(&mut net, &[A]);
    assert!(closes(&mut net, A, B) && closes(&mut net, B, A));
}

#[test]
fn a_header_closes_nothing_without_its_signatures_or_with_a_false_state() {
    let mut net = network();
    announce_leaving(&mut net, &[A]);
    let mut false_state = closing(&net, A, B);
    false_state.log.as_mut().unwrap().row.state = LaneState::Closing;
    announce_leaving(&mut net, &[B]);
    let mut half_signed = closing(&net, A, B);
    half_signed.signed_header.signatures.pop();
    let verdicts = [false_state, half_signed, closing(&net, C, B), closing(&net, A, B)];
    assert_eq!(verdicts.map(|it| net.of(A).is_closed_by(&it)), [false, false, false, true]);
}

#[test]
fn a_refund_that_the_same_block_has_sent_keeps_the_lanes_open() {
    let mut net = network();
    net.send(B, [transfer(A, NOBODY, 2)]);
    announce_leaving(&mut net, &[B, A]);
    let inputs = [net.delivery(B, A, 0..1), Submission::JointConfirmation(closing(&net, A, B))];
    let header = net.execute_block(A, true, inputs.map(Input::from).into()).header;
    assert_eq!((header.cursor(B), header.lane_state(B)), (1, LaneState::Closing));
}

#[test]
fn lanes_do_not_close_during_a_recovery_of_either_end() {
    let mut net = network();
    announce_leaving(&mut net, &[A, B]);
    let earlier = closing(&net, A, B);
    let proof = net.recover(B);
    assert!(!closes(&mut net, A, B) && !closes(&mut net, B, A));
    net.execute(A, Submission::EraEnded(proof.clone()));
    assert!(!net.of(A).is_closed_by(&earlier));
    net.execute(A, Submission::Adoption(adoption(A, &proof, Resumption::default())));
    assert!(closes(&mut net, A, B) && closes(&mut net, B, A));
}

#[test]
fn the_committees_mark_alone_closes_no_lane() {
    let mut net = network();
    let gone = Standing { status: Status::Gone, ..Standing::default() };
    let (change, _) = net.step(A, |it| it.with_standings([(B, gone)].into()).unwrap());
    for ledger in [A, B] {
        assert!(
            net.execute(ledger, Submission::CommitteeChange(change.clone())).header.next.is_some()
        );
    }
    assert!(!closes(&mut net, A, B));
    assert!(net.of(A).relay_state().is_open(B) && !net.of(A).relay_state().is_gone(B));
}
