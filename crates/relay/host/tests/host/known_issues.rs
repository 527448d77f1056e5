//! The known issues of rules 1.

use tidewater_protocol::testing::Testnet;
use tidewater_protocol::*;

use crate::network::*;

#[test]
#[should_panic(expected = "a stranger can test a guess")] // Known issue api-1
fn under_rules_1_a_public_header_does_not_confirm_a_guess_of_its_only_event() {
    let mut net = Network::of_keys(Testnet::under(Rules::ONE, 4, 3), |_| {});
    let Output { header, events, .. } = net.send(A, [transfer(B, BOB, 5)]);
    let [event] = &events[..] else { panic!("{events:?}") };
    assert_ne!(header.entries.root, leaf_hash(&event.to_bytes()), "a stranger can test a guess");
}
