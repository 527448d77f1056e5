//! The governors' order to close both lanes with a peer, and the claims that its pages make.
#![allow(clippy::unwrap_used)]

use std::ops::Range;

use serde_json::json;
use tidewater_host::limits::{Cause, MAX_CLAIMS};
use tidewater_host::*;
use tidewater_protocol::testing::{Testnet, adoption, finalize, reseating};
use tidewater_protocol::*;

use crate::lane_orders::{check, order};
use crate::limits::signed;
use crate::network::*;
use crate::second_form::{log_about, pin};
use crate::switch::sent;

const FROM_B: Lane = Lane { source: B, destination: A };
const CLOSED: Result<bool, VerifyError> = Err(VerifyError::Closed { ledger: B });

pub fn network() -> Network {
    Network::of_keys(Testnet::under(Rules::TWO, 4, 3), |_| {})
}

fn next_order(net: &Network) -> u64 {
    net.of(A).limits().inbound(B).expect("a lane").next_order()
}

/// The next order of A's governors, which closes the lanes with B.
pub fn close(net: &Network, from: u64) -> Submission {
    order(net, &[(B, next_order(net))], &[LimitChange::Close { from: Sequence(from) }], 2)
}

pub fn govern(net: &mut Network, change: LimitChange) -> Output {
    net.execute(A, signed(net, A, 2, LimitOrder::new(FROM_B, next_order(net), change)))
}

/// Has A carry out the change of committee that marks B as gone.
pub fn mark_gone(net: &mut Network) {
    let gone = Standing { status: Status::Gone, ..Standing::default() };
    let (change, _) = net.step(A, |it| it.with_standings([(B, gone)].into()).unwrap());
    assert!(net.execute(A, Submission::CommitteeChange(change)).header.next.is_some());
}

pub fn page(net: &Network, range: Range<u64>) -> BatchWithProof {
    let Submission::Delivery(delivery) = net.delivery(A, B, range) else { unreachable!() };
    delivery.batch
}

fn list(net: &mut Network, range: Range<u64>) -> Output {
    net.execute(A, sent(Submission::ClosePage(page(net, range))))
}

/// The message and the amount of each open claim.
fn claims(net: &Network) -> Vec<(u64, u128)> {
    let claim = |(_, _, it): (_, _, &limits::Claim)| match it.cause {
        Cause::Closed(sequence) if it.account == ALICE.into() => (sequence.0, it.amount),
        _ => panic!("{it:?}"),
    };
    net.of(A).limits().open_claims().map(claim).collect()
}

/// A has sent B five messages. B has applied the first and refunded the second, and A knows both.
fn with_traffic() -> Network {
    let mut net = network();
    net.send(A, [transfer(B, BOB, 1), transfer(B, NOBODY, 2)]);
    net.deliver_all(A, B);
    net.deliver_all(B, A);
    let notice = request(B, BOB, Payload::Notice { text: "hello".into() });
    net.send(A, [transfer(B, BOB, 4), notice, transfer(B, BOB, 8)]);
    net
}

#[test]
fn each_transfer_without_an_outcome_becomes_one_claim_which_only_governors_pay() {
    let mut net = with_traffic();
    let closed = net.execute(A, close(&net, 2));
    assert_eq!(closed.events[1], Event::LaneState { peer: B, state: LaneState::Closed });
    assert_eq!([B, C].map(|it| closed.header.lane_state(it)), [LaneState::Closed, LaneState::Open]);

    assert_eq!(list(&mut net, 3..5).events, [], "a gap");
    let listed = Event::Listed { peer: B, sequences: Sequence(2)..Sequence(3) };
    assert_eq!(list(&mut net, 0..3).events, [listed]);
    assert_eq!(list(&mut net, 0..3).events, [], "a repeated page");
    list(&mut net, 1..5);
    assert_eq!((claims(&net), net.balance(A, ALICE)), (vec![(2, 4), (4, 8)], OPENING - 13));
    assert_eq!(net.of(A).relay_state().awaited_pages().count(), 0);

    let (asset, to) = (AssetId(0), ALICE.into());
    net.execute(B, net.delivery(A, B, 2..3));
    mark_gone(&mut net);
    govern(&mut net, LimitChange::PayOut { claim: 1, asset, to, amount: 8 });
    govern(&mut net, LimitChange::Dismiss { claims: 0..1 });
    let limits = net.limits(A, B);
    assert_eq!((net.in_flight(), limits.sent(), limits.suspense), (0, 5, 0));
}

