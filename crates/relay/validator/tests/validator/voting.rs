//! What a validator does when a source will not prove that its lanes continue what was signed.

use tidewater_aggregator::*;
use tidewater_connector::LedgerError;
use tidewater_protocol::*;
use tidewater_validator::*;

use crate::{fixtures::*, test_disk::*};

/// Votes on `block` against a source that has `history`, and says that every proof is pruned.
fn vote_without_proofs(
    core: &mut TestValidator,
    block: &VerifiedHeader,
    history: &History,
) -> VotingOutcome {
    let (mut voting, mut reply) = (Voting::streamed(block.clone(), Vec::new()), None);
    loop {
        reply = Some(match voting.step(&mut core.signer, reply, |_| false) {
            VotingStep::Ask(SourceQuery::Proofs(_)) => SourceReply::Failed(LedgerError::Pruned),
            VotingStep::Ask(SourceQuery::Handovers(_)) => {
                SourceReply::Handovers(history.committees().into())
            }
            VotingStep::Done(outcome) => return outcome,
        });
    }
}

#[test]
fn a_source_that_says_its_proofs_are_pruned_gets_no_vote_on_a_second_branch() {
    let (mut history, mut core, _) = start();
    let mut fork = history.clone();
    core.offer(&history.send("true"), &history).unwrap();
    fork.send("false");
    let outcome = vote_without_proofs(&mut core, &fork.send("false"), &fork);
    assert_eq!((outcome, heights(core.flush())), (VotingOutcome::ProofsPruned, vec![1]));
}

#[test]
fn an_abstention_for_want_of_proofs_ends_with_the_epoch() {
    let (mut history, mut core, _) = start();
    core.offer(&history.send("a"), &history).unwrap();
    let later = history.send("b");
    assert_eq!(vote_without_proofs(&mut core, &later, &history), VotingOutcome::ProofsPruned);

    let next = committee(1..5);
    let handover = history.hand_over(next.clone()).header().checkpoint();
    let certificate = testing::certify(&handover, &history.genesis.committee);
    let mut handovers = history.handovers();
    handovers
        .certified
        .push(Handover { certificate, next: tidewater_protocol::NextCommittee::Whole(next) });
    let mut committees = CommitteeHistory::new(history.genesis.clone(), SOURCE);
    committees.update(handovers);
    core.signer.on_committees(committees);
    let tip = history.send("c");
    assert_eq!(vote_without_proofs(&mut core, &tip, &history), VotingOutcome::Accepted);
}

#[test]
fn the_epoch_after_a_signed_handover_needs_no_answer_from_the_source() {
    let (mut history, mut core, _) = start();
    let (handover, first) = (history.hand_over(committee(1..5)), history.send("a"));
    assert!(core.offer(&handover, &history).is_err(), "the change is not known to be decided");
    core.signer.on_chain(history.committees().committee_chain());
    assert!(core.offer(&first, &history).is_err(), "the handover has not been accepted");
    core.offer(&handover, &history).unwrap();
    core.offer(&first, &history).unwrap();
    assert_eq!(core.signer.committees(SOURCE).unwrap().oldest_active_epoch(), Epoch(0));
}
