//! `tidewater replica`: one of a ledger's processes. It ends only if it must not go on.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_ledger_node::Config;

#[derive(clap::Args)]
pub struct Args {
    /// Its TOML file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    Err(tidewater_ledger_node::run(&Config::load(&args.config)?).into())
}
