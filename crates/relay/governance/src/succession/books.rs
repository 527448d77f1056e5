//! The successor's accounts and its suspense account, while entries are posted to them.

use std::collections::BTreeMap;

use tidewater_protocol::AccountAddress;

use super::file::{Account, SuspenseCause, SuspenseLine};

pub(super) struct OpeningBooks {
    accounts: Vec<Account>,
    /// The place in `accounts` of each address and name.
    places: BTreeMap<AccountAddress, usize>,
    /// The sum of the entries of each address and asset that has no account.
    unknown: BTreeMap<(AccountAddress, String), i128>,
    suspense: Vec<SuspenseLine>,
}

impl OpeningBooks {
    pub fn new(accounts: Vec<Account>) -> Self {
        let mut places = BTreeMap::new();
        for (place, account) in accounts.iter().enumerate() {
            places.extend(account.names.iter().chain([&account.address]).map(|it| (*it, place)));
        }
        Self { accounts, places, unknown: BTreeMap::new(), suspense: Vec::new() }
    }

    /// Whether there is an account with this address that can hold value.
    pub fn has(&self, address: &AccountAddress) -> bool {
        self.place(address).is_some()
    }

    fn place(&self, address: &AccountAddress) -> Option<usize> {
        self.places.get(address).copied().filter(|it| !self.accounts[*it].is_contract)
    }

    /// The sum of all balances and all lines of the suspense account.
    pub fn total(&self, asset: &str) -> i128 {
        let balances = self.accounts.iter().filter_map(|it| it.balances.get(asset));
        let unknown = self.unknown.iter().filter(|it| it.0.1 == asset).map(|it| it.1);
        let lines = self.suspense.iter().filter(|it| it.asset == asset).map(|it| &it.amount);
        balances.chain(unknown).chain(lines).sum()
    }

    pub fn post(&mut self, address: AccountAddress, asset: &str, amount: i128) {
        *match self.place(&address) {
            Some(place) => self.accounts[place].balances.entry(asset.into()).or_default(),
            None => self.unknown.entry((address, asset.into())).or_default(),
        } += amount;
    }

    pub fn suspend(&mut self, cause: SuspenseCause, subject: String, asset: &str, amount: i128) {
        let line = SuspenseLine { cause, subject, asset: asset.into(), amount };
        self.suspense.extend((amount != 0).then_some(line));
    }

    /// Moves to the suspense account whatever no account can hold.
    pub fn close(mut self) -> (Vec<Account>, Vec<SuspenseLine>) {
        for ((address, asset), amount) in std::mem::take(&mut self.unknown) {
            self.suspend(SuspenseCause::UnknownAccount, address.to_string(), &asset, amount);
        }
        let mut accounts = std::mem::take(&mut self.accounts);
        for Account { address, balances, .. } in &mut accounts {
            for (asset, amount) in balances.extract_if(.., |_, it| *it <= 0) {
                self.suspend(SuspenseCause::Overdrawn, address.to_string(), &asset, amount);
            }
        }
        (accounts, self.suspense)
    }
}
