//! An archive's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidewater_net::{Proxy, versioned_toml};
use tidewater_protocol::LedgerId;

use crate::{Bookmark, Error};

/// The configuration of one ledger's archive.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The path of the network file.
    pub network: PathBuf,
    /// The ledger whose messages it keeps.
    pub ledger: LedgerId,
    /// The directory of its store.
    pub data: PathBuf,
    /// The path of the key with which it reads the ledgers, and which it proves to its callers.
    pub key: PathBuf,
    /// The address on which it serves.
    pub listen: SocketAddr,
    /// The address for metrics and health checks, if they are served.
    pub metrics: Option<SocketAddr>,
    /// It stores nothing more while its disk has less room than this, since nodes may share that disk.
    #[serde(default = "Config::default_min_free_bytes")]
    pub min_free_bytes: u64,
    /// A proxy for its connections to the ledgers.
    pub proxy: Option<Proxy>,
    /// The receivers of the ledger's credits.
    #[serde(default, rename = "webhook")]
    pub webhooks: Vec<Webhook>,
}

/// A receiver of the ledger's credits.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    /// The name under which its cursor is stored.
    pub name: String,
    /// The address to which events are posted.
    pub url: String,
    /// The path of the file with the secret that signs them.
    pub secret: PathBuf,
    /// The only account whose credits it gets, if not every one's.
    pub account: Option<String>,
    /// Whether it may lack the credits to other spellings of `account`. Otherwise it waits while the
    /// archive cannot tell that there are none.
    #[serde(default)]
    pub one_spelling: bool,
    /// A statement's cursor at which it begins, if its name is new. Otherwise that is the first row.
    pub after: Option<Bookmark>,
}

impl Config {
    fn default_min_free_bytes() -> u64 {
        2 << 30
    }

    /// Reads the file at `path`. Paths in the file are relative to it.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let loaded = versioned_toml::load_config(path, |it: &mut Self| {
            let secrets = it.webhooks.iter_mut().map(|it| &mut it.secret);
            [&mut it.network, &mut it.data, &mut it.key].into_iter().chain(secrets).collect()
        });
        loaded.map_err(|error| Error::File(path.into(), error))
    }
}
