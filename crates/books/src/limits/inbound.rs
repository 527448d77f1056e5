//! The limits on one inbound lane: each asset's, the bound on held transfers, and the pause.

use std::collections::BTreeSet;

use tidewater_proof::{Digest, LimitChange, Pause, Run, Sequence, canonical};

use super::traffic::TrafficLimit;
use super::{AssetLimits, HeldTransfer, LimitsConfig};

/// The limits on the lane from one source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboundLimits {
    assets: Vec<AssetLimits>,
    max_held: u32,
    /// Set when the held list fills and cleared when it is half empty, so the lane does not flap.
    is_full: bool,
    /// A pause that only the governors can end.
    paused: Option<Pause>,
    traffic: TrafficLimit,
    next_order: u64,
    last_order: Digest,
}

canonical!(struct InboundLimits { assets, max_held, is_full, paused, traffic, next_order, last_order });

impl InboundLimits {
    pub(super) fn new(config: LimitsConfig, assets: u16) -> Self {
        Self {
            assets: vec![AssetLimits::new(config.cap, config.rate); assets.into()],
            max_held: config.max_held,
            is_full: false,
            paused: None,
            traffic: TrafficLimit::new(config.bytes_per_s),
            next_order: 0,
            last_order: Digest::default(),
        }
    }

    /// Each asset's position and limits.
    pub fn assets(&self) -> &[AssetLimits] {
        &self.assets
    }

    /// How many transfers are held.
    pub fn held(&self) -> usize {
        self.assets.iter().map(|asset| asset.held().len()).sum()
    }

    /// The first `most` held transfers whose numbers are `first` or above, in order.
    pub fn held_from(&self, first: Sequence, most: usize) -> Vec<&HeldTransfer> {
        let all = self.assets.iter().flat_map(AssetLimits::held);
        let mut held = Vec::from_iter(all.filter(|held| held.sequence >= first));
        held.sort_by_key(|held| held.sequence);
        held.truncate(most);
        held
    }

    /// Whether a transfer with this number is held.
    pub fn is_held(&self, sequence: Sequence) -> bool {
        self.assets.iter().flat_map(AssetLimits::held).any(|held| held.sequence == sequence)
    }

    /// How many transfers may be held.
    pub fn max_held(&self) -> u32 {
        self.max_held
    }

    /// Why the lane is paused, if it is. The ledger applies none of its messages meanwhile.
    pub fn pause(&self) -> Option<Pause> {
        let is_flooded = self.traffic.is_exceeded().then_some(Pause::TrafficLimit);
        self.paused.or(self.is_full.then_some(Pause::HeldListFull)).or(is_flooded)
    }

    /// The number that the governors' next order must have.
    pub fn next_order(&self) -> u64 {
        self.next_order
    }

    /// The digest of their last order, or zeros.
    pub fn last_order(&self) -> Digest {
        self.last_order
    }

    /// Whether a new transfer may be credited at once: it is within the limits, and overtakes no
    /// held transfer of its asset. If not, the ledger must [`hold`](Self::hold) it.
    #[inline]
    pub fn admits(&self, asset: u16, amount: u128) -> bool {
        let limits = &self.assets[usize::from(asset)];
        limits.held().is_empty() && limits.allows(amount)
    }

    /// Records a credit that was just admitted or released.
    #[inline]
    pub fn record_credit(&mut self, asset: u16, amount: u128) {
        self.assets[usize::from(asset)].record_credit(amount);
    }

    /// Records that so many new messages were applied, with so many bytes in their bodies.
    pub fn record_traffic(&mut self, messages: u64, bytes: u64) {
        self.traffic.record(messages, bytes);
    }

    /// Adds a transfer to the held list. Assumes that the lane is not paused.
    pub fn hold(&mut self, transfer: HeldTransfer) {
        self.assets[usize::from(transfer.asset)].held_mut().push_back(transfer);
        self.is_full |= self.held() >= self.max_held as usize;
    }

    /// Takes the oldest held transfer of some asset, if it has expired or the limits now allow it.
    /// The ledger returns it or credits it, and records the credit before it asks again.
    pub fn release(&mut self, time_ms: u64) -> Option<HeldTransfer> {
        let is_due = |asset: &&mut AssetLimits| {
            asset.held().front().is_some_and(|oldest| {
                asset.allows(oldest.amount) || oldest.expires_ms.is_some_and(|last| time_ms > last)
            })
        };
        let asset = self.assets.iter_mut().find(is_due).filter(|_| self.paused.is_none())?;
        let released = asset.held_mut().pop_front();
        self.reopen_if_half_empty();
        released
    }

    /// For a lane that evidence has frozen, or whose source's recovery was adopted. What is held may be
    /// forged, so it must not be released merely because the lane goes on: the governors have to resume it.
    pub fn require_review(&mut self) {
        if self.held() > 0 {
            self.paused.get_or_insert(Pause::Review);
        }
    }

    /// Removes the held transfers whose numbers `run` gives to other messages. Only an adoption
    /// makes a number come twice. They were not sent in the adopted history, so the ledger discards them.
    pub fn remove_superseded(&mut self, run: &Run) -> Vec<HeldTransfer> {
        let is_in_run = |held: &HeldTransfer| run.range().contains(&held.sequence);
        if !self.assets.iter().flat_map(AssetLimits::held).any(is_in_run) {
            return Vec::new();
        }
        let leaves = BTreeSet::from_iter(run.leaf_hashes());
        self.remove(|held| is_in_run(held) && !leaves.contains(&held.leaf))
    }

    pub(super) fn record_debit(&mut self, asset: u16, amount: u128) {
        self.assets[usize::from(asset)].record_debit(amount);
    }

    pub(super) fn replenish(&mut self, elapsed_ms: u64) {
        self.assets.iter_mut().for_each(|asset| asset.replenish(elapsed_ms));
        self.traffic.replenish(elapsed_ms);
    }

    /// Executes a verified order, and returns the held transfers that it removed.
    pub(super) fn execute(&mut self, change: &LimitChange, order: Digest) -> Vec<HeldTransfer> {
        (self.next_order, self.last_order) = (self.next_order + 1, order);
        match change {
            LimitChange::Set { asset, cap, rate } => {
                self.assets[usize::from(*asset)].set(*cap, *rate)
            }
            LimitChange::Pause => self.paused = Some(Pause::Governors),
            LimitChange::Resume => self.paused = None,
            LimitChange::Cancel(range) => {
                return self.remove(|held| range.contains(&held.sequence) && !held.is_refund);
            }
            LimitChange::Discard(range) => {
                return self.remove(|held| range.contains(&held.sequence));
            }
        }
        Vec::new()
    }

    fn remove(&mut self, is_chosen: impl Fn(&HeldTransfer) -> bool) -> Vec<HeldTransfer> {
        let mut removed = Vec::new();
        for held in self.assets.iter_mut().map(AssetLimits::held_mut) {
            removed.extend(held.iter().filter(|transfer| is_chosen(transfer)).cloned());
            held.retain(|transfer| !is_chosen(transfer));
        }
        removed.sort_by_key(|transfer| transfer.sequence);
        self.reopen_if_half_empty();
        removed
    }

    fn reopen_if_half_empty(&mut self) {
        self.is_full &= self.held() > self.max_held as usize / 2;
    }
}
