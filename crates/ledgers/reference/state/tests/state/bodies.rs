//! The eras and salts of bodies, and `vectors/bodies.json`. `TIDEWATER_BLESS=1` rewrites that file.

use std::collections::BTreeSet;

use serde_json::json;
use tidewater_ledger_state::*;
use tidewater_protocol::*;

use crate::network::*;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../../vectors/bodies.json");

fn bodies(executed: &ExecutedBlock) -> Vec<Bytes> {
    executed.sent[0].iter().map(|(_, body)| Bytes::copy_from_slice(body)).collect()
}

#[test]
fn equal_payments_and_their_refunds_have_different_salts() {
    let salts = |seed, nonce| {
        let mut net = Network::new();
        net.seed = Some(Digest([seed; 32]));
        let transaction = net.sign(A, BOB, nonce, Action::Send(vec![transfer(B, NOBODY, 5); 2]));
        let sent = [bodies(&net.execute(A, transaction)), bodies(&net.deliver_all(A, B))].concat();
        Vec::from_iter(sent.iter().map(|body| Body::stamp(body).unwrap().salt))
    };
    assert_eq!(BTreeSet::from_iter([salts(1, 0), salts(2, 1)].concat()).len(), 8);
}

#[test]
fn a_sender_can_compute_the_bytes_of_its_messages() {
    let mut net = Network::new();
    let transaction = net.sign(A, BOB, 0, Action::Send(vec![transfer(B, ALICE, 5); 3]));
    let executed = net.execute(A, transaction.clone());
    let messages = transaction.messages(&result(&executed).messages(&transaction), Era(0));
    assert_eq!(Vec::from_iter(messages.into_iter().map(|it| it.body)), bodies(&executed));
}

#[test]
fn bodies_keep_their_bytes() {
    let seed = Digest::of(b"seed");
    let id = MessageId { lane: Lane { source: A, destination: B }, sequence: Sequence(17) };
    let stamp = Stamp::new(Era(3), &seed, id);
    let stamped = |body: Body| {
        let mut bytes = Vec::new();
        body.encode_stamped(stamp, &mut bytes);
        bytes
    };
    let content = Content::Transfer { asset: AssetId(1), amount: 250, reference: b"rent" };
    let paid = Body { from: b"1", to: b"DE89", expires_ms: None, content };
    let (of, root, reason) = (Sequence(5), Digest::of(b"root"), MessageError::UnknownRecipient);
    let refunded = content.value();
    let with = |content| Body { content, ..paid };
    let valid = [
        ("a transfer", paid),
        (
            "a notice that expires",
            Body { expires_ms: Some(9), ..with(Content::Notice { text: b"hi" }) },
        ),
        ("a call", with(Content::Call { fuel: 900, hops: 4, input: b"in" })),
        ("a refund", Body::refusing(Some(paid), of, root, reason).unwrap()),
        ("a reply", with(Content::Reply { of, fuel: 800, hops: 3, data: b"out" })),
        ("an announcement", Body::announcing(Announcement::Restored { era: Era(3) })),
        ("a repeated refusal", with(Content::Refusal { of, root, reason, refund: None, refunded })),
        ("a disclaimer", Body::disclaiming(of)),
        ("an announced window", Body::announcing(Announcement::Window { always_binds: true })),
    ];
    let mut cases = Vec::from(valid.map(|(about, body)| {
        let (bytes, unstamped) = (stamped(body), body.to_bytes());
        assert_eq!((Body::parse(&bytes), Body::stamp(&bytes)), (Some(body), Some(stamp)));
        assert_eq!((Body::parse(&unstamped), Body::stamp(&unstamped)), (Some(body), None));
        let valid = json!({ "unstamped": hex::encode(unstamped) });
        json!({ "about": about, "bytes": hex::encode(bytes), "valid": valid })
    }));

    let changed = |offset: usize, byte| {
        let mut bytes = stamped(with(Content::Notice { text: &[0; 70] }));
        bytes[offset] = byte;
        bytes
    };
    let (new, old) = (stamped(Body::disclaiming(of)), Body::disclaiming(of).to_bytes());
    let malformed = [
        ("version 3", changed(0, 3)),
        ("an unknown flag of expiry", changed(25, 2)),
        ("a time, but no expiry", changed(33, 1)),
        ("an address of 65 bytes", changed(34, 65)),
        ("an unknown kind", changed(36, 8)),
        ("addresses that are longer than the rest", stamped(paid)[..40].to_vec()),
        ("a byte after a disclaimer", [&new[..], &[0]].concat()),
        ("a disclaimer without its tag", [&new[..36], &old[4..]].concat()),
        ("a disclaimer's tag in version 1", [&old[..4], &new[36..]].concat()),
    ];
    cases.extend(malformed.map(|(about, bytes)| {
        assert_eq!(Body::parse(&bytes), None, "{about}");
        json!({ "about": about, "bytes": hex::encode(bytes), "refused": "Malformed" })
    }));

    let (id, salt) = (id.to_string(), hex::encode(stamp.salt));
    let file =
        json!({ "seed": seed.to_string(), "id": id, "era": 3, "salt": salt, "cases": cases });
    let text = serde_json::to_string_pretty(&file).expect("JSON") + "\n";
    if std::env::var_os("TIDEWATER_BLESS").is_some() {
        std::fs::write(FILE, &text).expect("the folder is writable");
    }
    assert_eq!(std::fs::read_to_string(FILE).ok(), Some(text), "the bytes of {FILE} have changed");
}
