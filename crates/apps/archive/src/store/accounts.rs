//! Which addresses stand for one account, in the word of the ledger.
//!
//! The index has a named account under its number, so the names must be stored before the first row.

use std::collections::BTreeMap;

use tidewater_ledger_client::Names;

use super::{Store, Table};
use crate::Error;

/// By name, the digits of its account's number.
pub(super) type Numbers = BTreeMap<Vec<u8>, Vec<u8>>;

impl Store {
    /// Whether the ledger has said that its accounts have no other addresses than the store knows.
    pub fn knows_addresses(&self) -> bool {
        self.numbers.read().is_some()
    }

    /// Stores what [`Client::account_names`](tidewater_ledger_client::Client::account_names) has returned.
    pub fn set_names(&self, names: Option<Names>) -> Result<(), Error> {
        let mut writer = self.writer();
        writer.put(Table::Names.prefix(), names);
        writer.commit()?;
        self.load_names()
    }

    pub(super) fn load_names(&self) -> Result<(), Error> {
        let names: Option<Names> = self.reader().record(Table::Names.prefix())?.flatten();
        let numbers = |names: Names| {
            names.into_iter().map(|(name, it)| (name.to_vec(), it.to_string().into())).collect()
        };
        *self.numbers.write() = names.map(numbers);
        Ok(())
    }

    /// The start of an account's keys in its index. All of an account's known addresses give the same.
    pub(super) fn account_key(&self, address: &[u8]) -> Vec<u8> {
        let numbers = self.numbers.read();
        let number = numbers.as_ref().and_then(|it| it.get(address));
        let address = number.map_or(address, Vec::as_slice);
        [&[address.len() as u8], address].concat()
    }
}
