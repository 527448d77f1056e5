//! Limits: no credit took a position past its cap, and no honest transfer or refund met a cap.
//! Positions are worked out again from the messages and pay-outs, block by block.
//! No asset's home released more than it had locked.
//! No honest source sent more than its budget and one burst, in any interval of its block time.

use std::collections::BTreeMap;

use tidewater_protocol::{AssetId, Budget, Height, Lane, LimitChange, MessageId};

use super::{AuditInputs, Findings, Kind, Ledger, Promise};
use tidewater_ledger_state::budget::Limiter;

/// The least burst of bytes and of fuel, and the burst in milliseconds of a larger budget (docs/reference/ledger.md).
const LEAST_BURST: [u128; 2] = [21 << 20, 56_000_000];
const BURST_MS: u128 = 1800;

/// What one block did with one asset of one lane.
#[derive(Default)]
struct Flow {
    credited: i128,
    debited: i128,
    paid_out: i128,
}

/// Checks the lanes into `ledger`, and returns its highest position with any source at any time.
pub(super) fn check(case: AuditInputs, ledger: &Ledger, findings: &mut Findings) -> i128 {
    let mut highest = 0;
    for lane in case.contents.lanes().filter(|lane| lane.destination == ledger.id) {
        check_refusals(case, lane, findings);
        check_budget(case, ledger, lane.reverse(), findings);
        for (asset, flows) in flows(case, ledger, lane) {
            highest = highest.max(check_asset(case, lane, asset, &flows, findings));
        }
    }
    check_locked(case, ledger, findings);
    highest
}

/// Checks that `ledger` never released more than it had locked, of each asset whose home it is.
/// What the other ledgers hold at genesis counts as locked.
fn check_locked(case: AuditInputs, ledger: &Ledger, findings: &mut Findings) {
    let mut released = BTreeMap::<(AssetId, Height), i128>::new();
    for lane in case.contents.lanes().filter(|lane| lane.destination == ledger.id) {
        for (asset, flows) in flows(case, ledger, lane) {
            for (height, Flow { credited, debited, paid_out }) in flows {
                *released.entry((asset, height)).or_default() += credited + paid_out - debited;
            }
        }
    }
    let register = &case.network.genesis().register;
    let opening = i128::from(case.network.accounts_elsewhere(ledger.id))
        * i128::from(case.network.file().parameters.opening_balance);
    for (asset, info) in register.asset_ids().zip(register.assets()) {
        let is_from_genesis = asset.index() < register.genesis_entries().assets.len();
        let mut locked = if is_from_genesis { opening } else { 0 };
        for ((_, height), amount) in released.range((asset, Height(0))..=(asset, Height(u64::MAX)))
        {
            locked -= amount;
            if locked < 0 && info.home == Some(ledger.id) {
                let (name, excess) = (&info.name, -locked);
                findings.add(Promise::Limited, || {
                    format!("the home of {name} had released {excess} more than it locked at height {height}")
                });
                break;
            }
        }
    }
}

/// Checks a lane out of `ledger`. The highest budget that the lane ever had counts throughout.
fn check_budget(case: AuditInputs, ledger: &Ledger, lane: Lane, findings: &mut Findings) {
    if case.is_captured(lane.destination) || case.committee_is_lost() {
        return;
    }
    let rates = |budget: Budget| [budget.bytes_per_s, budget.fuel_per_s].map(u128::from);
    let mut per_s = rates(case.network.file().parameters.limits.budget());
    for (_, change) in &case.contents.inbox(lane).orders {
        if let LimitChange::SetBudget(budget) = change {
            per_s = [0, 1].map(|part| per_s[part].max(rates(*budget)[part]));
        }
    }
    // A leaky bucket for each, in thousandths.
    let (mut levels, mut counted, mut time_ms) = ([0u128; 2], 0, 0);
    for header in &ledger.headers {
        let size =
            header.outbound.get(lane.destination.index()).map_or(0, |head| head.size as usize);
        let new = case.contents.outbox(lane).get(std::mem::replace(&mut counted, size)..size);
        let elapsed_ms = Limiter::block_duration_ms(time_ms, header.time_ms);
        time_ms = header.time_ms;
        for (part, level) in levels.iter_mut().enumerate() {
            let sent: u128 =
                new.unwrap_or_default().iter().map(|it| u128::from(it.cost[part])).sum();
            *level = level.saturating_sub(per_s[part] * u128::from(elapsed_ms)) + 1000 * sent;
            if *level > (1000 * LEAST_BURST[part]).max(BURST_MS * per_s[part]) {
                let how = || format!("{lane} is over its budget at height {}", header.height);
                return findings.add(Promise::Limited, how);
            }
        }
    }
}

