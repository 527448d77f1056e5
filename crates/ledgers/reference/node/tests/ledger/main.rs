//! Fault tests of one ledger of four replicas, on a deterministic runtime. A test that hangs fails.

#![allow(clippy::unwrap_used, reason = "a test may panic anywhere")]

mod bad_leader;
mod byzantine;
mod catch_up;
mod checkpoints;
mod cluster;
mod deliveries;
mod faults;
mod leaders;
mod lost_votes;
mod operators_word;
mod validators;
mod vouching;
