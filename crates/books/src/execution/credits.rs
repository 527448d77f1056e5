//! Credits under the caps, the suspense account, and the governors' orders (docs/limits.md).
//! Every balance that another ledger raises is raised here.

use tidewater_proof::{Genesis, LedgerId, LimitChange, LimitOrder, Refusal};

use super::Execution;
use crate::accounts::Accounts;
use crate::limits::Limits;
use crate::{AccountId, Asset, Body, Content, Entry, Reason};

/// As [`Limits::check_order`], and a pay-out's account must be able to take it.
pub(crate) fn check_limit_order(
    limits: &Limits,
    accounts: &Accounts,
    order: &LimitOrder,
    genesis: &Genesis,
) -> Result<bool, Refusal> {
    let is_new = limits.check_order(order, genesis)?;
    if is_new && let LimitChange::PayOut { asset, to, amount } = order.change {
        let balance = accounts.balance(AccountId(to), Asset(asset));
        let fits = balance.is_some_and(|balance| balance.checked_add(amount).is_some());
        if !fits || !accounts.has_key(AccountId(to)) {
            return Err(Refusal::InvalidPayee { account: to });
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
    ) -> Result<(), Reason> {
        let limits = self.limits.asset_mut(source, asset.0);
        if !limits.allows(amount) {
            return Err(Reason::OverCap);
        }
        self.accounts.mint(to, asset, amount).ok_or(Reason::Overflow)?;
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
    ) -> Result<(), Reason> {
        // Only a forged refund can name no balance.
        self.accounts.balance(to, asset).ok_or(Reason::Malformed)?;
        self.credit(source, to, asset, amount).map_err(|_| {
            self.limits.asset_mut(source, asset.0).suspend(amount);
            Reason::Suspended
        })
    }

    pub(super) fn execute_limit_order(&mut self, order: &LimitOrder) {
        let genesis = &self.charter.genesis;
        if check_limit_order(self.limits, self.accounts, order, genesis) != Ok(true) {
            return;
        }
        self.limits.execute_order(order, genesis);
        if let LimitChange::PayOut { asset, to, amount } = order.change {
            self.accounts.mint(AccountId(to), Asset(asset), amount).expect("the payee was checked");
        }
        let (source, number, change) = (order.lane.source, order.number, order.change.clone());
        if let Some(content) = change.announcement().map(Content::Announcement) {
            let nobody = AccountId(u64::MAX);
            self.outbox.send(source, &Body { from: nobody, to: nobody, expires_ms: None, content });
        }
        self.effects.entries.push(Entry::LimitsChanged { source, number, change });
    }
}
