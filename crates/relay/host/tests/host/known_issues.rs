//! The known issues of governors' signatures, of closed lanes and of rules 1.

use tidewater_host::*;
use tidewater_protocol::testing::{Testnet, abandonment, finalize};
use tidewater_protocol::*;

use crate::closing::{self, close, govern, page};
use crate::limits::{refund, signed};
use crate::network::*;
use crate::switch::sent;

const TEN_YEARS_MS: u64 = 10 * 365 * 86_400_000;

#[test]
#[should_panic(expected = "the claim and its transfer were both paid")]
fn a_closed_lanes_transfer_is_not_credited_once_its_claim_is_paid() {
    let mut net = closing::network();
    net.send(A, [transfer(B, BOB, 8)]);
    let on_its_way = net.delivery(A, B, 0..1);
    net.execute(A, close(&net, 0));
    net.execute(A, sent(Submission::ClosePage(page(&net, 0..1))));
    let pay_out = LimitChange::PayOut { claim: 0, asset: AssetId(0), to: ALICE.into(), amount: 8 };
    govern(&mut net, pay_out);
    net.execute(B, on_its_way);
    let total = net.balance(A, ALICE) + net.balance(B, BOB);
    assert!(total <= 2 * OPENING, "the claim and its transfer were both paid");
}

#[test]
#[should_panic(expected = "it never expires")]
fn a_pay_out_is_not_executed_ten_years_after_it_was_signed() {
    let mut net = Network::with(|it| it.limits.cap = 0);
    net.mint(&[refund(20)]);
    let pay_out = LimitChange::PayOut { claim: 0, asset: AssetId(0), to: BOB.into(), amount: 20 };
    let order = signed(&net, B, 2, LimitOrder::new(Lane { source: A, destination: B }, 0, pay_out));
    net.time_ms += TEN_YEARS_MS;
    net.execute_block(B, true, Vec::new());
    net.execute(B, order);
    assert_eq!(net.balance(B, BOB), OPENING, "it never expires");
}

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
