//! `light_client.json` and `files.json`.

use serde_json::{Value, json};
use tidewater_protocol::testing::fuzz::{self, LANE, SENT};
use tidewater_protocol::testing::{Outcome, certify_in_batches, reseating, submit};
use tidewater_protocol::*;

use super::super::light_client::story;
use super::{Cases, Raw, network, patched, pin_groups};
use crate::fixtures::{TO, forge, send, source};

#[test]
fn the_light_client_keeps_its_verdicts() {
    pin_groups("light_client", [within_rules_2(), through_a_switch()]);
}

fn within_rules_2() -> Value {
    let net = network();
    let (mut story, mut source) = (story(&net), source(&net, 4));
    source.applied[TO.index()].size = 2;
    let mut fork = forge(&source, 1);
    let (checkpoint, forged) = (source.cut().checkpoint(), fork.cut().checkpoint());
    let state =
        story.valid("two messages", &Submission::Delivery(source.delivery(&checkpoint, TO, 0..2)));
    assert_eq!(state["cursor"], 2);

    let truth = source.certify(&checkpoint);
    let certificate = truth.clone().with_opening(forged.narrowed(TO).opening().cloned());
    let delivery = Delivery { certificate, batch: fork.batch(TO, 2..5, 5) };
    story.refused(
        "a false row under a true certificate",
        "WrongRoot",
        &Submission::Delivery(delivery),
    );
    let delivery =
        Delivery { certificate: truth.narrowed(LedgerId(2)), batch: source.batch(TO, 2..4, 4) };
    story.refused("another peer's row", "WrongLane", &Submission::Delivery(delivery));
    let certificate = certify_in_batches(&checkpoint, source.committee(), 0..5);
    let delivery = Delivery { certificate, batch: source.batch(TO, 2..4, 4) };
    assert_eq!(story.valid("under groups", &Submission::Delivery(delivery))["cursor"], 4);

    (source.applied[TO.index()].size, source.applied[2].size) = (3, 5);
    let later = source.cut().checkpoint();
    let acknowledge = |peer| source.certify(&later).narrowed(peer);
    story.refused(
        "another peer's acknowledgement",
        "WrongLane",
        &Submission::Acknowledgement(acknowledge(LedgerId(2))),
    );
    let false_row = truth.with_opening(acknowledge(TO).opening().cloned());
    story.refused(
        "a later row under an earlier certificate",
        "WrongRoot",
        &Submission::Acknowledgement(false_row),
    );
    assert_eq!(
        story.valid("an acknowledgement", &Submission::Acknowledgement(acknowledge(TO)))["acknowledged"],
        3
    );
    let [a, b] = [&checkpoint, &forged].map(|it| source.certify(it));
    let (evidence, _) = Evidence::find(&net.genesis, a, b, Some(source.committee()), &[]).unwrap();
    let evidence = Submission::Evidence(evidence);
    let last_identity = evidence.to_bytes().len() - 32;
    let other_members = patched(&evidence, last_identity, &testing::member(9).identity.0);
    story.refused("evidence whose members are not its head's", "WrongCommittee", &other_members);
    assert_eq!(story.valid("two certificates at one height", &evidence)["frozen"], true);
    story.group("within rules 2", &net)
}

fn through_a_switch() -> Value {
    let net = fuzz::network();
    let (mut story, mut source) = (story(&net), source(&net, 4));
    let before = source.cut().checkpoint();
    let handover = source.hand_over(&net.switched(&net.genesis.committee));
    send(&mut source, 3);
    let after = source.cut().checkpoint();
    let deliver =
        |under: &Checkpoint, range| Submission::Delivery(source.delivery(under, TO, range));
    story.valid("the old form", &deliver(&before, 0..1));
    story.refused("the new form before the handover", "EpochAhead", &deliver(&after, 1..5));
    story.valid("the handover", &Submission::Handover(handover.clone()));
    story.refused("the old form after the handover", "EpochOver", &deliver(&before, 1..2));
    story.valid("under the handover itself", &deliver(&handover.checkpoint(), 1..2));
    assert_eq!(
        story.valid("old and new messages in the new form", &deliver(&after, 1..6))["applied"],
        json!([2, 3, 4, 5])
    );

    let mut shrunken = after.clone();
    shrunken.edit_rows(|rows| rows.outbound[TO.index()] = TreeHead::empty());
    let [a, b] = [&before, &shrunken].map(|it| source.certify(it));
    let (evidence, _) =
        Evidence::find(&net.genesis, a, b, Some(&net.genesis.committee), &[]).unwrap();
    let late = LightClient::starting(
        EpochState::starting(&net.genesis, LANE.source, Epoch(1), source.committee()),
        TO,
    );
    assert_eq!(late.check_evidence(&evidence), Ok(true), "it has trusted only the second epoch");
    assert!(late.clone().freeze(&evidence.verify(&net.genesis).unwrap()));
    assert_eq!(
        story.valid("a lane that shrank across the switch", &Submission::Evidence(evidence))["frozen"],
        true
    );
    story.refused("a frozen lane", "Frozen", &deliver(&after, 6..7));
    story.group("through a switch", &net)
}

