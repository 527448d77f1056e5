//! The accounts that have been paid the claims of lost accounts (ledger.md, "After a restore").
//!
//! A lost account's debt is taken from the pay-outs of its claims. A deferred lane or an order to debit
//! can bring that debt after a pay-out, so each payee stays liable for as much as it has kept.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_protocol::canonical;

use crate::{AccountId, AssetId};

/// The payee of each pay-out and the amount for which it is still liable, oldest first.
type PayOuts = VecDeque<(AccountId, u128)>;

/// The pay-outs by lost account and asset. Only an order of the governors adds one.
#[derive(Clone, Default)]
pub(crate) struct Payees {
    pay_outs: Arc<BTreeMap<(AccountId, AssetId), PayOuts>>,
}

canonical!(struct Payees { pay_outs });

impl Payees {
    /// Notes that `payee` has kept `amount` of a claim of the `lost` account.
    pub fn record(&mut self, lost: AccountId, asset: AssetId, payee: AccountId, amount: u128) {
        if amount > 0 {
            let pay_outs = Arc::make_mut(&mut self.pay_outs).entry((lost, asset)).or_default();
            pay_outs.push_back((payee, amount));
        }
    }

    /// Takes up to `debt` from the oldest pay-out of the `lost` account's claims. Returns its payee and
    /// that payee's share of the debt, which is never 0.
    pub fn take(
        &mut self,
        lost: AccountId,
        asset: AssetId,
        debt: u128,
    ) -> Option<(AccountId, u128)> {
        (debt > 0 && self.pay_outs.contains_key(&(lost, asset))).then_some(())?;
        let all = Arc::make_mut(&mut self.pay_outs);
        let mut pay_outs = all.remove(&(lost, asset))?;
        let (payee, amount) = pay_outs.pop_front()?;
        if amount > debt {
            pay_outs.push_front((payee, amount - debt));
        }
        if !pay_outs.is_empty() {
            all.insert((lost, asset), pay_outs);
        }
        Some((payee, amount.min(debt)))
    }

    /// Moves the pay-outs of a retired asset to its successor.
    pub fn move_asset(&mut self, old: AssetId, new: AssetId) {
        let all = Arc::make_mut(&mut self.pay_outs);
        let moved = Vec::from_iter(all.extract_if(.., |(_, asset), _| *asset == old));
        all.extend(moved.into_iter().map(|((lost, _), pay_outs)| ((lost, new), pay_outs)));
    }
}
