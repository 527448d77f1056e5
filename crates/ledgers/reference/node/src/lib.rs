//! A replica of the reference ledger: a BFT node that orders blocks first and executes them after.
//!
//! A transaction or a delivery is checked and waits in the `mempool`. A leader proposes it in a
//! block, which `consensus` decides. In `execution` each replica executes the block, syncs the
//! effects, and only then signs the header. A quorum of those signatures is the finality proof, with
//! which `rpc` publishes the block. A replica that starts or falls behind catches up in `sync`
//! before it votes.
//!
//! Start reading at `wiring`, which creates the tasks and gives each the parts that it needs.
//! Except for `rpc`, `metrics` and `process`, the code reaches sockets and clocks only through
//! traits, so the simulation runs it unchanged. Those traits are in [`hooks`].

mod clock;
mod config;
mod consensus;
pub mod copies;
mod error;
mod execution;
mod genesis;
pub mod hooks;
mod ledger;
mod ledger_time;
mod maintenance;
mod markers;
mod mempool;
mod metrics;
mod oldest_revision;
mod p2p;
mod process;
mod progress;
mod reason_counter;
mod recent_certificates;
mod relay_server;
mod replica;
mod router;
mod rpc;
mod runtime;
mod store_seal;
mod sync;
mod timing;
mod upgrade;
mod validator_reports;
mod view;
mod wiring;

pub use config::Config;
pub use error::FatalError;
pub use mempool::admission::AdmissionError;
pub use process::run;
pub use progress::{RestartRefusal, SealedBlock};
pub use replica::Replica;
pub use upgrade::{CheckedReplica, UpgradeError};
