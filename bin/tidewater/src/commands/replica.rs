//! `tidewater replica`: runs one replica of a reference ledger. It exits only on a fatal error.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_ledger_node::Config;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    Err(tidewater_ledger_node::run(&Config::load(&args.config)?).into())
}
