//! The sealers of an EVM chain, on anvil: their faults, their actions, and the contracts against the host.
#![allow(clippy::unwrap_used)]

mod actions;
mod closing;
mod differential;
#[path = "../driver/mod.rs"]
mod driver;
mod faults;
mod faulty_node;
mod forgery;
mod network;
mod plain_ledger;
mod replaced_asset;
mod restored_peer;
mod revisions;
