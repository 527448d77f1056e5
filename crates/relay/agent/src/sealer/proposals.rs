//! Derives the actions that are due, from the agenda and the contracts' state. No I/O.
//!
//! Each order is tried on a copy of the host, and its calls make the contracts do what the host did.
//! The first order that needs a lane or a token also opens or lists it.

use tidewater_host::Host;
use tidewater_host::limits::{Cause, Claim};
use tidewater_protocol::{
    Adoption, AssetId, Bytes, Encode, LaneState, LedgerId, LimitChange, Submission,
};

use super::action::{Action, ActionCall, LaneEpoch, LaneTerms, Listing};
use super::agenda::{sets_cap, try_order};
use super::chain::LaneView;
use super::contract_state::ContractState;
use super::replay::Replay;

/// The most caps that one action announces again, so that it fits in a block.
const ASSETS_PER_ACTION: u32 = 64;

/// Every action for which an honest sealer votes now. Rivals for one nonce are left to the owner.
pub fn due_actions(replay: &Replay, contracts: &ContractState) -> Vec<Action> {
    let fences = Vec::from_iter(due_fences(replay, contracts));
    let mut due = due_changes(replay, contracts);
    // A fence would void its rivals' votes, so it comes first.
    due.retain(|it| !fences.iter().any(|fence| fence.is_rival_of(it)));
    due.extend(fences);
    due
}

/// A fence for each lane that takes no deliveries, and whose source's era has ended. Only an action
/// can make it take them again, so it still takes none when the fence gets this nonce.
fn due_fences(replay: &Replay, contracts: &ContractState) -> impl Iterator<Item = Action> {
    let ended =
        contracts.lanes.iter().filter(|(peer, _)| replay.agenda.era_ends.is_waiting(**peer));
    ended.filter(|(_, lane)| !lane.is_running()).map(|(&peer, lane)| Action {
        lanes: vec![peer],
        nonce: lane.nonce,
        submission: Bytes::new(),
        calls: Vec::new(),
    })
}

/// The due actions that have calls.
fn due_changes(replay: &Replay, contracts: &ContractState) -> Vec<Action> {
    let Replay { host, agenda, .. } = replay;
    let mut actions = Vec::new();
    let mut add = |lanes: &[LedgerId], submission, calls| {
        let nonce: Option<u64> = lanes.iter().map(|it| Some(contracts.lanes.get(it)?.nonce)).sum();
        actions.extend(nonce.map(|nonce| Action { lanes: lanes.into(), nonce, submission, calls }));
    };
    let (state, own) = (host.relay_state(), host.config().ledger);
    let peers = Vec::from_iter(host.register().ledger_ids().filter(|it| *it != own));
    // Nothing else is due until a successor has its token, since an order could give it a new one.
    if let Some((&asset, &successor)) = agenda.successors.first_key_value() {
        let ledgers = host.register().ledger_count() as u16;
        add(&peers, Bytes::new(), vec![ActionCall::MoveAsset { asset, successor, ledgers }]);
        return actions;
    }
    let replaced = state.assets_to_replace(host.header().time_ms);
    if let Some(asset) = replaced.into_iter().find(|it| agenda.may_have_token(*it)) {
        let listing = list_asset(host, asset).filter(|_| !agenda.tokens.contains(&asset));
        add(
            &peers,
            Bytes::new(),
            listing.into_iter().chain([ActionCall::RetireAsset(asset)]).collect(),
        );
    }
    for order in agenda.orders.iter() {
        if let Some((lanes, calls)) = order_calls(replay, contracts, order) {
            add(&lanes, order.to_bytes(), calls);
        }
    }
    // protocol.md, rule 8.2: here the lanes are closing only once the contracts enforce that.
    let is_leaving = |it| state.genesis().ring.is_leaving(it);
    for (&peer, lane) in &contracts.lanes {
        if lane.state == LaneState::Open
            && (is_leaving(own) || is_leaving(peer))
            && let Some(mut calls) = opening(replay, peer, lane)
        {
            calls.push(ActionCall::SetState { peer, state: LaneState::Closing });
            add(&[peer], Bytes::new(), calls);
        }
    }
    for (&peer, lane) in contracts.lanes.iter().filter(|(_, it)| it.exists) {
        if let Some(&first) =
            agenda.unannounced.get(&peer).filter(|_| lane.state == LaneState::Open)
        {
            let end = (first + ASSETS_PER_ACTION).min(host.register().asset_count() as u32);
            add(
                &[peer],
                Bytes::new(),
                vec![ActionCall::AnnounceLimits { peer, assets: first..end }],
            );
        }
        if lane.is_stopped && lane.state != LaneState::Closed && !has_ended(replay, peer) {
            let call = match agenda.replaced.contains(&peer) {
                true => open_lane(host, peer),
                false => is_followed(host, peer, lane).then_some(ActionCall::LiftStop { peer }),
            };
            call.into_iter().for_each(|call| add(&[peer], Bytes::new(), vec![call]));
        }
    }
    // An announcement takes its lane's nonce, and a peer can cause one. It must not void an order's votes.
    let (mut due, announcements): (Vec<_>, Vec<_>) =
        actions.into_iter().partition(Action::needs_owner);
    let is_free = |it: &Action| !due.iter().any(|other| other.is_rival_of(it));
    due.extend(Vec::from_iter(announcements.into_iter().filter(is_free)));
    due
}

