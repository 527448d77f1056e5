//! The addresses of a reference ledger's accounts (ledger.md, "Addresses").
//!
//! An account's address is its number in decimal digits. Genesis may also give it a name.

use std::collections::BTreeMap;

use tidewater_protocol::Encode;

use crate::{AccountAddress, AccountId};

/// The named addresses of one ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountNames(BTreeMap<AccountAddress, AccountId>);

impl AccountNames {
    /// The number that `address` stands for. The account need not exist.
    #[inline]
    pub fn resolve(&self, address: &[u8]) -> Option<AccountId> {
        AccountId::from_address(address)
            .or_else(|| self.0.get(&AccountAddress::new(address).ok()?).copied())
    }

    /// Each name, with its account.
    pub fn iter(&self) -> impl Iterator<Item = (AccountAddress, AccountId)> {
        self.0.iter().map(|(name, account)| (*name, *account))
    }
}

impl Encode for AccountNames {
    fn encode(&self, out: &mut Vec<u8>) {
        Vec::from_iter(&self.0).encode(out);
    }
}

impl FromIterator<(AccountAddress, u64)> for AccountNames {
    fn from_iter<I: IntoIterator<Item = (AccountAddress, u64)>>(names: I) -> Self {
        Self(names.into_iter().map(|(name, number)| (name, AccountId(number))).collect())
    }
}
