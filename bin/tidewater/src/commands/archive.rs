//! `tidewater archive`: runs the archive of one ledger.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_archive::Config;
use tidewater_cli::block_on_threads;
use tidewater_gateway::JSON_FORMS;

/// The threads that serve connections. Verification and the store have others.
const THREADS: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    /// The archive's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    block_on_threads(THREADS, async { match tidewater_archive::run(config, JSON_FORMS).await? {} })
}
