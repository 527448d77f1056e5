//! Headers, lane logs and confirmations under rules 2. `TIDEWATER_BLESS=1` rewrites
//! `vectors/rules-2/reading.json`.

use serde_json::json;
use tidewater_host::*;
use tidewater_protocol::testing::{Testnet, adoption, finalize, finalize_by};
use tidewater_protocol::*;

use crate::network::*;

/// Compares `groups` with the file `name` of the vectors of rules 2.
pub fn pin(name: &str, groups: &serde_json::Value) {
    let path = format!("{}/../../../vectors/rules-2/{name}.json", env!("CARGO_MANIFEST_DIR"));
    let text = serde_json::to_string_pretty(groups).expect("JSON") + "\n";
    if std::env::var_os("TIDEWATER_BLESS").is_some() {
        std::fs::write(&path, &text).expect("a writable folder");
    }
    assert!(std::fs::read_to_string(&path).is_ok_and(|it| it == text), "{path} has changed");
}

fn network() -> Network {
    Network::of_keys(Testnet::under(Rules::TWO, 4, 3), |_| {})
}

/// The submission as a ledger receives it, with only the rows that its bytes hold.
fn received(submission: Submission) -> Submission {
    Submission::from_bytes(submission.to_bytes()).expect("decodes")
}

/// The log of A's lane in these consecutive blocks.
fn log_of(first: Option<&Header>, blocks: &[Output]) -> LaneLog {
    log_about(A, first, blocks)
}

pub fn log_about(peer: LedgerId, first: Option<&Header>, blocks: &[Output]) -> LaneLog {
    let mark = |header| Mark::new(&finalize(header), peer).expect("a header of rules 2");
    let events = blocks.iter().flat_map(|Output { header, events, .. }| {
        events.salted().filter(|(_, event)| event.peer() == Some(peer)).map(|(salt, event)| {
            Logged {
                height: header.signed_height(),
                time_ms: header.time_ms,
                salt: salt.0.expect("a salt"),
                event: Event::from_bytes(event.to_bytes()).expect("no transaction"),
            }
        })
    });
    LaneLog {
        peer,
        first: first.map(mark),
        events: events.collect(),
        last: mark(&blocks[blocks.len() - 1].header),
    }
}

#[test]
fn a_lane_log_is_complete_only_with_every_event_in_its_place() {
    // A guilty quorum delivers a copy of what A sends after its recovery, so B later passes over it.
    let mut net = network();
    let mut forger = net.keys.source(A);
    forger.send(B, &as_sent(0, transfer(B, BOB, 5).body(&ALICE.address())));
    let checkpoint = forger.cut().checkpoint();
    let forged = forger.delivery(&checkpoint, B, 0..1);
    let proof = net.recover(A);
    let adopt = adoption(B, &proof, net.resumption(0, forger.tree(B)));
    net.send(A, [transfer(B, BOB, 5), transfer(B, BOB, 6)]);
    net.send(C, [transfer(B, BOB, 7)]);
    let Submission::Delivery(delivery) = net.delivery(A, B, 0..2) else { unreachable!() };
    let batches = [forged.batch.clone(), delivery.batch.clone()];
    let blocks = [
        Submission::Delivery(forged),
        net.delivery(C, B, 0..1),
        Submission::EraEnded(proof),
        Submission::Adoption(adopt),
        Submission::Delivery(delivery),
    ]
    .map(|it| net.execute(B, received(it)));
    assert_eq!(net.balance(B, BOB), OPENING + 5 + 6 + 7);

    let whole = log_of(None, &blocks);
    let tags = Vec::from_iter(whole.events.iter().map(|it| it.event.to_bytes()[0]));
    assert_eq!(tags, [1, 21, 3, 17, 16, 1], "{:?}", whole.events);
    assert_eq!(whole.verify_messages(&batches), Ok(()));
    assert_eq!(whole.verify_messages(&batches[1..]), Err(VerifyError::Incomplete));

    let changed = |change: &dyn Fn(&mut LaneLog)| {
        let mut log = whole.clone();
        change(&mut log);
        log
    };
    let mut leapt = blocks[4].header.clone();
    leapt.applied[A.index()].size += 1;
    let mut cases = Vec::new();
    for (about, error, log) in [
        ("from the start, across an adoption", None, whole.clone()),
        ("between two marks", None, log_of(Some(&blocks[0].header), &blocks[1..4])),
        ("only another lane's events", None, log_of(Some(&blocks[0].header), &blocks[1..2])),
        ("an event dropped", Some("Incomplete"), changed(&|it| _ = it.events.remove(1))),
        (
            "an event repeated",
            Some("Incomplete"),
            changed(&|it| it.events.insert(1, it.events[1].clone())),
        ),
        ("an event moved", Some("Incomplete"), changed(&|it| it.events.swap(1, 2))),
        ("an event retimed", Some("Incomplete"), changed(&|it| it.events[0].time_ms += 1)),
        (
            "marks out of order",
            Some("Incomplete"),
            LaneLog { events: Vec::new(), ..log_of(Some(&blocks[1].header), &blocks[..1]) },
        ),
        (
            "a cursor that moved without an event",
            Some("Incomplete"),
            changed(&|it| it.last = Mark::new(&finalize(&leapt), A).unwrap()),
        ),
        ("another peer", Some("WrongLane"), changed(&|it| it.peer = C)),
        ("a false log row", Some("WrongRoot"), changed(&|it| it.last.log.row.log.count -= 1)),
        (
            "two replicas",
            Some("TooFewSigners"),
            changed(&|it| _ = it.last.signed_header.signatures.pop()),
        ),
    ] {
        let bytes = WithAdmission::new(log, Admission::NONE).to_bytes();
        let found = WithAdmission::<LaneLog>::from_bytes(bytes.clone())
            .unwrap()
            .proof
            .verify(&net.keys.genesis);
        assert!(format!("{found:?}").contains(error.unwrap_or("Ok")), "{about}: {found:?}");
        let (key, verdict) = error.map_or(("valid", json!(true)), |it| ("refused", json!(it)));
        cases.push(json!({ "about": about, "bytes": hex::encode(bytes), key: verdict }));
    }
    let groups = json!([{ "about": "files of lane logs", "genesis": hex::encode(net.keys.genesis.to_bytes()), "cases": cases }]);
    pin("reading", &groups);
}

