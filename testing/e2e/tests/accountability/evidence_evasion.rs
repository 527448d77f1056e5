//! A quorum signs two conflicting certificates, and tries to keep the evidence against it from
//! being recorded.

use tidewater_connector::SubmitResult;
use tidewater_protocol::*;

use crate::byzantine_quorum::{Quorum, start, verify_offline};
use crate::driver::Workspace;
use crate::{each, start_relayer_on_an_empty_disk};

fn assert_named(workspace: &Workspace) {
    let verified = verify_offline(workspace, "guilty-committee");
    let names = each(&verified["validators"], "name");
    let guilty = ["validator/0", "validator/1", "validator/2"];
    assert!(names.len() >= 2 && names.iter().all(|it| guilty.iter().any(|name| it == name)));
}

#[test]
fn a_quorum_that_tells_two_ledgers_different_lies_and_never_the_truth_is_named() {
    let workspace = &Workspace::new();
    let (_up, colluders, _) = start(workspace);
    let truth = colluders.truth();
    for ledger in [1, 2] {
        let (forged, excerpt) = colluders.continuation_to(LedgerId(ledger), &truth);
        let verdict = colluders.show_to(ledger.into(), &colluders.delivery(&forged, excerpt));
        assert_eq!(verdict, SubmitResult::Redundant);
    }
    start_relayer_on_an_empty_disk(workspace);
    assert_named(workspace);
}

#[test]
fn a_quorum_that_fills_the_record_and_leaves_office_is_named() {
    let workspace = &Workspace::new();
    let (_up, colluders, founders) = start(workspace);
    let early = colluders.truth();
    let successors = founders.of_attackers(400);
    let change = founders.change(&colluders.header(), &successors.committee);
    let handover = Submission::Handover(founders.hand_over(&colluders, &successors.committee));
    let twins = |truth: &Checkpoint| {
        [truth.clone(), Checkpoint { block: Digest::of(b"another"), ..truth.clone() }]
    };
    let accuse = |[first, second]: [Attestation; 2], committee: &Committee| {
        let committee = Some(committee.clone());
        Submission::Evidence(Evidence {
            first,
            second,
            conflict: ConflictKind::SameHeight,
            committee: committee.map(Into::into),
        })
    };
    // One after another, the successors accuse themselves of what freezes nothing. That all but fills
    // the record, and a dispute, which names nobody, takes the rest.
    let late =
        Checkpoint { epoch: Epoch(1), committee: successors.committee.digest(), ..early.clone() };
    let alone = |quorum: &Quorum, truth, seat: u16| {
        let vote =
            |it| Vote::sign(it, ValidatorIndex(seat), &quorum.keys[usize::from(seat)]).into();
        accuse(twins(truth).map(vote), &quorum.committee)
    };
    let mut filling = vec![Submission::CommitteeChange(change), handover];
    let size = |it: &Submission| it.to_bytes().len() - 1;
    let room = (1 << 20) / size(&alone(&successors, &late, 0));
    filling.extend((0..room as u16).map(|seat| alone(&successors, &late, seat)));
    let conflict =
        accuse(twins(&early).map(|it| founders.certify(&it).into()), &founders.committee);
    let finality = colluders.header_at(early.height).into();
    let dispute = accuse([successors.certify(&late).into(), finality], &successors.committee);
    for submission in filling.iter().chain([&dispute, &conflict]) {
        (0..3).for_each(|ledger| {
            colluders.upload(ledger, submission.clone(), || {
                colluders.show_to(ledger, submission) == SubmitResult::Redundant
            })
        });
    }
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
    assert_named(workspace);
}
