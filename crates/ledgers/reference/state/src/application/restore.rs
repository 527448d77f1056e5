//! What is left in the accounts of a restore in which an earlier release lost blocks. Only a snapshot
//! of that release brings it, and no debt is added to it.
//!
//! The lost blocks used nonces, debited senders and gave out account numbers. So the ledger takes only
//! nonces, and gives out only numbers, that no earlier era can have, and it collects what is still owed.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tidewater_host::{Host, limits::Claim};
use tidewater_protocol::{Era, LimitChange, LimitOrder, VerifyError, canonical};

use super::Application;
use crate::nonces::{FIRST_NONCE, LAST_ERA, NONCES_PER_ERA};
use crate::{AccountId, AssetId};

/// What the last restore has left.
#[derive(Clone)]
pub(crate) struct Restore {
    /// The era that it began.
    era: Era,
    /// The lost payments that their senders' balances did not cover. Later credits repay them, or
    /// the pay-outs of its claims if the backup lacks the account.
    debts: Arc<BTreeMap<(AccountId, AssetId), u128>>,
}

canonical!(struct Restore { era, debts });

impl Restore {
    /// What an account still owes.
    pub fn debt(&self, account: AccountId, asset: AssetId) -> u128 {
        self.debts.get(&(account, asset)).copied().unwrap_or(0)
    }

    /// The only nonces that new transactions may have.
    pub fn nonces(&self) -> Range<u64> {
        let first = FIRST_NONCE + self.era.0.min(LAST_ERA) * NONCES_PER_ERA;
        first..first + NONCES_PER_ERA
    }
}

impl Application {
    /// Opens the assets that the register has gained. A retired asset's successor gets its balances and debts.
    pub fn add_assets(&mut self, host: &Host) {
        let known = self.accounts.asset_count();
        self.accounts.add_assets(&self.config, host.register());
        for (&old, &new) in
            host.relay_state().successors().iter().filter(|it| it.1.index() >= known)
        {
            self.accounts.move_asset(old, new);
            if let Some(Restore { debts, .. }) = &mut self.restore {
                let debts = Arc::make_mut(debts);
                let moved = Vec::from_iter(debts.extract_if(.., |(_, asset), _| *asset == old));
                debts.extend(moved.into_iter().map(|((account, _), debt)| ((account, new), debt)));
            }
        }
    }

    /// Moves up to `amount` of the debt of `claimant` to `payee`, which has been paid that much of the
    /// claimant's.
    pub(super) fn pass_on_debt(
        &mut self,
        claimant: AccountId,
        payee: AccountId,
        asset: AssetId,
        amount: u128,
    ) {
        let taken = self.lower_debt(claimant, asset, amount);
        self.add_debt(payee, asset, taken);
    }

    /// Lowers a debt by up to `amount`, and returns by how much.
    pub(super) fn lower_debt(&mut self, account: AccountId, asset: AssetId, amount: u128) -> u128 {
        let Some(Restore { debts, .. }) = &mut self.restore else { return 0 };
        let debt = Arc::make_mut(debts).remove(&(account, asset)).unwrap_or(0);
        self.add_debt(account, asset, debt.saturating_sub(amount));
        debt.min(amount)
    }

    /// Fails if `order` pays a claim that the lost history may have paid to a lost account. It is a rule
    /// of admission only.
    pub fn check_restored_claim(&self, order: &LimitOrder, host: &Host) -> Result<(), VerifyError> {
        let (source, relay) = (order.lane.source, host.relay_state());
        let LimitChange::PayOut { claim, asset, to, .. } = order.change else { return Ok(()) };
        let is_restored = |(lane, number, open): (_, _, &Claim)| {
            (lane, number) == (source, claim) && relay.is_restored_claim(source, claim, open.cause)
        };
        if self.restore.is_none() || !host.limits().open_claims().any(is_restored) {
            return Ok(());
        }
        let mut uncovered = BTreeMap::from_iter(self.lost_debts(asset));
        for (lane, number, open) in host.limits().open_claims().filter(|it| it.2.asset == asset) {
            let Some(debt) = uncovered.get_mut(&self.number(&open.account)) else { continue };
            // The pay-out of a claim whose owner owes all of it credits nothing.
            if (lane, number) == (source, claim) && *debt >= open.amount {
                return Ok(());
            }
            *debt = debt.saturating_sub(open.amount);
        }
        uncovered.retain(|_, debt| *debt > 0);
        // limits.md, "Lost transfers": what a lost account has spent beyond its claims came from a pay-out.
        match uncovered.first_key_value().filter(|_| !uncovered.contains_key(&self.number(&to))) {
            Some((account, &amount)) => {
                Err(VerifyError::LostAccountOwes { account: account.0, amount })
            }
            None => Ok(()),
        }
    }

    /// The accounts that a restore has lost and that owe `asset`, each with its debt.
    fn lost_debts(&self, asset: AssetId) -> impl Iterator<Item = (AccountId, u128)> {
        let debts = self.restore.iter().flat_map(|it| it.debts.iter());
        debts.filter_map(move |(&(account, of), &debt)| {
            (of == asset && self.accounts.may_be_lost(account)).then_some((account, debt))
        })
    }

    fn add_debt(&mut self, account: AccountId, asset: AssetId, amount: u128) {
        let Some(Restore { debts, .. }) = &mut self.restore else { return };
        let debt = Arc::make_mut(debts).entry((account, asset)).or_default();
        *debt = debt.saturating_add(amount);
        self.collect_debt(account, asset);
    }

    /// Takes as much of an account's debt as its balance covers.
    #[inline]
    pub(super) fn collect_debt(&mut self, account: AccountId, asset: AssetId) {
        let Some(Restore { debts, .. }) = &mut self.restore else { return };
        let Some(&debt) = debts.get(&(account, asset)) else { return };
        let taken = self.accounts.balance(account, asset).unwrap_or(0).min(debt);
        if taken > 0 {
            self.accounts.burn(account, asset, taken);
        }
        match debt - taken {
            0 => Arc::make_mut(debts).remove(&(account, asset)),
            rest => Arc::make_mut(debts).insert((account, asset), rest),
        };
    }
}
