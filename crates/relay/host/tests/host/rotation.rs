//! Committee rotation: how a ledger carries out the validators' decision on the next committee.

use tidewater_protocol::testing::{certify_by, finalize};
use tidewater_protocol::*;

use crate::network::*;

fn change(net: &Network, epoch: u64, sitting: &Committee, next: &Committee) -> Submission {
    Submission::CommitteeChange(net.keys.change(Epoch(epoch), sitting, next))
}

/// The current committee decides on `next`, and certifies ledger A's handover.
pub fn rotate(net: &mut Network, next: &Committee) -> Submission {
    let relay_state = net.of(A).relay_state();
    net.execute(A, change(net, relay_state.epoch().0, relay_state.committee(), next));
    Submission::Handover(net.handover_to(A, next))
}

#[test]
fn every_ledger_hands_over_on_a_change_and_only_once() {
    let (mut net, next) = (Network::new(), committee(1..5));
    let change = change(&net, 0, &committee(0..4), &next);
    for ledger in [B, A] {
        let twice = vec![change.clone().into(), change.clone().into()];
        let header = net.execute_block(ledger, false, twice).header;
        let made = (header.epoch, header.next, header.is_checkpoint);
        assert_eq!(made, (Epoch(0), Some(next.digest()), true));
        assert_eq!(net.would_apply(ledger, &change), Ok(false));
        let header = net.execute(ledger, change.clone()).header;
        assert_eq!((header.epoch, header.committee, header.next), (Epoch(1), next.digest(), None));
    }
}

#[test]
fn valid_changes_add_a_bounded_number_of_members_a_day() {
    let (mut net, largest) = (Network::new(), committee(0..MAX_MEMBERS as u16));
    let hand_over = |net: &mut Network| {
        let relay_state = net.of(A).relay_state();
        let change = change(net, relay_state.epoch().0, relay_state.committee(), &largest);
        net.execute(A, change).header.next.is_some()
    };
    assert_eq!((0..17).filter(|_| hand_over(&mut net)).count(), 16);
    net.time_ms += 86_400_000;
    assert!(hand_over(&mut net));
}

#[test]
fn another_ledgers_handover_changes_no_committee_here() {
    let mut net = Network::new();
    let handover = rotate(&mut net, &committee(1..5));
    assert_eq!(net.execute(B, handover).header.next, None);
    assert_eq!(net.execute_block(B, true, vec![]).header.next, None);
}

#[test]
fn only_the_current_quorums_commit_votes_install_a_committee_and_never_a_small_one() {
    let mut net = Network::new();
    let (sitting, next) = (committee(0..4), committee(1..5));
    let mut approved = net.keys.change(Epoch(0), &sitting, &next);
    let approval = approved.proposal.digest(net.keys.genesis.network);
    approved.commits = testing::quorum_signature(&sitting, &approval);
    assert_eq!(
        net.would_apply(A, &Submission::CommitteeChange(approved)),
        Err(VerifyError::BadSignature)
    );
    let mut minority = net.keys.change(Epoch(0), &sitting, &next);
    minority.commits.signers.0[0] &= !1;
    assert_eq!(net.execute(A, Submission::CommitteeChange(minority)).header.next, None);
    let foreign = net.would_apply(A, &change(&net, 0, &committee(4..8), &next));
    assert!(matches!(foreign, Err(VerifyError::WrongCommittee { .. })));
    let small = net.would_apply(A, &change(&net, 0, &sitting, &committee(0..3)));
    assert_eq!(small, Err(VerifyError::CommitteeTooSmall { found: 3, minimum: 4 }));
}

#[test]
fn a_ledger_that_was_away_for_three_changes_makes_each_in_turn() {
    let mut net = Network::new();
    let chain = [committee(0..4), committee(1..5), committee(0..4), committee(2..6)];
    let changes = [0, 1, 2].map(|it| change(&net, it as u64, &chain[it], &chain[it + 1]));
    assert!(matches!(net.would_apply(B, &changes[1]), Err(VerifyError::EpochAhead { .. })));
    let named = changes.map(|change| net.execute(B, change).header.next);
    assert_eq!(named, [1, 2, 3].map(|it| Some(chain[it].digest())));
}

#[test]
fn a_handover_strands_no_message_and_retires_the_old_keys() {
    let mut net = Network::new();
    net.send(A, [transfer(B, BOB, 1)]);
    let early = net.delivery(A, B, 0..1);
    let handover = rotate(&mut net, &committee(4..8));
    net.execute(B, handover.clone());
    assert_eq!(net.would_apply(B, &handover), Ok(false));
    assert!(matches!(net.would_apply(B, &early), Err(VerifyError::EpochOver { .. })));
    assert_eq!(reasons(&net.deliver_all(A, B)), []);
}

#[test]
fn the_source_keeps_its_handovers_proofs_for_ever() {
    let mut net = Network::new();
    let (next, submission) = (committee(1..5), rotate(&mut net, &committee(1..5)));
    let header = net.of(A).header().clone();
    let minority = certify_by(&header.checkpoint(), &committee(0..4), 0..2);
    net.execute(
        A,
        Submission::Handover(Handover::certified(minority, &net.keys.genesis.committee, &next)),
    );
    net.execute(A, Submission::Header(finalize(net.of(A).header())));
    let epoch_change = &net.of(A).relay_state().epoch_changes()[0];
    assert!(epoch_change.awaits_certificate() && epoch_change.signed_header.is_none());

    net.execute(A, submission.clone());
    net.execute(A, Submission::Header(finalize(&header)));
    let epoch_change = &net.of(A).relay_state().epoch_changes()[0];
    assert_eq!(epoch_change.handover().map(Submission::Handover), Some(submission));
    assert_eq!(epoch_change.signed_header, Some(finalize(&header)));
}

/// No light client follows a batch certificate, so a source that kept one could never prove its
/// handover.
#[test]
fn the_source_keeps_no_batch_certificate_of_its_handover() {
    let (mut net, next) = (Network::new(), committee(1..5));
    let aggregate = rotate(&mut net, &next);
    let last = net.of(A).header().checkpoint();
    let batched = testing::certify_in_batches(&last, &committee(0..4), 0..3);
    let batched =
        Submission::Handover(Handover::certified(batched, &net.keys.genesis.committee, &next));
    assert_eq!(
        [batched, aggregate].map(|it| net.would_apply(A, &it)),
        [Err(VerifyError::NotAHandover), Ok(true)]
    );
}

#[test]
fn a_source_keeps_only_a_valid_finality_proof_of_a_handover_or_recovery_that_it_made() {
    let mut net = Network::new();
    let certified = rotate(&mut net, &committee(1..5));
    let header = net.of(A).header().clone();
    let offer =
        |net: &Network, signed_header| net.would_apply(A, &Submission::Header(signed_header));
    assert!(offer(&net, testing::finalize_by(&header, 0..2)).is_err());
    let at = |height| finalize(&Header { height: Height(height), time_ms: 0, ..header.clone() });
    assert_eq!(offer(&net, at(header.height.0)), Err(VerifyError::NotAHandover));
    assert!(matches!(offer(&net, at(header.height.0 + 1)), Err(VerifyError::EpochAhead { .. })));
    net.execute(A, certified.clone());
    assert_eq!(net.would_apply(A, &certified), Ok(false));
}
