//! The limits on the value that each other ledger can create on this one (limits.md).
//!
//! For each source and asset there is a position with a cap. A transfer that would exceed the cap
//! fails and is refunded. A refund that would exceed it goes to a suspense account.

mod asset;
mod claims;
mod in_flight;
mod inbound;
mod successors;
mod summary;

use tidewater_protocol::{
    Announcement, AssetId, Budget, Digest, Era, Genesis, Lane, LaneOrder, LedgerId, LimitChange,
    LimitOrder, MAX_AMOUNT, MAX_CAP, MAX_SHARES, Pause, QUEUE_BYTES, Register, VerifyError,
    canonical,
};

pub use asset::AssetLimits;
pub use claims::{Cause, Claim, Claims, ClaimsPage, MAX_CLAIMS};
pub use inbound::{InboundLimits, REMEMBERED_ORDERS};
pub use successors::{stem_of_renamed, successors};
pub use summary::{LaneSummary, QueueSummary};

use crate::budget::{Backlog, Limiter};

/// The limits with which every lane and asset starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LimitsConfig {
    /// The highest position that a credit may lead to.
    pub cap: u128,
    /// The budget that a ledger grants each source, and its own users.
    pub budget: Budget,
}

impl Default for LimitsConfig {
    fn default() -> Self {
        Self { cap: 1_000_000_000_000, budget: Budget::default() }
    }
}

/// One ledger's limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    ledger: LedgerId,
    /// The inbound limits, by source. This ledger's own entry uses only the budget, the order
    /// number and the retired assets.
    inbound: Vec<InboundLimits>,
    /// The backlog of each outbound lane, by destination.
    pub(crate) backlogs: Vec<Backlog>,
}

canonical!(struct Limits { ledger, inbound, backlogs });

impl Limits {
    /// The genesis limits of `ledger`, in a network of this many `ledgers`.
    pub fn new(config: LimitsConfig, ledger: LedgerId, ledgers: usize, assets: usize) -> Self {
        Self {
            ledger,
            inbound: vec![InboundLimits::new(config, assets); ledgers],
            backlogs: vec![Backlog::default(); ledgers],
        }
    }

    /// Adds the ledgers and assets of `register` that are new. Their caps are zero, and the lanes
    /// from the new ledgers are paused, until the governors order otherwise.
    pub fn grow(&mut self, budget: Budget, register: &Register) {
        self.inbound.resize(register.ledger_count(), InboundLimits::closed(budget));
        self.backlogs.resize(register.ledger_count(), Backlog::default());
        for lane in &mut self.inbound {
            lane.assets.resize(register.asset_count(), AssetLimits::new(0));
            lane.early_caps.retain(|asset, cap| {
                lane.assets.get_mut(asset.index()).map(|it| it.announced_cap = *cap).is_none()
            });
        }
    }

    /// Closes the lanes from the ledgers whose entries a recovery has replaced, since the governors had
    /// opened them for the earlier entries (protocol.md, section 6, "Recovery").
    pub(crate) fn close_replaced_lanes(&mut self, before: &Register, after: &Register) {
        before.replaced_ledgers(after).for_each(|ledger| self.inbound_mut(ledger).close());
    }

    /// Does the same for the assets that it has replaced.
    pub(crate) fn close_replaced_assets(&mut self, before: &Register, after: &Register) {
        for asset in before.replaced_assets(after) {
            // Accounts here may hold the earlier asset, which must never leave under the new name.
            let is_held = before.asset(asset).is_some_and(|it| it.may_be_issued_by(self.ledger))
                || self.inbound.iter().any(|lane| lane.assets[asset.index()].has_moved());
            self.close_asset(asset, is_held);
        }
    }

    /// Sets all caps on `asset` to zero, and retires it if it `is_held`.
    pub(crate) fn close_asset(&mut self, asset: AssetId, is_held: bool) {
        self.inbound[self.ledger.index()].retired.extend(is_held.then_some(asset));
        self.inbound.iter_mut().for_each(|lane| lane.assets[asset.index()].close());
    }

    /// Like [`Self::move_asset`], some blocks after the recovery. The caps that peers have announced
    /// for `new` meanwhile stay in force.
    pub(crate) fn move_value(&mut self, old: AssetId, new: AssetId) {
        for lane in &mut self.inbound {
            lane.move_asset(old, new);
            lane.assets[new.index()].announced_cap =
                std::mem::take(&mut lane.assets[old.index()].announced_cap);
        }
    }

    /// Moves the positions and claims in the retired asset `old` to its successor, which is `new` here.
    pub(crate) fn move_asset(&mut self, old: AssetId, new: AssetId) {
        self.inbound.iter_mut().for_each(|lane| lane.move_asset(old, new));
    }

    /// Whether a recovery has replaced `asset` while this ledger held some. It can then be neither
    /// sent, credited nor given a cap, for good.
    #[inline]
    pub fn is_retired(&self, asset: AssetId) -> bool {
        self.inbound[self.ledger.index()].retired.contains(&asset)
    }

