//! Makes a network's keys and files, and supervises its processes.
//!
//! A [`Topology`] says which nodes run on which hosts. [`init()`] turns it into a [`NetworkDir`]: the public
//! description, a [`Faucet`], and a [`Host`] folder for each machine with only that machine's secrets.
//! A [`Supervisor`] runs processes, and a [`HostRunner`] keeps one host's running.
//! Nothing here reaches another machine.

mod error;
mod faucet;
mod files;
mod host;
mod host_runner;
mod init;
mod network_dir;
mod node_config;
mod node_keys;
mod ports;
mod supervisor;
mod topology;

pub use error::{Error, Result};
pub use faucet::Faucet;
pub use host::{Host, HostLock, role};
pub use host_runner::HostRunner;
pub use init::init;
pub use network_dir::NetworkDir;
pub use node_keys::PublicKeys;
pub use supervisor::{Exit, Launch, Supervisor};
pub use topology::{HostPlan, LedgerPlan, Names, Placement, Shape, Topology};
