//! Plays a scenario on several hosts, in steps that their operator runs: [`prepare`] once,
//! [`play`] and then [`survey()`] on each host, and [`judge`] where the hosts' results have been gathered.
//!
//! The hosts share only the network's directory and a starting time. Each draws the same episodes from
//! the seed, and plays those of its own nodes. The hosts that run nothing else play the load, in equal shares.

mod judge;
mod placement;
mod plan;
mod play;
mod results;
mod survey;

pub use judge::judge;
pub use plan::{Plan, prepare};
pub use play::play;
pub use survey::survey;