/// Only a captured source or a lost committee may run into a cap. On a shared network other users
/// may have, and the recorded messages are judged by their intended outcomes.
fn check_refusals(case: AuditInputs, lane: Lane, findings: &mut Findings) {
    if case.is_captured(lane.source) || case.committee_is_lost() || case.run_context.shared {
        return;
    }
    for refused in case.contents.inbox(lane).over_cap() {
        let name = MessageId { lane, sequence: refused.sequence };
        findings.add(Promise::Intended, || format!("{name} was over the cap"));
    }
}

/// By asset and height, what was credited from the lane and debited for its reverse.
fn flows(
    case: AuditInputs,
    ledger: &Ledger,
    lane: Lane,
) -> BTreeMap<AssetId, BTreeMap<Height, Flow>> {
    let mut flows = BTreeMap::<AssetId, BTreeMap<Height, Flow>>::new();
    for (height, gist) in case.contents.inbox(lane).credits() {
        let flow = flows.entry(gist.asset).or_default().entry(height).or_default();
        flow.credited += gist.amount;
    }
    for (height, _, asset, amount) in case.contents.inbox(lane).pay_outs() {
        flows.entry(asset).or_default().entry(height).or_default().paid_out += amount;
    }
    let (sent, mut counted) = (case.contents.outbox(lane.reverse()), 0);
    for header in &ledger.headers {
        let size = header.outbound.get(lane.source.index()).map_or(0, |head| head.size as usize);
        let new = sent.get(std::mem::replace(&mut counted, size)..size).unwrap_or_default();
        for gist in new.iter().filter(|gist| gist.kind == Kind::Transfer) {
            let flow = flows.entry(gist.asset).or_default().entry(header.height).or_default();
            flow.debited += gist.amount;
        }
    }
    flows
}

fn check_asset(
    case: AuditInputs,
    lane: Lane,
    asset: AssetId,
    flows: &BTreeMap<Height, Flow>,
    findings: &mut Findings,
) -> i128 {
    let is_new = case.network.has_joined(lane.source.max(lane.destination));
    let mut cap = if is_new { 0 } else { i128::from(case.network.file().parameters.limits.cap) };
    // A database does not keep its governors' orders, so its present cap counts throughout.
    let ledger = &case.contents.ledgers[lane.destination.index()];
    let limits =
        ledger.witnesses.iter().filter(|_| ledger.tables.is_some()).flat_map(|it| &it.limits);
    let mut ordered = limits.filter(|it| it.source == lane.source && it.next_order > 0);
    if let Some(present) = ordered.next().and_then(|it| it.assets.get(asset.index())) {
        cap = cap.max(present.cap as i128);
    }
    let mut orders = case.contents.inbox(lane).orders.iter().peekable();
    let (mut position, mut highest) = (0, 0);
    for (&height, flow) in flows {
        // The order of events within a block is not kept, so the loosest of its caps counts.
        let mut loosest_cap = cap;
        while let Some((at, change)) = orders.next_if(|(at, _)| *at <= height) {
            if let LimitChange::SetCap { asset: named, cap: set } = *change
                && named == asset
            {
                cap = set as i128;
                loosest_cap = if *at < height { cap } else { loosest_cap.max(cap) };
            }
        }
        position += flow.credited - flow.debited;
        if flow.credited > 0 && position > loosest_cap {
            let how = || format!("asset {asset} of {lane} is at {position} at height {height}");
            findings.add(Promise::Limited, how);
        }
        // Governors may pay out beyond the cap.
        position += flow.paid_out;
        highest = highest.max(position);
    }
    highest
}
