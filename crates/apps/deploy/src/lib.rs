//! Creates a network's keys and files, and supervises its processes.
//!
//! A [`Topology`] assigns nodes to hosts. [`init()`] turns it into a [`NetworkDir`]: the public
//! network file, a [`Faucet`], and a [`Host`] directory for each machine with only that machine's
//! secrets. A [`Supervisor`] starts and signals processes, and a [`HostRunner`] restarts those of
//! one host. Nothing here connects to another machine.

mod account_keys;
mod chain;
mod database;
mod error;
mod failure_domains;
mod faucet;
mod files;
mod host;
mod host_runner;
mod init;
mod joining_ledger;
mod layout;
mod log_file;
mod network_dir;
mod node_config;
mod node_keys;
mod ports;
mod process_tree;
mod supervisor;
mod temporary_process;
mod topology;

pub use error::{Error, Result};
pub use failure_domains::{TooFewCopies, check_failure_domains};
pub use faucet::Faucet;
pub use host::{Host, HostLock};
pub use host_runner::HostRunner;
pub use init::init;
pub use joining_ledger::JoiningLedger;
pub use layout::role;
pub use network_dir::NetworkDir;
pub use node_config::ReplicaSettings;
pub use node_keys::PublicKeys;
pub use ports::reserve_any as reserve_ports;
pub use process_tree::children;
pub use supervisor::{Exit, Launch, Supervisor};
pub use topology::{
    AssetPlan, DEFAULT_RULES, HostPlan, Kind, LOCAL, LedgerPlan, MAX_ACCOUNTS, Names, Placement,
    Shape, Topology,
};
