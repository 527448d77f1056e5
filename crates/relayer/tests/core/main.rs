//! The relayer's core, against ledgers that are played in memory on a clock of their own.
#![cfg(test)]

mod courier;
mod stage;
mod watch;
