//! `tidewater-harness capture`: runs the attacker of a captured ledger in place of its replicas.
//! `bench` starts it.

use std::{path::PathBuf, process::ExitCode};

use tidewater_byzantine::captured;
use tidewater_cli::{Output, block_on};

#[derive(clap::Args)]
pub struct Args {
    /// The plan file that `bench` wrote
    plan: PathBuf,
}

pub fn run(args: Args, _: Output) -> anyhow::Result<ExitCode> {
    block_on(captured::run(&args.plan))?;
    Ok(ExitCode::SUCCESS)
}
