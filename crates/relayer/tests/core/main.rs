//! The relayer's core, against ledgers that are played in memory on a clock of their own.

mod courier;
mod stage;
mod watch;
