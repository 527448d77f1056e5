//! Makes a network's keys and files, and supervises its processes.
//!
//! A [`Topology`] says which nodes run on which hosts. [`init()`] turns it into a [`NetworkDir`]: the public
//! description, a [`Faucet`], and a [`Host`] folder for each machine with only that machine's secrets.
//! A [`Supervisor`] runs processes, and a [`Keeper`] keeps one host's running.
//! Nothing here reaches another machine.

mod config;
mod error;
mod faucet;
mod files;
mod host;
mod init;
mod keeper;
mod node_keys;
mod ports;
mod site;
mod supervisor;
mod topology;

pub use error::{Error, Result};
pub use faucet::Faucet;
pub use host::{Host, Occupancy, role};
pub use init::init;
pub use keeper::Keeper;
pub use node_keys::PublicKeys;
pub use site::NetworkDir;
pub use supervisor::{Death, Launch, Supervisor};
pub use topology::{HostPlan, LedgerPlan, Names, Placement, Shape, Topology};
