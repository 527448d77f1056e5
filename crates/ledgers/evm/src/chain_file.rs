//! The chain file, `evm-N.toml`: where ledger N's chain and contracts are.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alloy::primitives::Address;
use serde::{Deserialize, Serialize};
use tidewater_host::MAX_FUEL;
use tidewater_net::{durable_file, versioned_toml};
use tidewater_protocol::LedgerId;

use crate::calls::{CERTIFICATE_GAS, ENVELOPE_BYTES, GAS_PER_BYTE};
use crate::error::{Error, Result};

/// The newest block of a chain that can never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Finality {
    /// The block that the node calls `finalized`.
    #[default]
    Finalized,
    /// The newest block, on a chain whose consensus has no forks, such as QBFT.
    Latest,
}

/// Where a ledger's contracts are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contracts {
    /// The gateway's proxy, which knows the other contracts.
    pub gateway: Address,
    /// The block in which the gateway started.
    pub first_block: u64,
}

/// The contents of a chain file. Sealers must agree on `chain_id` and `contracts`, and each operator
/// may edit the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainFile {
    /// The HTTP or HTTPS address of a node that its reader trusts.
    pub rpc: String,
    /// The chain's id (EIP-155).
    pub chain_id: u64,
    /// Which blocks are final.
    #[serde(default)]
    pub finality: Finality,
    /// The time between two requests for the newest block.
    #[serde(default = "default_poll_ms")]
    pub poll_ms: NonZeroU64,
    /// The most gas that the chain allows a transaction, if its blocks hold more.
    #[serde(default = "default_transaction_gas")]
    pub max_transaction_gas: u64,
    /// The largest transaction that the node takes.
    #[serde(default = "default_transaction_bytes")]
    pub max_transaction_bytes: usize,
    /// The contracts, once they are deployed.
    pub contracts: Option<Contracts>,
}

fn default_poll_ms() -> NonZeroU64 {
    const { NonZeroU64::new(50).unwrap() }
}

/// The limit of EIP-7825.
fn default_transaction_gas() -> u64 {
    1 << 24
}

/// The limit of geth's pool.
fn default_transaction_bytes() -> usize {
    128 << 10
}

impl ChainFile {
    /// The file of a chain that has no contracts yet, with the default settings.
    pub fn new(rpc: String, chain_id: u64) -> Self {
        Self {
            rpc,
            chain_id,
            finality: Finality::default(),
            poll_ms: default_poll_ms(),
            max_transaction_gas: default_transaction_gas(),
            max_transaction_bytes: default_transaction_bytes(),
            contracts: None,
        }
    }

    /// The path of the file of `ledger`, in the folder that has the network file.
    pub fn path(folder: &Path, ledger: LedgerId) -> PathBuf {
        folder.join(format!("evm-{ledger}.toml"))
    }

    /// Reads a file.
    pub fn load(path: &Path) -> Result<Self> {
        versioned_toml::load(path).map_err(Error::file(path))
    }

    /// Writes the file for its owner alone, because an RPC address may hold a password.
    pub fn save(&self, path: &Path) -> Result<()> {
        let text = versioned_toml::to_string(self).map_err(|it| Error::Invalid(it.to_string()))?;
        durable_file::create_private(path, text.as_bytes()).map_err(Error::file(path))
    }

    /// The time between two requests for the newest block.
    pub fn poll_interval(&self) -> Duration {
        Duration::from_millis(self.poll_ms.get())
    }

    /// The longest payload that one transaction can surely deliver, with the most fuel.
    pub fn max_payload(&self) -> usize {
        let gas =
            self.max_transaction_gas.saturating_sub(CERTIFICATE_GAS + 2 * u64::from(MAX_FUEL));
        self.max_transaction_bytes.saturating_sub(ENVELOPE_BYTES).min((gas / GAS_PER_BYTE) as usize)
    }

    /// The contracts, which must have been deployed.
    pub fn deployed(&self) -> Result<Contracts> {
        self.contracts.ok_or(Error::NotDeployed)
    }
}
