//! `vectors/rules-2/orders.json`. Which lane orders are well formed and approved.

use serde_json::json;
use tidewater_protocol::testing::{Testnet, governor_key};
use tidewater_protocol::*;

use super::{Cases, pin};
use crate::fixtures::changed;

#[test]
fn lane_orders_keep_their_bytes_and_verdicts() {
    let (genesis, destination) = (Testnet::under(Rules::TWO, 7, 3).genesis, LedgerId(0));
    let mut cases = Cases::new(|bytes| {
        let order = LaneOrder::from_bytes(bytes)?;
        order.verify(&genesis).map(|()| json!({ "digest": order.digest(genesis.network) }))
    });
    let changes = vec![LimitChange::SetCap { asset: AssetId(0), cap: 50_000 }, LimitChange::Resume];
    let lanes = (1..128).map(|it| (LedgerId(it), 0)).collect();
    let mut good = LaneOrder {
        destination,
        lanes,
        deadline: Deadline::NONE,
        changes,
        revision: 0,
        approvals: Vec::new(),
    };
    let digest = good.digest(genesis.network);
    good.approvals
        .extend((0..2).map(|it| (it, governor_key(destination, it).sign_digest(&digest))));

    cases.valid("127 lanes in one order", &good);
    cases.refused("extended", "Malformed", &(&good, 0u8));
    for (about, error, order) in [
        ("one governor", "TooFewSigners", changed(&good, |it| it.approvals.truncate(1))),
        ("another number", "BadSignature", changed(&good, |it| it.lanes[126].1 = 2)),
        ("a lane twice", "Malformed", changed(&good, |it| it.lanes[1] = it.lanes[0])),
        ("no lane", "Malformed", changed(&good, |it| it.lanes.clear())),
        ("no change", "Malformed", changed(&good, |it| it.changes.clear())),
        (
            "over 16,384 changes in all",
            "Malformed",
            changed(&good, |it| it.changes = vec![LimitChange::Pause; 130]),
        ),
        (
            "a dismissal",
            "Malformed",
            changed(&good, |it| it.changes[0] = LimitChange::Dismiss { claims: 0..1 }),
        ),
    ] {
        cases.refused(about, error, &order);
    }
    let close = LimitChange::Close { from: Sequence(7) };
    let mut closing = changed(&good, |it| it.lanes.truncate(1));
    closing.changes = vec![close.clone()];
    let digest = closing.digest(genesis.network);
    closing.approvals =
        (0..2).map(|it| (it, governor_key(destination, it).sign_digest(&digest))).collect();
    cases.valid("the closing of one lane", &closing);
    let earlier = LimitChange::Close { from: Sequence(6) };
    for (about, error, order) in [
        (
            "a closing from another message",
            "BadSignature",
            changed(&closing, |it| it.changes = vec![earlier]),
        ),
        ("the closing of many lanes", "Malformed", changed(&good, |it| it.changes = vec![close])),
        (
            "a closing and a pause",
            "Malformed",
            changed(&closing, |it| it.changes.push(LimitChange::Pause)),
        ),
    ] {
        cases.refused(about, error, &order);
    }
    let mut timed = changed(&closing, |it| it.deadline = Deadline(Some(1_800_000_000_000)));
    let digest = timed.digest(genesis.network);
    timed.approvals =
        (0..2).map(|it| (it, governor_key(destination, it).sign_digest(&digest))).collect();
    cases.valid("an order with a deadline", &timed);
    for (about, deadline) in
        [("another deadline", Deadline::LATEST), ("no deadline", Deadline::NONE)]
    {
        cases.refused(about, "BadSignature", &changed(&timed, |it| it.deadline = deadline));
    }
    pin(
        "rules-2/orders.json",
        json!({ "genesis": hex::encode(genesis.to_bytes()), "cases": cases.cases }),
    );
}
