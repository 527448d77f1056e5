//! A true payment that a forging committee has copied, with the announcement of a restore before it.

use tidewater_host::Body;
use tidewater_protocol::testing::{TestSource, Testnet, adoption};
use tidewater_protocol::*;

use crate::network::*;

fn payment(sequence: u64, amount: u128) -> Bytes {
    as_sent(sequence, transfer(B, BOB, amount).body(&ALICE.address()))
}

fn restored() -> Body<'static> {
    Body::announcing(Announcement::Restored { era: Era(1) })
}

fn send(source: &mut TestSource, bodies: &[Bytes]) {
    bodies.iter().for_each(|body| _ = source.send(B, body));
}

fn deliver(net: &mut Network, source: &mut TestSource) {
    let (checkpoint, end) = (source.cut().checkpoint(), source.tree(B).size());
    net.execute(B, Submission::Delivery(source.delivery(&checkpoint, B, 0..end)));
    assert_eq!(net.cursor(A, B), end);
}

/// B applies the lane of `forger`, and then adopts a recovery of `source`, which shares no message with it.
fn forge_and_recover(net: &mut Network, mut forger: TestSource, source: &mut TestSource) {
    deliver(net, &mut forger);
    let proof = source.recover(&net.keys.committee(4..8));
    let resumption = source.resumption(B, 0, forger.tree(B));
    net.execute(B, Submission::Adoption(adoption(B, &proof, resumption)));
    assert_eq!(net.cursor(A, B), 0);
}

fn network(rules: Rules) -> (Network, TestSource) {
    let net = Network::of_keys(Testnet::under(rules, 4, 3), |_| {});
    let source = net.keys.source(A);
    (net, source)
}

/// What Bob is credited for payments of 500 and 7, of which a forger has copied the first.
fn credited_after_a_restore(rules: Rules) -> u128 {
    let (mut net, mut source) = network(rules);
    let mut forger = source.clone();
    send(&mut source, &[as_sent(0, restored()), payment(1, 500), payment(2, 7)]);
    send(&mut forger, &[Bytes::new(), payment(1, 500)]);
    forge_and_recover(&mut net, forger, &mut source);
    deliver(&mut net, &mut source);
    net.balance(B, BOB) - OPENING
}

#[test]
fn a_copied_payment_that_follows_the_announcement_of_a_restore_is_credited_once() {
    assert_eq!(credited_after_a_restore(Rules::TWO), 507);
}

#[test]
fn under_rules_1_a_copied_payment_is_credited_once_too() {
    assert_eq!(credited_after_a_restore(Rules::ONE), 507, "credited twice");
}

/// Like [`credited_after_a_restore`], with no restore: a second forger sends its `announcement`.
fn credited_after_a_forged(announcement: Bytes, rules: Rules) -> u128 {
    let (mut net, mut source) = network(rules);
    let mut forger = source.clone();
    send(&mut forger, &[Bytes::new(), payment(1, 500)]);
    forge_and_recover(&mut net, forger, &mut source);
    let mut forger = source.clone();
    send(&mut source, &[payment(0, 7), payment(1, 500)]);
    send(&mut forger, &[announcement]);
    forge_and_recover(&mut net, forger, &mut source);
    deliver(&mut net, &mut source);
    net.balance(B, BOB) - OPENING
}

#[test]
fn a_forged_announcement_of_a_restore_has_no_copied_payment_credited_again() {
    assert_eq!(credited_after_a_forged(as_sent(0, restored()), Rules::ONE), 507);
    assert_eq!(credited_after_a_forged(as_sent(0, restored()), Rules::TWO), 507);
    assert_eq!(credited_after_a_forged(restored().to_bytes(), Rules::TWO), 507);
}

#[test]
fn under_rules_1_a_forged_announcement_without_a_stamp_has_nothing_credited_again() {
    assert_eq!(credited_after_a_forged(restored().to_bytes(), Rules::ONE), 507, "credited twice");
}

#[test]
fn under_rules_1_an_earlier_releases_copied_payment_is_credited_once_too() {
    let (mut net, mut source) = network(Rules::ONE);
    let unstamped = |amount| transfer(B, BOB, amount).body(&ALICE.address()).to_bytes();
    let mut forger = source.clone();
    send(&mut forger, &[Bytes::new(), unstamped(500)]);
    forge_and_recover(&mut net, forger, &mut source);
    let mut forger = source.clone();
    send(&mut source, &[unstamped(7), unstamped(500)]);
    send(&mut forger, &[restored().to_bytes()]);
    forge_and_recover(&mut net, forger, &mut source);
    deliver(&mut net, &mut source);
    assert_eq!(net.balance(B, BOB), OPENING + 507, "credited twice");
}
