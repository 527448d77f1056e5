//! A quorum of validators forges, the lanes freeze, and the governors put it right.

use serde_json::{Value, json};
use tidewater_connector::SubmitResult;
use tidewater_protocol::{
    Attestation, Checkpoint, Decode, Epoch, Era, Height, LedgerId, OfflineEvidence, Submission,
    ValidatorIndex,
};

use crate::client::Gateway;
use crate::colluding_validators::ColludingValidators;
use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, Workspace, eur, eventually};
use crate::{THREE_LEDGERS, await_offence, each, pay, vote_key};

/// In what `lanes` prints: the lanes from ledger 0.
const FROZEN: [&str; 2] = ["/lanes/0/frozen", "/lanes/1/frozen"];
const FAR: Height = Height(1 << 39);

pub fn sign(workspace: &Workspace, what: &str, ledger: u16, governor: u16) -> bool {
    // A governor signs nothing about a ledger that does not answer, and then repeats the command.
    let mut result = Value::Null;
    eventually(|| {
        result = workspace.govern(what, ledger, governor);
        println!("{what} by governor {governor} of ledger {ledger}: {result}");
        result["lanes"].as_array().into_iter().flatten().all(|it| it["stage"] != "unanswered")
    });
    result["in_effect"] == true
}

fn binds(attestation: &Attestation, seat: u16) -> bool {
    match attestation {
        Attestation::Vote(vote) => vote.signer == ValidatorIndex(seat),
        Attestation::Certificate(certificate) => certificate.signers.contains(ValidatorIndex(seat)),
        Attestation::Header(_) | Attestation::Halt(_) => false,
    }
}

/// Ledger 1 applies a true message, and a forgery in place of the second. It refuses the true third.
fn fork(workspace: &Workspace, colluders: &ColludingValidators) {
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");
    let before = colluders.truth();
    pay(workspace, 0, 1, 10, "");
    colluders.show(
        &colluders.forged_delivery(&Checkpoint { height: colluders.truth().height, ..before }),
    );
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    pay(workspace, 0, 1, 100, "");
    let verdict = colluders.show(&colluders.true_delivery(&colluders.truth()));
    assert!(matches!(verdict, SubmitResult::Invalid(_)), "{verdict:?}");
    workspace.run("nodes start relayer/0");
}

/// Replaces the Byzantine validators. It takes two governors each time, and one who signs twice is one.
pub fn recover(workspace: &Workspace) {
    (4..7).for_each(|number| _ = workspace.run(&format!("committee candidate validator/{number}")));
    let add = "--add validator-4.member validator-5.member validator-6.member";
    let too_few = format!("recovery propose plan.toml {add} --remove validator/0");
    workspace.assert_fails(&too_few, "evidence names");
    workspace.run(&format!("recovery propose plan.toml {add} --remove validator/0..2"));
    workspace
        .run(&format!("recovery trust plan.toml --key {}", [3, 4, 5, 6].map(vote_key).join(" ")));
    assert!(!sign(workspace, "adopt", 1, 0), "there is no recovery to adopt yet");
    for step in ["order", "adopt"] {
        for ledger in 0..3 {
            let in_effect = [2, 2, 0, 1].map(|governor| sign(workspace, step, ledger, governor));
            assert_eq!(in_effect, [false, false, true, true], "{step} on ledger {ledger}");
        }
    }
}

