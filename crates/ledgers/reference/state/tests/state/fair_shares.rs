//! Fair shares: no account or group of accounts can monopolise a lane or the ledger's state.

use tidewater_ledger_state::budget::{Limit, OverLimit};
use tidewater_ledger_state::*;
use tidewater_protocol::MAX_AMOUNT;
use tidewater_protocol::*;

use crate::contracts::deploy;
use crate::network::*;

const HOSTILE: std::ops::Range<u64> = 10..60;

/// Ledgers with 60 funded accounts.
fn crowded() -> Network {
    Network::with(|config| config.keys = keys(60))
}

pub fn notice(bytes: usize) -> SendRequest {
    request(B, BOB, Payload::Notice { text: vec![0; bytes].into() })
}

pub fn next(net: &Network, account: AccountId, action: Action) -> Transaction {
    net.sign(A, account, net.of(A).account(account).expect("it exists").next_nonce, action)
}

pub fn act(net: &mut Network, account: AccountId, action: Action) -> TransactionResult {
    result(&net.execute(A, next(net, account, action))).clone()
}

pub fn open(net: &mut Network, creator: AccountId) -> TransactionResult {
    let number = (0..).map(AccountId).find(|it| net.of(A).account(*it).is_none());
    act(net, creator, Action::Open { key: key(number.expect("endless")).verifying_key() })
}

/// For five seconds the hostile accounts send `attack` in every block, ahead of Alice's `payment`.
/// Checks that no payment waits, and returns how many attacks were admitted.
fn contend(attack: &[SendRequest], payment: &[SendRequest]) -> u64 {
    let (net, mut taken) = (crowded(), 0);
    let mut limiter = net.of(A).rate_limiter();
    let sign =
        |account, requests: &[SendRequest]| next(&net, account, Action::Send(requests.to_vec()));
    let attacks = Vec::from_iter(HOSTILE.map(|account| sign(AccountId(account), attack)));
    for _ in 0..250 {
        limiter.advance(20);
        taken += attacks.iter().filter(|it| limiter.admit(it).is_ok()).count() as u64;
        assert_eq!(limiter.admit(&sign(ALICE, payment)), Ok(()));
    }
    taken
}

#[test]
fn fifty_funded_accounts_share_the_byte_rate_and_refuse_no_payer() {
    let taken = contend(&[notice(1 << 20), notice(200 << 10)], &vec![transfer(B, BOB, 1); 50]);
    assert_eq!(taken, 20, "times 1.2 MiB");
}

#[test]
fn fifty_funded_accounts_share_a_lanes_fuel_and_refuse_no_caller() {
    let honest = call(B, NETTING, netting::FUEL, "");
    let taken = contend(&vec![call(B, NETTING, MAX_FUEL, ""); 8], &[honest.clone(), honest]);
    assert_eq!(taken, 9, "times 8 million");
}

/// Sends `action` from `account` in one block until it is over a limit. Returns the first
/// transaction that must wait.
fn exhaust(net: &mut Network, account: AccountId, action: &Action) -> Transaction {
    let first = net.of(A).account(account).expect("it exists").next_nonce;
    let all = (first..first + 40).map(|nonce| net.sign(A, account, nonce, action.clone()));
    net.execute_block(A, true, all.map(Item::from).collect());
    next(net, account, action.clone())
}

#[test]
fn an_occasional_large_message_gets_through_while_others_use_up_the_budget() {
    let (net, large) = (crowded(), Action::Send(vec![notice(MAX_DATA)]));
    let mut limiter = net.of(A).rate_limiter();
    let attacks = Vec::from_iter(HOSTILE.map(|it| next(&net, AccountId(it), large.clone())));
    let occasional = next(&net, ALICE, large);
    let mut fits_after_a_block = || {
        limiter.advance(20);
        attacks.iter().for_each(|it| _ = limiter.admit(it));
        limiter.check(&occasional).is_ok()
    };
    (0..1500).for_each(|_| _ = fits_after_a_block());
    assert!((0..15).any(|_| fits_after_a_block()), "it goes before the next of theirs");
}

