//! A guilty quorum makes valid changes of committee, and its successors forge. It chooses who is
//! given each handover's certificate, and how many handovers there are. The relayer then starts
//! with no state.

use rustix::process::Signal;
use tidewater_byzantine::forged_handover::attacker_key;
use tidewater_connector::SubmitResult;
use tidewater_protocol::*;

use crate::byzantine_quorum::{Quorum, nowhere, start, verify_offline};
use crate::colluding_validators::ColludingValidators;
use crate::driver::{Workspace, eventually, signal};
use crate::{THREE_LEDGERS, each, pay};

#[test]
fn a_forgery_after_a_handover_that_only_the_destination_was_given_freezes_its_source() {
    let workspace = &Workspace::new();
    let (_up, colluders, founders) = start(workspace);
    let successors = founders.of_attackers(4);
    let handover = founders.hand_over(&colluders, &successors.committee);
    colluders.show_until_accepted(&Submission::Handover(handover));
    successors.forge(workspace, &colluders);
    assert_eq!(verify_offline(workspace, "dispute")["epoch"], 1);
}

#[test]
fn a_batch_certificate_of_a_handover_is_refused_by_the_source_and_hides_no_forgery() {
    let workspace = &Workspace::new();
    let (_up, colluders, founders) = start(workspace);
    let successors = founders.of_attackers(4);
    let handover = founders.hand_over(&colluders, &successors.committee);
    let certificate = founders.certify_in_batches(&handover.checkpoint());
    let batched = Submission::Handover(Handover { certificate, ..handover.clone() });
    let verdict = colluders.show_to(0, &batched);
    colluders.show_until_accepted(&Submission::Handover(handover));
    successors.forge(workspace, &colluders);
    assert_eq!(verify_offline(workspace, "dispute")["epoch"], 1);
    assert!(matches!(verdict, SubmitResult::Invalid(_)), "{verdict:?}");
}

#[test]
fn a_forgery_after_more_handovers_than_a_submission_can_hold_freezes_its_lane_and_is_named() {
    let workspace = &Workspace::new();
    let (_up, colluders, founders) = start(workspace);
    // Two committees with no common member take turns, so that each handover holds every key.
    let keys = Vec::from_iter((200..400).map(attacker_key));
    let members = keys.iter().map(|it| ValidatorInfo::new(it, it.batch_key().verifying_key()));
    let mut outgoing =
        Quorum { committee: founders.committee.with_members(members.collect()).unwrap(), keys };
    let (mut successors, mut bytes) = (founders.of_attackers(200), 0);
    outgoing.keys.truncate(quorum(200));
    while bytes <= MAX_SUBMISSION_BYTES {
        std::mem::swap(&mut outgoing, &mut successors);
        let sitting = if bytes == 0 { &founders } else { &outgoing };
        let handover = Submission::Handover(sitting.hand_over(&colluders, &successors.committee));
        bytes += handover.to_bytes().len();
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(colluders.show_to(0, &handover), SubmitResult::Redundant));
            colluders.show_until_accepted(&handover);
        });
    }
    let forged = successors.forge(workspace, &colluders);

    // They sign the truth at that height too, and so name themselves.
    let truth = colluders.header_at(forged.height).header.checkpoint();
    let [first, second] = [truth, forged].map(|it| successors.certify(&it).into());
    let committee = Some(successors.committee.clone());
    let evidence = Evidence {
        first,
        second,
        conflict: ConflictKind::SameHeight,
        committee: committee.map(Into::into),
    };
    colluders.show_until_accepted(&Submission::Evidence(evidence));
    let verified = verify_offline(workspace, "guilty-committee");
    assert_eq!(each(&verified["validators"], "key").len(), quorum(200));
}

