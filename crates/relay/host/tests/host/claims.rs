//! Claims on a suspense account, and what governors learn of their orders.

use tidewater_host::limits::{Cause, Claim, InboundLimits, MAX_CLAIMS, REMEMBERED_ORDERS};
use tidewater_host::*;
use tidewater_protocol::*;

use crate::limits::{refund, signed};
use crate::network::*;

const LANE: Lane = Lane { source: A, destination: B };

/// A network in which B has suspended refunds of these `amounts` for Bob.
fn with_claims(amounts: &[u128]) -> Network {
    let mut net = Network::with(|it| it.limits.cap = 0);
    net.mint(&Vec::from_iter(amounts.iter().copied().map(refund)));
    net
}

fn pay_out(claim: u64, amount: u128) -> LimitChange {
    LimitChange::PayOut { claim, asset: AssetId(0), to: BOB.into(), amount }
}

fn lane(net: &Network) -> &InboundLimits {
    net.of(B).limits().inbound(A).expect("a lane")
}

fn open_claims(net: &Network) -> Vec<u64> {
    lane(net).claims().page(0).claims.into_iter().map(|(number, _)| number).collect()
}

fn order(net: &Network, number: u64, change: LimitChange) -> LimitOrder {
    match signed(net, B, 2, LimitOrder::new(LANE, number, change)) {
        Submission::LimitOrder(order) => order,
        _ => unreachable!(),
    }
}

fn check(net: &Network, number: u64, change: LimitChange) -> Result<bool, VerifyError> {
    net.of(B).check_limit_order(&order(net, number, change), &net.ledgers[B.index()].accounts)
}

#[test]
fn a_claim_is_paid_once_and_in_full() {
    let mut net = with_claims(&[20, 0, 20]);
    let (account, cause) = (BOB.into(), Cause::Refund(Sequence(0)));
    let claim = Claim { account, asset: AssetId(0), amount: 20, cause };
    assert_eq!(lane(&net).claims().page(0).claims, [(0, claim.clone()), (1, claim)]);
    for wrong in [pay_out(0, 19), pay_out(0, 40)] {
        assert_eq!(check(&net, 0, wrong), Err(VerifyError::WrongClaim));
    }

    net.govern(pay_out(0, 20));
    assert_eq!(check(&net, 1, pay_out(0, 20)), Err(VerifyError::ClaimSettled { claim: 0 }));
    assert_eq!(net.govern(pay_out(0, 20)).events, []);
    assert_eq!((net.balance(B, BOB), open_claims(&net)), (OPENING + 20, vec![1]));
    net.govern(pay_out(1, 20));
    assert_eq!((net.balance(B, BOB), net.limits(B, A).suspense), (OPENING + 40, 0));
}

#[test]
fn a_dismissed_claim_is_never_paid_and_no_dismissal_reaches_a_later_claim() {
    let mut net = with_claims(&[1, 2, 3, 4]);
    let dismiss = |claims| LimitChange::Dismiss { claims };
    assert_eq!(check(&net, 0, dismiss(1..5)), Err(VerifyError::UnknownClaim { claim: 4 }));
    assert_eq!(check(&net, 0, dismiss(1..1)), Err(VerifyError::WrongClaim));
    net.govern(dismiss(1..3));
    assert_eq!((open_claims(&net), net.limits(B, A).suspense), (vec![0, 3], 10));
    assert_eq!(check(&net, 1, pay_out(1, 2)), Err(VerifyError::ClaimSettled { claim: 1 }));
}

#[test]
fn a_lane_pauses_at_its_bound_of_claims_until_the_governors_settle_some() {
    let amounts = vec![1; MAX_CLAIMS + 1];
    let mut net = with_claims(&amounts);
    assert_eq!(net.of(B).pause(A), Some(Pause::TooManyClaims));
    assert_eq!(net.cursor(A, B), MAX_CLAIMS as u64);
    net.govern(LimitChange::Dismiss { claims: 0..2 });
    net.mint(&vec![refund(1); amounts.len()]);
    assert_eq!((net.cursor(A, B), net.of(B).pause(A)), (amounts.len() as u64, None));
}

