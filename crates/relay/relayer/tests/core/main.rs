//! The relayer's core, against ledgers that are played in memory on a clock of their own.
#![allow(clippy::unwrap_used)]

mod monitor;
mod scheduler;
mod simulated_lane;
