//! Reads an account from text, for the commands, the gateway's routes and webhooks. The Python client and
//! the explorer pass their text on unread, so all accept the forms in docs/building/statements.md.

use tidewater_evm::{WrongChecksum, verify_checksum};
use tidewater_net::Network;
use tidewater_protocol::{AccountAddress, LedgerId, LedgerKind, TextError};

/// Why a text names no account.
#[derive(Debug, thiserror::Error)]
pub enum AccountError {
    /// It names no ledger, or is too long.
    #[error(transparent)]
    Text(#[from] TextError),
    /// It is a chain's address with a mistake.
    #[error(transparent)]
    Checksum(#[from] WrongChecksum),
    /// It has no address.
    #[error("the account is empty")]
    Empty,
    /// It begins with another ledger than the one that is asked.
    #[error(
        "{text:?} is an account of another ledger than {ledger}. If all of it is the address, write \
         {ledger}/ before it"
    )]
    OtherLedger {
        /// What was given.
        text: String,
        /// The ledger that is asked.
        ledger: String,
    },
    /// It begins with the number of a ledger whose addresses may have slashes themselves.
    #[error(
        "{text:?} may be an address, or the ledger's number and an address: write {ledger}/ADDRESS"
    )]
    Ambiguous {
        /// What was given.
        text: String,
        /// The ledger that is asked.
        ledger: String,
    },
    /// It begins with no known ledger, and is none of the names that its ledger has.
    #[error("{0:?} begins with no ledger of this network, and no account has that name")]
    NoLedger(String),
    /// It is padded, on a ledger where that may be another account.
    #[error("the address {0:?} begins or ends with a space: remove that, or write 0x{hex} for these very bytes", hex = hex::encode(.0))]
    Padded(String),
    /// It has not the form of a chain's address.
    #[error(
        "{0:?} is not the address of an account on an EVM chain, which is 0x and 40 hexadecimal digits"
    )]
    NotOfChain(String),
}

/// Reads `LEDGER/ADDRESS`. The account need not exist.
pub fn read_account(
    network: &Network,
    text: &str,
) -> Result<(LedgerId, AccountAddress), AccountError> {
    const FORM: &str = "an account is written LEDGER/ADDRESS, like london/17";
    let parts = text.split_once('/').filter(|(_, address)| !address.is_empty());
    let (ledger, address) = parts.ok_or(TextError::Form(FORM))?;
    let ledger = network.register().parse_ledger(ledger.trim())?;
    Ok((ledger, read_address(network, ledger, address)?))
}

/// Reads an account of `ledger`, which is written `ADDRESS` or `LEDGER/ADDRESS`.
pub fn read_account_on(
    network: &Network,
    ledger: LedgerId,
    text: &str,
) -> Result<AccountAddress, AccountError> {
    let register = network.register();
    let prefixed = text.split_once('/').filter(|_| listed(network, ledger, text).is_none());
    let Some((prefix, address)) = prefixed else { return read_address(network, ledger, text) };
    let prefix = prefix.trim();
    // A bank's own account numbers can look like 1/2027.
    let may_be_address =
        kind_of(network, ledger) == LedgerKind::Connector && prefix.parse::<u16>().is_ok();
    let lists_all_names = register.is_reference(ledger) && !network.has_joined(ledger);
    let (given, name) = (text.into(), register.ledger_name(ledger));
    match (register.find_ledger(prefix).map(|it| it == ledger), may_be_address) {
        (Some(true), false) => read_address(network, ledger, address),
        (Some(true), true) => Err(AccountError::Ambiguous { text: given, ledger: name }),
        (Some(false), false) => Err(AccountError::OtherLedger { text: given, ledger: name }),
        (None, _) if lists_all_names => {
            listed(network, ledger, text.trim()).ok_or(AccountError::NoLedger(given))
        }
        (Some(false), true) | (None, _) => read_address(network, ledger, text),
    }
}

fn read_address(
    network: &Network,
    ledger: LedgerId,
    text: &str,
) -> Result<AccountAddress, AccountError> {
    let trimmed = text.trim();
    // An IBAN is often written in groups, or in lower case.
    let compact = String::from_iter(text.split_whitespace()).to_uppercase();
    if let Some(name) = [text, trimmed, &compact].iter().find_map(|it| listed(network, ledger, it))
    {
        return Ok(name);
    }
    let address: AccountAddress = trimmed.parse().map_err(TextError::Address)?;
    match kind_of(network, ledger) {
        _ if address.is_empty() => Err(AccountError::Empty),
        LedgerKind::Evm
            if trimmed.starts_with("0x") && trimmed.len() == 42 && address.len() == 20 =>
        {
            Ok(verify_checksum(trimmed).map(|()| address)?)
        }
        LedgerKind::Evm => Err(AccountError::NotOfChain(text.into())),
        LedgerKind::Connector if trimmed != text => Err(AccountError::Padded(text.into())),
        _ => Ok(address),
    }
}

/// The address `text`, if the network file lists it as the name of an account of `ledger`.
fn listed(network: &Network, ledger: LedgerId, text: &str) -> Option<AccountAddress> {
    let names = &network.ledger(ledger)?.addresses;
    text.parse().ok().filter(|it| names.contains_key(it))
}

fn kind_of(network: &Network, ledger: LedgerId) -> LedgerKind {
    network.ledger(ledger).map_or(LedgerKind::Connector, |it| it.kind)
}
