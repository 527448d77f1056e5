//! A sealer: it replays an EVM chain's final blocks into a host, and signs their headers
//! (docs/concepts/evm.md).
//!
//! The chain is the sealers' consensus. Their state is a function of its logs alone, so their stores
//! are caches, and they ask each other only for signatures. The outbox, the history, the retention and
//! the services are the agent's.
//!
//! - `chain` and `action` are the interface to the chain and its contracts.
//! - `log_reader` reads final blocks, and releases each once no event of it can be missing.
//! - `replay` is the state machine, and `proposals` derives the actions that its `agenda` calls for.
//! - `follower` executes, stores and checks each block, and `sealing` gathers its signatures.
//! - `poster` sends notes, handovers and votes to the chain.

mod action;
mod agenda;
mod chain;
mod contract_state;
mod era_ends;
mod error;
mod follower;
mod log_reader;
mod poster;
mod process;
mod proposals;
mod replay;
mod review;
mod sealing;
pub(crate) mod store;
#[cfg(test)]
mod tests;

pub use action::{Action, ActionCall, LaneEpoch, LaneTerms, Listing};
pub use chain::{
    BlockId, Call, Chain, ChainBlock, ChainError, Deployment, LaneView, Recorded, Votes,
};
pub use error::SealerError;
pub use log_reader::ReadError;
pub use process::run;
pub use review::Review;