#[test]
fn a_fork_freezes_its_source_and_governors_bring_every_true_message_home_once() {
    let workspace = &Workspace::new();
    let up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let colluders = &ColludingValidators::of(workspace);
    fork(workspace, colluders);
    FROZEN.iter().for_each(|lane| workspace.wait_for("lanes", lane, true));
    pay(workspace, 0, 1, 1000, "");
    pay(workspace, 2, 1, 10_000, "--wait");

    let id = &await_offence(workspace, "guilty-committee")["id"].clone();
    let id = id.as_str().unwrap();
    workspace.wait_for("status 0/1/3", "/waiting/cause", "frozen");
    eventually(|| {
        let reason = workspace.attempt("status 0/1/3").1["waiting"]["reason"].to_string();
        let is_named = |id: &&Value| reason.contains(&id.as_str().unwrap()[..16]);
        each(&workspace.run("evidence list")["evidence"], "id").iter().any(is_named)
    });
    workspace.run(&format!("evidence export {id:.8} --out fork.evidence"));
    drop(up);
    let verified = workspace.run("evidence verify fork.evidence --network .tidewater/network.toml");
    let guilty = each(&verified["evidence"][0]["validators"], "name");
    let mut bytes = std::fs::read(workspace.path("fork.evidence")).unwrap();
    let evidence = OfflineEvidence::from_bytes(bytes.clone().into()).unwrap();
    // A Byzantine validator need not have signed the true certificate as well. Exactly those who did are named.
    let both =
        (0..3).filter(|&seat| [&evidence.first, &evidence.second].iter().all(|it| binds(it, seat)));
    let both = Vec::from_iter(both.map(|seat| json!(format!("validator/{seat}"))));
    assert!(both.len() >= 2 && guilty.iter().copied().eq(&both), "{guilty:?}, not {both:?}");
    bytes[50] ^= 1;
    std::fs::write(workspace.path("doctored.evidence"), bytes).unwrap();
    workspace.assert_fails("evidence verify doctored.evidence", "doctored.evidence");

    let _up = workspace.up("");
    FROZEN.iter().for_each(|lane| workspace.wait_for("lanes", lane, true));
    assert!(each(&workspace.run("evidence list")["evidence"], "id").contains(&&json!(id)));
    let examined = workspace.run("recovery examine 1");
    let [forged, sound] = [0, 1].map(|lane| &examined["lanes"][lane]);
    assert_eq!([&forged["applied"], &forged["compared"], &sound["compared"]], [2, 2, 1]);
    assert_eq!(each(&forged["differences"], "forged")[0]["message"], "0/1/1");
    assert_eq!(forged["worth"], json!({ "EUR": { "forged": "10000.00", "displaced": "0.10" } }));
    assert_eq!(sound["differences"], json!([]));
    let later = &workspace.run("recovery examine 1 --first 2")["lanes"][0];
    assert_eq!((&later["differences"], &later["worth"]), (&json!([]), &json!({})));

    recover(workspace);
    let evidence = evidence.resolve_committee(workspace.network_dir().network().genesis()).unwrap();
    assert_eq!(colluders.show(&Submission::Evidence(evidence)), SubmitResult::Redundant);
    assert_eq!(workspace.run("evidence list")["evidence"][0]["effect"], "recovered");
    let relapse = colluders.forged_delivery(&Checkpoint {
        era: Era(0),
        epoch: Epoch(0),
        ..colluders.truth()
    });
    workspace.wait_for("lanes", "/lanes/0/applied", 4);
    assert!(matches!(colluders.show(&relapse), SubmitResult::Invalid(_)));
    pay(workspace, 0, 1, 100_000, "--wait");
    assert_eq!(workspace.run("balance 1/5")["balances"]["EUR"], eur(OPENING_BALANCE + 111_111));
    assert_eq!(workspace.run("balance 1/0")["balances"]["EUR"], eur(OPENING_BALANCE + 1_000_000));
    for number in 0..5 {
        assert_eq!(crate::known_status(workspace, &format!("0/1/{number}"))["stage"], "applied");
    }
    assert_eq!(workspace.run("recovery examine 1")["lanes"][0]["differences"], json!([]));
    for (from, to) in [(0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        pay(workspace, from, to, 1, "--wait");
    }
    workspace.wait_for("committee show", "/settled", true);
}

#[test]
fn a_replica_that_is_shown_both_sides_freezes_the_lane_with_no_relayer_to_tell_it() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let colluders = ColludingValidators::of(workspace);
    colluders.show(&colluders.one_equivocates(&colluders.truth()));
    workspace.wait_for("evidence list", "/evidence/0/validators/0/name", "validator/0");
    pay(workspace, 0, 1, 1, "--wait");

    workspace.run("nodes stop relayer/0");
    let before = colluders.truth();
    pay(workspace, 0, 1, 10, "");
    let truth = colluders.truth();
    colluders.show(&colluders.true_delivery(&truth));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    // Its message is already applied, so nothing but its certificate is worth a look.
    let mut earlier = truth;
    earlier.edit_rows(|rows| rows.outbound = before.lanes().map(|(_, head)| head).collect());
    colluders.show(&colluders.forged_delivery(&earlier));
    workspace.wait_for("lanes", FROZEN[0], true);
    workspace.wait_for("evidence list", "/evidence/1/kind", "two certificates");

    workspace.run("nodes start relayer/0");
    workspace.wait_for("lanes", FROZEN[1], true);
    workspace.wait_for("evidence list", "/evidence/1/held_by", json!([0, 1, 2]));
}

#[test]
fn a_forgery_at_a_height_that_no_honest_certificate_has_is_found() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let colluders = ColludingValidators::of(workspace);
    pay(workspace, 0, 1, 1, "--wait");
    colluders.show(&colluders.forged_delivery(&Checkpoint { height: FAR, ..colluders.truth() }));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    pay(workspace, 0, 1, 10, "");
    FROZEN.iter().for_each(|lane| workspace.wait_for("lanes", lane, true));
}

