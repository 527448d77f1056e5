//! `tidewater relayer`: runs a relayer. Anyone may run one. For a private ledger it needs a listed key.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_cli::block_on_threads;
use tidewater_connector::connect_all;
use tidewater_relayer::Config;

/// Enough threads to verify six sources' certificates in parallel while clearing a backlog.
const THREADS: usize = 6;
/// The CPU limit for the connections to one ledger. Clearing a backlog needs about half of it.
const CORES_PER_LEDGER: f64 = 2.0;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// The node's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: Option<PathBuf>,

    /// Run from a network file alone. Evidence is then stored in ./relayer-data
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = match args.config {
        Some(file) => Config::load(file)?,
        None => Config::new(args.network.unwrap_or_default()),
    };
    block_on_threads(THREADS, async {
        tidewater_relayer::run(config, |network, dialer| {
            let dialer = dialer.clone().with_cores_per_ledger(CORES_PER_LEDGER);
            connect_all(network, &dialer, rand::random())
        })
        .await?;
        Ok(ExitCode::SUCCESS)
    })
}
