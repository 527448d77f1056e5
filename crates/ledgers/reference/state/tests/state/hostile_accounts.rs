//! The default limits under thousands of hostile accounts, and the service that honest users still
//! get.

use tidewater_ledger_state::*;
use tidewater_protocol::*;

use crate::contracts::deploy;
use crate::fair_shares::{act, next, open};
use crate::network::*;

#[test]
fn three_thousand_accounts_whose_calls_are_passed_on_hold_up_no_lane() {
    let mut net = Network::with(|config| config.keys = keys(3000));
    let sink = deploy(&mut net, C, "(loop br 0)");
    let pass_on =
        format!("(call $call (i32.const 2) (i64.const {sink}) (i32.const 0) (i32.const 0))");
    let forwarder = deploy(&mut net, B, &pass_on);
    let calls = Action::Send(vec![call(B, forwarder, 250_000, "")]);
    // 400 calls a second, for five seconds.
    for block in 0..50 {
        net.time_ms += 100;
        let accounts = (0..40).map(|n| AccountId(10 + 40 * block + n));
        net.execute_block(
            A,
            true,
            accounts.map(|it| next(&net, it, calls.clone()).into()).collect(),
        );
        for (source, destination) in [(A, B), (B, C)] {
            if net.cursor(source, destination) < net.sent(source, destination) {
                net.deliver_all(source, destination);
            }
            assert_eq!(
                net.cursor(source, destination),
                net.sent(source, destination),
                "in block {block}"
            );
        }
    }
    assert!(net.sent(B, C) > 150, "{}", net.sent(B, C));
}

#[test]
fn two_accounts_cannot_cause_more_refunds_than_the_budget_has_paid_for() {
    let mut net = Network::new();
    let nothing = Payload::Transfer { asset: AssetId(0), amount: 0, reference: Bytes::new() };
    let expired =
        Action::Send(vec![SendRequest { expires_ms: Some(0), ..request(B, BOB, nothing) }; 2700]);
    for _ in 0..40 {
        net.time_ms += 50;
        net.execute_block(
            A,
            true,
            [ALICE, BOB].map(|it| next(&net, it, expired.clone()).into()).into(),
        );
    }
    net.deliver_all(A, B);
    // Two seconds of 4 MiB and a burst of 12 MiB at most, at 192 bytes each way.
    assert_eq!(net.sent(B, A), net.sent(A, B));
    assert!((20_000..(20 << 20) / 384).contains(&net.sent(A, B)), "{}", net.sent(A, B));
}

#[test]
fn accounts_that_take_all_the_state_they_can_leave_every_other_its_quota() {
    let mut net = Network::with(|config| {
        (config.keys, config.state_quota) = (keys(3000), 2048);
        config.state_bytes = 4 << 20;
    });
    let opening = Action::Open { key: key(ALICE).verifying_key() };
    for _ in 0..5 {
        net.time_ms += 1000;
        let openings = (10..3000).map(|it| next(&net, AccountId(it), opening.clone()).into());
        net.execute_block(A, true, openings.collect());
    }
    assert!(matches!(act(&mut net, AccountId(2999), opening), TransactionResult::Failed(_)));
    let held: u64 = (0..3000).map(|it| net.of(A).state_bytes(AccountId(it))).sum();
    assert!(held < 3 << 20, "{held}");
    assert!(matches!(open(&mut net, ALICE), TransactionResult::Opened(_)));
}

#[test]
fn a_payroll_of_large_sums_is_paid_or_told_when_to_try_again() {
    let mut net = Network::with(|config| config.opening_balance = 1_000_000_000_000);
    let mut waits = 0;
    for _ in 0..8 {
        let file =
            next(&net, ALICE, Action::Send(vec![transfer(B, BOB, 10_000_000); MAX_SEND_REQUESTS]));
        if let Err(InvalidTransaction::OverLimit(over)) = net.of(A).check_transaction(&file) {
            (net.time_ms, waits) = (net.time_ms + over.retry_after_ms, waits + 1);
        }
        assert!(matches!(result(&net.execute(A, file)), TransactionResult::Accepted(_)));
    }
    assert_eq!(reasons(&net.deliver_all(A, B)), []);
    assert!(waits > 0);
}

#[test]
fn a_contract_that_only_replies_lets_no_caller_use_its_deployers_share() {
    let mut net = Network::new();
    let reply = "(call $reply (i32.const 0) (i32.const 0))";
    let enquiries = deploy(&mut net, A, reply);
    // This contract calls the honest one, and then replies to its reply.
    let hostile = format!(
        "(if (i64.eq (call $caller_account) (i64.const {enquiries})) (then {reply})
            (else (call $call (i32.const 0) (i64.const {enquiries}) (i32.const 0) (i32.const 0))))"
    );
    let hostile = deploy(&mut net, B, &hostile);
    net.send(C, vec![call(B, hostile, MAX_FUEL, ""); 8]);
    net.deliver_all(C, B);
    for (source, destination) in [(B, A), (A, B), (B, A)] {
        if net.cursor(source, destination) < net.sent(source, destination) {
            net.deliver_all(source, destination);
        }
    }
    assert_eq!(net.sent(A, B), 8, "the deployer has paid for the replies beyond one for each call");
}
