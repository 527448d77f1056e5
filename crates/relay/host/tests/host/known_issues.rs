//! The known issues of governors' signatures and of rules 1.

use tidewater_protocol::testing::{Testnet, abandonment, finalize};
use tidewater_protocol::*;

use crate::network::*;

const TEN_YEARS_MS: u64 = 10 * 365 * 86_400_000;

#[test]
#[should_panic(expected = "it never expires")] // Known issue ops-13
fn an_earlier_releases_signature_abandons_no_block_of_ten_years_later() {
    let mut net = Network::new();
    let backup = net.of(A).clone();
    let recovery = net.keys.recovery(A, Era(1), Epoch(0), &net.keys.genesis.committee);
    let first_loss = finalize(&net.execute_block(A, true, Vec::new()).header);
    let consent = abandonment(&recovery, first_loss);

    net.time_ms += TEN_YEARS_MS;
    let proof = LossProof::Header(finalize(&net.send(A, [transfer(B, BOB, 1)]).header));
    net.ledgers[A.index()].host = backup;
    let order = Submission::Recovery { recovery, lost: Some(Abandonment { proof, ..consent }) };
    assert_ne!(net.would_apply(A, &order), Ok(true), "it never expires");
}

#[test]
#[should_panic(expected = "a stranger can test a guess")] // Known issue api-1
fn under_rules_1_a_public_header_does_not_confirm_a_guess_of_its_only_event() {
    let mut net = Network::of_keys(Testnet::under(Rules::ONE, 4, 3), |_| {});
    let Output { header, events, .. } = net.send(A, [transfer(B, BOB, 5)]);
    let [event] = &events[..] else { panic!("{events:?}") };
    assert_ne!(header.entries.root, leaf_hash(&event.to_bytes()), "a stranger can test a guess");
}
