//! The limits on one inbound lane: each asset's cap, the claims, the budget, the governors' pause and
//! their past orders.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tidewater_protocol::{
    AssetId, Budget, Decode, DecodeError, Digest, Encode, Era, LimitChange, Pause, Reader,
    VerifyError,
};

use super::in_flight::InFlight;
use super::{AssetLimits, Cause, Claim, Claims, LimitsConfig};
use crate::budget::Meter;

/// How many of a lane's orders are remembered, so that their governors can learn how they ended.
pub const REMEMBERED_ORDERS: usize = 4096;

/// After a restore that begins era e, a lane's orders are numbered from e times this.
pub(super) const ORDERS_PER_ERA: u64 = 1 << 32;

/// The first tag of the current layout. An earlier release stored only whether the lane is paused in
/// that byte, and kept no claims and one order.
const LAYOUT: u8 = 2;
/// The first tag of the same layout, followed by the fields that are nearly always empty.
const LONG_LAYOUT: u8 = 4;
/// The first tag of the long layout, followed by the governors' choice of window.
const WINDOW_LAYOUT: u8 = 6;

/// The limits on the lane from one source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboundLimits {
    pub(super) assets: Vec<AssetLimits>,
    /// Whether the governors have paused the lane.
    is_paused: bool,
    pub(crate) meter: Meter,
    next_order: u64,
    /// The digests of the orders before `next_order`, oldest first.
    orders: Arc<VecDeque<Digest>>,
    claims: Claims,
    /// The transfers on the reverse lane that have no outcome yet, for each asset that has any.
    in_flight: BTreeMap<AssetId, InFlight>,
    /// In the ledger's own entry: see [`Limits::is_retired`](super::Limits::is_retired).
    pub(super) retired: BTreeSet<AssetId>,
    /// The caps that the source has announced for assets that this ledger does not have yet.
    pub(super) early_caps: BTreeMap<AssetId, u128>,
    /// Whether the lane's window always binds, if the governors have ever given an order about it.
    pub(crate) always_binds: Option<bool>,
}

impl InboundLimits {
    pub(super) fn new(config: LimitsConfig, assets: usize) -> Self {
        Self {
            assets: vec![AssetLimits::new(config.cap); assets],
            is_paused: false,
            meter: Meter::new(config.budget),
            next_order: 0,
            orders: Arc::default(),
            claims: Claims::default(),
            in_flight: BTreeMap::new(),
            retired: BTreeSet::new(),
            early_caps: BTreeMap::new(),
            always_binds: None,
        }
    }

    /// The limits on a lane that begins with a join.
    pub(super) fn closed(budget: Budget) -> Self {
        Self { is_paused: true, ..Self::new(LimitsConfig { cap: 0, budget }, 0) }
    }

    /// Pauses the lane, and sets all caps to zero.
    pub(super) fn close(&mut self) {
        self.is_paused = true;
        self.assets.iter_mut().for_each(AssetLimits::close);
        self.early_caps.clear();
    }

    /// See [`Limits::move_asset`](super::Limits::move_asset). Both assets' caps are zero.
    pub(super) fn move_asset(&mut self, old: AssetId, new: AssetId) {
        self.assets.swap(old.index(), new.index());
        self.claims.move_asset(old, new);
    }

    /// Each asset's position and limits.
    pub fn assets(&self) -> &[AssetLimits] {
        &self.assets
    }

    /// The budget that this ledger grants the source.
    pub fn budget(&self) -> Budget {
        self.meter.budget()
    }

    /// Why the lane is paused, if it is. The ledger applies none of its messages meanwhile.
    pub fn pause(&self) -> Option<Pause> {
        let is_flooded = self.meter.is_overdrawn().then_some(Pause::OverBudget);
        let is_full = self.claims.is_full().then_some(Pause::TooManyClaims);
        self.is_paused.then_some(Pause::Governors).or(is_full).or(is_flooded)
    }

    /// The claims on the lane's suspense accounts.
    pub fn claims(&self) -> &Claims {
        &self.claims
    }

    /// Puts a refund that could not be credited in the suspense account. Its asset must exist.
    pub(crate) fn suspend(&mut self, claim: Claim) {
        self.assets[claim.asset.index()].suspend(claim.amount);
        self.claims.push(claim);
    }

    /// The most [room](AssetLimits::room) for `asset` that refunds of transfers in flight could make.
    /// The asset must exist.
    pub fn room_after_refunds(&self, asset: AssetId) -> u128 {
        let mut limits = self.assets[asset.index()];
        limits.record_credit(self.in_flight.get(&asset).map_or(0, InFlight::amount));
        limits.room()
    }

    /// Records transfers of `amount` to the source, which brought the reverse lane to `end` messages.
    pub(crate) fn record_sent(&mut self, asset: AssetId, amount: u128, end: u64) {
        self.assets[asset.index()].record_debit(amount);
        self.in_flight.entry(asset).or_default().record(amount, end);
    }

    /// Records that the first `settled` messages of the reverse lane have their outcomes.
    pub(crate) fn record_settled(&mut self, settled: u64) {
        self.in_flight.retain(|_, it| {
            it.settle(settled);
            it.amount() > 0
        });
    }

