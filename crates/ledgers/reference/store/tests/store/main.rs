//! The store's promises, each held against a chain that real books executed.

#![allow(clippy::unwrap_used)]

mod archive;
mod audit;
mod chain;
mod corruption;
mod crashes;
mod peers;
mod persistence;
mod reading;
mod retention;
mod state_sync;
