//! Tries a real network: plays a [`scenario`]'s [`load`] and [`faults`] against its processes, with an
//! [attacker](tidewater_byzantine) in the place of some, and holds the clients' [`record`] against the ledgers in an [`audit`].
//! [`bench`](mod@bench) does all of that, and reports the [`stats`]. No role imports this crate.

pub mod audit;
pub mod bench;
pub mod commands;
pub mod faults;
pub mod load;
pub mod record;
pub mod scenario;
pub mod seed;
pub mod stats;
