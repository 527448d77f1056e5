//! A validator's TOML configuration. It holds no committee index: a validator finds its own by its
//! vote key.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tidewater_aggregator::rotation_file::{self, Record};
use tidewater_net::{Dialer, Endpoint, Proxy, PublicAccess, keyfile, versioned_toml};
use tidewater_protocol::{CommitteeChange, Genesis};

use super::Error;
use crate::Rotation;

/// How to run one validator.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key that signs votes. The validator erases this file when it retires.
    pub vote_key: PathBuf,
    /// The key that authenticates the validator's TLS connections.
    pub identity_key: PathBuf,
    /// The folder for the write-ahead log.
    pub data: PathBuf,
    /// The address on which it serves nodes and listed clients.
    pub listen: SocketAddr,
    /// The address at which other nodes reach this one, once it has moved (docs/operating/moving.md).
    pub announce: Option<Endpoint>,
    /// The listener for unauthenticated clients.
    #[serde(default)]
    pub public: PublicAccess,
    /// The address for metrics and health checks, if any.
    pub metrics: Option<SocketAddr>,
    /// A proxy for the connections that it opens.
    pub proxy: Option<Proxy>,
}

impl Config {
    /// Reads the file at `path`, in which paths are relative to the file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        versioned_toml::load_config(path, |it: &mut Self| {
            vec![&mut it.network, &mut it.vote_key, &mut it.identity_key, &mut it.data]
        })
        .map_err(Error::file(path))
    }

    /// The path of the write-ahead log.
    pub fn log_path(&self) -> PathBuf {
        self.data.join("journal")
    }

    /// The changes of committee in this validator's record, which no ledger may have yet. There are
    /// none if its key is erased, or the record is lost. Changes nothing.
    pub fn recorded_changes(&self, genesis: &Genesis) -> Result<Vec<CommitteeChange>, Error> {
        let Ok(key) = keyfile::read_vote_key(&self.vote_key) else { return Ok(Vec::new()) };
        let (path, key) = (keyfile::rotation_record_path(&self.vote_key), key.public_key());
        let record = rotation_file::read_record(&path, genesis.network, &key);
        let Record::Stored(state) = record.map_err(Error::file(&path))? else {
            return Ok(Vec::new());
        };
        Rotation::stored_changes(state).map_err(Error::file(&path))
    }

    /// A dialer with this validator's identity.
    pub fn dialer(&self) -> Result<Dialer, Error> {
        let identity = keyfile::read_signing_key(&self.identity_key)?;
        Ok(Dialer::new(&identity).through(self.proxy.clone()))
    }
}
