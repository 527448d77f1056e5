//! Plays a scenario on several hosts, in three steps that their operator runs: [`prepare`] once,
//! [`play`] on each host, and [`judge`] where the hosts' results have been gathered.
//!
//! The hosts share only the network's directory and a starting time. Each draws the same episodes from
//! the seed, and plays those of its own nodes. The hosts without nodes play the load, in equal shares.

mod judge;
mod plan;
mod play;
mod results;

pub use judge::judge;
pub use plan::{Plan, prepare};
pub use play::play;
