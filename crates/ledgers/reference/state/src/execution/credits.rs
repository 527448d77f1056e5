//! Credits under the caps, the suspense account, and the governors' orders (docs/limits.md).
//! Every balance that another ledger raises is raised here.

use tidewater_protocol::{LedgerId, LimitChange, LimitOrder, VerifyError};

use super::Execution;
use crate::accounts::Accounts;
use crate::limits::Limits;
use crate::quotas::Quotas;
use crate::{AccountId, Asset, Body, LedgerConfig, LedgerEvent, MessageError};

/// As [`Limits::check_order`]. Besides, a pay-out's account must be able to take it, and the ledger
/// must be able to hold all quotas.
pub(crate) fn check_limit_order(
    charter: &LedgerConfig,
    limits: &Limits,
    accounts: &Accounts,
    quotas: &Quotas,
    order: &LimitOrder,
) -> Result<bool, VerifyError> {
    let is_new = limits.check_order(order, &charter.genesis)?;
    if is_new && let LimitChange::SetShares { shares } = &order.change {
        let (sponsors, mut quotas) =
            (charter.accounts() + charter.contracts.len() as u64, quotas.clone());
        for share in shares {
            if share.sponsor >= sponsors || share.weight == 0 {
                return Err(VerifyError::InvalidShare { account: share.sponsor });
            }
            quotas.grant(AccountId(share.sponsor), share.quota);
        }
        if let excess @ 1.. = quotas.excess() {
            return Err(VerifyError::QuotasTooLarge { excess });
        }
    }
    if is_new && let LimitChange::PayOut { asset, to, amount } = order.change {
        let balance = accounts.balance(AccountId(to), Asset(asset));
        let fits = balance.is_some_and(|balance| balance.checked_add(amount).is_some());
        if !fits || !accounts.has_key(AccountId(to)) {
            return Err(VerifyError::InvalidPayee { account: to });
        }
    }
    Ok(is_new)
}

impl Execution<'_> {
    /// Credits value from `source`, unless that would pass its cap. Assumes that the asset exists.
    #[inline]
    pub(super) fn credit(
        &mut self,
        source: LedgerId,
        to: AccountId,
        asset: Asset,
        amount: u64,
    ) -> Result<(), MessageError> {
        let limits = self.limits.asset_mut(source, asset.0);
        if !limits.allows(amount) {
            return Err(MessageError::OverCap);
        }
        self.accounts.mint(to, asset, amount).ok_or(MessageError::Overflow)?;
        limits.record_credit(amount);
        Ok(())
    }

    /// Credits a refund. One that cannot be credited cannot be sent back either, so its value goes
    /// to the suspense account.
    pub(super) fn credit_refund(
        &mut self,
        source: LedgerId,
        to: AccountId,
        asset: Asset,
        amount: u64,
    ) -> Result<(), MessageError> {
        // Only a forged refund can name no balance.
        self.accounts.balance(to, asset).ok_or(MessageError::Malformed)?;
        self.credit(source, to, asset, amount).map_err(|_| {
            self.limits.asset_mut(source, asset.0).suspend(amount);
            MessageError::Suspended
        })
    }

    pub(super) fn execute_limit_order(&mut self, order: &LimitOrder) {
        if check_limit_order(self.charter, self.limits, self.accounts, self.quotas, order)
            != Ok(true)
        {
            return;
        }
        self.limits.execute_order(order, &self.charter.genesis);
        let (source, number, change) = (order.lane.source, order.number, order.change.clone());
        if let LimitChange::PayOut { asset, to, amount } = change {
            self.accounts.mint(AccountId(to), Asset(asset), amount).expect("the payee was checked");
        }
        if let LimitChange::SetShares { shares } = &change {
            for share in shares {
                self.rate_limiter.budgets.set_weight(share.sponsor, share.weight);
                self.quotas.grant(AccountId(share.sponsor), share.quota);
            }
        }
        if let LimitChange::SetBudget(budget) = change
            && source == self.charter.ledger
        {
            self.rate_limiter.budgets.set_budget(source, budget).expect("the budget was checked");
        } else if let Some(announcement) = change.announcement() {
            self.outbox.send(source, &Body::announcing(announcement));
        }
        self.effects.entries.push(LedgerEvent::LimitsChanged { source, number, change });
    }
}
