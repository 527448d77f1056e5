//! The faucet: the keys of a network's genesis accounts and governors, all derived from one secret
//! seed.
//!
//! Whoever holds the seed owns every account, so it belongs with the load generator and on no
//! node's host. A production network does not use it: its ledgers' operators supply public keys
//! instead.

use std::path::Path;

use rayon::prelude::*;
use tidewater_evm::AccountKey;
use tidewater_net::keyfile;
use tidewater_protocol::{Digest, LedgerId, SigningKey};

use crate::error::Result;
use crate::files;
use crate::topology::Kind;

const SEED_FILE: &str = "seed.key";

/// The faucet's secret seed. It has no `Debug`, so that it cannot be logged.
#[derive(Clone)]
pub struct Faucet {
    seed: [u8; 32],
}

impl Faucet {
    /// The number of governors that the faucet creates for each ledger.
    pub const GOVERNORS: u16 = 3;

    pub(crate) fn create(folder: &Path) -> Result<Self> {
        let seed = rand::random();
        files::private_folder(folder)?;
        keyfile::write_signing_key(&folder.join(SEED_FILE), &SigningKey::from_seed(seed))?;
        Ok(Self { seed })
    }

    pub(crate) fn open(folder: &Path) -> Result<Self> {
        Ok(Self { seed: keyfile::read_signing_key(&folder.join(SEED_FILE))?.seed() })
    }

    /// A genesis account's key.
    pub fn key(&self, ledger: LedgerId, account: u64) -> SigningKey {
        SigningKey::from_seed(self.seed(ledger, account))
    }

    /// The key of an EVM ledger's genesis account.
    pub fn evm_key(&self, ledger: LedgerId, account: u64) -> AccountKey {
        AccountKey::from_seed(self.seed(ledger, account))
    }

    /// The seed of a genesis account's key.
    pub fn seed(&self, ledger: LedgerId, account: u64) -> [u8; 32] {
        self.derive("tidewater/faucet/account", ledger, account)
    }

    /// The key of one of a ledger's governors.
    pub fn governor(&self, ledger: LedgerId, index: u16) -> SigningKey {
        SigningKey::from_seed(self.derive("tidewater/faucet/governor", ledger, index.into()))
    }

    /// The identity key with which the faucet's holder connects to nodes. `init` lists it as a
    /// client key.
    pub fn client(&self) -> SigningKey {
        SigningKey::from_seed(self.derive("tidewater/faucet/client", LedgerId(0), 0))
    }

    /// The concatenated public keys of a ledger's first `count` accounts, derived in parallel.
    /// Those of an EVM ledger are addresses, padded with leading zeros.
    pub fn public_keys(&self, kind: Kind, ledger: LedgerId, count: u64) -> Vec<u8> {
        let public = |account| match kind {
            Kind::Evm => self.evm_key(ledger, account as u64).address().into_word().0,
            _ => self.key(ledger, account as u64).verifying_key().0,
        };
        (0..count as usize).into_par_iter().map(public).collect::<Vec<_>>().into_flattened()
    }

    fn derive(&self, purpose: &str, ledger: LedgerId, number: u64) -> [u8; 32] {
        let input = [&self.seed[..], &ledger.0.to_be_bytes(), &number.to_be_bytes()].concat();
        Digest::tagged(purpose, &input).0
    }
}
