//! The governors' orders. One that has nothing to do, or cannot reach its ledger, does nothing.

use anyhow::{Context, Result, ensure};
use tidewater_host::limits::Claim;
use tidewater_protocol::testing::governor_key;
use tidewater_protocol::{
    AssetId, Deadline, Digest, Lane, LaneOrder, LedgerId, LimitChange, LimitOrder, Sequence,
    Signature, Submission,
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

/// Submits `order`, which the ledger must execute.
pub fn execute(net: &mut Network, ledger: LedgerId, order: Submission) -> Result<()> {
    ensure!(submit(net, ledger, order)?, "ledger {ledger} does not execute a valid order");
    Ok(())
}

fn next_order(net: &Network, lane: Lane) -> u64 {
    net[lane.destination].host().limits().inbound(lane.source).expect("it is a lane").next_order()
}

/// Gives the lane's next limit order, and returns whether it was executed.
pub fn order_limit(net: &mut Network, lane: Lane, change: LimitChange) -> Result<bool> {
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

/// `limits close`, by the destination of `lane`. Its own transfers become claims `from` this one on.
pub fn close(net: &mut Network, lane: Lane, from: Sequence) -> Result<()> {
    let Lane { source, destination } = lane;
    let mut order = LaneOrder {
        destination,
        lanes: vec![(source, next_order(net, lane))],
        deadline: Deadline::LATEST,
        changes: vec![LimitChange::Close { from }],
        revision: 0,
        approvals: Vec::new(),
    };
    order.approvals = approvals(destination, order.digest(net.keys.genesis.network));
    execute(net, destination, Submission::LaneOrder(order))?;
    let sent = net[destination].host().header().lane_head(source).size;
    if from.0 < sent {
        let page = net[destination].history.lanes.batch(source, from.0..sent, sent);
        execute(net, destination, Submission::ClosePage(page))?;
    }
    Ok(())
}

/// The order that pays a claim to its user's first account.
pub fn pay_out(number: u64, claim: &Claim) -> LimitChange {
    let to = first_account(&claim.account).into();
    LimitChange::PayOut { claim: number, asset: claim.asset, to, amount: claim.amount }
}

/// `limits pay-out`.
pub fn pay_claims(net: &mut Network, lane: Lane) -> Result<()> {
    if !net[lane.destination].is_up {
        return Ok(());
    }
    for (number, claim) in net[lane.destination].claims(lane.source) {
        if order_limit(net, lane, pay_out(number, &claim))? {
            net.note("claims that were paid", (lane, claim));
        }
    }
    Ok(())
}
