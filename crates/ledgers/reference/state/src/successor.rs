//! Reads an ended ledger's accounts, and opens its successor with them (docs/operating/succession.md).

use tidewater_protocol::AssetId;

use crate::accounts::{Accounts, Created, NUMBERS_PER_ERA};
use crate::quotas::{ACCOUNT_BYTES, Quotas};
use crate::{AccountId, CarriedAccount, LedgerConfig, LedgerState, Opening, Sponsors};

impl Opening {
    /// Whether a ledger with this `config` and so many `assets` can open with it.
    pub fn fits(&self, config: &LedgerConfig, assets: usize) -> bool {
        let first = config.accounts() + config.contracts.len() as u64;
        let is_next = |(it, slot): (&CarriedAccount, u64)| {
            it.number.0 % NUMBERS_PER_ERA == slot && it.sponsor.0 < first
        };
        let has_key = |account: AccountId| {
            let carried = self.accounts.binary_search_by_key(&account, |it| it.number);
            account.0 < config.accounts() || carried.is_ok_and(|at| self.accounts[at].key.is_some())
        };
        self.accounts.iter().zip(first..).all(is_next)
            && self.accounts.is_sorted_by_key(|it| it.number)
            && self.suspense_account().is_some_and(has_key)
            && self.accounts.len() as u64 <= config.state_bytes / ACCOUNT_BYTES
            && self.balances.iter().all(|it| has_key(it.0) && it.1.index() < assets)
            && self.deficits.iter().all(|it| it.0.index() < assets)
    }

    /// The number of the suspense account, if `last` is the ended ledger's last account. It begins a new
    /// range, because the lost blocks may have given the next numbers to other people.
    pub fn number_after(last: AccountId) -> AccountId {
        AccountId(last.0.saturating_add(NUMBERS_PER_ERA + 1))
    }

    /// Each slot from which the accounts have the numbers of a later era, with that era.
    pub(crate) fn eras(&self) -> Vec<(u64, u64)> {
        let split =
            |it: &CarriedAccount| (it.number.0 % NUMBERS_PER_ERA, it.number.0 / NUMBERS_PER_ERA);
        let mut eras = Vec::from_iter(self.accounts.iter().map(split).filter(|it| it.1 > 0));
        eras.dedup_by_key(|it| it.1);
        eras
    }

    pub(crate) fn create_accounts(
        &self,
        accounts: &mut Accounts,
        sponsors: &mut Sponsors,
        quotas: &mut Quotas,
    ) {
        for &CarriedAccount { key, sponsor, .. } in &self.accounts {
            accounts.create(key.map_or(Created::Contract, |key| Created::Undated { key }));
            sponsors.push(sponsor);
            quotas.resize(sponsor, 0, ACCOUNT_BYTES);
        }
    }
}

impl LedgerState {
    /// Every account and contract, in the order of their numbers.
    pub fn all_accounts(&self) -> impl Iterator<Item = CarriedAccount> {
        let (accounts, config) = (&self.application.accounts, self.config());
        accounts.numbers().map(move |number| CarriedAccount {
            number,
            key: accounts.key(config, number),
            sponsor: self.application.sponsors.of(number),
        })
    }

    /// What this ledger has issued of `asset` itself: the sum of its opening balances, less any deficit.
    pub fn issued(&self, asset: AssetId) -> i128 {
        self.application.accounts.issued(asset)
    }
}