#[test]
fn an_occasional_large_message_is_delivered_at_once_beside_one_sender_who_takes_all_it_can() {
    let (mut net, greedy) = (crowded(), AccountId(HOSTILE.start));
    let large = Action::Send(vec![notice(MAX_DATA)]);
    let waiting = exhaust(&mut net, greedy, &large);
    assert!(net.of(A).check_transaction(&waiting).is_err());
    let before = net.sent(A, B);
    assert!(matches!(act(&mut net, ALICE, large), TransactionResult::Accepted(_)));
    assert_eq!(applied(&net.deliver_all(A, B)).sequences.end, Sequence(before + 1));
}

#[test]
fn a_transaction_over_a_budget_keeps_its_nonce_and_is_told_the_limit_and_the_time() {
    let mut net = crowded();
    let burn = |destination| Action::Send(vec![call(destination, NETTING, MAX_FUEL, ""); 16]);
    (0..2).for_each(|_| _ = act(&mut net, BOB, burn(B)));
    let third = next(&net, ALICE, burn(B));
    let limit = Limit::Fuel { ledger: B, per_s: 8_000_000 };
    assert_eq!(
        net.of(A).check_transaction(&third),
        Err(OverLimit { limit, retry_after_ms: 500 }.into())
    );
    assert_eq!(net.of(A).check_transaction(&next(&net, ALICE, burn(C))), Ok(()));
    net.time_ms += 499;
    assert_eq!(net.execute(A, third.clone()).events, []);
    net.time_ms += 1;
    assert!(matches!(result(&net.execute(A, third)), TransactionResult::Accepted(_)));
}

#[test]
fn one_transaction_has_bounded_fuel() {
    let net = crowded();
    let greedy = next(&net, ALICE, Action::Send(vec![call(B, NETTING, MAX_FUEL, ""); 17]));
    assert!(matches!(
        net.of(A).check_transaction(&greedy),
        Err(InvalidTransaction::TooMuchTotalFuel { .. })
    ));
}

#[test]
fn failed_transactions_and_deployments_count_against_the_budgets() {
    let overdraft = vec![notice(MAX_DATA), notice(200 << 10), transfer(B, BOB, MAX_AMOUNT)];
    for action in [Action::Send(overdraft), Action::Deploy { code: vec![0; MAX_CODE].into() }] {
        let mut net = crowded();
        assert!(matches!(act(&mut net, ALICE, action.clone()), TransactionResult::Failed(_)));
        // A failed transaction is charged to the budget exactly as an admitted one is.
        let mut charged = crowded().of(A).rate_limiter();
        charged.admit(&next(&crowded(), ALICE, action.clone())).unwrap();
        let room_for_others = |mut limiter: RateLimiter| {
            let small = |it| next(&net, AccountId(it), Action::Send(vec![notice(10_000)]));
            let calls = Vec::from_iter(HOSTILE.map(small));
            calls.iter().cycle().take(5000).filter(|it| limiter.admit(it).is_ok()).count()
        };
        let untouched = room_for_others(crowded().of(A).rate_limiter());
        let left = room_for_others(net.of(A).rate_limiter());
        assert!(left < untouched && left == room_for_others(charged), "{left} of {untouched}");
        exhaust(&mut net, ALICE, &action);
        let again = net.of(A).check_transaction(&next(&net, ALICE, action));
        assert!(matches!(again, Err(InvalidTransaction::OverLimit(_))), "{again:?}");
    }
}

#[test]
fn fresh_accounts_have_only_their_sponsors_share() {
    let mut net = crowded();
    let TransactionResult::Opened(child) = open(&mut net, ALICE) else { panic!() };
    let TransactionResult::Opened(grandchild) = open(&mut net, child) else { panic!() };
    let large = || Action::Send(vec![notice(100 << 10)]);
    exhaust(&mut net, child, &large());
    for relative in [ALICE, grandchild] {
        assert!(net.of(A).check_transaction(&next(&net, relative, large())).is_err());
    }
    assert_eq!(net.of(A).check_transaction(&next(&net, BOB, large())), Ok(()));
}

