//! The [`Runtime`] trait: all that a replica needs from the operating system, apart from I/O.

use std::time::UNIX_EPOCH;

use commonware_runtime::{Clock, Metrics, Spawner};
use rand_core::CryptoRng;

/// Tasks, time and randomness, from the operating system or from a simulation.
pub trait Runtime: Clock + CryptoRng + Metrics + Spawner {}

impl<R: Clock + CryptoRng + Metrics + Spawner> Runtime for R {}

/// The time on `clock`, in Unix microseconds.
pub fn unix_us(clock: &impl Clock) -> u64 {
    let since = clock.current().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(since.as_micros()).unwrap_or(u64::MAX)
}