#[test]
fn an_order_that_may_have_been_executed_or_may_still_be_is_never_void() {
    let mut net = with_claims(&[20, 20]);
    net.govern(pay_out(0, 20));
    net.govern(LimitChange::Resume);
    assert_eq!(check(&net, 0, pay_out(0, 20)), Ok(false));
    let rival = check(&net, 0, pay_out(1, 20));
    assert_eq!(rival, Err(VerifyError::OrderSuperseded { number: 0 }));
    assert!(rival.unwrap_err().voids_order());

    let to_nobody =
        LimitChange::PayOut { claim: 1, asset: AssetId(0), to: AccountId(9).into(), amount: 20 };
    let new_asset = LimitChange::SetCap { asset: AssetId(9), cap: 1 };
    for (number, change) in
        [(3, LimitChange::Pause), (2, pay_out(2, 20)), (2, to_nobody), (2, new_asset)]
    {
        assert!(!check(&net, number, change).unwrap_err().voids_order());
    }
    let newcomers = LimitOrder::new(Lane { source: LedgerId(3), ..LANE }, 0, LimitChange::Resume);
    let (genesis, mut limits) = (&net.keys.genesis, net.of(B).limits().clone());
    assert!(!limits.check_order(&newcomers, genesis).unwrap_err().voids_order());

    let resume = |number| order(&net, number, LimitChange::Resume);
    (2..=REMEMBERED_ORDERS as u64).for_each(|it| limits.execute_order(&resume(it), genesis));
    assert_eq!(limits.check_order(&resume(1), genesis), Ok(false));
    let forgotten = limits.check_order(&order(&net, 0, pay_out(0, 20)), genesis).unwrap_err();
    assert!(forgotten == VerifyError::OrderForgotten { number: 0 } && !forgotten.voids_order());
}

#[test]
fn an_earlier_releases_suspense_account_becomes_one_claim() {
    let mut net = with_claims(&[20, 30]);
    net.govern(LimitChange::Pause);
    let (now, assets) = (lane(&net).to_bytes(), lane(&net).assets().to_bytes());
    // The meter and the next order's number follow the pause, in 56 bytes.
    let last_order = order(&net, 0, LimitChange::Pause).digest(net.keys.genesis.network);
    let stored = [&assets[..], &[1], &now[assets.len() + 1..][..56], &last_order.0].concat();
    let read = InboundLimits::from_bytes(stored.into()).unwrap();
    let sum =
        Claim { account: Default::default(), asset: AssetId(0), amount: 50, cause: Cause::Earlier };
    assert_eq!(read.claims().page(0).claims, [(0, sum)]);
    assert_eq!((read.pause(), read.next_order()), (Some(Pause::Governors), 1));

    // The sum may be owed to several accounts, so it can be paid in parts.
    let mut limits = net.of(B).limits().clone();
    *limits.inbound_mut(A) = read;
    for (claim, amount) in [(0, 20), (1, 30)] {
        let check = |amount| {
            limits.check_order(&order(&net, claim + 1, pay_out(claim, amount)), &net.keys.genesis)
        };
        assert_eq!(
            [0, 51, amount].map(check),
            [Err(VerifyError::WrongClaim), Err(VerifyError::WrongClaim), Ok(true)]
        );
        limits.execute_order(&order(&net, claim + 1, pay_out(claim, amount)), &net.keys.genesis);
    }
    let lane = limits.inbound(A).expect("a lane");
    assert_eq!((lane.claims().page(0).claims, lane.assets()[0].suspense), (vec![], 0));
}

#[test]
fn a_block_with_an_earlier_releases_pay_out_replays_and_lowers_the_claims() {
    let mut net = with_claims(&[20, 30]);
    let unnamed =
        |amount| LimitChange::PayOutWithoutClaim { asset: AssetId(0), to: BOB.into(), amount };
    assert_eq!(check(&net, 0, unnamed(51)), Err(VerifyError::UnnamedClaim));
    net.govern(unnamed(25));
    assert_eq!((net.balance(B, BOB), net.limits(B, A).suspense), (OPENING + 25, 25));
    assert_eq!((open_claims(&net), check(&net, 1, pay_out(1, 25))), (vec![1], Ok(true)));
}

#[test]
fn bad_signatures_do_not_void_an_order() {
    let net = with_claims(&[20]);
    let mut damaged = order(&net, 0, LimitChange::Pause);
    damaged.approvals[0].1 = damaged.approvals[1].1;
    let error = net.of(B).limits().check_order(&damaged, &net.keys.genesis).unwrap_err();
    assert!(error == VerifyError::BadSignature && !error.voids_order());
}

#[test]
fn the_answer_to_an_unsigned_order_does_not_depend_on_the_state() {
    let mut net = with_claims(&[20, 30]);
    net.execute(B, Submission::LimitOrder(order(&net, 0, pay_out(0, 20))));
    let unnamed =
        |amount| LimitChange::PayOutWithoutClaim { asset: AssetId(0), to: BOB.into(), amount };
    let pay_outs = [(0, 20), (0, 21), (1, 30), (1, 31), (2, 30)].map(|it| pay_out(it.0, it.1));
    let dismissals = [0..2, 0..3].map(|claims| LimitChange::Dismiss { claims });
    for change in pay_outs.into_iter().chain([30, 31].map(unnamed)).chain(dismissals) {
        for number in 0..3 {
            let unsigned = LimitOrder::new(LANE, number, change.clone());
            assert_eq!(
                net.of(B).check_limit_order(&unsigned, &net.ledgers[B.index()].accounts),
                Err(VerifyError::TooFewSigners { found: 0, needed: 2 })
            );
        }
    }
}
