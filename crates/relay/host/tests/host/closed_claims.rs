//! A claim that a closing made is paid back only if its transfer can never be credited.
#![allow(clippy::unwrap_used)]

use tidewater_host::*;
use tidewater_protocol::testing::{adoption, finalize};
use tidewater_protocol::*;

use crate::closing::{self, close, mark_gone, page};
use crate::limits::signed;
use crate::network::*;
use crate::switch::sent;

/// A has sent 8 to `payee`, has closed its lanes with B, and has made a claim of that transfer.
fn with_a_claim(payee: AccountId) -> Network {
    let mut net = closing::network();
    net.send(A, [transfer(B, payee, 8)]);
    net.execute(A, close(&net, 0));
    net.execute(A, sent(Submission::ClosePage(page(&net, 0..1))));
    net
}

/// Has `ledger` close its own lanes with A.
fn close_other_end(net: &mut Network, ledger: LedgerId) {
    let mut order = LaneOrder {
        destination: ledger,
        lanes: vec![(A, 0)],
        deadline: Deadline::LATEST,
        changes: vec![LimitChange::Close { from: Sequence(0) }],
        revision: 0,
        approvals: Vec::new(),
    };
    let digest = order.digest(net.keys.genesis.network);
    let approve = |it| (it, testing::governor_key(ledger, it).sign_digest(&digest));
    order.approvals = (0..2).map(approve).collect();
    let closed = net.execute(ledger, Submission::LaneOrder(order));
    assert_eq!(closed.header.lane_state(A), LaneState::Closed);
}

fn word_of(net: &Network, ledger: LedgerId) -> NonDelivery {
    let header = net.of(ledger).header();
    let word = JointConfirmation::new(&finalize(header), A, None, None);
    NonDelivery { word: JointConfirmation { log: header.log_opening(A), ..word }, refund: None }
}

fn with_first_message(net: &Network) -> NonDelivery {
    let Submission::Delivery(delivery) = net.delivery(B, A, 0..1) else { unreachable!() };
    NonDelivery { refund: Some((delivery.batch, ConsistencyProof::default())), ..word_of(net, B) }
}

/// Whether A's governors get the claim paid with this proof.
fn is_paid(net: &mut Network, proof: Option<NonDelivery>) -> bool {
    let change = LimitChange::PayOut { claim: 0, asset: AssetId(0), to: ALICE.into(), amount: 8 };
    let order = LimitOrder::new(Lane { source: B, destination: A }, 1, change);
    let proof = proof.map(|it| it.to_bytes()).unwrap_or_default();
    net.execute(A, sent(signed(net, A, 2, LimitOrder { proof, ..order })));
    net.balance(A, ALICE) == OPENING
}

#[test]
fn a_closed_lanes_transfer_is_not_credited_once_its_claim_is_paid() {
    let mut net = with_a_claim(BOB);
    for proof in [None, Some(word_of(&net, B))] {
        assert!(!is_paid(&mut net, proof), "B can still credit it");
    }
    let on_its_way = net.delivery(A, B, 0..1);
    close_other_end(&mut net, B);
    let proof = word_of(&net, B);
    assert!(is_paid(&mut net, Some(proof)));
    net.execute(B, on_its_way);
    let total = net.balance(A, ALICE) + net.balance(B, BOB);
    assert_eq!(total, 2 * OPENING, "the claim and its transfer were both paid");
}

#[test]
fn the_claim_of_a_transfer_that_was_credited_is_not_paid() {
    let mut net = with_a_claim(BOB);
    net.deliver_all(A, B);
    net.send(B, [transfer(A, ALICE, 8)]);
    close_other_end(&mut net, B);
    for proof in [word_of(&net, B), with_first_message(&net)] {
        assert!(!is_paid(&mut net, Some(proof)));
    }
}

#[test]
fn a_refund_that_the_closed_lane_will_never_take_lets_the_claim_be_paid() {
    let mut net = with_a_claim(NOBODY);
    net.deliver_all(A, B);
    let proof = with_first_message(&net);
    assert!(is_paid(&mut net, Some(proof)));
}

#[test]
fn the_refund_of_a_forgery_with_its_number_does_not_pay_the_claim_of_a_transfer() {
    let mut net = with_a_claim(BOB);
    let forged = as_sent(0, transfer(B, NOBODY, 8).body(&ALICE.address()));
    let refused = net.execute(B, Submission::Delivery(net.forge(&[forged])));
    assert_eq!(reasons(&refused), [MessageError::UnknownRecipient]);
    let proof = with_first_message(&net);
    assert!(!is_paid(&mut net, Some(proof)));
}

#[test]
fn a_cursor_that_an_adoption_has_moved_back_does_not_pay_the_claim_of_a_credited_transfer() {
    let mut net = closing::network();
    let recovery = net.recover(A);
    // The old committee certifies a copy of the new era's transfer, and B credits that.
    let mut forger = net.keys.source(A);
    forger.send(B, &as_sent(0, transfer(B, BOB, 8).body(&ALICE.address())));
    let checkpoint = forger.cut().checkpoint();
    let adoption = adoption(B, &recovery, net.resumption(0, forger.tree(B)));
    net.send(A, [transfer(B, BOB, 8)]);
    net.execute(B, Submission::Delivery(forger.delivery(&checkpoint, B, 0..1)));
    net.execute(B, Submission::Adoption(adoption));
    assert_eq!((net.cursor(A, B), net.balance(B, BOB)), (0, OPENING + 8));

    net.execute(A, close(&net, 0));
    net.execute(A, sent(Submission::ClosePage(page(&net, 0..1))));
    assert_eq!(net.of(A).limits().open_claims().count(), 1);
    close_other_end(&mut net, B);
    let proof = word_of(&net, B);
    assert!(!is_paid(&mut net, Some(proof)));
}

#[test]
fn only_the_destinations_own_signed_word_counts() {
    let mut net = with_a_claim(BOB);
    close_other_end(&mut net, C);
    let mut false_state = word_of(&net, B);
    false_state.word.log.as_mut().unwrap().row.state = LaneState::Closed;
    close_other_end(&mut net, B);
    let mut unsigned = word_of(&net, B);
    unsigned.word.signed_header.header.time_ms += 1;
    for proof in [word_of(&net, C), false_state, unsigned] {
        assert!(!is_paid(&mut net, Some(proof)));
    }
}

#[test]
fn a_claim_needs_no_proof_once_the_other_ledger_is_gone() {
    let mut net = with_a_claim(BOB);
    assert!(!is_paid(&mut net, None));
    mark_gone(&mut net);
    assert!(is_paid(&mut net, None));
}
