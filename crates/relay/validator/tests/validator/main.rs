//! The committee's promises, from its core up to real sockets.
#![allow(clippy::unwrap_used)]

mod agreement;
mod collector;
mod disk;
mod handovers;
mod journal;
mod ledger;
mod process;
mod proposal;
mod signer;
mod voting;
mod world;
