//! The `--dir` flag, which locates the network, and checks of ledger and message ids against that
//! network.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tidewater_deploy::NetworkDir;
use tidewater_net::Network;
use tidewater_protocol::{LedgerId, MessageId};

const DEFAULT_DIR: &str = ".tidewater";

#[derive(clap::Args)]
pub struct NetworkDirArg {
    /// The network's directory, which holds network.toml
    #[arg(long, env = "TIDEWATER_DIR", default_value = DEFAULT_DIR, global = true, display_order = 99)]
    pub dir: PathBuf,
}

impl NetworkDirArg {
    pub fn open(&self) -> Result<NetworkDir> {
        Ok(NetworkDir::open(&self.dir)?)
    }

    /// Loads the network file `file`, or else the one in this directory.
    pub fn network(&self, file: Option<&Path>) -> Result<Network> {
        Ok(match file {
            Some(file) => Network::load(file)?,
            None => self.open()?.network().clone(),
        })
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

pub fn check_ledger(network: &Network, ledger: LedgerId) -> Result<()> {
    if network.ledger(ledger).is_none() {
        let last = network.ledgers().len() - 1;
        bail!("there is no ledger {ledger}: this network's ledgers are numbered 0 to {last}");
    }
    Ok(())
}

pub fn check_message(network: &Network, MessageId { lane, .. }: MessageId) -> Result<()> {
    check_ledger(network, lane.source)?;
    check_ledger(network, lane.destination)?;
    if lane.source == lane.destination {
        bail!("there is no lane from ledger {} to itself", lane.source);
    }
    Ok(())
}
