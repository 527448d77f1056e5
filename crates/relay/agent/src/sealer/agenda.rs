//! What waits for an action: the governors' orders, and the lanes and tokens that are stale.
//!
//! A sealer logs each order that it is given as a note. So the agenda is a function of the chain's
//! logs, and all sealers and the owner derive the same actions from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_host::limits::successors;
use tidewater_host::{Host, UncachedVerifier};
use tidewater_protocol::{
    AssetId, Digest, Encode, LedgerId, LimitChange, Register, Submission, canonical,
};

use super::action::{Action, ActionCall};
use super::era_ends::EraEnds;
use crate::effects::NoEvent;

/// Beyond this many orders, the oldest is dropped. Only the ledger's own governors can add one.
const MAX_ORDERS: usize = 256;

#[derive(Clone, Default)]
pub struct Agenda {
    /// The orders and pages of adoptions that were valid when they were logged, oldest first.
    pub orders: Arc<Vec<Submission>>,
    /// The peers to which the limits must be announced again, each with the next asset to announce.
    pub unannounced: BTreeMap<LedgerId, u32>,
    /// The peers whose entry a recovery has replaced since their lanes were opened.
    pub replaced: BTreeSet<LedgerId>,
    /// The assets since genesis that have a token, or are about to succeed to one, and are not retired.
    pub tokens: BTreeSet<AssetId>,
    /// The retired assets whose tokens have yet to move, each with its successor.
    pub successors: BTreeMap<AssetId, AssetId>,
    /// The ends of sources' eras that wait for a fence.
    pub era_ends: EraEnds,
}

canonical!(struct Agenda { orders, unannounced, replaced, tokens, successors, era_ends });

impl Agenda {
    /// Whether the agenda has `order`, or a page of the same list that gets at least as far.
    /// Anybody can cut other pages or drop a spare signature, and must not void the votes that way.
    pub fn covers(&self, order: &Submission, host: &Host) -> bool {
        let (digest, first) = identity(order, host);
        self.orders.iter().any(|known| {
            let (known_digest, known_first) = identity(known, host);
            // A delivery may have made a page invalid since it was logged.
            known_digest == digest && known_first <= first && try_order(host, known).is_some()
        })
    }

    /// Adds an order that a sealer has logged, if it is valid.
    pub fn on_order(&mut self, order: Submission, host: &Host) {
        if !self.covers(&order, host) && try_order(host, &order).is_some() {
            let (orders, (digest, _)) = (Arc::make_mut(&mut self.orders), identity(&order, host));
            orders.retain(|it| identity(it, host).0 != digest);
            orders.push(order);
            orders.drain(..orders.len().saturating_sub(MAX_ORDERS));
        }
    }

    /// Drops the orders that have been executed, or have lost their numbers to others.
    pub fn drop_stale_orders(&mut self, host: &Host) {
        Arc::make_mut(&mut self.orders).retain(|it| try_order(host, it).is_some());
    }

    /// Whether `asset` has a token that is not retired, or an order that waits may give it one.
    pub fn may_have_token(&self, asset: AssetId) -> bool {
        self.tokens.contains(&asset) || self.orders.iter().any(|it| sets_cap(it, asset))
    }

    /// Notes the entries that a recovery has replaced since the register was `before`.
    pub fn on_register(&mut self, before: &Register, host: &Host) {
        self.replaced.extend(before.replaced_ledgers(host.register()));
        for (old, new) in successors(before.assets(), host.register().assets()) {
            let [old, new] = [old, new].map(|it| AssetId(it as u32));
            let has_one = self.successors.contains_key(&old)
                || host.relay_state().successors().contains_key(&old);
            if host.limits().is_retired(old) && !has_one {
                self.successors.insert(old, new);
                self.tokens.insert(new);
            }
        }
    }

    /// Records an action, in a register of so many `assets`.
    pub fn on_acted(&mut self, action: &Action, assets: usize) {
        if action.calls.is_empty() && action.submission.is_empty() {
            self.era_ends.on_fence(&action.lanes);
        }
        for call in &action.calls {
            match call {
                ActionCall::OpenLane { peer, .. } => _ = self.replaced.remove(peer),
                ActionCall::ListAsset(listing) => _ = self.tokens.insert(listing.asset),
                ActionCall::RetireAsset(asset) => _ = self.tokens.remove(asset),
                ActionCall::MoveAsset { asset, .. } => _ = self.successors.remove(asset),
                ActionCall::AnnounceLimits { peer, assets: announced } => {
                    let Some(next) = self.unannounced.get_mut(peer) else { continue };
                    *next = if announced.start <= *next { announced.end } else { *next };
                    if *next as usize >= assets {
                        self.unannounced.remove(peer);
                    }
                }
                _ => {}
            }
        }
    }
}

/// Whether `order` sets a cap on `asset`, and so needs its token.
pub fn sets_cap(order: &Submission, asset: AssetId) -> bool {
    let changes = match order {
        Submission::LimitOrder(it) => std::slice::from_ref(&it.change),
        Submission::LaneOrder(it) => &it.changes[..],
        _ => &[],
    };
    changes.iter().any(|it| matches!(it, LimitChange::SetCap { asset: it, .. } if *it == asset))
}

/// The state after `order`, if it is valid and new.
pub fn try_order(host: &Host, order: &Submission) -> Option<Host> {
    let mut after = host.clone();
    let mut block = after.begin_recorded_block::<NoEvent>(0, Digest::default());
    block.apply_order(order, &mut UncachedVerifier).ok().filter(|is_new| *is_new)?;
    block.finish(Digest::default(), false, |_| true);
    Some(after)
}

/// The digest that the governors signed, or that of a closed lane. The number is lower for a page that
/// gets further.
fn identity(order: &Submission, host: &Host) -> (Digest, u64) {
    let network = host.config().genesis.network;
    match order {
        Submission::LimitOrder(it) => (it.digest(network), 0),
        Submission::LaneOrder(it) => (it.digest(network), 0),
        Submission::Adoption(it) => (it.digest(), it.resumption.first.0),
        Submission::ClosePage(it) => {
            (Digest::of(&it.messages.lane().to_bytes()), u64::MAX - it.messages.end().0)
        }
        other => (other.id(), 0),
    }
}