#[test]
fn a_lane_that_was_led_away_by_forged_handovers_is_recovered_and_rotates_again() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let colluders = ColludingValidators::of(workspace);
    pay(workspace, 0, 1, 1, "--wait");
    let truth = colluders.truth();
    let invented =
        |epoch| Checkpoint { epoch: Epoch(epoch), height: Height(FAR.0 + epoch), ..truth.clone() };
    // A running monitor would freeze the lane at the first handover, before the forged message.
    workspace.run("nodes stop relayer/0");
    (0..3).for_each(|epoch| colluders.show_until_accepted(&colluders.usurpation(&invented(epoch))));
    colluders.show_until_accepted(&colluders.forged_delivery(&invented(3)));
    workspace.wait_for("lanes", "/lanes/0/applied", 2);
    workspace.run("nodes start relayer/0");
    pay(workspace, 0, 1, 10, "");
    FROZEN.iter().for_each(|lane| workspace.wait_for("lanes", lane, true));

    recover(workspace);
    workspace.run("committee candidate validator/7");
    workspace.run("committee propose next.toml --remove validator/3 --add validator-7.member");
    let keys = [4, 5, 6].map(vote_key).join(" ");
    workspace.run(&format!("committee approve next.toml {LONG_TIMEOUT} --key {keys}"));
    workspace.wait_for("committee show", "/settled", true);
    pay(workspace, 0, 1, 100, "--wait");
    assert_eq!(workspace.run("balance 1/5")["balances"]["EUR"], eur(OPENING_BALANCE + 111));
    workspace.run("proof 0/1/2 --out last.proof");
    assert_eq!(workspace.run("verify last.proof")["epoch"], 2);
}

/// The true messages on both sides of the forgery keep their receipt, which they share with it.
#[test]
fn a_stream_shows_the_true_message_that_replaced_a_forgery_in_the_middle_of_a_receipt() {
    let workspace = &Workspace::new();
    let up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let colluders = &ColludingValidators::of(workspace);
    workspace.run("nodes stop relayer/0");
    (0..3).for_each(|_| _ = pay(workspace, 0, 1, 1, ""));
    eventually(|| colluders.truth().lane(LedgerId(1)).unwrap().size == 3);
    colluders.show_until_accepted(&colluders.delivery_with_one_forgery(&colluders.truth(), 1));
    workspace.wait_for("lanes", "/lanes/0/applied", 3);
    workspace.run("nodes start relayer/0");
    FROZEN.iter().for_each(|lane| workspace.wait_for("lanes", lane, true));
    recover(workspace);
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE + 3));

    let mut stream = Gateway::of(&up).get("/v1/lanes/0/1/receipts?from=0").events();
    let events = [1, 2, 3].map(|end| {
        let event = stream.next().unwrap();
        assert_eq!([&event["start"], &event["end"]], [end - 1, end], "{event}");
        event
    });
    let [before, replaced, after] = events.map(|it| it["height"].as_u64().unwrap());
    assert!(before == after && before < replaced, "{before}, {replaced}, {after}");
}

/// It would let ledger 1 prune a message that was never delivered. By the time that the relayer
/// returns, the replicas have restarted, and report it only when they are asked what they rely on.
#[test]
fn a_forged_acknowledgement_that_came_alone_while_no_relayer_watched_is_found() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let colluders = ColludingValidators::of(workspace);
    workspace.run("nodes stop relayer/0");
    pay(workspace, 1, 0, 1, "");
    colluders.show(&colluders.forged_acknowledgement(&colluders.truth()));
    // Or it would be in the newest block, which a restarted replica shows.
    pay(workspace, 1, 2, 1, "");
    workspace.run("nodes stop ledger/1/0..3");
    workspace.run("nodes start ledger/1/0..3");
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE - 2));
    workspace.run("nodes start relayer/0");
    FROZEN.iter().for_each(|lane| workspace.wait_for("lanes", lane, true));
}

#[test]
fn a_forgery_that_a_database_applied_is_shown_examined_and_repaired() {
    let workspace = &Workspace::new();
    let _up =
        workspace.up(&format!("{THREE_LEDGERS} --kinds reference,postgres --recovery-delay 0"));
    fork(workspace, &ColludingValidators::of(workspace));
    workspace.wait_for("lanes", FROZEN[0], true);
    await_offence(workspace, "guilty-committee");
    workspace.wait_for("status 0/1/1", "/stage", "displaced");
    workspace.wait_for("status 0/1/2", "/waiting/cause", "frozen");
    assert_eq!(workspace.run("proof 0/1/1 --out it.proof")["outcome"], "sent, outcome not shown");
    let examined = workspace.run("recovery examine 1 --from 0");
    let worth = json!({ "EUR": { "forged": "10000.00", "displaced": "0.10" } });
    assert_eq!(examined["lanes"][0]["worth"], worth);

    recover(workspace);
    // The first receipt is from the old era, and the second replaces the forgery's.
    for (sequence, amount) in ["0.01", "0.10", "1.00"].into_iter().enumerate() {
        workspace.wait_for(&format!("status 0/1/{sequence}"), "/stage", "applied");
        workspace.wait_for(&format!("status 0/1/{sequence}"), "/receipt/destination", 1);
        workspace.wait_for(&format!("status 0/1/{sequence}"), "/body/amount", amount);
        workspace.wait_for(
            &format!("proof 0/1/{sequence} --out it.proof"),
            "/outcome",
            "delivered",
        );
    }
}
