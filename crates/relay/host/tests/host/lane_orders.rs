//! One order for many lanes.

use tidewater_protocol::testing::{Testnet, adding, governor_key, ledger_info};
use tidewater_protocol::*;

use crate::network::*;
use crate::switch::sent;

const CAP: LimitChange = LimitChange::SetCap { asset: AssetId(0), cap: 77 };

pub fn order(
    net: &Network,
    lanes: &[(LedgerId, u64)],
    changes: &[LimitChange],
    governors: u16,
) -> Submission {
    let mut order = LaneOrder {
        deadline: Deadline::NONE,
        destination: A,
        lanes: lanes.into(),
        changes: changes.into(),
        revision: 0,
        approvals: Vec::new(),
    };
    let digest = order.digest(net.keys.genesis.network);
    order.approvals.extend((0..governors).map(|it| (it, governor_key(A, it).sign_digest(&digest))));
    sent(Submission::LaneOrder(order))
}

pub fn check(net: &Network, order: &Submission) -> Result<bool, VerifyError> {
    let Submission::LaneOrder(order) = order else {
        return order.check_rules(Rules::TWO).map(|()| false);
    };
    net.of(A).check_lane_order(order)
}

#[test]
fn one_order_opens_the_lanes_from_125_newcomers_and_takes_effect_once() {
    let mut net = Network::of_keys(Testnet::under(Rules::TWO, 4, 3), |_| {});
    let newcomers = Vec::from_iter((3..128).map(LedgerId));
    let entries = Vec::from_iter(newcomers.iter().copied().map(ledger_info));
    net.execute(A, Submission::CommitteeChange(net.step(A, |it| adding(it, &entries, &[])).0));
    assert!(newcomers.iter().all(|it| net.of(A).pause(*it).is_some()));

    let open = order(
        &net,
        &Vec::from_iter(newcomers.iter().map(|it| (*it, 0))),
        &[CAP, LimitChange::Resume],
        2,
    );
    let executed = net.ledgers[A.index()].execute(net.time_ms, true, &[open.clone().into()]);
    assert_eq!(executed.events.len(), 250);
    for source in newcomers {
        assert_eq!((net.of(A).pause(source), net.sent(A, source)), (None, 1));
        assert_eq!(net.of(A).limits().inbound(source).unwrap().assets()[0].cap, 77);
    }
    assert_eq!(check(&net, &open), Ok(false));
    assert!(net.execute(A, open).events.is_empty());
}

#[test]
fn an_order_that_fails_on_one_lane_changes_none() {
    let mut net = Network::of_keys(Testnet::under(Rules::TWO, 4, 3), |_| {});
    net.execute(A, order(&net, &[(C, 0)], &[CAP], 2));
    let (pause, unknown) =
        ([LimitChange::Pause], LimitChange::SetCap { asset: AssetId(9), cap: 1 });
    let malformed = VerifyError::from(DecodeError::Invalid("payload"));
    for (order, error) in [
        (order(&net, &[(B, 0), (C, 0)], &pause, 2), VerifyError::OrderSuperseded { number: 0 }),
        (
            order(&net, &[(B, 0), (C, 2)], &pause, 2),
            VerifyError::OrderAhead { found: 2, expected: 1 },
        ),
        (
            order(&net, &[(B, 0), (C, 1)], &pause, 1),
            VerifyError::TooFewSigners { found: 1, needed: 2 },
        ),
        (
            order(&net, &[(B, 0)], &[LimitChange::Pause, unknown], 2),
            VerifyError::UnknownAsset { asset: AssetId(9) },
        ),
        (
            order(&net, &[(B, 0), (C, 2)], &pause, 0),
            VerifyError::TooFewSigners { found: 0, needed: 2 },
        ),
        (order(&net, &[(B, 0), (B, 0)], &pause, 2), malformed.clone()),
        (order(&net, &[(B, 0)], &[LimitChange::Dismiss { claims: 0..1 }], 2), malformed),
    ] {
        assert_eq!(check(&net, &order), Err(error));
        assert!(net.execute(A, order).events.is_empty());
        assert_eq!(net.of(A).pause(B), None);
    }
}

#[test]
fn rules_1_have_no_order_for_many_lanes() {
    let mut net = Network::under(Rules::ONE);
    assert!(net.execute(A, order(&net, &[(B, 0)], &[LimitChange::Pause], 2)).events.is_empty());
}
