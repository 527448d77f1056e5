//! The execution of the governors' limit orders (limits.md, "Orders").

use tidewater_protocol::{Announcement, LimitChange, LimitOrder, VerifyError};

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
        let claimant = match order.change {
            LimitChange::PayOut { claim, .. } => {
                Some(self.host.limits.inbound_mut(order.lane.source).claims().get(claim)?.account)
            }
            _ => None,
        };
        self.host.limits.execute_order(order, &self.host.config.genesis);
        let (source, number, change) = (order.lane.source, order.number, order.change.clone());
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
            LimitChange::Skip { ref to, .. } => {
                self.host.relay_state.skip(source, to.head);
                self.disclaim(source);
            }
            LimitChange::DebitLost(ref transfers) => self.debit_unlisted(source, transfers),
            LimitChange::ClaimLost(ref transfers) => self.claim_lost(source, transfers),
            LimitChange::HoldFrom(from) => {
                let holds = self.host.relay_state.earlier_holds();
                match from {
                    Some(first) => holds.insert(source, first),
                    None => holds.remove(&source),
                };
                self.append(source, &Body::announcing(Announcement::HoldFrom(from)));
            }
            // The source must learn of a new cap or budget in order to keep to it.
            _ => _ = change.announcement().map(|it| self.append(source, &Body::announcing(it))),
        }
        self.events.push(Event::LimitsChanged { source, number, change });
        Ok(true)
    }
}