/// Whether the lane from `source` is frozen or closed, awaits an adoption, or would bring value under
/// an id that is another asset here.
pub fn has_ended(Replay { host, agenda, .. }: &Replay, source: LedgerId) -> bool {
    let client = host.relay_state().light_client(source);
    client.is_some_and(|it| {
        it.check_active().is_err() || !host.relay_state().has_same_assets(it.committee())
    }) || host.relay_state().is_closed(source)
        || agenda.era_ends.is_waiting(source)
        || agenda.orders.iter().any(|it| ended_by(host, it) == Some(source))
}

/// The source whose lane a verified `submission` would freeze, or show to await an adoption.
pub fn ended_by(host: &Host, submission: &Submission) -> Option<LedgerId> {
    let state = host.relay_state();
    match submission {
        Submission::Evidence(it) => state.would_freeze_if_valid(it).then(|| it.source()),
        Submission::WithRevisions(it) => ended_by(host, &it.submission),
        Submission::EraEnded(proof) | Submission::Adoption(Adoption { proof, .. }) => {
            let client = state.light_client(proof.recovery.source)?;
            (proof.recovery.era > client.era()).then_some(proof.recovery.source)
        }
        _ => None,
    }
}

/// Whether the host has verified the committee that the gateway trusts for `source`.
pub fn is_followed(host: &Host, source: LedgerId, lane: &LaneView) -> bool {
    let LaneEpoch { era, epoch, committee, .. } = lane.epoch;
    let followed = host.relay_state().followed_committee(source, era, epoch);
    followed.is_some_and(|it| it.digest() == committee)
}

/// The calls of a valid order, and the peers that it is about.
fn order_calls(
    replay @ Replay { host, .. }: &Replay,
    contracts: &ContractState,
    order: &Submission,
) -> Option<(Vec<LedgerId>, Vec<ActionCall>)> {
    let after = try_order(host, order)?;
    let (peers, deadline, changes) = match order {
        Submission::LimitOrder(it) => {
            (vec![it.lane.source], it.deadline, std::slice::from_ref(&it.change))
        }
        Submission::LaneOrder(it) => {
            (it.lanes.iter().map(|it| it.0).collect(), it.deadline, &it.changes[..])
        }
        Submission::Adoption(it) => {
            let peer = it.proof.recovery.source;
            return Some((
                vec![peer],
                adoption_calls([host, &after], contracts.lanes.get(&peer)?, it)?,
            ));
        }
        Submission::ClosePage(it) => {
            let peer = it.messages.lane().destination;
            return Some((vec![peer], claim_calls([host, &after], peer)?));
        }
        _ => return None,
    };
    let unlisted = contracts
        .listed
        .iter()
        .filter(|(asset, is_listed)| !**is_listed && sets_cap(order, **asset));
    // limits.md, "Orders": votes never expire, so the contracts check the deadline. An order without one is on
    // the agenda so that the chain's history replays, and gets no vote.
    let mut calls = vec![ActionCall::CheckDeadline { deadline_ms: deadline.0? }];
    calls.extend(unlisted.filter_map(|(asset, _)| list_asset(host, *asset)));
    for &peer in &peers {
        calls.extend(opening(replay, peer, contracts.lanes.get(&peer)?)?);
        for change in changes {
            calls.push(change_call(peer, change)?);
        }
    }
    Some((peers, calls))
}

