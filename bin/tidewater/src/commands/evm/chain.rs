//! `tidewater evm chain`: runs a local chain that `tidewater up` has created. anvil replaces this
//! process.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_evm::Anvil;
use tidewater_net::versioned_toml;
use tidewater_protocol::LedgerId;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

#[derive(serde::Deserialize)]
struct Config {
    ledger: LedgerId,
    listen: SocketAddr,
    /// The chain's directory, relative to the configuration file.
    data: PathBuf,
}

pub fn run(Args { config }: &Args) -> Result<()> {
    let loaded = versioned_toml::load(config).with_context(|| config.display().to_string());
    let Config { ledger, listen, data } = loaded?;
    let mut command = Anvil::find()?.resume(ledger, listen, &config.with_file_name(data))?;
    Err(command.exec()).context("cannot run anvil")
}
