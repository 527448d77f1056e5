//! An EVM chain as a ledger (docs/building/evm.md).
//!
//! - [`ChainFile`] says where a ledger's chain and contracts are.
//! - [`Node`] reads the chain through one node's JSON-RPC, and [`Account`] gets transactions mined.
//! - [`abi`] has the contracts' bindings, and [`calls`] turns the relay's values into calls of them.
//! - [`deploy()`] puts the contracts on a chain, and [`Tokens`] reads their balances.
//! - [`Anvil`] runs a chain for trials.
//!
//! The sealers and the courier are in the crate `tidewater-evm-sealer`.

pub mod abi;
mod account;
mod anvil;
pub mod calls;
mod chain_file;
mod checksum;
mod deploy;
mod error;
mod key;
mod node;
mod tokens;
mod transaction;
mod transport;
mod upgrade;

pub use account::{Account, Ticket};
pub use alloy::primitives::{Address, B256, Bytes, Log, U256};
pub use alloy::sol_types::{SolCall, SolEvent, SolEventInterface};
pub use anvil::Anvil;
pub use chain_file::{ChainFile, Contracts, Finality};
pub use checksum::{WrongChecksum, verify_checksum};
pub use deploy::{DeployOptions, deploy};
pub use error::{Error, Result};
pub use key::{AccountKey, genesis_accounts};
pub use node::{Block, Node, Receipt};
pub use tokens::Tokens;
pub use transaction::{Fees, Signed, Transaction};
pub use upgrade::{Upgrade, UpgradeVotes};