#[test]
fn each_part_of_a_confirmation_is_judged_alone() {
    let mut net = network();
    let sent = net.send(A, [transfer(B, BOB, 5)]).header.lane_head(B);
    net.deliver_all(A, B);
    let header = net.send(B, [transfer(A, BOB, 1)]).header;
    net.deliver_all(B, A);
    let part = |head| Some(Part { head, proof: ConsistencyProof::default() });
    let both = JointConfirmation::new(&finalize(&header), A, part(sent), part(header.lane_head(A)));
    let unknown = part(TreeHead { size: 1, root: Digest::default() });
    let judge = |joint: JointConfirmation| {
        let (mut ledger, submission) = (
            MemoryLedger { host: net.of(A).clone(), accounts: net.ledgers[0].accounts.clone() },
            received(Submission::JointConfirmation(joint)),
        );
        let verdict = net.would_apply(A, &submission);
        ledger.execute(net.time_ms, false, &[submission.into()]);
        let state = ledger.host.relay_state();
        (verdict, state.confirmed(B) == 1, state.unconfirmed_leaves(B, Sequence(0)).is_none())
    };
    assert_eq!(judge(both.clone()), (Ok(true), true, true));
    assert_eq!(
        judge(JointConfirmation { log: header.log_opening(A), ..both.clone() }),
        (Ok(true), true, true)
    );
    assert_eq!(judge(JointConfirmation { sent: None, ..both.clone() }), (Ok(true), false, true));
    assert_eq!(
        judge(JointConfirmation { sent: unknown.clone(), ..both.clone() }),
        (Ok(true), false, true)
    );
    assert_eq!(
        judge(JointConfirmation { received: unknown.clone(), ..both.clone() }),
        (Ok(true), true, false)
    );
    assert_eq!(
        judge(JointConfirmation { sent: None, received: None, ..both.clone() }),
        (Ok(false), false, false)
    );
    for invalid in [
        JointConfirmation { sent: unknown.clone(), received: unknown, ..both.clone() },
        JointConfirmation { log: header.log_opening(C), ..both.clone() },
        JointConfirmation { signed_header: finalize(&header).narrowed(C), ..both.clone() },
        JointConfirmation { signed_header: finalize_by(&header, 0..2).narrowed(A), ..both },
    ] {
        assert!(matches!(judge(invalid), (Err(_), false, false)));
    }
}

#[test]
fn a_public_header_does_not_confirm_a_guess_of_its_only_event() {
    let Output { header, events, .. } = network().send(A, [transfer(B, BOB, 5)]);
    let [event] = &events[..] else { panic!("{events:?}") };
    assert_ne!(header.entries.root, leaf_hash(&event.to_bytes()));
    assert_eq!(Ok(header.entries.root), events.salt(0).leaf(Rules::TWO, event));
    assert!(events.salt(0).leaf(Rules::ONE, event).is_err());
    let other_seed = BlockEvents::new(Rules::TWO, Digest([1; 32]), events.to_vec());
    assert_ne!(other_seed.head(), header.entries);
}
