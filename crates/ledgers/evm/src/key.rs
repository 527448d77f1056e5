//! The keys and addresses of accounts on a chain.

use std::fs;
use std::path::Path;

use alloy::primitives::{Address, B256};
use alloy::signers::local::PrivateKeySigner;
use tidewater_net::{Network, durable_file};
use tidewater_protocol::LedgerId;

use crate::error::{Error, Result};

/// An account's secp256k1 key. Its file holds 64 hexadecimal digits, as Ethereum's tools write them.
#[derive(Clone)]
pub struct AccountKey(pub(crate) PrivateKeySigner);

impl AccountKey {
    /// A new key.
    pub fn random() -> Self {
        Self(PrivateKeySigner::random())
    }

    /// The key whose scalar is `seed`, which must be uniformly random.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signer = PrivateKeySigner::from_bytes(&seed.into());
        Self(signer.expect("only one seed in 2^128 is not a scalar"))
    }

    /// Reads a key file.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).map_err(Error::file(path))?;
        text.trim_start_matches('\u{feff}').trim().parse().map(Self).map_err(|_| {
            let path = path.display();
            Error::Invalid(format!("{path} is not an EVM account's key of 64 hexadecimal digits"))
        })
    }

    /// Reads a key file, and first writes a new key there if it does not exist.
    pub fn read_or_create(path: &Path) -> Result<Self> {
        if !path.exists() {
            let text = format!("{}\n", Self::random().0.to_bytes());
            durable_file::create_new_private(path, text.as_bytes()).map_err(Error::file(path))?;
        }
        Self::read(path)
    }

    /// The account's address.
    pub fn address(&self) -> Address {
        self.0.address()
    }
}

/// The accounts that `ledger` opens with, by number, from its file of keys beside `network_file`.
/// That holds each address as the last 20 of 32 bytes.
pub fn genesis_accounts(
    network: &Network,
    network_file: &Path,
    ledger: LedgerId,
) -> Result<Vec<Address>> {
    let has_file = Network::keys_path(network_file, ledger).exists();
    if network.ledger(ledger).is_none_or(|it| it.accounts == 0 && !has_file) {
        return Ok(Vec::new());
    }
    let keys = network.read_keys(network_file, ledger);
    let keys = keys.map_err(|error| Error::Invalid(error.to_string()))?;
    Ok(keys.as_chunks::<32>().0.iter().map(|word| Address::from_word(B256::from(word))).collect())
}
