//! No order skips or mends lost messages, and an earlier release's holds still replay.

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
fn no_order_skips_debits_or_claims_lost_messages_even_after_a_recovery() {
    let mut net = Network::new();
    let gone = net.send(A, notices(B, BOB, 3)).header;
    let (signed_header, head, proof) = (finalize(&gone), gone.lane_head(B), Default::default());
    let to = Confirmation { lane: LANE, signed_header, head, proof }.into();
    let proof = net.recover(B);
    net.execute(A, Submission::Adoption(adoption(A, &proof, Resumption::default())));
    for change in [
        LimitChange::Skip { from: Sequence(0), to },
        LimitChange::DebitLost(Vec::new()),
        LimitChange::ClaimLost(Vec::new()),
    ] {
        let (mut order, b) = (LimitOrder::new(LANE, 0, change), &net.ledgers[B.index()]);
        (0..2).for_each(|it| order.approve(gone.network, it, &governor_key(B, it)));
        assert_eq!(b.host.check_limit_order(&order, &b.accounts), Err(VerifyError::Withdrawn));
        net.execute_block(B, true, vec![Submission::LimitOrder(order).into()]);
        assert_eq!(net.cursor(A, B), 0);
    }
}
