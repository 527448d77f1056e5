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

mod api;
mod candidate;
mod certificates;
mod clock;
mod commit;
mod diagnostics;
mod door;
mod download;
mod endings;
mod engine;
mod execute;
mod failure;
mod follow;
pub mod frame;
mod host;
mod join;
mod metrics;
mod node;
mod order;
mod outline;
mod pacemaker;
mod peers;
mod pool;
mod process;
mod relay;
mod replica;
mod restore_check;
mod router;
mod seal;
mod share;
mod timing;
mod toll;
mod validators;
mod waste;
mod witness;
mod workers;

use std::time::UNIX_EPOCH;

use commonware_runtime::{Clock, Metrics, Spawner};
use rand_core::CryptoRng;

pub use api::{Api, service};
pub use diagnostics::Hold;
pub use door::Declined;
pub use engine::{Channel, Journal, Seats, leader_of};
pub use failure::Failure;
pub use peers::Links;
pub use pool::limit::fits;
pub use process::{Config, Front, run, run_with};
pub use relay::{Standing, SubmitResult};
pub use replica::{Replica, Sealed, Setup, Timings};
pub use validators::Validators;

/// Tasks, time and randomness: the operating system's, or a simulation's.
pub trait Runtime: Clock + CryptoRng + Metrics + Spawner {}

impl<R: Clock + CryptoRng + Metrics + Spawner> Runtime for R {}

fn unix_us(clock: &impl Clock) -> u64 {
    let since = clock.current().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(since.as_micros()).unwrap_or(u64::MAX)
}
