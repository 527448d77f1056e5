//! The reasons why a sealer halts. Each needs its operator.

use std::path::PathBuf;

use tidewater_protocol::{Height, LedgerId, Rules};

use crate::AgentError;

/// Why a sealer has halted.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum SealerError {
    #[error(transparent)]
    Node(#[from] AgentError),
    #[error("ledger {0} is not an EVM chain, so it has no sealers")]
    NotEvm(LedgerId),
    #[error(
        "the chain has replaced its final block {0}, so the sealer halts. Connect it to a node that has \
         the earlier block. If no node has, the chain must join as a new ledger"
    )]
    Reorg(u64),
    #[error(
        "the chain no longer gives the header that this sealer signed at height {0}, so the sealer \
         halts. Connect it to a node that has the earlier blocks. If no node has, the chain must join as \
         a new ledger"
    )]
    SignedOtherHeader(Height),
    #[error(
        "the chain no longer gives a header that this ledger has had certified, so the sealer halts. \
         Connect it to a node that has the earlier blocks. If no node has, the chain must join as a new \
         ledger"
    )]
    CertifiedOtherHeader,
    #[error(
        "the logs up to the chain's block {block} disagree with the contracts ({problem}), so the sealer \
         halts. Connect it to another node"
    )]
    Diverged { block: u64, problem: String },
    #[error("the ledger has moved to rules {0}, which this release lacks: upgrade it")]
    UnsupportedRules(Rules),
    #[error("cannot use {}: {}. It is a cache, and may be removed", .0.display(), .1)]
    Store(PathBuf, String),
}

impl From<std::io::Error> for SealerError {
    fn from(error: std::io::Error) -> Self {
        Self::Node(error.into())
    }
}
