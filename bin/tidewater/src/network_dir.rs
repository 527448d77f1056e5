//! The `--dir` flag, which locates the network.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_deploy::NetworkDir;
use tidewater_net::Network;

use crate::names;

const DEFAULT_DIR: &str = ".tidewater";

#[derive(clap::Args)]
pub struct NetworkDirArg {
    /// The network's directory, which holds network.toml
    #[arg(long, env = "TIDEWATER_DIR", default_value = DEFAULT_DIR, global = true, display_order = 99)]
    pub dir: PathBuf,

    #[arg(skip)]
    governor: Option<PathBuf>,
}

impl NetworkDirArg {
    /// The same directory, for a command that has a governor's `key`. That key may read its private
    /// ledger, so the command calls with it if the directory has no other.
    pub fn for_governor(&self, key: Option<&PathBuf>) -> Self {
        Self { dir: self.dir.clone(), governor: key.cloned() }
    }

    pub fn open(&self) -> Result<NetworkDir> {
        let dir = NetworkDir::open_for(&self.dir, self.governor.as_deref())?;
        names::set_register(dir.network().register());
        Ok(dir)
    }

    /// Loads the network file `file`, or else the one in this directory.
    pub fn network(&self, file: Option<&Path>) -> Result<Network> {
        let network = match file {
            Some(file) => Network::load(file)?,
            None => self.open()?.network().clone(),
        };
        names::set_register(network.register());
        Ok(network)
    }

    /// Formats a command line that the user can paste, with the same program and `--dir`.
    pub fn suggest(&self, command: &str) -> String {
        let program =
            PathBuf::from(std::env::args_os().next().unwrap_or_else(|| "tidewater".into()));
        let implied = std::env::var_os("TIDEWATER_DIR").unwrap_or_else(|| DEFAULT_DIR.into());
        let dir = if self.dir == implied {
            String::new()
        } else {
            format!(" --dir {}", self.dir.display())
        };
        format!("{} {command}{dir}", program.display())
    }
}
