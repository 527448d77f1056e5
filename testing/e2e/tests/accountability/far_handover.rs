//! A guilty quorum hands ledger 0 over to puppets at a height that never comes, while no relayer runs.

use serde_json::json;
use tidewater_byzantine::usurpation;
use tidewater_connector::SubmitResult;
use tidewater_protocol::*;

use crate::rig::{Desk, eventually, play};
use crate::traitors::Traitors;
use crate::{
    THREE_LEDGERS, await_freeze, await_offence, each, pay, start_relayer_on_an_empty_disk,
};

#[test]
fn a_handover_at_a_far_height_is_convicted_by_a_relayer_with_an_empty_disk() {
    let desk = &Desk::new();
    let _up = desk.up(THREE_LEDGERS);
    let traitors = Traitors::of(desk);
    pay(desk, 0, 1, 1, "--wait");
    desk.run("nodes stop relayer/0");

    let (truth, puppets) = (traitors.truth(), usurpation::puppets(4).unwrap());
    let hand_over = |time_ms| {
        let last = usurpation::checkpoint(&truth, time_ms, &puppets);
        traitors.show(&Submission::Handover(Handover::certified(
            traitors.certify(&last),
            puppets.clone(),
        )))
    };
    assert!(
        matches!(hand_over(u64::MAX), SubmitResult::Refused(why) if why.starts_with("not yet"))
    );
    assert_eq!(hand_over(truth.time_ms + 2000), SubmitResult::Redundant);

    // The puppets mint in the place of the next true payment.
    let (epoch, committee, height) = (Epoch(1), puppets.digest(), Height(u64::MAX));
    let (checkpoint, excerpt) =
        traitors.continuation(&Checkpoint { epoch, committee, height, ..truth });
    let signatures = [0, 1, 2].map(|seat| usurpation::puppet_key(seat).sign(&checkpoint.digest()));
    let votes = (0..).map(ValidatorIndex).zip(&signatures);
    let certificate = Certificate::aggregate(checkpoint, &puppets, votes).unwrap();
    traitors.show(&Submission::Delivery(Delivery { certificate, batch: excerpt }));
    desk.awaits("lanes", "/lanes/0/applied", 2);
    pay(desk, 0, 1, 10, "");
    pay(desk, 0, 1, 100, "");

    // The replicas forget the certificates that they have verified, too.
    desk.run("nodes stop ledger/1/0..3");
    desk.run("nodes start ledger/1/0..3");
    desk.awaits("lanes", "/lanes/0/applied", 2);
    eventually(|| traitors.trusted().iter().any(|it| it.checkpoint.next == Some(committee)));
    start_relayer_on_an_empty_disk(desk);
    await_freeze(desk, "guilty-committee", "0/1/2", "a guilty committee");
    let evidence = await_offence(desk, "guilty-committee");
    let (named, guilty) = (
        each(&evidence["validators"], "name"),
        [0, 1, 2].map(|it| json!(format!("validator/{it}"))),
    );
    assert!(named.len() >= 2 && named.iter().all(|name| guilty.contains(name)), "{named:?}");
    pay(desk, 2, 1, 1, "--wait");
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
