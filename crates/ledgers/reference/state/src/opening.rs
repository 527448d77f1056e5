//! The accounts with which the successor of an ended ledger opens (docs/operating/succession.md).

use tidewater_protocol::{AssetId, Digest, VerifyingKey, canonical};

use crate::accounts::{Accounts, Created, NUMBERS_PER_ERA};
use crate::quotas::{ACCOUNT_BYTES, Quotas};
use crate::{AccountAddress, AccountId, LedgerConfig, LedgerState, Sponsors};

/// The name of a successor's suspense account.
pub const SUSPENSE_ACCOUNT: &str = "suspense";

/// An account that the ended ledger had opened after its genesis, or the successor's suspense account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CarriedAccount {
    /// Its number.
    pub number: AccountId,
    /// Its key. A contract has none, and keeps nothing but its number.
    pub key: Option<VerifyingKey>,
    /// The genesis account whose quota it uses.
    pub sponsor: AccountId,
}

canonical!(struct CarriedAccount { number, key, sponsor });

/// A successor's part of genesis. Its genesis accounts have the ended ledger's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Opening {
    /// The digest of the succession's file.
    pub file: Digest,
    /// The accounts that follow the genesis accounts and contracts. The last is the suspense account.
    pub accounts: Vec<CarriedAccount>,
    /// The accounts' names.
    pub names: Vec<(AccountAddress, u64)>,
    /// The balances that are not 0.
    pub balances: Vec<(AccountId, AssetId, u128)>,
    /// What the suspense account lacks. It can spend only what it receives beyond that.
    pub deficits: Vec<(AssetId, u128)>,
}

canonical!(struct Opening { file, accounts, names, balances, deficits });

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

    /// The suspense account's number.
    pub fn suspense_account(&self) -> Option<AccountId> {
        self.accounts.last().map(|it| it.number)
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
