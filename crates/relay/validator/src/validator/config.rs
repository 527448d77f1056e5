//! A validator's TOML file. It names no seat: a validator finds its own by its vote key.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tidewater_net::{Dialer, Proxy, PublicAccess, keyfile, versioned_toml};

use super::Error;

/// How to run one validator.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's public description.
    pub network: PathBuf,
    /// The key that signs votes. The validator erases this file when it retires.
    pub vote_key: PathBuf,
    /// The key by which others recognise its connections.
    pub identity_key: PathBuf,
    /// The folder for its write-ahead log.
    pub data: PathBuf,
    /// Where it serves votes to nodes and listed clients.
    pub listen: SocketAddr,
    /// Where it serves everybody else.
    #[serde(default)]
    pub public: PublicAccess,
    /// Where it serves metrics and health checks, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// A proxy for the connections that it opens.
    pub proxy: Option<Proxy>,
}

impl Config {
    /// Reads the file at `path`, in which paths are relative to the file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path).map_err(Error::file(path))?;
        let mut config: Self = versioned_toml::from_str(&text)
            .map_err(|error| Error::Config(path.into(), Box::new(error)))?;
        let Self { network, vote_key, identity_key, data, .. } = &mut config;
        for relative in [network, vote_key, identity_key, data] {
            *relative = path.with_file_name("").join(&relative);
        }
        Ok(config)
    }

    /// Dials as this validator.
    pub fn dialer(&self) -> Result<Dialer, Error> {
        let identity = keyfile::read_signing_key(&self.identity_key)?;
        Ok(Dialer::new(&identity).through(self.proxy.clone()))
    }
}