    /// Whether decoded limits cover this many ledgers and assets, and have valid caps and budgets.
    pub fn is_well_formed(&self, ledgers: usize, assets: usize) -> bool {
        let inbound = |lane: &InboundLimits| {
            lane.assets().len() == assets
                && lane.assets().iter().all(AssetLimits::is_valid)
                && lane.meter.budget().is_valid()
        };
        [self.inbound.len(), self.backlogs.len()] == [ledgers; 2]
            && self.inbound.iter().all(inbound)
    }

    /// The limits on the lane from `source`, if there is such a lane.
    pub fn inbound(&self, source: LedgerId) -> Option<&InboundLimits> {
        self.inbound.get(source.index()).filter(|_| source != self.ledger)
    }

    /// The limits on the lane from `source`, for changing.
    ///
    /// # Panics
    ///
    /// If there is no such ledger.
    #[inline]
    pub fn inbound_mut(&mut self, source: LedgerId) -> &mut InboundLimits {
        &mut self.inbound[source.index()]
    }

    /// The exposure to the ledger `other` in `asset`.
    ///
    /// # Panics
    ///
    /// If there is no such ledger or asset.
    #[inline]
    pub fn asset_mut(&mut self, other: LedgerId, asset: AssetId) -> &mut AssetLimits {
        &mut self.inbound[other.index()].assets[asset.index()]
    }

    /// The sum of the positions in `asset`: all that was credited from other ledgers, less all that
    /// was sent to them.
    #[inline]
    pub fn net_position(&self, asset: AssetId) -> i128 {
        let limits = self.inbound.iter().filter_map(|lane| lane.assets.get(asset.index()));
        limits.fold(0, |sum, it| sum.saturating_add(it.position))
    }

    /// Records a limit that `destination` has announced. `None` if the announcement is invalid.
    pub fn on_announcement(
        &mut self,
        destination: LedgerId,
        announcement: Announcement,
        limiter: &mut Limiter,
    ) -> Option<()> {
        match announcement {
            Announcement::Cap { asset, cap } => {
                let limits = self.inbound_mut(destination).assets.get_mut(asset.index())?;
                (cap <= MAX_CAP).then(|| limits.announced_cap = cap)
            }
            Announcement::Budget(budget) => limiter.set_budget(destination, budget),
            Announcement::Window { always_binds } => {
                self.backlogs.get_mut(destination.index())?.window.always_binds = always_binds;
                Some(())
            }
            // The relay state deals with these.
            Announcement::HoldFrom(_) | Announcement::Restored { .. } => Some(()),
        }
    }

    /// Keeps a cap that `destination` has announced until this ledger has the asset. `None` if the
    /// announcement is invalid.
    pub(crate) fn on_early_cap(
        &mut self,
        destination: LedgerId,
        asset: AssetId,
        cap: u128,
    ) -> Option<()> {
        (cap <= MAX_CAP).then(|| _ = self.inbound_mut(destination).early_caps.insert(asset, cap))
    }

    /// Forgets the caps that `destination` has announced for assets that this ledger lacks.
    pub(crate) fn forget_early_caps(&mut self, destination: LedgerId) {
        self.inbound_mut(destination).early_caps.clear();
    }

    /// A summary of the limits on `source`, which may be this ledger itself.
    pub(crate) fn summary(
        &self,
        source: LedgerId,
        pause: Option<Pause>,
        share_bytes: u64,
        binds_by_default: bool,
    ) -> LaneSummary {
        let lane = &self.inbound[source.index()];
        let assets = self.inbound(source).map_or_else(Vec::new, |lane| lane.assets().to_vec());
        let (next_order, budget) = (lane.next_order(), lane.meter.budget());
        let always_binds = lane.always_binds.unwrap_or(binds_by_default);
        let queued_bytes = self.backlogs[source.index()].window.used().bytes;
        let reverse_queue = QueueSummary { queued_bytes, share_bytes };
        LaneSummary { source, pause, next_order, budget, always_binds, reverse_queue, assets }
    }

    /// Moves every lane's next order above the numbers that a lost history before `era` can have used.
    pub(crate) fn skip_lost_orders(&mut self, era: Era) {
        self.inbound.iter_mut().for_each(|lane| lane.skip_lost_orders(era));
    }

    /// The open claims of all lanes, each with its lane's source and its number.
    pub fn open_claims(&self) -> impl Iterator<Item = (LedgerId, u64, &Claim)> {
        let lanes = (0..).map(LedgerId).zip(&self.inbound);
        lanes.flat_map(|(source, it)| {
            it.claims().open().map(move |(number, it)| (source, number, it))
        })
    }

    /// Verifies `order` (limits.md, "Orders"). Returns false if it has been executed.
    pub fn check_order(&self, order: &LimitOrder, genesis: &Genesis) -> Result<bool, VerifyError> {
        self.check_order_for(order, genesis, false)
    }

