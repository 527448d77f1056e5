//! The agent's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_net::{Endpoint, Proxy, PublicAccess, versioned_toml};
use tidewater_protocol::LedgerId;

use crate::AgentError;

/// An agent's TOML file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The ledger that this agent signs for.
    pub ledger: LedgerId,
    /// The file with the ledger's secret key.
    pub key: PathBuf,
    /// The connector's Unix socket. It is absent if the connector runs in the agent's process.
    pub connector: Option<PathBuf>,
    /// The owner's word that the store may run without a synchronous second copy, so that a lost
    /// disk loses signed steps.
    #[serde(default)]
    pub single_copy: bool,
    /// The owner's word that the agent's journal is on another machine than the store, and so is its
    /// second copy. The store then needs no synchronous standby.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub journal_is_second_copy: bool,
    /// The listen address for nodes and listed clients.
    pub listen: SocketAddr,
    /// The address at which other nodes reach this one, once it has moved (docs/operating/moving.md).
    pub announce: Option<Endpoint>,
    /// The listener for unauthenticated clients.
    #[serde(default)]
    pub public: PublicAccess,
    /// The listen address for metrics and health checks.
    pub metrics: Option<SocketAddr>,
    /// The time between a busy ledger's checkpoints. The default is the network file's.
    pub checkpoint_ms: Option<NonZeroU64>,
    /// How long the ledger's address must be silent before a standby takes over. The default is 3 s.
    pub takeover_ms: Option<u64>,
    /// How long acknowledged messages and headers are kept before the owner may prune them. The
    /// default is ten minutes.
    pub retention_s: Option<u64>,
    /// How many bytes of the newest blocks and messages are never released, for other ledgers'
    /// restores. The default is [`tidewater_net::default_keep_bytes`] of the folder of `last_signed`.
    /// With `single_copy` it also bounds the journal.
    pub keep_bytes: Option<u64>,
    /// The retention of the Merkle trees, one week by default. A validator that is offline for longer
    /// may have to abstain on this ledger until the next epoch.
    pub proof_retention_s: Option<u64>,
    /// A file for the last header that this agent signed. It reveals a store that has lost or changed
    /// a header that no validator saw. The default is beside the key, as `.last-signed`.
    pub last_signed: Option<PathBuf>,
    /// The folder of the agent's journal, which brings an old backup of the store forward. The default
    /// is `last_signed` with `.journal` added.
    pub journal: Option<PathBuf>,
    /// The owner's command for a replay, without its `--server`, for the agent's messages.
    #[serde(skip)]
    pub replay_command: Option<String>,
    // Lets an audit tell the stages of a delivery apart. Its cost was not measured. It is off because
    // only a measurement reads the file. Turn it on to measure a network on several machines. See
    // journal/measurements/separate-machines.md.
    /// A file that gets a line for each block: its height, and twice the time of its commit.
    pub timings: Option<PathBuf>,
    // Lets a ledger start while more than f validators are down. The gain was not measured. It is
    // off because they are how a ledger learns that its data is old. Turn it on for one start, if
    // they are gone for good and the data is surely the newest. See journal/decisions/restores-and-clocks.md.
    /// Starts without waiting for silent validators. This is for a ledger whose committee is gone for
    /// good. It replaces neither the journal nor the operator's word, and overrides no later header.
    #[serde(default)]
    pub skip_validator_checks: bool,
    /// A proxy through which to reach other nodes.
    pub proxy: Option<Proxy>,
}

impl Config {
    /// Creates a configuration in which every optional setting has its default.
    pub fn new(network: PathBuf, ledger: LedgerId, key: PathBuf, listen: SocketAddr) -> Self {
        Self {
            network,
            ledger,
            key,
            connector: None,
            single_copy: false,
            journal_is_second_copy: false,
            listen,
            announce: None,
            public: PublicAccess::default(),
            metrics: None,
            checkpoint_ms: None,
            takeover_ms: None,
            retention_s: None,
            keep_bytes: None,
            proof_retention_s: None,
            last_signed: None,
            journal: None,
            replay_command: None,
            timings: None,
            skip_validator_checks: false,
            proxy: None,
        }
    }

    /// Whether the store itself must have a synchronous second copy.
    pub fn needs_standby(&self) -> bool {
        !self.single_copy && !self.journal_is_second_copy
    }

    /// Reads the file, whose paths are relative to its own directory.
    pub fn load(file: &Path) -> Result<Self, AgentError> {
        versioned_toml::load_config(file, Self::paths).map_err(AgentError::file(file))
    }

    /// Returns every path in the configuration, for a larger file that contains it.
    pub fn paths(&mut self) -> Vec<&mut PathBuf> {
        let optional =
            [&mut self.connector, &mut self.last_signed, &mut self.journal, &mut self.timings];
        [&mut self.network, &mut self.key]
            .into_iter()
            .chain(optional.into_iter().flatten())
            .collect()
    }
}

/// [`Config::last_signed`], or its default.
pub fn last_signed_file(config: &Config) -> PathBuf {
    config.last_signed.clone().unwrap_or_else(|| config.key.with_extension("last-signed"))
}
