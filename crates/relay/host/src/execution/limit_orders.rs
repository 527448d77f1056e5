//! The execution of the governors' limit orders (limits.md, "Orders").

use tidewater_protocol::{Digest, LaneOrder, LedgerId, LimitChange, LimitOrder, VerifyError};

use super::BlockExecution;
use crate::{AccountId, Body, Event, Ledger};

impl<T> BlockExecution<'_, T> {
    pub(super) fn execute_limit_order(
        &mut self,
        order: &LimitOrder,
        ledger: &mut impl Ledger,
    ) -> Result<bool, VerifyError> {
        if !self.host.check_limit_order(order, ledger)? {
            return Ok(false);
        }
        let digest = order.identity(self.host.config.genesis.network);
        self.change_limits(
            order.lane.source,
            (order.number, digest),
            order.change.clone(),
            ledger,
        )?;
        Ok(true)
    }

    pub(super) fn execute_lane_order(
        &mut self,
        order: &LaneOrder,
        ledger: &mut impl Ledger,
    ) -> Result<bool, VerifyError> {
        if !self.host.check_lane_order(order)? {
            return Ok(false);
        }
        let digest = order.identity(self.host.config.genesis.network);
        for (lane, numbers) in order.numbers() {
            for (number, change) in numbers.zip(&order.changes) {
                self.change_limits(lane.source, (number, digest), change.clone(), ledger)?;
            }
        }
        Ok(true)
    }

    /// Records the refunds from `source` whose claims a checked `change` is about to close.
    fn record_resolved_refunds(&mut self, source: LedgerId, change: &LimitChange) {
        let numbers = match change {
            LimitChange::PayOut { claim, .. } => *claim..claim + 1,
            LimitChange::Dismiss { claims } => claims.clone(),
            _ => return,
        };
        let refunds = self.host.limits.inbound_mut(source).claims().refunds_among(numbers);
        self.host.relay_state.on_refunds_resolved(source, refunds);
    }

    /// Makes a change that has been checked, for the order with this number and digest.
    pub(super) fn change_limits(
        &mut self,
        source: LedgerId,
        (number, digest): (u64, Digest),
        change: LimitChange,
        ledger: &mut impl Ledger,
    ) -> Result<(), VerifyError> {
        let claimant = match change {
            LimitChange::PayOut { claim, .. } => {
                Some(self.host.limits.inbound_mut(source).claims().get(claim)?.account)
            }
            _ => None,
        };
        self.record_resolved_refunds(source, &change);
        self.host.limits.execute_change(source, &change, digest);
        match change {
            LimitChange::PayOut { asset, to, amount, .. }
            | LimitChange::PayOutWithoutClaim { asset, to, amount } => {
                if !ledger.repay_lost_debt(&to, asset, amount) {
                    ledger.credit(&to, asset, amount).expect("the payee was checked");
                    claimant.inspect(|it| ledger.on_pay_out(it, &to, asset, amount));
                }
            }
            LimitChange::SetShares { ref shares } => {
                for share in shares {
                    self.host.limiter.set_weight(share.sponsor, share.weight);
                    ledger.set_quota(AccountId(share.sponsor), share.quota);
                }
            }
            LimitChange::SetBudget(budget) if source == self.host.config.ledger => {
                self.host.limiter.set_budget(source, budget).expect("the budget was checked");
            }
            LimitChange::Close { from } => self.host.relay_state.close_from(source, from),
            // protocol.md, rule 8.3: the source may have closed on a header that lacks the announcement.
            _ if !self.host.relay_state.is_open(source) => {}
            // The source must learn of a new cap or budget in order to keep to it.
            _ => _ = change.announcement().map(|it| self.append(source, &Body::announcing(it))),
        }
        self.events.push(Event::LimitsChanged { source, number, change });
        Ok(())
    }
}
