//! The test harness for a network of real processes. It plays a [`scenario`]'s [`load`] and
//! [`faults`], with [attackers](tidewater_byzantine) in place of some nodes, and compares the
//! clients' [`record`] with the ledgers in an [`audit`]. [`bench`](mod@bench) does all of that, and
//! reports the [`stats`]. Nothing that ships imports this crate.

pub mod audit;
pub mod bench;
pub mod chain;
pub mod commands;
pub mod database;
pub mod faults;
pub mod load;
pub mod record;
pub mod scenario;
pub mod seed;
pub mod stats;
