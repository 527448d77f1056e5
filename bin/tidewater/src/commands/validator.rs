//! `tidewater validator`: runs one validator, on a single thread.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_cli::block_on;
use tidewater_net::Network;
use tidewater_validator::Config;

/// The CPU limit for the connections to one ledger, whatever its replicas send.
const CORES_PER_LEDGER: f64 = 0.1;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    let (network, dialer) = (Network::load(&config.network)?, config.dialer()?);
    let dialer = dialer.with_cores_per_ledger(CORES_PER_LEDGER);
    block_on(async {
        let (sources, _) = tidewater_connector::connect_all(&network, &dialer, rand::random());
        tidewater_validator::run(config, sources).await?;
        Ok(ExitCode::SUCCESS)
    })
}