/// Every ledger keeps each for ever, and nothing freezes, since they are true.
#[test]
fn a_quorum_cannot_fill_a_ledger_with_true_handovers() {
    let workspace = &Workspace::new();
    let (_up, colluders, founders) = start(workspace);
    let largest = founders.of_attackers(MAX_MEMBERS);
    for sitting in [&founders].into_iter().chain([&largest; 15]) {
        sitting.hand_over(&colluders, &largest.committee);
    }
    let change = largest.change(&colluders.header(), &largest.committee);
    let verdict = colluders.show_to(0, &Submission::CommitteeChange(change));
    assert!(
        matches!(&verdict, SubmitResult::Invalid(why) if why.starts_with("not yet")),
        "{verdict:?}"
    );
}

/// Only the true end of its epoch contradicts it, and the relayer keeps none but those of its own chain.
#[test]
fn a_forged_handover_at_height_zero_freezes_a_source_that_was_given_a_rival_decision() {
    let workspace = &Workspace::new();
    // With no payment, no ledger holds a true certificate of the epoch, which would convict them too.
    let up = workspace.up(THREE_LEDGERS);
    workspace.run("nodes stop relayer/0 validator/0..3");
    let (colluders, founders) =
        (ColludingValidators::of(workspace), Quorum::of_founders(workspace));
    let before = colluders.header();
    let [rivals, successors, attacker_committee] =
        [4, 5, 6].map(|it| founders.of_attackers(it).committee);
    colluders.show_to(2, &Submission::CommitteeChange(founders.change(&before, &rivals)));
    founders.hand_over(&colluders, &successors);
    eventually(|| colluders.header().epoch == Epoch(1));

    // The relayer learns the rival decision first, and carries it to ledger 1.
    let pids = (0..4).map(|it| up.ready["pids"][format!("ledger/0/{it}")].as_u64().unwrap());
    pids.clone().for_each(|pid| signal(pid, Signal::STOP));
    workspace.run("nodes start relayer/0");
    eventually(|| colluders.header_of(1).next_epoch() == Epoch(1));
    pids.for_each(|pid| signal(pid, Signal::CONT));
    eventually(|| workspace.attempt("lanes").1["lanes"][0]["sent"] == 0);

    let (height, next) = (Height(0), Some(attacker_committee.digest()));
    let last = founders.certify(&Checkpoint { height, next, ..before.checkpoint() });
    colluders.show_until_accepted(&Submission::Handover(Handover::certified(
        last,
        &founders.committee,
        &attacker_committee,
    )));
    workspace.wait_for("lanes", "/lanes/0/frozen", true);
}

/// The relayer delivers nothing for this source and keeps none of its handovers, but still watches it.
#[test]
fn a_forgery_by_a_committee_that_is_not_on_the_relayers_chain_freezes_its_lane() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");
    let (dir, colluders) = (workspace.network_dir(), ColludingValidators::of(workspace));
    let governor = |ledger, index| dir.faucet().unwrap().governor(LedgerId(ledger), index);
    let [seated, successors] = [4, 7].map(|it| Quorum::of_founders(workspace).of_attackers(it));

    let (source, era, epoch, committee) = (LedgerId(0), Era(1), Epoch(1), seated.committee.clone());
    let addresses = nowhere(&committee);
    let mut recovery = Recovery::new(source, era, epoch, committee, addresses);
    (0..2).for_each(|index| recovery.approve(dir.network().id(), index, &governor(0, index)));
    let order = Submission::Recovery { recovery, lost: None };
    colluders.upload(0, order, || colluders.recovery().is_some());
    let proof = colluders.recovery().unwrap();
    let resumption = Resumption::at(
        proof.signed_header.header.outbound[1],
        ConsistencyProof::default(),
        Sequence(1),
    );
    let mut adoption = Adoption::new(LedgerId(1), proof, resumption);
    (0..2).for_each(|index| adoption.approve(index, &governor(1, index)));
    colluders.show_until_accepted(&Submission::Adoption(adoption));

    let handover = seated.hand_over(&colluders, &successors.committee);
    colluders.show_until_accepted(&Submission::Handover(handover));
    successors.forge(workspace, &colluders);
    let verified = verify_offline(workspace, "dispute");
    assert_eq!([&verified["era"], &verified["epoch"]], [1, 2]);
}
