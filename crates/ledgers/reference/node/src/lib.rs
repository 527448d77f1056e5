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
//! traits, so the simulation runs it unchanged.

mod clock;
mod consensus;
mod error;
mod execution;
mod ledger;
mod ledger_time;
mod maintenance;
mod mempool;
mod metrics;
mod p2p;
mod process;
mod progress;
mod reason_counter;
mod relay_server;
mod replica;
mod router;
mod rpc;
mod runtime;
mod sync;
mod timing;
mod validators;
mod view;
mod wiring;

pub use consensus::simplex::{ConsensusWal, SigningScheme};
pub use error::FatalError;
pub use execution::committer::Timings;
pub use mempool::admission::AdmissionError;
pub use mempool::block_limits::fits;
pub use p2p::message::{self, Channel};
pub use p2p::peers::Links;
pub use process::{Config, IoHooks, run, run_with};
pub use progress::{RestartRefusal, Sealed};
pub use replica::Replica;
pub use rpc::{Api, service};
pub use runtime::Runtime;
pub use view::leader_of;
pub use wiring::Setup;
