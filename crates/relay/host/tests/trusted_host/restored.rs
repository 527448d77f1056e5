//! Only an order skips the messages that are gone, and an earlier release's holds still replay.

use tidewater_protocol::testing::{adoption, finalize, governor_key};
use tidewater_protocol::*;

use crate::network::*;
use crate::{notices, order};

const LANE: Lane = Lane { source: A, destination: B };

#[test]
fn an_earlier_releases_hold_is_announced_and_applied_but_keeps_nothing() {
    let mut net = Network::new();
    order(&mut net, LANE.reverse(), LimitChange::SetHoldLimit { bytes: 550_000 });
    order(&mut net, LANE, LimitChange::HoldFrom(Some(Sequence(0))));
    net.deliver_all(B, A);
    assert_eq!((net.cursor(B, A), net.sent(A, B)), (1, 0));
    net.send(A, notices(B, BOB, 3));
    net.deliver_all(A, B);
    net.confirm(A, B);
    assert_eq!(net.of(A).relay_state().prunable(B), 3);
}

#[test]
fn only_a_recovered_ledger_skips_and_only_along_the_true_lane_and_nothing_skipped_is_delivered() {
    let mut net = Network::new();
    let gone = net.send(A, notices(B, BOB, 3)).header;
    let (signed_header, head, proof) = (finalize(&gone), gone.lane_head(B), Default::default());
    let to = Confirmation { lane: LANE, signed_header, head, proof };
    let check = |net: &Network, from, to: &Confirmation| {
        let change = LimitChange::Skip { from: Sequence(from), to: to.clone().into() };
        let (mut order, b) = (LimitOrder::new(LANE, 0, change), &net.ledgers[B.index()]);
        (0..2).for_each(|it| order.approve(gone.network, it, &governor_key(B, it)));
        b.host.check_limit_order(&order, &b.accounts)
    };
    let cannot = Err(VerifyError::CannotSkip { cursor: Sequence(0) });
    assert_eq!(check(&net, 0, &to), cannot);
    let proof = net.recover(B);
    net.execute(A, Submission::Adoption(adoption(A, &proof, Resumption::default())));
    assert_eq!((check(&net, 0, &to), check(&net, 1, &to)), (Ok(true), cannot));
    let off_the_lane =
        Confirmation { head: TreeHead { root: Digest::default(), ..head }, ..to.clone() };
    assert_eq!(check(&net, 0, &off_the_lane), Err(VerifyError::WrongRoot));

    order(&mut net, LANE, LimitChange::Skip { from: Sequence(0), to: to.into() });
    let skipped = net.of(B).relay_state().backup_summary(A).skipped;
    assert_eq!(skipped, Vec::from([Sequence(0)..Sequence(3)]));
    net.send(A, [transfer(B, BOB, 5)]);
    net.deliver_all(A, B);
    net.deliver_all(B, A);
    let outcome = |number| net.settled.iter().find_map(|it| it.outcome(Sequence(number)));
    assert_eq!([0, 2, 3].map(outcome), [None, None, Some(Ok(()))]);
    assert_eq!(net.balance(B, BOB), OPENING + 5);
}

#[test]
fn an_earlier_releases_hold_is_repeated_after_a_skip() {
    let sent_after = |ordered| {
        let mut net = Network::new();
        order(&mut net, LANE.reverse(), LimitChange::HoldFrom(ordered));
        let gone = net.send(A, notices(B, BOB, 3)).header;
        let (signed_header, head, proof) = (finalize(&gone), gone.lane_head(B), Default::default());
        let to = Confirmation { lane: LANE, signed_header, head, proof }.into();
        let proof = net.recover(B);
        net.execute(A, Submission::Adoption(adoption(A, &proof, Resumption::default())));
        order(&mut net, LANE, LimitChange::Skip { from: Sequence(0), to });
        net.deliver_all(B, A);
        net.sent(A, B)
    };
    assert_eq!(sent_after(Some(Sequence(0))), sent_after(None) + 1);
}
