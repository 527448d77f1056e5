//! One replica of a stand-in ledger. It orders first and executes after.
//!
//! A transaction (`door`) or a delivery (`relay`) is checked, and waits in the `pool`. A leader puts it in a
//! block (`order`), and the `engine` makes the block final. Each replica then executes it and puts the
//! effects on disk (`execute`), and only then signs the header. A quorum of those signatures is the
//! finality proof (`seal`), with which the `api` shows the block to the world.
//!
//! A replica that starts, or falls behind, catches up (`follow`) before it votes (`join`).
//! A ledger that starts as a whole first asks the `validators` whether it has lost blocks, and for the time.
//!
//! All of it but `api` and `process` knows sockets and clocks only through [`Runtime`], [`Links`] and
//! [`Validators`], so a simulation runs the same code.

mod certificates;
mod consensus;
mod endings;
mod error;
mod execution;
mod ledger_time;
mod mempool;
mod metrics;
mod node;
mod p2p;
mod process;
mod relay;
mod replica;
mod restore_check;
mod rpc;
mod sync;
mod timing;
mod tokio_runtime;
mod validators;
mod witness;
mod workers;

use std::time::UNIX_EPOCH;

use commonware_runtime::{Clock, Metrics, Spawner};
use rand_core::CryptoRng;

pub use consensus::simplex::{Channel, ConsensusWal, SigningScheme, leader_of};
pub use error::FatalError;
pub use mempool::admission::AdmissionError;
pub use mempool::block_limits::fits;
pub use p2p::message;
pub use p2p::peers::Links;
pub use process::{Config, IoHooks, run, run_with};
pub use relay::{Standing, SubmitResult};
pub use replica::{Replica, Sealed, Setup, Timings};
pub use rpc::diagnostics::RestartRefusal;
pub use rpc::{Api, service};
pub use validators::Validators;

/// Tasks, time and randomness: the operating system's, or a simulation's.
pub trait Runtime: Clock + CryptoRng + Metrics + Spawner {}

impl<R: Clock + CryptoRng + Metrics + Spawner> Runtime for R {}

fn unix_us(clock: &impl Clock) -> u64 {
    let since = clock.current().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(since.as_micros()).unwrap_or(u64::MAX)
}
