//! Tests of the relayer's state machines, against in-memory ledgers and a simulated clock.
#![allow(clippy::unwrap_used)]

mod many_lanes;
mod monitor;
mod scheduler;
mod simulated_lane;
