//! A quorum of validators forges, the lanes freeze, and the governors put it right.

use serde_json::{Value, json};
use tidewater_connector::SubmitResult;
use tidewater_protocol::{
    Attestation, Checkpoint, Decode, Epoch, Era, Height, OfflineEvidence, Submission,
    ValidatorIndex,
};

use crate::rig::{Desk, OPENING, PATIENTLY, eventually};
use crate::traitors::Traitors;
use crate::{THREE_LEDGERS, await_offence, each, pay, vote_key};

/// In what `lanes` prints: the lanes from ledger 0.
const FROZEN: [&str; 2] = ["/lanes/0/frozen", "/lanes/1/frozen"];
const FAR: Height = Height(1 << 40);

pub fn sign(desk: &Desk, what: &str, ledger: u16, governor: u16) -> bool {
    desk.govern(what, ledger, governor)["in_effect"] == true
}

fn binds(attestation: &Attestation, seat: u16) -> bool {
    match attestation {
        Attestation::Vote(vote) => vote.signer == ValidatorIndex(seat),
        Attestation::Certificate(certificate) => certificate.signers.contains(ValidatorIndex(seat)),
        Attestation::Header(_) => false,
    }
}

/// Ledger 1 applies a true message, and a forgery in place of the second. It refuses the true third.
fn fork(desk: &Desk, traitors: &Traitors) {
    pay(desk, 0, 1, 1, "--wait");
    desk.run("nodes stop relayer/0");
    let before = traitors.truth();
    pay(desk, 0, 1, 10, "");
    traitors
        .show(&traitors.forged_delivery(&Checkpoint { height: traitors.truth().height, ..before }));
    desk.awaits("lanes", "/lanes/0/applied", 2);
    pay(desk, 0, 1, 100, "");
    let verdict = traitors.show(&traitors.true_delivery(&traitors.truth()));
    assert!(matches!(verdict, SubmitResult::Refused(_)), "{verdict:?}");
    desk.run("nodes start relayer/0");
}

/// Replaces the traitors. It takes two governors each time, and one who signs twice is one.
fn recover(desk: &Desk) {
    (4..7).for_each(|number| _ = desk.run(&format!("committee candidate validator/{number}")));
    let add = "--add validator-4.member validator-5.member validator-6.member";
    desk.refuses(
        &format!("recovery propose plan.toml {add} --remove validator/0"),
        "evidence names",
    );
    desk.run(&format!("recovery propose plan.toml {add} --remove validator/0..2"));
    desk.run(&format!("recovery trust plan.toml --key {}", [3, 4, 5, 6].map(vote_key).join(" ")));
    assert!(!sign(desk, "adopt", 1, 0), "there is no recovery to adopt yet");
    for step in ["order", "adopt"] {
        for ledger in 0..3 {
            let in_effect = [2, 2, 0, 1].map(|governor| sign(desk, step, ledger, governor));
            assert_eq!(in_effect, [false, false, true, true], "{step} on ledger {ledger}");
        }
    }
}

