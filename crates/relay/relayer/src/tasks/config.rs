//! A relayer's TOML file, and what can stop a relayer.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tidewater_net::{Dialer, NetworkError, Proxy, keyfile, versioned_toml};
use tidewater_protocol::{Genesis, LedgerId};

/// How to run one relayer. Only the network's description is needed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's public description.
    pub network: PathBuf,
    /// The folder for the evidence that it finds. The ledgers hold that evidence too.
    #[serde(default = "Config::default_data")]
    pub data: PathBuf,
    /// A key by which nodes that list it can tell this relayer from the public. It signs nothing else.
    pub identity_key: Option<PathBuf>,
    /// Where it serves metrics and health checks, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// A proxy for its connections.
    pub proxy: Option<Proxy>,
    /// The ledgers whose messages it carries and whose certificates it watches. By default, all.
    pub sources: Option<BTreeSet<u16>>,
}

impl Config {
    /// A relayer for the network that is described at `network`, with its folder in the current one.
    pub fn new(network: PathBuf) -> Self {
        Self {
            network,
            data: Self::default_data(),
            identity_key: None,
            metrics: None,
            proxy: None,
            sources: None,
        }
    }

    /// Reads the file at `path`, in which paths are relative to the file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        versioned_toml::load_config(path, |it: &mut Self| {
            [&mut it.network, &mut it.data].into_iter().chain(&mut it.identity_key).collect()
        })
        .map_err(Error::file(path))
    }

    /// Dials under the identity key if there is one, and otherwise anonymously.
    pub fn dialer(&self) -> Result<Dialer, Error> {
        let key = self.identity_key.as_deref().map(keyfile::read_signing_key).transpose()?;
        Ok(key.as_ref().map(Dialer::new).unwrap_or_default().through(self.proxy.clone()))
    }

    /// The sources that it serves, in order.
    pub(super) fn served(&self, genesis: &Genesis) -> Result<Vec<LedgerId>, Error> {
        let Some(named) = &self.sources else { return Ok(genesis.ledger_ids().collect()) };
        let ledgers = genesis.ledgers.len();
        match named.last() {
            Some(&last) if usize::from(last) < ledgers => {
                Ok(named.iter().copied().map(LedgerId).collect())
            }
            _ => Err(Error::Sources(ledgers)),
        }
    }

    fn default_data() -> PathBuf {
        "relayer-data".into()
    }
}

/// Why a relayer did not start, or stopped. Nothing that another node does is among the reasons.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The network's description is unusable.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// `sources` is empty, or names a ledger that a network of so many does not have.
    #[error("`sources` must name one or more ledgers, each below {0}")]
    Sources(usize),
    /// The identity key is unusable.
    #[error(transparent)]
    Key(#[from] keyfile::KeyError),
    /// A file could not be read, written or synced.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    /// The metrics could not be served.
    #[error("cannot serve metrics: {0}")]
    Metrics(io::Error),
    /// One of its own tasks ended.
    #[error("a part of the relayer ended unexpectedly")]
    Ended,
}

impl Error {
    pub(super) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File(path.into(), error)
    }
}
