//! Errors in reaching or using a chain.

use std::io;
use std::path::{Path, PathBuf};

use alloy::primitives::{Address, B256};

/// This crate's result type.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a chain could not be read or written. No message shows more of an RPC address than its host,
/// because the rest may be a secret.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error("no answer from the chain's node at {node}: {cause}")]
    Unreachable { node: String, cause: String },

    #[error("the chain's node refused {method}: {message}")]
    Refused { method: &'static str, message: String },

    #[error("the chain's node does not have {0}")]
    Missing(String),

    #[error("the contract reverted with {0}")]
    Reverted(String),

    #[error("transaction {0} was mined, and failed")]
    Failed(B256),

    #[error(
        "the chain did not take a transaction of account {account}, so an empty one has used nonce {nonce}"
    )]
    Cancelled { account: Address, nonce: u64 },

    #[error("another transaction of account {account} has used nonce {nonce}")]
    NonceTaken { account: Address, nonce: u64 },

    #[error(
        "the node at {node} is on chain {found}, and not on chain {expected}: check the RPC address and the chain id"
    )]
    WrongChain { node: String, found: u64, expected: u64 },

    #[error(
        "the chain lacks the BLS12-381 precompiles of EIP-2537, without which it cannot check a certificate: activate the Prague fork"
    )]
    NoBlsPrecompiles,

    #[error("account {0} cannot pay for its gas: send it some of the chain's own coin")]
    NoGas(Address),

    #[error("the ledger's contracts are not deployed yet: run `tidewater evm deploy`")]
    NotDeployed,

    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },

    #[error("{0}")]
    Invalid(String),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.into(), cause }
    }
}
