//! EVM ledgers on anvil, as their users and operators meet them.
#![allow(clippy::unwrap_used)]

mod accounts;
mod audit;
#[path = "../driver/mod.rs"]
mod driver;
mod heavy;
mod local;
mod own_chain;
mod proxy;
mod requests;
mod strict_node;
mod test_chain;
mod tour;
