//! `tidewater capture`: the attacker of a captured ledger, in its replicas' place. `tidewater bench` starts it.

use std::{path::PathBuf, process::ExitCode};

use tidewater_harness::attack::captured;

use crate::{output::Output, process::on_one_thread};

#[derive(clap::Args)]
pub struct Args {
    /// The plan that `bench` wrote
    plan: PathBuf,
}

pub fn run(args: Args, _: Output) -> anyhow::Result<ExitCode> {
    on_one_thread(captured::run(&args.plan))?;
    Ok(ExitCode::SUCCESS)
}
