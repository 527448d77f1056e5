//! The adapter for commonware's Simplex BFT engine, which orders block digests.
//!
//! While at most f replicas are Byzantine, all honest replicas decide the same chain of digests.
//! The engine must be started only when the replica may vote (see [`crate::sync::rejoin`]). It
//! never sees a block: [`crate::consensus::driver`] builds, fetches and stores those.

mod application;
mod channels;
mod clock;
mod engine;
mod leaders;
mod scheme;
mod signing_scheme;
mod violations;
mod vote_filter;
mod wal;

pub use application::{ActivityReporter, Application, Request};
pub use channels::InboundQueues;
pub use clock::EngineClock;
pub use engine::{Engine, Start};
pub use scheme::Scheme;
pub use signing_scheme::{Decision, SigningScheme, UNSYNCED_VIEWS, VoteKind, claimed_view};
pub use vote_filter::{IntactPeers, VoteFilter};
pub use wal::ConsensusWal;