#[test]
fn a_source_takes_no_payload_above_its_destinations_maximum() {
    let net = Network::with(|config| {
        tidewater_protocol::testing::edit_register(&mut config.genesis, |it| {
            it.ledgers[B.index()].max_payload = 64 << 10
        })
    });
    let check_transaction =
        |order| net.of(A).check_transaction(&next(&net, ALICE, Action::Send(vec![order])));
    assert_eq!(check_transaction(notice(64 << 10)), Ok(()));
    assert_eq!(
        check_transaction(notice(1 << 20)),
        Err(InvalidTransaction::Send(InvalidSend::TooLarge { found: 1 << 20, limit: 64 << 10 }))
    );
    assert_eq!(check_transaction(SendRequest { destination: C, ..notice(1 << 20) }), Ok(()));
}

#[test]
fn a_group_of_accounts_has_one_quota_of_contracts_and_gets_it_back() {
    let mut net = crowded();
    let deploy = || Action::Deploy { code: netting::code() };
    let TransactionResult::Opened(child) = open(&mut net, ALICE) else { panic!() };
    let verdicts = Vec::from_iter((0..20).map(|_| act(&mut net, child, deploy())));
    let TransactionResult::Deployed(contract) = verdicts[0] else { panic!() };
    assert!(matches!(verdicts[19], TransactionResult::Failed(ExecutionError::OverQuota { .. })));
    assert!(matches!(
        act(&mut net, ALICE, deploy()),
        TransactionResult::Failed(ExecutionError::OverQuota { .. })
    ));
    assert!(matches!(act(&mut net, BOB, deploy()), TransactionResult::Deployed(_)));

    for (account, contract) in [(BOB, contract), (child, AccountId(60)), (child, ALICE)] {
        let theft = act(&mut net, account, Action::Remove { contract });
        assert_eq!(theft, TransactionResult::Failed(ExecutionError::NotOwner));
    }
    assert_eq!(
        act(&mut net, child, Action::Remove { contract }),
        TransactionResult::Removed(contract)
    );
    assert!(matches!(act(&mut net, ALICE, deploy()), TransactionResult::Deployed(_)));
    net.send(B, [call(A, contract, netting::FUEL, netting::report())]);
    assert_eq!(reasons(&net.deliver_all(B, A)), [MessageError::WrongRecipient]);
}

#[test]
fn storage_counts_against_the_deployers_quota_until_it_is_removed() {
    let mut net = Network::with(|config| config.state_quota = 1 << 20);
    let code = costly_modules::storage_filler().code;
    let TransactionResult::Deployed(contract) = act(&mut net, BOB, Action::Deploy { code }) else {
        panic!()
    };
    net.send(B, vec![call(A, contract, 20_000, ""); 10]);
    assert_eq!(reasons(&net.deliver_all(B, A)), [MessageError::Trapped; 3]);
    assert!((900_000..=1 << 20).contains(&net.of(A).state_bytes(BOB)));
    act(&mut net, BOB, Action::Remove { contract });
    assert_eq!(net.of(A).state_bytes(BOB), 512);
}

#[test]
fn accounts_and_nonce_gaps_count_against_the_quota_and_a_filled_gap_is_given_back() {
    let mut net = Network::with(|config| config.state_quota = 512 + 2 * 64);
    assert!(matches!(open(&mut net, ALICE), TransactionResult::Opened(_)));
    assert_eq!(
        open(&mut net, ALICE),
        TransactionResult::Failed(ExecutionError::OverQuota { needed: 512, free: 128 })
    );
    let pay = |net: &mut Network, nonce| {
        net.execute(A, net.sign(A, ALICE, nonce, Action::Send(vec![transfer(B, BOB, 1)])))
    };
    // Eight gaps are free and two fit in the quota.
    (0..10).for_each(|gap| _ = pay(&mut net, 3 + 2 * gap));
    assert_eq!((net.of(A).has_used(ALICE, 2), net.of(A).state_bytes(ALICE)), (false, 640));
    // A further gap must wait until the lowest is old enough to retire.
    pay(&mut net, 100);
    assert_eq!([2, 100].map(|nonce| net.of(A).has_used(ALICE, nonce)), [false; 2]);
    net.time_ms += GAP_LIFETIME_MS;
    pay(&mut net, 100);
    assert_eq!((net.of(A).has_used(ALICE, 2), net.of(A).state_bytes(ALICE)), (true, 640));
    pay(&mut net, 4);
    assert_eq!(net.of(A).state_bytes(ALICE), 576);
}

