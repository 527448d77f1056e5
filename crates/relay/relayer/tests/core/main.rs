//! The relayer's core, against ledgers that are played in memory on a clock of their own.
#![allow(clippy::unwrap_used)]

mod courier;
mod monitor;
mod stage;
