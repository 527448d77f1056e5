//! Audits the conservation of value: each balance and suspense account equals what the messages and
//! pay-outs make it, and each asset adds up to its total at genesis.

use std::collections::BTreeMap;

use tidewater_ledger_state::{AssetId, is_funded};

use super::ledger_contents::address_key;
use super::{AuditInputs, Findings, Inbox, Kind, Ledger, MessageSummary, Promise, ReplicaReport};

/// The replicas that gave their balances, without those that had executed an order after the
/// chain was read: a pay-out changes a balance and moves no lane.
fn at_rest(ledger: &Ledger) -> impl Iterator<Item = (&ReplicaReport, &Vec<u128>)> {
    let orders = |source: usize| ledger.inboxes.get(source).map_or(0, |it| it.orders.len() as u64);
    let is_current = move |it: &&ReplicaReport| {
        ledger.tables.is_some()
            || it.limits.iter().all(|lane| lane.next_order <= orders(lane.source.index()))
    };
    ledger.witnesses.iter().filter(is_current).filter_map(|it| Some((it, it.balances.as_ref()?)))
}

/// The first balance of `asset` in each genesis account of `ledger`.
fn opening_balance(case: AuditInputs, ledger: &Ledger, asset: AssetId) -> i128 {
    let is_funded = is_funded(case.network.register(), ledger.id, asset);
    i128::from(is_funded) * i128::from(case.network.file().parameters.opening_balance)
}

/// Computes every balance from the ledger's messages, and compares each replica's balances with the
/// result.
pub(super) fn check_balances(case: AuditInputs, ledger: &Ledger, findings: &mut Findings) {
    let description = case.network.file();
    let assets = description.assets.len();
    let funded = description.ledgers[ledger.id.index()].accounts as usize * assets;
    let opening = |place| opening_balance(case, ledger, AssetId((place % assets) as u32));
    let mut due = Vec::from_iter((0..funded).map(opening));
    due.resize(at_rest(ledger).map(|(_, balances)| balances.len()).fold(funded, usize::max), 0);
    let names = description.ledgers[ledger.id.index()].addresses.iter();
    let mut named = BTreeMap::from_iter(names.map(|(name, number)| (address_key(name), *number)));
    named.extend(ledger.tables.iter().flat_map(|it| it.numbers.iter().copied()));
    let mut change = |key: u64, asset: AssetId, amount: i128| {
        let account = named.get(&key).copied().unwrap_or(key);
        let place = (account as usize).saturating_mul(assets).saturating_add(asset.index());
        if let Some(balance) = due.get_mut(place) {
            *balance += amount;
        }
    };
    for gist in ledger.outboxes.iter().flatten().filter(|gist| gist.kind == Kind::Transfer) {
        change(gist.from, gist.asset, -gist.amount);
    }
    for (_, gist) in ledger.inboxes.iter().flat_map(Inbox::credits) {
        change(gist.to, gist.asset, gist.amount);
    }
    for (_, to, asset, amount) in ledger.inboxes.iter().flat_map(Inbox::pay_outs) {
        change(address_key(&to), asset, amount);
    }
    for (witness, balances) in at_rest(ledger) {
        let name = witness.name;
        for (place, &due) in due.iter().enumerate() {
            let held = balances.get(place).copied().unwrap_or(0);
            if u128::try_from(due) != Ok(held) {
                let (account, asset) = (place / assets, place % assets);
                let how = || {
                    format!("on {name}, account {account} has {held} of asset {asset}, not {due}")
                };
                findings.add(Promise::Conserved, how);
            }
        }
        check_suspense(ledger, witness, description.assets.len() as u16, findings);
    }
    if at_rest(ledger).next().is_none() && !case.committee_is_lost() {
        let how = || format!("ledger/{} did not hold still for its balances", ledger.id);
        findings.add(Promise::Readable, how);
    }
}

fn check_suspense(ledger: &Ledger, witness: &ReplicaReport, assets: u16, findings: &mut Findings) {
    for (source, inbox) in ledger.inboxes.iter().enumerate() {
        let lane = witness.limits.iter().find(|lane| lane.source.index() == source);
        for asset in (0..assets.into()).map(AssetId) {
            let held = lane.and_then(|it| it.assets.get(asset.index())).map_or(0, |it| it.suspense);
            let (name, due) = (witness.name, inbox.suspense(asset));
            if i128::try_from(held) != Ok(due) {
                let how = || {
                    format!(
                        "on {name}, {held} of asset {asset} from ledger {source} is in suspense, not {due}"
                    )
                };
                findings.add(Promise::Conserved, how);
            }
        }
    }
}

/// Balances, suspense accounts and value in flight equal genesis, but for what forged messages made
/// or displaced, which is returned by asset.
pub(super) fn check_conservation(case: AuditInputs, findings: &mut Findings) -> Vec<i128> {
    let (description, contents) = (case.network.file(), case.contents);
    let assets = description.assets.len();
    let (mut forged, mut total) = (vec![0; assets], vec![0i128; assets]);
    let add = |sums: &mut [i128], gist: &MessageSummary, sign: i128| {
        if let Some(sum) = sums.get_mut(gist.asset.index()) {
            *sum += sign * gist.amount;
        }
    };
    // A captured ledger's own balances are unknown. The others' balances and positions are judged instead.
    if !case.run_context.captured.is_empty() {
        return forged;
    }
    for lane in contents.lanes() {
        for (_, applied, displaced) in contents.forged(lane) {
            add(&mut forged, applied, 1);
            displaced.inspect(|displaced| add(&mut forged, displaced, -1));
        }
        let in_flight = contents.outbox(lane).iter().skip(contents.inbox(lane).messages.len());
        in_flight.for_each(|gist| add(&mut total, gist, 1));
    }
    for ledger in &contents.ledgers {
        let Some((witness, balances)) = at_rest(ledger).next() else { return forged };
        for lane in &witness.limits {
            for (sum, asset) in total.iter_mut().zip(&lane.assets) {
                *sum = sum.saturating_add_unsigned(asset.suspense);
            }
        }
        for (place, &balance) in balances.iter().enumerate() {
            total[place % assets] += balance as i128;
        }
    }
    for (asset, (total, forged)) in total.iter().zip(&forged).enumerate() {
        let issued = contents.ledgers.iter().zip(&description.ledgers).map(|(ledger, entry)| {
            i128::from(entry.accounts) * opening_balance(case, ledger, AssetId(asset as u32))
        });
        let genesis: i128 = issued.sum();
        if *total != genesis + forged {
            findings.add(Promise::Conserved, || format!("asset {asset} is {total}, not {genesis}"));
        }
    }
    forged
}