#[test]
fn an_order_from_below_the_outcomes_lists_what_was_settled_but_nothing_that_was_refunded() {
    let mut net = with_traffic();
    net.confirm(A, B);
    assert_eq!(net.of(A).relay_state().prunable(B), 2);
    net.execute(A, close(&net, 0));
    assert_eq!(net.of(A).relay_state().prunable(B), 0);
    assert_eq!(list(&mut net, 0..5).acknowledged[B.index()], 5);
    assert_eq!(
        (claims(&net), net.of(A).relay_state().prunable(B)),
        (vec![(0, 1), (2, 4), (4, 8)], 5)
    );
}

#[test]
fn a_refund_in_the_block_that_closes_the_lane_is_not_claimed_too() {
    let mut net = network();
    net.send(A, [transfer(B, NOBODY, 2)]);
    net.deliver_all(A, B);
    let inputs =
        [net.delivery(B, A, 0..1), close(&net, 0), Submission::ClosePage(page(&net, 0..1))];
    net.execute_block(A, true, inputs.map(Input::from).into());
    assert_eq!(list(&mut net, 0..1).events.len(), 1);
    assert_eq!((claims(&net), net.balance(A, ALICE)), (vec![], OPENING));
}

#[test]
fn a_wrong_stale_or_half_signed_order_closes_nothing() {
    let mut net = with_traffic();
    let change = [LimitChange::Close { from: Sequence(2) }];
    let stale = close(&net, 2);
    govern(&mut net, LimitChange::Pause);
    let [from, least, most] = [3, 0, 2].map(Sequence);
    for (order, error) in [
        (stale, VerifyError::OrderSuperseded { number: 0 }),
        (close(&net, 3), VerifyError::CannotClose { from, least, most }),
        (order(&net, &[(B, 1)], &change, 1), VerifyError::TooFewSigners { found: 1, needed: 2 }),
        (
            order(&net, &[(A, 0)], &change, 2),
            VerifyError::WrongLane { found: Lane { source: A, ..FROM_B } },
        ),
    ] {
        assert_eq!(check(&net, &order), Err(error));
        assert_eq!(net.execute(A, order).events, []);
    }
    let of_rules_1 = LimitOrder::new(FROM_B, 1, change[0].clone());
    assert!(LimitOrder::from_bytes(of_rules_1.to_bytes()).is_err());
    assert!(net.of(A).relay_state().is_open(B));
}

#[test]
fn a_second_order_can_pass_over_confirmed_messages_but_lists_none_again() {
    let mut net = with_traffic();
    net.execute(B, net.delivery(A, B, 2..4));
    net.confirm(A, B);
    net.execute(A, close(&net, 2));
    net.execute(A, close(&net, 4));
    list(&mut net, 0..5);
    assert_eq!(claims(&net), [(4, 8)]);
    assert!(check(&net, &close(&net, 4)).is_err_and(|it| it.voids_order()));
}

#[test]
fn only_true_messages_of_a_closed_lane_are_listed() {
    let mut net = with_traffic();
    let (true_page, found) = (page(&net, 2..5), FROM_B.reverse());
    assert_eq!(net.of(A).check_close_page(&true_page), Err(VerifyError::WrongLane { found }));
    net.execute(A, close(&net, 2));
    let mut other = network();
    other.send(A, (0..5).map(|_| transfer(B, BOB, 99)));
    assert_eq!(net.of(A).check_close_page(&page(&other, 2..5)), Err(VerifyError::WrongRoot));
    assert_eq!(net.of(A).check_close_page(&true_page), Ok(true));
}

#[test]
fn a_page_waits_while_the_lane_has_no_room_for_its_claims() {
    let (mut net, size) = (network(), MAX_CLAIMS as u64 + 1);
    net.ledgers[A.index()].accounts.balances[ALICE.index()][0] = size.into();
    let pages =
        (0..size).step_by(MAX_PAGE_MESSAGES).map(|it| it..size.min(it + MAX_PAGE_MESSAGES as u64));
    for range in pages.clone() {
        net.time_ms += 1000;
        net.send(A, range.map(|_| transfer(B, BOB, 1)));
    }
    net.execute(A, close(&net, 0));
    let too_long = sent(Submission::ClosePage(page(&net, 0..MAX_PAGE_MESSAGES as u64 + 1)));
    assert!(matches!(too_long.check_rules(Rules::TWO), Err(VerifyError::Malformed(_))));
    pages.for_each(|range| _ = list(&mut net, range));
    let last = page(&net, size - 1..size);
    assert_eq!(net.of(A).check_close_page(&last), Err(VerifyError::TooManyClaims));
    govern(&mut net, LimitChange::Dismiss { claims: 0..1 });
    assert_eq!(net.of(A).check_close_page(&last), Ok(true));
}