    /// Like [`Self::check_order`], but any part of a claim may be paid out if `is_payee_lost`.
    pub(crate) fn check_order_for(
        &self,
        order: &LimitOrder,
        genesis: &Genesis,
        is_payee_lost: bool,
    ) -> Result<bool, VerifyError> {
        let lane = self.lane_for(order.lane, &order.change)?;
        // A quorum of this ledger's governors approved the order. Every later answer shows private state.
        order.verify(genesis)?;
        // An order is valid only with the lane's next number, so none can be replayed.
        if !lane.is_next(order.number, order.identity(genesis.network))? {
            return Ok(false);
        }
        self.check_change(lane, &order.change, is_payee_lost).map(|()| true)
    }

    /// Like [`Self::check_order`], for all the orders for which `order` stands (protocol.md, rule 7.5).
    pub fn check_lane_order(
        &self,
        order: &LaneOrder,
        genesis: &Genesis,
    ) -> Result<bool, VerifyError> {
        order.check()?;
        order.verify(genesis)?;
        let digest = order.identity(genesis.network);
        for (lane, numbers) in order.numbers() {
            for change in &order.changes {
                let lane = self.lane_for(lane, change)?;
                if !lane.is_next(numbers.start, digest)? {
                    return Ok(false);
                }
                self.check_change(lane, change, false)?;
            }
        }
        Ok(true)
    }

    /// The limits of `lane`, if `change` can apply to them.
    fn lane_for(&self, lane: Lane, change: &LimitChange) -> Result<&InboundLimits, VerifyError> {
        let Lane { source, destination } = lane;
        // Shares apply only to the ledger's own users, and caps and pauses only to other ledgers.
        let suits_lane = match change {
            LimitChange::SetBudget(_) | LimitChange::SetQueue { .. } => true,
            LimitChange::SetShares { .. } => source == destination,
            _ => source != destination,
        };
        if destination != self.ledger || !suits_lane {
            return Err(VerifyError::WrongLane { found: lane });
        }
        self.inbound.get(source.index()).ok_or(VerifyError::UnknownLedger { ledger: source })
    }

    pub(crate) fn check_change(
        &self,
        lane: &InboundLimits,
        change: &LimitChange,
        is_payee_lost: bool,
    ) -> Result<(), VerifyError> {
        match *change {
            LimitChange::SetCap { asset, cap } => {
                (cap <= MAX_CAP).then_some(()).ok_or(VerifyError::InvalidLimit)?;
                let limits = lane.assets().get(asset.index()).filter(|_| !self.is_retired(asset));
                limits.ok_or(VerifyError::UnknownAsset { asset })?;
            }
            // A pay-out settles one open claim.
            LimitChange::PayOut { claim, asset, amount, .. } => {
                let claim = lane.claims().get(claim)?;
                let is_repayment =
                    is_payee_lost && (1..=claim.amount.min(MAX_AMOUNT)).contains(&amount);
                if claim.asset != asset || !(claim.is_settled_by(amount) || is_repayment) {
                    return Err(VerifyError::WrongClaim);
                }
            }
            // A dismissal ends with a claim that has been made.
            LimitChange::Dismiss { ref claims } => {
                let last = claims.clone().next_back().ok_or(VerifyError::WrongClaim)?;
                lane.claims().check_made(last)?;
            }
            LimitChange::PayOutWithoutClaim { asset, amount, .. } => {
                lane.assets().get(asset.index()).ok_or(VerifyError::UnknownAsset { asset })?;
                if amount > lane.claims().total(asset).min(MAX_AMOUNT) {
                    return Err(VerifyError::UnnamedClaim);
                }
            }
            LimitChange::SetBudget(budget) => {
                budget.is_valid().then_some(()).ok_or(VerifyError::InvalidLimit)?;
            }
            LimitChange::SetShares { ref shares } => {
                (shares.len() <= MAX_SHARES).then_some(()).ok_or(VerifyError::InvalidLimit)?;
            }
            // The host checks this against the outcomes.
            LimitChange::Close { .. } => {}
            LimitChange::Skip { .. } | LimitChange::DebitLost(_) | LimitChange::ClaimLost(_) => {
                return Err(VerifyError::Withdrawn);
            }
            LimitChange::SetQueue { bytes } => {
                QUEUE_BYTES.contains(&bytes).then_some(()).ok_or(VerifyError::InvalidLimit)?;
            }
            LimitChange::Pause | LimitChange::Resume | LimitChange::SetWindow { .. } => {}
            LimitChange::HoldFrom(_) | LimitChange::SetHoldLimit { .. } => {}
        }
        Ok(())
    }

    /// Records an order that [`check_order`](Self::check_order) has just accepted. The caller
    /// credits a pay-out, sets the shares, and sends the announcement.
    pub fn execute_order(&mut self, order: &LimitOrder, genesis: &Genesis) {
        self.execute_change(order.lane.source, &order.change, order.identity(genesis.network));
    }

    /// Records one change of the order with this digest, under the lane's next number.
    pub(crate) fn execute_change(&mut self, source: LedgerId, change: &LimitChange, order: Digest) {
        if let LimitChange::SetQueue { bytes } = *change {
            self.backlogs[source.index()].share = Some(bytes);
        }
        self.inbound_mut(source).execute(change, order);
    }
}
