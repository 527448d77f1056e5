//! The BFT engine, commonware's `simplex`, which puts the digests of blocks in order.
//!
//! Promises that all honest replicas are told of one chain of final digests, while at most f lie.
//! Assumes that it is started only when the replica may vote (see [`crate::sync::rejoin`]).
//! Never sees a block: making, fetching and keeping those is [`crate::consensus::driver`]'s work.

mod application;
mod channels;
mod clock;
mod engine;
mod leaders;
mod signing_scheme;
mod wal;

pub use application::{Application, Reports, Request};
pub use channels::Inlets;
pub use clock::EngineClock;
pub use engine::{Engine, Start};
pub use signing_scheme::{Cast, Decision, SigningScheme, UNSYNCED_VIEWS, claimed_view};
pub use wal::ConsensusWal;
