//! An account of a reference ledger, written `LEDGER/NUMBER` or `LEDGER/NAME`, as in `london/17`.

use std::fmt;

use anyhow::{Context, Result, ensure};
use tidewater_archive::read_account;
use tidewater_gateway::explain_unknown_name;
use tidewater_ledger_client::Error;
use tidewater_ledger_state::AccountId;
use tidewater_net::Network;
use tidewater_protocol::{AccountAddress, LedgerId};

use crate::names;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub ledger: LedgerId,
    pub account: AccountId,
}

impl Address {
    pub fn parse(text: &str, network: &Network) -> Result<Self> {
        let (ledger, address) = read_account(network, text)?;
        ensure!(
            network.register().is_reference(ledger),
            Error::NotReference(ledger).explain(network.register())
        );
        Self::resolve(ledger, &address, network)
    }

    /// The account that `address` names on the reference ledger `ledger`.
    pub fn resolve(ledger: LedgerId, address: &AccountAddress, network: &Network) -> Result<Self> {
        let unknown = || explain_unknown_name(network, ledger, address, &names::ledger(ledger));
        let number = network.account_number(ledger, address).with_context(unknown)?;
        Ok(Self { ledger, account: AccountId(number) })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", names::ledger(self.ledger), self.account)
    }
}

impl serde::Serialize for Address {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{}/{}", self.ledger, self.account))
    }
}