#[test]
fn a_fork_freezes_its_source_and_governors_bring_every_true_message_home_once() {
    let desk = &Desk::new();
    let up = desk.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let traitors = &Traitors::of(desk);
    fork(desk, traitors);
    FROZEN.iter().for_each(|lane| desk.awaits("lanes", lane, true));
    pay(desk, 0, 1, 1000, "");
    pay(desk, 2, 1, 10_000, "--wait");

    let id = &await_offence(desk, "guilty-committee")["id"].clone();
    let id = id.as_str().unwrap();
    desk.awaits("status 0/1/3", "/waiting/cause", "frozen");
    eventually(|| {
        let reason = desk.attempt("status 0/1/3").1["waiting"]["reason"].to_string();
        let is_named = |id: &&Value| reason.contains(&id.as_str().unwrap()[..16]);
        each(&desk.run("evidence list")["evidence"], "id").iter().any(is_named)
    });
    desk.run(&format!("evidence export {id:.8} --out fork.evidence"));
    drop(up);
    let verified = desk.run("evidence verify fork.evidence --network .tidewater/network.toml");
    let guilty = each(&verified["evidence"][0]["validators"], "name");
    let mut bytes = std::fs::read(desk.path("fork.evidence")).unwrap();
    let evidence = OfflineEvidence::from_bytes(bytes.clone().into()).unwrap();
    // A traitor need not have signed the true certificate as well. Exactly those who did are named.
    let both =
        (0..3).filter(|&seat| [&evidence.first, &evidence.second].iter().all(|it| binds(it, seat)));
    let both = Vec::from_iter(both.map(|seat| json!(format!("validator/{seat}"))));
    assert!(both.len() >= 2 && guilty.iter().copied().eq(&both), "{guilty:?}, not {both:?}");
    bytes[50] ^= 1;
    std::fs::write(desk.path("doctored.evidence"), bytes).unwrap();
    desk.refuses("evidence verify doctored.evidence", "doctored.evidence");

    let _up = desk.up("");
    FROZEN.iter().for_each(|lane| desk.awaits("lanes", lane, true));
    assert!(each(&desk.run("evidence list")["evidence"], "id").contains(&&json!(id)));
    let examined = desk.run("recovery examine 1");
    let [forged, sound] = [0, 1].map(|lane| &examined["lanes"][lane]);
    assert_eq!([&forged["applied"], &forged["compared"], &sound["compared"]], [2, 2, 1]);
    assert_eq!(each(&forged["differences"], "forged")[0]["message"], "0/1/1");
    assert_eq!(forged["worth"], json!({ "0": { "forged": "1000000", "displaced": "10" } }));
    assert_eq!(sound["differences"], json!([]));

    recover(desk);
    let evidence = evidence.resolve_committee(desk.site().network().genesis()).unwrap();
    assert_eq!(traitors.show(&Submission::Evidence(evidence)), SubmitResult::Redundant);
    assert_eq!(desk.run("evidence list")["evidence"][0]["effect"], "recovered");
    let relapse =
        traitors.forged_delivery(&Checkpoint { era: Era(0), epoch: Epoch(0), ..traitors.truth() });
    desk.awaits("lanes", "/lanes/0/applied", 4);
    assert!(matches!(traitors.show(&relapse), SubmitResult::Refused(_)));
    pay(desk, 0, 1, 100_000, "--wait");
    assert_eq!(desk.run("balance 1/5")["balances"][0], OPENING + 111_111);
    assert_eq!(desk.run("balance 1/0")["balances"][0], OPENING + 1_000_000);
    for number in 0..5 {
        assert_eq!(desk.run(&format!("status 0/1/{number}"))["stage"], "applied");
    }
    assert_eq!(desk.run("recovery examine 1")["lanes"][0]["differences"], json!([]));
    for (from, to) in [(0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        pay(desk, from, to, 1, "--wait");
    }
    desk.awaits("committee show", "/settled", true);
}

#[test]
fn a_replica_that_is_shown_both_sides_freezes_the_lane_with_no_relayer_to_tell_it() {
    let desk = &Desk::new();
    let _up = desk.up(THREE_LEDGERS);
    let traitors = Traitors::of(desk);
    traitors.show(&traitors.one_equivocates(&traitors.truth()));
    desk.awaits("evidence list", "/evidence/0/validators/0/name", "validator/0");
    pay(desk, 0, 1, 1, "--wait");

    desk.run("nodes stop relayer/0");
    let before = traitors.truth();
    pay(desk, 0, 1, 10, "");
    let truth = traitors.truth();
    traitors.show(&traitors.true_delivery(&truth));
    desk.awaits("lanes", "/lanes/0/applied", 2);
    // Its message is already applied, so nothing but its certificate is worth a look.
    traitors.show(&traitors.forged_delivery(&Checkpoint { outbound: before.outbound, ..truth }));
    desk.awaits("lanes", FROZEN[0], true);
    desk.awaits("evidence list", "/evidence/1/kind", "two certificates");

    desk.run("nodes start relayer/0");
    desk.awaits("lanes", FROZEN[1], true);
    desk.awaits("evidence list", "/evidence/1/held_by", json!([0, 1, 2]));
}

#[test]
fn a_forgery_at_a_height_that_no_honest_certificate_has_is_found() {
    let desk = &Desk::new();
    let _up = desk.up(THREE_LEDGERS);
    let traitors = Traitors::of(desk);
    pay(desk, 0, 1, 1, "--wait");
    traitors.show(&traitors.forged_delivery(&Checkpoint { height: FAR, ..traitors.truth() }));
    desk.awaits("lanes", "/lanes/0/applied", 2);
    pay(desk, 0, 1, 10, "");
    FROZEN.iter().for_each(|lane| desk.awaits("lanes", lane, true));
}

#[test]
fn a_lane_that_was_led_away_by_forged_handovers_is_recovered_and_rotates_again() {
    let desk = &Desk::new();
    let _up = desk.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let traitors = Traitors::of(desk);
    pay(desk, 0, 1, 1, "--wait");
    let truth = traitors.truth();
    let invented =
        |epoch| Checkpoint { epoch: Epoch(epoch), height: Height(FAR.0 + epoch), ..truth.clone() };
    // A running monitor would freeze the lane at the first handover, before the forged message.
    desk.run("nodes stop relayer/0");
    (0..3).for_each(|epoch| traitors.show_until_accepted(&traitors.usurpation(&invented(epoch))));
    traitors.show_until_accepted(&traitors.forged_delivery(&invented(3)));
    desk.awaits("lanes", "/lanes/0/applied", 2);
    desk.run("nodes start relayer/0");
    pay(desk, 0, 1, 10, "");
    FROZEN.iter().for_each(|lane| desk.awaits("lanes", lane, true));

    recover(desk);
    desk.run("committee candidate validator/7");
    desk.run("committee propose next.toml --remove validator/3 --add validator-7.member");
    let keys = [4, 5, 6].map(vote_key).join(" ");
    desk.run(&format!("committee approve next.toml {PATIENTLY} --key {keys}"));
    desk.awaits("committee show", "/settled", true);
    pay(desk, 0, 1, 100, "--wait");
    assert_eq!(desk.run("balance 1/5")["balances"][0], OPENING + 111);
    desk.run("proof 0/1/2 --out last.proof");
    assert_eq!(desk.run("verify last.proof")["epoch"], 2);
}

/// It would let ledger 1 prune a message that was never delivered. By the time that the relayer
/// returns, the replicas have restarted, and report it only when they are asked what they rely on.
#[test]
fn a_forged_acknowledgement_that_came_alone_while_no_relayer_watched_is_found() {
    let desk = &Desk::new();
    let _up = desk.up(THREE_LEDGERS);
    let traitors = Traitors::of(desk);
    desk.run("nodes stop relayer/0");
    pay(desk, 1, 0, 1, "");
    traitors.show(&traitors.forged_acknowledgement(&traitors.truth()));
    // Or it would be in the newest block, which a restarted replica shows.
    pay(desk, 1, 2, 1, "");
    desk.run("nodes stop ledger/1/0..3");
    desk.run("nodes start ledger/1/0..3");
    desk.awaits("balance 1/5", "/balances/0", OPENING - 2);
    desk.run("nodes start relayer/0");
    FROZEN.iter().for_each(|lane| desk.awaits("lanes", lane, true));
}
