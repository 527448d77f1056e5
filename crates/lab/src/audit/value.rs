//! Value: each balance is what the messages make it, and each asset adds up to what genesis gave.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_proof::LedgerId;

use super::{Case, Findings, Gist, Inbox, Kind, Ledger, Promise};

/// Works every balance out from the ledger's messages, and holds each replica's against that.
pub(super) fn check_balances(case: Case, ledger: &Ledger, findings: &mut Findings) {
    let description = case.network.description();
    let assets = usize::from(description.parameters.assets);
    let funded = description.ledgers[ledger.id.index()].accounts as usize * assets;
    let stated = || ledger.witnesses.iter().filter_map(|it| Some((it, it.balances.as_ref()?)));
    let mut due = vec![i128::from(description.parameters.opening_balance); funded];
    due.resize(stated().map(|(_, balances)| balances.len()).fold(funded, usize::max), 0);
    let mut change = |account: u32, gist: &Gist, sign: i128| {
        if let Some(balance) = due.get_mut(account as usize * assets + gist.asset.index()) {
            *balance += sign * i128::from(gist.amount);
        }
    };
    for gist in ledger.outboxes.iter().flatten().filter(|gist| gist.kind == Kind::Transfer) {
        change(gist.from, gist, -1);
    }
    for (_, gist) in ledger.inboxes.iter().flat_map(Inbox::credits) {
        change(gist.to, gist, 1);
    }
    for (witness, balances) in stated() {
        // What was released while the balances were read may be in them, or not yet.
        let (name, released) = (witness.name, BTreeSet::from_iter(&witness.released));
        let mut releasable = BTreeMap::<usize, i128>::new();
        for (source, inbox) in (0..).map(LedgerId).zip(&ledger.inboxes) {
            for (_, gist) in inbox.still_held().filter(|it| released.contains(&(source, it.0))) {
                let place = gist.to as usize * assets + gist.asset.index();
                *releasable.entry(place).or_default() += i128::from(gist.amount);
            }
        }
        for (place, &due) in due.iter().enumerate() {
            let held = balances.get(place).copied().unwrap_or(0);
            if !(due..=due + releasable.get(&place).unwrap_or(&0)).contains(&held.into()) {
                let (account, asset) = (place / assets, place % assets);
                let how = || {
                    format!("on {name}, account {account} has {held} of asset {asset}, not {due}")
                };
                findings.add(Promise::Conserved, how);
            }
        }
    }
    if stated().next().is_none() && !case.committee_is_lost() {
        let how = || format!("ledger/{} did not hold still for its balances", ledger.id);
        findings.add(Promise::Readable, how);
    }
}

/// Balances and value in flight equal genesis, but for what forged messages made or displaced,
/// which is returned by asset.
pub(super) fn check_conservation(case: Case, findings: &mut Findings) -> Vec<i128> {
    let (description, holdings) = (case.network.description(), case.holdings);
    let assets = usize::from(description.parameters.assets);
    let (mut forged, mut total) = (vec![0; assets], vec![0; assets]);
    let add = |sums: &mut [i128], gist: &Gist, sign: i128| {
        if let Some(sum) = sums.get_mut(gist.asset.index()) {
            *sum += sign * i128::from(gist.amount);
        }
    };
    // A captured ledger's own books are unknown. The others' balances and positions are judged instead.
    if !case.circumstances.captured.is_empty() {
        return forged;
    }
    for lane in holdings.lanes() {
        for (_, applied, displaced) in holdings.forged(lane) {
            add(&mut forged, applied, 1);
            displaced.inspect(|displaced| add(&mut forged, displaced, -1));
        }
        let in_flight = holdings.outbox(lane).iter().skip(holdings.inbox(lane).messages.len());
        let in_flight = in_flight.chain(holdings.inbox(lane).still_held().map(|(_, gist)| gist));
        in_flight.for_each(|gist| add(&mut total, gist, 1));
    }
    for ledger in &holdings.ledgers {
        let stated = ledger.witnesses.iter().find_map(|witness| witness.balances.as_ref());
        let Some(balances) = stated else { return forged };
        for (place, &balance) in balances.iter().enumerate() {
            total[place % assets] += i128::from(balance);
        }
    }
    let accounts: u64 = description.ledgers.iter().map(|ledger| ledger.accounts).sum();
    let genesis = i128::from(accounts) * i128::from(description.parameters.opening_balance);
    for (asset, (total, forged)) in total.iter().zip(&forged).enumerate() {
        if *total != genesis + forged {
            findings.add(Promise::Conserved, || format!("asset {asset} is {total}, not {genesis}"));
        }
    }
    forged
}
