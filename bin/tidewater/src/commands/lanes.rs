//! `tidewater lanes`: each lane's message counts and backlog.

use std::process::ExitCode;

use anyhow::ensure;
use tidewater_cli::Output;

use crate::connection::{NETWORK_DOWN_HINT, with_observer};
use crate::lane_tables::{list, reachable_ledgers, summary};
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_observer(&args.dir_arg, async |_, observer| {
        let lanes = observer.lanes().await;
        ensure!(reachable_ledgers(&lanes) > 0, "no ledger answers. {NETWORK_DOWN_HINT}");
        out.result(&lanes, format!("{}\n{}", list(&lanes), summary(&lanes)))?;
        Ok(ExitCode::SUCCESS)
    })
}