#[test]
fn a_send_on_a_closed_lane_fails_at_once_even_if_the_lane_was_full() {
    let mut net = Network::of_keys(Testnet::under(Rules::TWO, 4, 3), |it| it.lane_limit = 1);
    net.send(A, [transfer(B, BOB, 1)]);
    net.execute(A, close(&net, 0));
    let failure = Event::Transaction(Sent(Err(SendError::Leaving { destination: B }.into())));
    assert_eq!(net.send(A, [transfer(C, BOB, 2), transfer(B, BOB, 4)]).events, [failure]);
    net.send(A, [transfer(C, BOB, 8)]);
    assert_eq!(net.balance(A, ALICE), OPENING - 9);
}

#[test]
fn nothing_changes_the_row_of_closed_lanes_but_evidence_is_still_taken() {
    let mut net = with_traffic();
    net.deliver_all(A, B);
    net.send(B, [transfer(A, BOB, 16)]);
    let row = net.execute(A, close(&net, 2)).header.row(B);
    let [confirmation, _] = net.confirmations(A, B);
    let mut refused = vec![
        net.delivery(B, A, 1..2),
        Submission::Acknowledgement(net.certificate(B)),
        confirmation,
    ];
    let header = net.of(B).header().clone();
    let (change, next) = net.step(B, |it| reseating(it, 1..5));
    net.execute(B, Submission::CommitteeChange(change));
    refused.push(Submission::Handover(net.handover_to(B, &next)));
    let proof = net.recover(B);
    refused.push(Submission::Adoption(adoption(A, &proof, Resumption::default())));
    for submission in refused {
        assert_eq!(net.would_apply(A, &submission), CLOSED);
        assert_eq!(net.execute(A, submission).events, []);
    }
    assert_eq!(check(&net, &order(&net, &[(B, 1)], &[LimitChange::Resume], 2)), CLOSED);
    assert_eq!(govern(&mut net, LimitChange::SetWindow { always_binds: true }).events, []);

    let rival = Header { time_ms: header.time_ms + 1, ..header.clone() };
    let (first, second) = (finalize(&header).into(), finalize(&rival).into());
    let fork = Evidence { first, second, conflict: ConflictKind::SameHeight, committee: None };
    for submission in [Submission::Evidence(fork), Submission::EraEnded(proof)] {
        assert!(!net.execute(A, submission).events.is_empty());
    }
    net.recover(A);
    assert_eq!(net.execute_block(A, true, Vec::new()).header.row(B), row);
}

#[test]
fn pages_and_the_events_of_a_closing_keep_their_bytes_and_verdicts() {
    let mut net = with_traffic();
    let before = net.of(A).header().clone();
    let closed = net.execute(A, close(&net, 2));
    let mut other = network();
    other.send(A, (0..5).map(|_| transfer(B, BOB, 99)));
    let case = |about, page: BatchWithProof| {
        let (key, verdict) = match net.of(A).check_close_page(&page) {
            Ok(is_new) => ("valid", json!(is_new)),
            Err(error) => ("refused", json!(format!("{error:?}"))),
        };
        let bytes = (closed.header.lane_head(B), Submission::ClosePage(page)).to_bytes();
        json!({ "about": about, "bytes": hex::encode(bytes), key: verdict })
    };
    let pages = [
        case("a true page", page(&net, 2..5)),
        case("an overlap", page(&net, 0..3)),
        case("false messages", page(&other, 2..5)),
    ];
    let log = log_about(B, Some(&before), &[closed, list(&mut net, 2..5)]);
    assert!(log.verify(&net.keys.genesis).is_ok() && log.events.len() == 3);
    let log = hex::encode(WithAdmission::new(log, Admission::NONE).to_bytes());
    let logs =
        [json!({ "about": "an order, the new state and a page", "bytes": log, "valid": true })];
    let genesis = hex::encode(net.keys.genesis.to_bytes());
    pin(
        "leaving",
        &json!([
            { "about": "pages", "genesis": genesis, "cases": pages },
            { "about": "logs of closed lanes", "genesis": genesis, "cases": logs },
        ]),
    );
}
