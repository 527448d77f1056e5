//! The governors' limit orders. One that has nothing to do, or cannot reach its ledger, does nothing.

use anyhow::{Context, Result};
use tidewater_protocol::testing::governor_key;
use tidewater_protocol::{
    AssetId, Digest, Lane, LedgerId, LimitChange, LimitOrder, Signature, Submission,
};

use super::network::Network;
use super::payments::first_account;

fn approvals(ledger: LedgerId, order: Digest) -> Vec<(u16, Signature)> {
    (0..2).map(|it| (it, governor_key(ledger, it).sign_digest(&order))).collect()
}

/// Submits `order`, and returns whether the ledger has executed it. An invalid one fails the run.
fn submit(net: &mut Network, ledger: LedgerId, order: Submission) -> Result<bool> {
    let is_new = |net: &Network| {
        net[ledger].check(&order).with_context(|| format!("ledger {ledger} refuses {order:?}"))
    };
    net[ledger].overheard.push(order.clone().into());
    // The first block has whatever else was waiting, and an agent may leave the order out of it.
    for _ in 0..2 {
        if is_new(net)? {
            net[ledger].offer(order.clone());
            net.make_block(ledger)?;
        }
    }
    Ok(!is_new(net)?)
}

fn next_order(net: &Network, lane: Lane) -> u64 {
    net[lane.destination].host().limits().inbound(lane.source).expect("it is a lane").next_order()
}

/// Gives the lane's next limit order, and returns whether it was executed.
fn order_limit(net: &mut Network, lane: Lane, change: LimitChange) -> Result<bool> {
    // An earlier order that the connector refused is still valid, and must not race with this one.
    net[lane.destination]
        .pool
        .retain(|it| !matches!(it.submission(), Some(Submission::LimitOrder(_))));
    let mut order = LimitOrder::new(lane, next_order(net, lane), change);
    order.approvals = approvals(lane.destination, order.digest(net.keys.genesis.network));
    submit(net, lane.destination, Submission::LimitOrder(order))
}

/// `limits set`.
pub fn set_cap(net: &mut Network, lane: Lane, cap: u128) -> Result<()> {
    let limits = net[lane.destination].host().limits().inbound(lane.source);
    if net[lane.destination].is_up && limits.is_some_and(|it| it.assets()[0].cap != cap) {
        order_limit(net, lane, LimitChange::SetCap { asset: AssetId(0), cap })?;
    }
    Ok(())
}

/// `limits pay-out`.
pub fn pay_claims(net: &mut Network, lane: Lane) -> Result<()> {
    if !net[lane.destination].is_up {
        return Ok(());
    }
    for (number, claim) in net[lane.destination].claims(lane.source) {
        let (to, asset, amount) = (first_account(&claim.account).into(), claim.asset, claim.amount);
        if order_limit(net, lane, LimitChange::PayOut { claim: number, asset, to, amount })? {
            net.note("claims that were paid", (lane, claim));
        }
    }
    Ok(())
}