fn change_call(peer: LedgerId, change: &LimitChange) -> Option<ActionCall> {
    Some(match *change {
        LimitChange::SetCap { asset, cap } => ActionCall::SetCap { peer, asset, cap },
        LimitChange::SetBudget(budget) => ActionCall::SetBudget { peer, budget },
        LimitChange::SetWindow { always_binds } => ActionCall::SetWindow { peer, always_binds },
        LimitChange::Pause => ActionCall::SetPaused { peer, is_paused: true },
        LimitChange::Resume => ActionCall::SetPaused { peer, is_paused: false },
        LimitChange::PayOut { claim, asset, to, amount } => {
            ActionCall::PayOut { peer, claim, asset, to: (*to).try_into().ok()?, amount }
        }
        LimitChange::Close { .. } => ActionCall::SetState { peer, state: LaneState::Closed },
        LimitChange::Dismiss { ref claims } => ActionCall::Dismiss { peer, claims: claims.clone() },
        _ => return None,
    })
}

/// The calls of one page, given the host before and after it. There are none until the lane is stopped.
fn adoption_calls(
    [before, after]: [&Host; 2],
    lane: &LaneView,
    Adoption { proof, resumption, .. }: &Adoption,
) -> Option<Vec<ActionCall>> {
    let (peer, mut calls) = (proof.recovery.source, Vec::new());
    if !lane.exists {
        return Some(vec![open_lane(after, peer)?]);
    }
    lane.is_stopped.then_some(())?;
    if !resumption.reopened.is_empty() {
        calls.push(ActionCall::Reopen { peer, leaves: resumption.reopened.clone() });
    }
    if resumption.is_last_page() {
        let [earlier, later] = [before, after].map(|it| it.relay_state().disclaimers(peer));
        calls.push(ActionCall::Adopt {
            peer,
            applied_root: lane.applied.root,
            epoch: after.relay_state().light_client(peer)?.into(),
            from: resumption.from,
            disclaims: later > earlier,
        });
    }
    Some(calls)
}

/// The calls of one page of a closed lane, given the host before and after it.
fn claim_calls([before, after]: [&Host; 2], peer: LedgerId) -> Option<Vec<ActionCall>> {
    let first = before.limits().inbound(peer)?.claims().page(u64::MAX).next;
    let made =
        after.limits().open_claims().filter(|(of, number, _)| *of == peer && *number >= first);
    let call = |&Claim { account, asset, amount, cause }| {
        let (Cause::Closed(transfer), Ok(account)) = (cause, (*account).try_into()) else {
            return None;
        };
        Some(ActionCall::ClaimUnsettled { peer, transfer, account, asset, amount })
    };
    made.map(|(_, _, claim)| call(claim)).collect()
}

/// The calls that must precede any other about the `lane` with `peer`. `None` until the lanes with a
/// replaced peer have begun again, which would undo those others in the contracts alone.
fn opening(
    Replay { host, agenda, .. }: &Replay,
    peer: LedgerId,
    lane: &LaneView,
) -> Option<Vec<ActionCall>> {
    if !lane.exists {
        return open_lane(host, peer).map(|call| vec![call]);
    }
    let is_closed = lane.state == LaneState::Closed || host.relay_state().is_closed(peer);
    (is_closed || !agenda.replaced.contains(&peer)).then(Vec::new)
}

/// `None` if the host takes no certificate of `peer`, or has yet to follow it to rules 2.
fn open_lane(host: &Host, peer: LedgerId) -> Option<ActionCall> {
    let client = host.relay_state().light_client(peer)?;
    client.check_active().ok().and(client.committee().head())?;
    let (config, entry) = (host.config(), host.register().ledger(peer)?);
    // limits.md: only the lanes between two ledgers of genesis start open, and only for its assets.
    let founding = host.register().genesis_entries();
    let is_open = peer.max(config.ledger).index() < founding.ledgers.len();
    let terms = LaneTerms {
        epoch: client.into(),
        max_clock_skew_ms: entry.max_clock_skew_ms,
        max_payload: entry.max_payload,
        max_fuel: entry.limits().max_fuel.min(tidewater_host::MAX_FUEL),
        inbound_budget: host.limits().inbound(peer)?.budget(),
        outbound_budget: config.first_budget(peer),
        first_cap: if is_open { config.limits.cap } else { 0 },
        first_assets: if is_open { founding.assets.len() as u32 } else { 0 },
        is_paused: !is_open,
    };
    Some(ActionCall::OpenLane { peer, terms })
}

fn list_asset(host: &Host, asset: AssetId) -> Option<ActionCall> {
    let (info, locked) = (host.register().asset(asset)?, host.locked(asset));
    Some(ActionCall::ListAsset(Listing {
        asset,
        name: info.name.clone(),
        decimals: info.decimals,
        is_home: locked.is_some(),
        opening_locked: locked.unwrap_or(0),
    }))
}