    /// The number that the governors' next order must have.
    pub fn next_order(&self) -> u64 {
        self.next_order
    }

    /// How many of the lane's orders this ledger has executed.
    pub(crate) fn executed_orders(&self) -> u64 {
        self.next_order % ORDERS_PER_ERA
    }

    /// limits.md, "Orders": after a restore that begins `era`, no order that was signed before is valid,
    /// and whether it was executed is forgotten.
    pub(super) fn skip_lost_orders(&mut self, era: Era) {
        // A connector stores an order's number as a signed integer.
        let first = era.0.min(i32::MAX as u64) * ORDERS_PER_ERA;
        if self.next_order < first {
            (self.next_order, self.orders) = (first + self.executed_orders(), Arc::default());
        }
    }

    /// Whether the order with this `number` and `digest` is the lane's next. False if it has been
    /// executed.
    pub(super) fn is_next(&self, number: u64, digest: Digest) -> Result<bool, VerifyError> {
        let ahead = VerifyError::OrderAhead { found: number, expected: self.next_order };
        let Some(later) = self.next_order.checked_sub(number).ok_or(ahead)?.checked_sub(1) else {
            return Ok(true);
        };
        match usize::try_from(later).ok().and_then(|later| self.orders.iter().nth_back(later)) {
            Some(executed) if *executed == digest => Ok(false),
            Some(_) => Err(VerifyError::OrderSuperseded { number }),
            None => Err(VerifyError::OrderForgotten { number }),
        }
    }

    /// Executes an order that has been checked. `order` is its digest.
    pub(super) fn execute(&mut self, change: &LimitChange, order: Digest) {
        self.next_order += 1;
        let orders = Arc::make_mut(&mut self.orders);
        orders.push_back(order);
        orders.drain(..orders.len().saturating_sub(REMEMBERED_ORDERS));
        match *change {
            LimitChange::SetCap { asset, cap } => self.assets[asset.index()].cap = cap,
            LimitChange::SetBudget(budget) => self.meter.set_budget(budget),
            LimitChange::SetWindow { always_binds } => self.always_binds = Some(always_binds),
            LimitChange::SetShares { .. }
            | LimitChange::SetQueue { .. }
            | LimitChange::HoldFrom(_)
            | LimitChange::SetHoldLimit { .. }
            | LimitChange::DebitLost(_)
            | LimitChange::ClaimLost(_)
            | LimitChange::Close { .. }
            | LimitChange::Skip { .. } => {}
            LimitChange::Pause => self.is_paused = true,
            LimitChange::Resume => self.is_paused = false,
            LimitChange::PayOut { claim, asset, amount, .. } => {
                self.claims.pay(claim, amount);
                self.assets[asset.index()].pay_out(amount);
            }
            LimitChange::PayOutWithoutClaim { asset, to, amount } => {
                self.claims.reduce(asset, to, amount);
                self.assets[asset.index()].pay_out(amount);
            }
            LimitChange::Dismiss { ref claims } => {
                for Claim { asset, amount, cause, .. } in self.claims.settle(claims.clone()) {
                    self.assets[asset.index()].dismiss(amount, cause);
                }
            }
        }
    }
}

impl Encode for InboundLimits {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { assets, is_paused, meter, next_order, orders, claims, in_flight, .. } = self;
        let is_long = !(self.retired.is_empty() && self.early_caps.is_empty());
        let layout = match self.always_binds {
            Some(_) => WINDOW_LAYOUT,
            None if is_long => LONG_LAYOUT,
            None => LAYOUT,
        };
        let tag = layout + u8::from(*is_paused);
        (assets, tag, meter, next_order, (orders, claims, in_flight)).encode(out);
        if layout >= LONG_LAYOUT {
            (&self.retired, &self.early_caps).encode(out);
        }
        self.always_binds.inspect(|it| it.encode(out));
    }
}

impl Decode for InboundLimits {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (assets, tag, meter, next_order): (Vec<AssetLimits>, u8, _, u64) = reader.read()?;
        let (orders, claims, in_flight) = match tag {
            ..LAYOUT => {
                let last_order = Some(reader.read()?).filter(|_| next_order > 0);
                // Each suspense account becomes one claim, so that it can still be paid out.
                let mut claims = Claims::default();
                for (asset, limits) in (0..).map(AssetId).zip(&assets) {
                    let (account, amount) = (Default::default(), limits.suspense);
                    claims.push(Claim { account, asset, amount, cause: Cause::Earlier });
                }
                (Arc::new(last_order.into_iter().collect()), claims, BTreeMap::new())
            }
            LAYOUT..=7 => reader.read()?,
            _ => return Err(DecodeError::UnknownTag(tag)),
        };
        let (retired, early_caps) =
            if tag < LONG_LAYOUT { Default::default() } else { reader.read()? };
        let always_binds = (tag >= WINDOW_LAYOUT).then(|| reader.read()).transpose()?;
        let is_paused = tag % 2 == 1;
        Ok(Self {
            assets,
            is_paused,
            meter,
            next_order,
            orders,
            claims,
            in_flight,
            retired,
            early_caps,
            always_binds,
        })
    }
}
