//! How commands reach an EVM ledger's chain, and name its accounts.

use anyhow::{Context, Result, ensure};
use tidewater_archive::read_account;
use tidewater_deploy::NetworkDir;
use tidewater_evm::{Address, Node, verify_checksum};
use tidewater_ledger_state::AccountId;
use tidewater_net::Network;
use tidewater_protocol::{AccountAddress, LedgerId, LedgerKind};

use crate::names;

pub fn is_evm(network: &Network, ledger: LedgerId) -> bool {
    network.ledger(ledger).is_some_and(|it| it.kind == LedgerKind::Evm)
}

/// Connects to the node that the directory's chain file of `ledger` names.
pub async fn connect(dir: &NetworkDir, ledger: LedgerId) -> Result<Node> {
    ensure!(is_evm(dir.network(), ledger), "ledger {} is not an EVM chain", names::ledger(ledger));
    Ok(Node::connect(dir.chain_file(ledger)?).await?)
}

/// Parses an address. One in mixed case must have the checksum of EIP-55.
pub fn parse_address(text: &str) -> Result<Address> {
    let digits = text.strip_prefix("0x").unwrap_or_default();
    let address = digits.parse::<Address>().ok().filter(|it| !it.is_zero());
    let address = address.with_context(|| {
        format!("`{text}` is not the address of an account on an EVM chain, which is 0x and 40 hexadecimal digits")
    })?;
    verify_checksum(text)?;
    Ok(address)
}

/// The payee of a claim on `ledger`, which may be of any kind. On an EVM chain it must be written as an address.
pub fn address_on(network: &Network, ledger: LedgerId, text: &str) -> Result<AccountAddress> {
    if !is_evm(network, ledger) {
        return Ok(text.parse()?);
    }
    // The contracts would refuse it only after the governors had signed, and the owner had voted.
    let address = parse_address(text)?;
    let is_binary = |c: char| c.is_ascii_control() && !c.is_whitespace();
    ensure!(
        !str::from_utf8(address.as_slice()).is_ok_and(|it| !it.contains(is_binary)),
        "the bytes of {address} look like a text, such as an IBAN, so nobody may have its key: name another account"
    );
    Ok(EvmAccount { ledger, address }.in_message())
}

/// Parses an account to ask about, as the gateway does. A chain's genesis account may also have its number.
pub fn parse_holder(text: &str, dir: &NetworkDir) -> Result<(LedgerId, AccountAddress)> {
    Ok(match EvmAccount::parse(text.trim(), dir)? {
        Some(account) => (account.ledger, account.in_message()),
        None => read_account(dir.network(), text)?,
    })
}

/// An account of an EVM ledger, written `LEDGER/0x...`, or `LEDGER/NUMBER` for one of genesis.
#[derive(Clone, Copy)]
pub struct EvmAccount {
    pub ledger: LedgerId,
    pub address: Address,
}

impl EvmAccount {
    /// Returns `None` for an account of another kind of ledger.
    pub fn parse(text: &str, dir: &NetworkDir) -> Result<Option<Self>> {
        let (ledger, _) = dir.network().register().parse_account(text)?;
        let Some((_, account)) = text.split_once('/').filter(|_| is_evm(dir.network(), ledger))
        else {
            return Ok(None);
        };
        // A bank's own number, such as 0000000007, is not that of a genesis account.
        let of_genesis =
            |it: AccountId| dir.genesis_accounts(ledger).ok()?.get(it.index()).copied();
        let numbered = AccountId::from_address(account.as_bytes()).and_then(of_genesis);
        let address = numbered.map_or_else(|| parse_address(account), Ok)?;
        Ok(Some(Self { ledger, address }))
    }

    /// The address as a message holds it.
    pub fn in_message(self) -> AccountAddress {
        AccountAddress::new(self.address.as_slice()).expect("20 bytes are few enough")
    }
}

impl std::fmt::Display for EvmAccount {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}", names::ledger(self.ledger), self.address)
    }
}

impl serde::Serialize for EvmAccount {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{}/{:#x}", self.ledger, self.address))
    }
}
