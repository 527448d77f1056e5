//! A relayer's configuration file, and the errors that stop a relayer.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tidewater_net::{Dialer, NetworkError, Proxy, Shard, keyfile, versioned_toml};
use tidewater_protocol::{Genesis, LedgerId};

/// The configuration of one relayer. Only the network file is required.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The path of the network file.
    pub network: PathBuf,
    /// The directory for the evidence that the relayer finds. The ledgers hold that evidence too.
    #[serde(default = "Config::default_data")]
    pub data: PathBuf,
    /// The path of a key that authenticates this relayer to the nodes that list it. The key signs
    /// nothing else.
    pub identity_key: Option<PathBuf>,
    /// The address for metrics and health checks, if they are served.
    pub metrics: Option<SocketAddr>,
    /// A proxy for the relayer's outgoing connections.
    pub proxy: Option<Proxy>,
    // Divides the work: with 24 ledgers, twelve such relayers had a p99 of 217 ms, where three that
    // carried everything had 1,552. It is off because each source then needs an honest relayer of
    // its own. Turn it on when a relayer fills its link. See journal/measurements/separate-machines.md.
    /// The ledgers whose messages the relayer delivers and whose certificates it monitors. The
    /// default is all of them.
    pub sources: Option<BTreeSet<u16>>,
    /// The relayer's share of the destinations. The default is all of them, and `init` divides them in
    /// a large network.
    pub shard: Option<Shard>,
}

impl Config {
    /// The default configuration for the network file at `network`. Its data directory is inside
    /// the current one.
    pub fn new(network: PathBuf) -> Self {
        Self {
            network,
            data: Self::default_data(),
            identity_key: None,
            metrics: None,
            proxy: None,
            sources: None,
            shard: None,
        }
    }

    /// Reads the file at `path`. Paths in the file are relative to it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        versioned_toml::load_config(path, |it: &mut Self| {
            [&mut it.network, &mut it.data].into_iter().chain(&mut it.identity_key).collect()
        })
        .map_err(Error::file(path))
    }

    /// A dialer that authenticates with the identity key, or an anonymous one if there is no key.
    pub fn dialer(&self) -> Result<Dialer, Error> {
        let key = self.identity_key.as_deref().map(keyfile::read_signing_key).transpose()?;
        Ok(key.as_ref().map(Dialer::new).unwrap_or_default().through(self.proxy.clone()))
    }

    /// The sources that the relayer serves, in order. `sources` may name a ledger that has yet to
    /// join.
    pub(crate) fn served(&self, genesis: &Genesis) -> Vec<LedgerId> {
        let is_named = |id: &LedgerId| self.sources.as_ref().is_none_or(|it| it.contains(&id.0));
        genesis.ledger_ids().filter(is_named).collect()
    }

    fn default_data() -> PathBuf {
        "relayer-data".into()
    }
}

/// Why a relayer did not start, or stopped. No other node can cause any of these.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The network file is unusable.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// The identity key is unusable.
    #[error(transparent)]
    Key(#[from] keyfile::KeyError),
    /// A file could not be read, written or synced.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    /// The metrics could not be served.
    #[error("cannot serve metrics: {0}")]
    Metrics(io::Error),
    /// One of the relayer's tasks ended.
    #[error("a task of the relayer ended unexpectedly")]
    Ended,
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File(path.into(), error)
    }
}
