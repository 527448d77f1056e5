//! How a committee is replaced, on the ordering ledger and on the others.

use tidewater_proof::testing::{certify_by, committee, finalize};
use tidewater_proof::*;

use crate::network::*;

/// The sitting committee approves `next` on the ordering ledger, and certifies the handover.
pub fn rotate(net: &mut Network, next: &Committee) -> Submission {
    let trust = net.of(A).trust();
    net.execute(
        A,
        Submission::Succession(net.keys.succession(trust.epoch(), trust.committee(), next)),
    );
    Submission::Handover(Handover::certified(net.certificate(A), next.clone()))
}

#[test]
fn of_two_approved_proposals_only_the_first_takes_effect() {
    let mut net = Network::new();
    let (sitting, rivals) = (committee(0..4), [committee(1..5), committee(2..6)]);
    let [first, second] = rivals
        .each_ref()
        .map(|next| Submission::Succession(net.keys.succession(Epoch(0), &sitting, next)));
    assert!(matches!(net.wants(B, &first), Err(Refusal::WrongLedger { .. })));
    let header = net.execute_block(A, false, vec![first.into(), second.clone().into()]).header;
    assert_eq!(
        (header.epoch, header.next, header.is_checkpoint),
        (Epoch(0), Some(rivals[0].digest()), true)
    );
    let header = net.execute(A, second).header;
    assert_eq!((header.epoch, header.committee, header.next), (Epoch(1), rivals[0].digest(), None));
}

#[test]
fn a_minority_cannot_change_the_committee() {
    let mut net = Network::new();
    let mut succession = net.keys.succession(Epoch(0), &committee(0..4), &committee(1..5));
    succession.approvals.pop();
    assert_eq!(net.execute(A, Submission::Succession(succession)).header.next, None);
}

#[test]
fn a_ledger_that_was_away_for_three_handovers_makes_each_in_turn() {
    let mut net = Network::new();
    let committees = [committee(1..5), committee(0..4), committee(2..6)];
    let handovers = committees.iter().map(|next| rotate(&mut net, next).into()).collect();
    net.send(A, [transfer(B, BOB, 1)]);
    let mut made = vec![net.execute_block(B, false, handovers).header];
    while net.of(B).is_dirty() {
        made.push(net.execute_block(B, true, vec![]).header);
    }
    let named = made.iter().filter_map(|header| header.next);
    assert!(named.eq(committees.iter().map(Committee::digest)));
    assert_eq!(reasons(&net.carry(A, B)), []);
}

#[test]
fn a_handover_strands_no_message_and_retires_the_old_keys() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let early = net.delivery(A, B, 0..1);
    let handover = rotate(&mut net, &committee(4..8));
    net.execute(B, handover.clone());
    assert_eq!(net.wants(B, &handover), Ok(false));
    assert!(matches!(net.wants(B, &early), Err(Refusal::EpochOver { .. })));
    assert_eq!(reasons(&net.carry(A, B)), []);
}

#[test]
fn the_source_keeps_its_handovers_proofs_for_ever() {
    let mut net = Network::new();
    let (next, submission) = (committee(1..5), rotate(&mut net, &committee(1..5)));
    let header = net.of(A).header().clone();
    let minority = certify_by(&header.checkpoint(), &committee(0..4), 0..2);
    net.execute(A, Submission::Handover(Handover::certified(minority, next)));
    net.execute(A, Submission::Finality(finalize(net.of(A).header())));
    let ending = &net.of(A).trust().endings()[0];
    assert!(ending.awaits_certificate() && ending.finality.is_none());

    net.execute(A, submission.clone());
    net.execute(A, Submission::Finality(finalize(&header)));
    let ending = &net.of(A).trust().endings()[0];
    assert_eq!(ending.handover().map(Submission::Handover), Some(submission));
    assert_eq!(ending.finality, Some(finalize(&header)));
}
