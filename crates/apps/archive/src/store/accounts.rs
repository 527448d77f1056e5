//! Which addresses stand for one account, in the word of the ledger.
//!
//! The index has each row under its address as that is spelled, so a search reads those of all.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_ledger_client::Names;

use super::{Store, Table};
use crate::Error;

/// The named accounts. An account's number stands as its digits.
#[derive(Default)]
pub(super) struct Addresses {
    number_by_name: BTreeMap<Vec<u8>, Vec<u8>>,
    names_by_number: BTreeMap<Vec<u8>, Vec<Vec<u8>>>,
}

impl Addresses {
    fn of(names: Names) -> Self {
        let mut all = Self::default();
        for (name, number) in names {
            let number = number.to_string().into_bytes();
            all.names_by_number.entry(number.clone()).or_default().push(name.to_vec());
            all.number_by_name.insert(name.to_vec(), number);
        }
        all
    }

    /// The number that `address` names, or else that address.
    fn number<'a>(&'a self, address: &'a [u8]) -> &'a [u8] {
        self.number_by_name.get(address).map_or(address, Vec::as_slice)
    }
}

impl Store {
    /// Whether the ledger has said that its accounts have no other addresses than the store knows.
    pub fn knows_addresses(&self) -> bool {
        self.addresses.read().is_some()
    }

    /// Stores the names in the ledger's [`Books`](tidewater_ledger_client::Books).
    pub fn set_names(&self, names: Option<Names>) -> Result<(), Error> {
        let mut writer = self.writer();
        writer.put(Table::Names.prefix(), names);
        writer.commit()?;
        self.load_names()
    }

    pub(super) fn load_names(&self) -> Result<(), Error> {
        let names: Option<Names> = self.reader().record(Table::Names.prefix())?.flatten();
        *self.addresses.write() = names.map(Addresses::of);
        Ok(())
    }

    /// All known addresses of the account that has `address`.
    pub(super) fn addresses_of(&self, address: &[u8]) -> BTreeSet<Vec<u8>> {
        let Some(known) = &*self.addresses.read() else { return [address.into()].into() };
        let number = known.number(address);
        let names = known.names_by_number.get(number).into_iter().flatten().cloned();
        names.chain([number.into()]).collect()
    }

    /// Whether two addresses are known to stand for the same account.
    pub(super) fn is_one_account(&self, one: &[u8], other: &[u8]) -> bool {
        let known = self.addresses.read();
        known.as_ref().map_or(one == other, |it| it.number(one) == it.number(other))
    }
}
