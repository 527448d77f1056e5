//! A sealer's configuration file: an agent's, with `data` and the table `evm`.

use std::io;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidewater_net::versioned_toml;

/// A sealer's configuration.
#[derive(Clone, Debug)]
pub struct Config {
    /// The settings that a sealer shares with an agent.
    pub node: tidewater_agent::Config,
    /// The folder of its store, which is a cache of the chain's logs.
    pub data: PathBuf,
    /// Its way to the chain.
    pub evm: ChainAccess,
}

/// The table `evm`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainAccess {
    /// The chain file.
    pub chain: PathBuf,
    /// The key of the account from which the sealer logs notes and votes.
    pub account_key: PathBuf,
    /// The key of another account, from which its courier delivers. Without it, it runs no courier.
    pub courier_key: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Keys {
    data: PathBuf,
    evm: ChainAccess,
    #[serde(flatten)]
    node: toml::Table,
}

impl Config {
    /// Reads the file, whose paths are relative to its own directory.
    pub fn load(file: &Path) -> io::Result<Self> {
        let Keys { mut data, mut evm, node } = versioned_toml::load(file)?;
        let mut node: tidewater_agent::Config = node.try_into().map_err(io::Error::other)?;
        let own = [&mut data, &mut evm.chain, &mut evm.account_key];
        for path in node.paths().into_iter().chain(own).chain(&mut evm.courier_key) {
            *path = file.with_file_name("").join(&*path);
        }
        Ok(Self { node, data, evm })
    }
}
