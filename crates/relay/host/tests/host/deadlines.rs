//! The deadlines of limit orders.

use tidewater_protocol::*;

use crate::limits::{refund, signed};
use crate::network::*;

const DAY_MS: u64 = 86_400_000;

fn pay_out(net: &Network, deadline: Deadline) -> LimitOrder {
    let change = LimitChange::PayOut { claim: 0, asset: AssetId(0), to: BOB.into(), amount: 20 };
    let order = LimitOrder::new(Lane { source: A, destination: B }, 0, change);
    let Submission::LimitOrder(order) = signed(net, B, 2, LimitOrder { deadline, ..order }) else {
        unreachable!()
    };
    order
}

fn with_a_claim() -> Network {
    let mut net = Network::with(|it| it.limits.cap = 0);
    net.mint(&[refund(20)]);
    net
}

fn check(net: &Network, order: &LimitOrder) -> Result<bool, VerifyError> {
    net.of(B).check_limit_order(order, &net.ledgers[B.index()].accounts)
}

fn wait_ten_years(net: &mut Network) {
    net.time_ms += 3650 * DAY_MS;
    net.execute_block(B, true, Vec::new());
}

#[test]
fn a_pay_out_is_not_executed_ten_years_after_it_was_signed() {
    let mut net = with_a_claim();
    let deadline_ms = net.time_ms + DAY_MS;
    let order = pay_out(&net, Deadline(Some(deadline_ms)));
    assert_eq!(check(&net, &order), Ok(true));
    wait_ten_years(&mut net);
    assert_eq!(check(&net, &order), Err(VerifyError::OrderExpired { deadline_ms }));
    for deadline in [order.deadline, Deadline::LATEST, Deadline::NONE] {
        net.execute(B, Submission::LimitOrder(LimitOrder { deadline, ..order.clone() }));
        assert_eq!(net.balance(B, BOB), OPENING, "it never expires");
    }
}

#[test]
fn an_order_that_was_executed_is_not_called_void_after_its_deadline() {
    let mut net = with_a_claim();
    let [first, repeated] =
        [1, 2].map(|it| pay_out(&net, Deadline(Some(net.time_ms + it * DAY_MS))));
    net.execute(B, Submission::LimitOrder(first.clone()));
    wait_ten_years(&mut net);
    assert_eq!([check(&net, &first), check(&net, &repeated)], [Ok(false), Ok(false)]);
    assert_eq!(net.balance(B, BOB), OPENING + 20);
}

#[test]
fn a_recorded_order_without_a_deadline_still_executes() {
    let mut net = with_a_claim();
    net.execute(B, Submission::LimitOrder(pay_out(&net, Deadline::NONE)));
    assert_eq!(net.balance(B, BOB), OPENING + 20);
}
