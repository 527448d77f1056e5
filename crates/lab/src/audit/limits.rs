//! Limits: no credit took a position past its cap or exceeded the rate limit, and no honest transfer
//! was held. Positions are worked out again from the messages, block by block.

use std::collections::BTreeMap;

use tidewater_proof::{Height, Lane, LimitChange, MessageId};

use super::{Case, Findings, Kind, Ledger, Promise};

/// What one block did with one asset of one lane.
#[derive(Default)]
struct Flow {
    credited: i128,
    debited: i128,
}

/// One asset's limits, as the network file and the governors' orders set them.
#[derive(Clone, Copy)]
struct Limit {
    cap: i128,
    rate: i128,
    period_ms: i128,
}

/// Checks the lanes into `ledger`, and returns its highest position with any source at any time.
pub(super) fn check(case: Case, ledger: &Ledger, findings: &mut Findings) -> i128 {
    let mut highest = 0;
    for lane in case.holdings.lanes().filter(|lane| lane.destination == ledger.id) {
        check_holds(case, lane, findings);
        for (asset, flows) in flows(case, ledger, lane) {
            highest = highest.max(check_asset(case, lane, asset, &flows, findings));
        }
    }
    highest
}

/// Only a captured source or a lost committee may run into a limit.
fn check_holds(case: Case, lane: Lane, findings: &mut Findings) {
    let inbox = case.holdings.inbox(lane);
    let mut held = Vec::from_iter(inbox.entries.iter().flat_map(|it| it.1.held.iter().copied()));
    if held.is_empty() || case.is_captured(lane.source) || case.committee_is_lost() {
        return;
    }
    if case.circumstances.shared {
        let recorded = case.records.iter().flat_map(|record| record.accepted());
        let names = recorded.map(|(sending, message)| sending.name(message));
        let own = names.filter(|it| it.lane == lane && held.binary_search(&it.sequence).is_ok());
        held = own.map(|name| name.sequence).collect();
    }
    for sequence in held {
        findings.add(Promise::Intended, || format!("{} was held", MessageId { lane, sequence }));
    }
}

/// By asset and height, what was credited from the lane and debited for its reverse.
fn flows(case: Case, ledger: &Ledger, lane: Lane) -> BTreeMap<u16, BTreeMap<Height, Flow>> {
    let mut flows = BTreeMap::<u16, BTreeMap<Height, Flow>>::new();
    for (height, gist) in case.holdings.inbox(lane).credits() {
        let flow = flows.entry(gist.asset.0).or_default().entry(height).or_default();
        flow.credited += i128::from(gist.amount);
    }
    let (sent, mut counted) = (case.holdings.outbox(lane.reverse()), 0);
    for header in &ledger.headers {
        let size = header.outbound.get(lane.source.index()).map_or(0, |head| head.size as usize);
        let new = sent.get(std::mem::replace(&mut counted, size)..size).unwrap_or_default();
        for gist in new.iter().filter(|gist| gist.kind == Kind::Transfer) {
            let flow = flows.entry(gist.asset.0).or_default().entry(header.height).or_default();
            flow.debited += i128::from(gist.amount);
        }
    }
    flows
}

fn check_asset(
    case: Case,
    lane: Lane,
    asset: u16,
    flows: &BTreeMap<Height, Flow>,
    findings: &mut Findings,
) -> i128 {
    let ledger = &case.holdings.ledgers[lane.destination.index()];
    let initial = case.network.description().parameters.limits;
    let (cap, rate) = (initial.cap.into(), initial.rate.into());
    let mut limit = Limit { cap, rate, period_ms: initial.period_ms.get().into() };
    let mut orders = case.holdings.inbox(lane).orders.iter().peekable();
    // `used` is what the rate limit has yet to replenish, in units of 1 / `period_ms`.
    let (mut position, mut highest, mut used, mut then_ms) = (0, 0, 0i128, 0);
    for (&height, flow) in flows {
        // The order of events within a block is not kept, so the loosest of its limits counts.
        let (mut loosest_cap, mut is_changing) = (limit.cap, false);
        while let Some((at, change)) = orders.next_if(|(at, _)| *at <= height) {
            if let LimitChange::Set { asset: named, cap, rate } = *change
                && named == asset
            {
                let period_ms = rate.period_ms.into();
                limit = Limit { cap: cap as i128, rate: rate.amount as i128, period_ms };
                loosest_cap = if *at < height { limit.cap } else { loosest_cap.max(limit.cap) };
                (used, is_changing) = (0, *at == height);
            }
        }
        position += flow.credited - flow.debited;
        highest = highest.max(position);
        if flow.credited > 0 && position > loosest_cap {
            let how = || format!("asset {asset} of {lane} is at {position} at height {height}");
            findings.add(Promise::Limited, how);
        }
        let now_ms = ledger.header(height).map_or(then_ms, |header| header.time_ms);
        let elapsed_ms = i128::from(now_ms.saturating_sub(std::mem::replace(&mut then_ms, now_ms)));
        used = used.saturating_sub(limit.rate.saturating_mul(elapsed_ms)).max(0);
        used += if is_changing { 0 } else { flow.credited * limit.period_ms };
        if flow.credited > 0 && used > limit.rate.saturating_add(1).saturating_mul(limit.period_ms)
        {
            let how = || format!("asset {asset} of {lane} exceeds its rate at height {height}");
            findings.add(Promise::Limited, how);
        }
    }
    highest
}
