//! The processes that an EVM ledger's owners run beside their chain (docs/building/evm.md).
//!
//! - [`RpcChain`] gives the sealer of [`tidewater_agent::sealer`] its chain, through a node's JSON-RPC.
//! - The [`Courier`] delivers the other ledgers' messages to the contracts.
//! - [`Config`] is the file of a process that runs both.

mod actions;
mod config;
mod courier;
mod events;
mod finality;
mod rpc_chain;

pub use config::{ChainAccess, Config};
pub use courier::Courier;
pub use events::decode_event;
pub use rpc_chain::RpcChain;
