//! A guilty quorum hands ledger 0 over to its own keys at a height that never comes, while no relayer runs.

use serde_json::json;
use tidewater_byzantine::forged_handover;
use tidewater_byzantine::forged_handover::bls_message;
use tidewater_connector::SubmitResult;
use tidewater_protocol::*;

use crate::colluding_validators::ColludingValidators;
use crate::driver::{Workspace, eventually, play};
use crate::{
    THREE_LEDGERS, await_freeze, await_offence, each, pay, start_relayer_on_an_empty_disk,
};

#[test]
fn a_handover_at_a_far_height_is_convicted_by_a_relayer_with_an_empty_disk() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let colluders = ColludingValidators::of(workspace);
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");

    let founders = &workspace.network_dir().network().genesis().committee.clone();
    let (truth, attacker_committee) =
        (colluders.truth(), forged_handover::attacker_committee(founders, 4).unwrap());
    let hand_over = |time_ms| {
        let last = forged_handover::checkpoint(&truth, time_ms, &attacker_committee);
        colluders.show(&Submission::Handover(Handover::certified(
            colluders.certify(&last),
            founders,
            &attacker_committee,
        )))
    };
    assert!(
        matches!(hand_over(u64::MAX), SubmitResult::Invalid(why) if why.starts_with("not yet"))
    );
    assert_eq!(hand_over(truth.time_ms + 2000), SubmitResult::Redundant);

    // The attacker's committee mints in the place of the next true payment.
    let (epoch, committee, height) = (Epoch(1), attacker_committee.digest(), Height((1 << 40) - 1));
    let (checkpoint, excerpt) =
        colluders.continuation(&Checkpoint { epoch, committee, height, ..truth });
    let signatures =
        [0, 1, 2].map(|seat| forged_handover::attacker_key(seat).sign(&bls_message(&checkpoint)));
    let votes = (0..).map(ValidatorIndex).zip(&signatures);
    let certificate = Certificate::aggregate(checkpoint, &attacker_committee, votes).unwrap();
    colluders.show(&Submission::Delivery(Delivery { certificate, batch: excerpt }));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    pay(workspace, 0, 1, 10, "");
    pay(workspace, 0, 1, 100, "");

    // The replicas forget the certificates that they have verified, too.
    workspace.run("nodes stop ledger/1/0..3");
    workspace.run("nodes start ledger/1/0..3");
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    eventually(|| colluders.trusted().iter().any(|it| it.checkpoint.next == Some(committee)));
    start_relayer_on_an_empty_disk(workspace);
    await_freeze(workspace, "guilty-committee", "0/1/2", "a guilty committee");
    let evidence = await_offence(workspace, "guilty-committee");
    let (named, guilty) = (
        each(&evidence["validators"], "name"),
        [0, 1, 2].map(|it| json!(format!("validator/{it}"))),
    );
    assert!(named.len() >= 2 && named.iter().all(|name| guilty.contains(name)), "{named:?}");
    pay(workspace, 2, 1, 1, "--wait");
}

#[test]
fn a_scenario_in_which_a_quorum_usurps_ends_with_evidence_and_a_clean_audit() {
    let report = play(
        r#"
        network = { ledgers = 2, validators = 4, relayers = 2 }
        traffic.accounts = 200
        phase = [{ name = "steady", seconds = 14, rate = 200, measured = false }]
        fault = [
            { at = 2, seconds = 4, do = "byzantine", who = ["validator/0..2"], behaviour = ["usurp"] },
            { at = 2, seconds = 4, do = "byzantine", who = ["relayer/0"], behaviour = ["forge"] },
            { at = 2, seconds = 6, do = "kill", who = ["relayer/1"], disk = "empty" },
        ]
        expect = { evidence = 1 }
        "#,
    );
    assert!(report["evidence"].as_u64() >= Some(1), "{report:#}");
}
