//! Tests of the store's guarantees, against a chain that the real state machine executed.

#![allow(clippy::unwrap_used)]

mod acknowledged;
mod archive;
mod audit;
mod chain;
mod corruption;
mod crashes;
mod keep_bytes;
mod leases;
mod lost_files;
mod mirrored;
mod peers;
mod persistence;
mod pinned;
mod reading;
mod retention;
mod sources;
mod state_sync;
