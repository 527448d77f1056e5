//! `tidewater validator`: runs one validator, on a single thread.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use tidewater_cli::block_on;
use tidewater_connector::{GrpcLedger, replicas::Replicas};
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
    let salt = rand::random();
    block_on(async {
        tidewater_validator::run(config, |network, ledger, dialer| {
            let dialer = dialer.clone().with_cores_per_ledger(CORES_PER_LEDGER);
            let dialer = dialer.with_fan_out(network.ledgers().len());
            Arc::new(GrpcLedger::new(Replicas::of(network, ledger, &dialer, salt)))
        })
        .await?;
        Ok(ExitCode::SUCCESS)
    })
}