/// One account on each ledger sends all the fuel that it may on every lane, to contracts that pass it on to the lane from B to C.
#[test]
fn calls_that_contracts_pass_on_pile_up_on_no_lane() {
    let mut net = Network::with(|config| config.limits.budget.fuel_per_s = 50_000_000);
    let pass_to = |ledger: LedgerId, contract: AccountId| {
        format!(
            "(call $call (i32.const {}) (i64.const {contract}) (i32.const 0) (i32.const 0))",
            ledger.0
        )
    };
    let endless = deploy(&mut net, C, "(loop br 0)");
    let on_b = deploy(&mut net, B, &pass_to(C, endless));
    let [on_a, on_c] = [A, C].map(|ledger| deploy(&mut net, ledger, &pass_to(B, on_b)));
    let lanes =
        [(A, B, on_b), (A, C, on_c), (B, A, on_a), (B, C, endless), (C, A, on_a), (C, B, on_b)];
    for _ in 0..120 {
        net.time_ms += 25;
        for ledger in [A, B, C] {
            let nonce = net.of(ledger).account(ALICE).unwrap().next_nonce;
            let mut items = Vec::new();
            for (number, &(source, destination, contract)) in (0..).zip(&lanes) {
                let waiting = net.cursor(source, destination)..net.sent(source, destination);
                if source == ledger {
                    let calls = Action::Send(vec![call(destination, contract, MAX_FUEL, ""); 2]);
                    items.push(net.sign(ledger, ALICE, nonce + number, calls).into());
                } else if destination == ledger && !waiting.is_empty() {
                    items.push(net.delivery(source, destination, waiting).into());
                }
            }
            net.execute_block(ledger, true, items);
        }
    }
    let waiting = lanes.map(|(from, to, _)| net.sent(from, to) - net.cursor(from, to));
    assert!(net.sent(B, C) > 150 && waiting.iter().all(|&calls| calls < 40), "{waiting:?}");
}

#[test]
fn the_shares_of_many_accounts_do_not_add_up_to_unbounded_fuel() {
    let net = crowded();
    let mut limiter = net.of(A).rate_limiter();
    let sign =
        |account, fuel| net.sign(A, account, 0, Action::Send(vec![call(B, NETTING, fuel, "")]));
    let attacks = Vec::from_iter((100..300).map(|account| sign(AccountId(account), 250_000)));
    let mut fuel_in_20_s = || {
        let blocks = (0..400).map(|_| {
            limiter.advance(50);
            attacks.iter().filter(|it| limiter.admit(it).is_ok()).count() as u64 * 250_000
        });
        let fuel: u64 = blocks.sum();
        assert_eq!(limiter.admit(&sign(ALICE, netting::FUEL)), Ok(()));
        fuel
    };
    let [_, fuel] = [fuel_in_20_s(), fuel_in_20_s()];
    assert!(fuel < 21 * net.of(A).config().limits.budget.fuel_per_s, "{fuel}");
}

#[test]
fn the_shares_of_many_accounts_do_not_add_up_to_unbounded_bytes() {
    let net = crowded();
    let mut limiter = net.of(A).rate_limiter();
    let sign = |account, bytes| net.sign(A, account, 0, Action::Send(vec![notice(bytes)]));
    let attacks = Vec::from_iter((100..300).map(|account| sign(AccountId(account), 20_000)));
    let payment = sign(ALICE, 500);
    let mut bytes_in_20_s = || {
        let blocks = (0..400).map(|_| {
            limiter.advance(50);
            let taken = attacks.iter().filter(|it| limiter.admit(it).is_ok()).count() as u64;
            assert_eq!(limiter.admit(&payment), Ok(()));
            taken * 20_000
        });
        blocks.sum::<u64>()
    };
    let [_, bytes] = [bytes_in_20_s(), bytes_in_20_s()];
    assert!(bytes < 21 * net.of(A).config().limits.budget.bytes_per_s, "{bytes}");
}

#[test]
fn the_smallest_transaction_counts_for_no_less_than_its_size() {
    let smallest = next(&crowded(), ALICE, Action::Send(vec![notice(0)]));
    assert!(smallest.costs()[0].1.bytes >= smallest.bytes().len() as u64);
}
