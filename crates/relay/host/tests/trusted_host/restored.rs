//! A source holds messages for its destination's backup, and only an order skips those that are gone.

use tidewater_host::*;
use tidewater_protocol::testing::{adoption, finalize, governor_key};
use tidewater_protocol::*;

use crate::network::*;
use crate::{acknowledge, notices, order};

const LANE: Lane = Lane { source: A, destination: B };

/// Sends, delivers and confirms one notice of about 100 KB. Returns how many A may then prune.
fn deliver_one(net: &mut Network) -> u64 {
    net.time_ms += 1000;
    net.send(A, [request(B, BOB, Payload::Notice { text: vec![0; 100_000].into() })]);
    net.deliver_all(A, B);
    net.confirm(A, B);
    net.of(A).relay_state().prunable(B)
}

fn hold_from(net: &mut Network, first: Option<u64>) {
    order(net, LANE, LimitChange::HoldFrom(first.map(Sequence)));
    net.deliver_all(B, A);
    net.confirm(B, A);
}

#[test]
fn a_hold_keeps_messages_up_to_the_sources_limit_and_outside_the_backlog() {
    let mut net = Network::with(|config| config.lane_limit = 2);
    order(&mut net, LANE.reverse(), LimitChange::SetHoldLimit { bytes: 550_000 });
    hold_from(&mut net, Some(1));
    let mut prunable = Vec::new();
    for _ in 0..9 {
        prunable.push(deliver_one(&mut net));
        acknowledge(&mut net, B, A);
    }
    assert_eq!(prunable, [1, 1, 1, 1, 1, 1, 2, 3, 4]);
    assert_eq!(net.of(A).relay_state().confirmed(B), 9);
    for (first, prunable) in [(Some(7), 7), (None, 9), (Some(0), 4)] {
        hold_from(&mut net, first);
        assert_eq!(net.of(A).relay_state().prunable(B), prunable);
    }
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
fn only_the_holders_own_header_ends_a_hold() {
    let mut net = Network::new();
    order(&mut net, LANE.reverse(), LimitChange::HoldFrom(Some(Sequence(0))));
    net.deliver_all(A, B);
    let release = Body::announcing(Announcement::HoldFrom(None)).to_bytes();
    let hold = Body::announcing(Announcement::HoldFrom(Some(Sequence(0)))).to_bytes();
    net.execute(B, Submission::Delivery(net.forge(&[hold, release])));
    assert_eq!((net.cursor(A, B), net.of(B).relay_state().held_from(A)), (2, 0));
}

#[test]
fn a_skipped_hold_is_repeated_and_nothing_is_pruned_meanwhile() {
    for ordered in [Some(Sequence(0)), None] {
        let mut net = Network::new();
        order(&mut net, LANE.reverse(), LimitChange::HoldFrom(ordered));
        let gone = net.send(A, notices(B, BOB, 3)).header;
        let (signed_header, head, proof) = (finalize(&gone), gone.lane_head(B), Default::default());
        let to = Confirmation { lane: LANE, signed_header, head, proof }.into();
        let proof = net.recover(B);
        net.execute(A, Submission::Adoption(adoption(A, &proof, Resumption::default())));
        order(&mut net, LANE, LimitChange::Skip { from: Sequence(0), to });
        net.deliver_all(B, A);
        net.confirm(B, A);
        assert_eq!(net.of(B).relay_state().prunable(A), 0);
        net.deliver_all(A, B);
        let state = net.of(B).relay_state();
        assert_eq!(state.backup_summary(A).hold_from, ordered);
        assert_eq!(state.prunable(A), ordered.map_or(net.sent(B, A), |it| it.0));
    }
}