#[test]
fn no_delivery_with_one_bit_flipped_is_applied() {
    let net = network();
    let mut source = source(&net, 3);
    let checkpoint = source.cut().checkpoint();
    for certificate in
        [source.certify(&checkpoint), certify_in_batches(&checkpoint, source.committee(), 0..5)]
    {
        let bytes =
            Submission::Delivery(Delivery { certificate, batch: source.batch(TO, 0..2, 3) })
                .to_bytes();
        let is_applied = |bytes| {
            let outcome =
                submit(&mut LightClient::new(&net.genesis, LANE), &net.genesis, SENT, bytes);
            matches!(outcome, Ok(Outcome::Applied(_)))
        };
        assert!(is_applied(bytes.clone()));
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_applied(flipped.into()), "bit {bit}");
        }
    }
}

#[test]
fn files_keep_their_bytes_and_verdicts() {
    let net = fuzz::network();
    let mut messages = Cases::new(|bytes: Bytes| {
        check_file_rules(&bytes)?;
        let (message, certified) = MessageProof::from_bytes(bytes)?.verify(&net.genesis)?;
        let height = certified.checkpoint().signed_height();
        Ok(
            json!({ "id": message.id.to_string(), "body": hex::encode(message.body), "height": height }),
        )
    });
    let (mut source, old) = (source(&net, 3), &net.genesis.committee);
    let (new, rotated) = (net.switched(old), reseating(old, 1..8));
    let prove = |source: &mut testing::TestSource, chain: &Chain| {
        let checkpoint = source.cut().checkpoint();
        MessageProof::new(source.delivery(&checkpoint, TO, 1..2), chain).unwrap()
    };
    let early = prove(&mut source, &Chain::EMPTY);
    let committees = [rotated.clone(), net.switched(&rotated), reseating(&new, 2..9)];
    let chain = Chain::from(Vec::from_iter(committees.iter().map(|it| source.hand_over(it))));
    let proof = prove(&mut source, &chain);
    messages.valid("an old handover, a switch and a new handover", &proof);
    let recovered = Chain::from(source.recover(&new));
    let found = messages.valid("after a recovery", &prove(&mut source, &recovered));
    assert_eq!(found["height"], (1u64 << 40) + source.header.height.0);
    let joined = testing::adding(&new, &[testing::ledger_info(LedgerId(3))], &[]);
    let admission =
        Admission(vec![net.change(Epoch(0), old, &new), net.change(Epoch(1), &new, &joined)]);
    let mut newcomer = net.newcomer(LedgerId(3), &admission);
    send(&mut newcomer, 2);
    messages.valid(
        "from a ledger that joined after a switch",
        &prove(&mut newcomer, &admission.into()),
    );
    let marked = (&Chain::EMPTY, &proof.delivery);
    messages.refused("a part with its marker in a file of rules 1", "Malformed", &marked);
    let mut short = proof.clone();
    short.chain.handovers.remove(1);
    messages.refused("without the switch", "EpochAhead", &short);
    let mut misopened = proof.clone();
    misopened.delivery.certificate = proof.delivery.certificate.narrowed(LedgerId(2));
    messages.refused("another peer's row", "WrongLane", &misopened);
    messages.refused("rules 3", "RulesAhead", &patched(&proof, 9, &[3]));
    messages.refused("an unknown kind", "Malformed", &patched(&proof, 10, &[200]));
    let mut wrapped = proof.to_bytes()[..11].to_vec();
    early.encode_in(Rules::TWO, &mut wrapped);
    messages.refused("only old parts behind the magic", "Malformed", &Raw(wrapped));

    let mut rivals = Cases::new(|bytes| {
        let file = EvidenceFile::from_bytes(bytes)?;
        let EvidenceFile::Changes(changes) = &file else { unreachable!() };
        let seats = Vec::from_iter(file.verify(&net.genesis)?.iter().map(|it| it.signer));
        Ok(json!({ "id": changes.id(), "seats": seats }))
    });
    let switch = net.change(Epoch(0), old, &new);
    let file = |path, first, second| EvidenceFile::Changes(RivalChanges { path, first, second });
    let mixed = file(Vec::new(), net.change(Epoch(0), old, &rotated), switch.clone());
    assert_eq!(rivals.valid("an old change and a switch", &mixed)["seats"], json!([0, 1, 2, 3, 4]));
    let [first, second] = [1..8, 2..9].map(|it| net.change(Epoch(1), &new, &reseating(&new, it)));
    rivals.valid("two changes after a switch", &file(vec![switch.clone()], first, second));
    rivals.refused("one switch twice", "NoClash", &file(Vec::new(), switch.clone(), switch));
    pin_groups(
        "files",
        [messages.group("message proofs", &net), rivals.group("rival changes", &net)],
    );
}
